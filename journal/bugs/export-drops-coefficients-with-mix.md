# `export` dropped the coefficients under a mixing rule

- **Found by** a model tester of `md`.
- **It showed** as the default Lennard-Jones in a run from the exported file, if the first run had `[lj]` with only `mix`.
- **Cause.** Any `[lj]` table counted as a potential of the run file's own. The section also lacked the lines of types that `type_names` had added, so that the file could not be read.
- **Fix.** `export` asks the table the same question as the run does, and writes a line for every type. It works on earlier snapshots too.
- **Test.** `test_keys_that_give_no_coefficients_leave_those_of_the_data_file` in `tests/apps/md/test_md_export.py`.
