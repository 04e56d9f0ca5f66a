# `RATE=5 lockstep submit` ran with the default

- **Found by** a model tester of the clients.
- **It showed** as other results from `submit` than from `run` and `--inline`, with exit 0.
- **Cause.** Each node loaded the program's file with its own environment.
- **Fix.** The manifest holds the variables that the program's own code names in a string, and a node sets or removes them before it loads. Those of a machine stay, and so do secrets, since an output folder shows the manifest. A name that is computed is missed.
- **Test.** `test_the_variables_that_a_program_names_travel` in `tests/model/test_what_a_program_carries.py`.
