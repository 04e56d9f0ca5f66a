# `steer` refused a function in the file of the force

**Found by** an independent test of the clients.

**How it showed.** "the run has no file mine.py, and none lies in this folder", although both had it.

**Cause.** The client sent no file that the run had, and the analysis knew only those that it had loaded.

**Fix.** A file that the run has for another use is sent, and the analysis takes any that is not its own.

**Cost.** None.

**Test.** `test_a_function_is_steered_from_the_file_of_the_force` in `tests/apps/dump/test_a_run_s_past.py`.
