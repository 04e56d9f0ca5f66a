# `render` skipped measurements in silence

- **Found by** a model tester.
- **It showed** as no word of `measure`, `total` or `grains`, although the table asked for them.
- **Cause.** It dropped the functions, and printed only four known names.
- **Fix.** It runs each function that the snapshot can serve, prints all values, and gives the reason for each that it leaves out.
- **Test.** `test_it_prints_what_it_measures_and_names_what_it_cannot` in `tests/apps/analysis/test_render_again.py`.
