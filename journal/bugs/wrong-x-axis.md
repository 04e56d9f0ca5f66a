# The dashboard drew a curve over another measurement

- **Found by** a model tester of the dashboard.
- **It showed** as `rdf` over `rdf_integral`, which had no plot of its own.
- **Cause.** Any rising list whose name began alike counted as the axis.
- **Fix.** Only `NAME_r` does. A list with another suffix is now drawn by itself.
- **Test.** `test_only_a_list_that_is_named_as_an_axis_is_one` in `tests/dashboard/test_plots_and_images.py`.
