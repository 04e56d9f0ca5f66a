# A program that executes an input while it loads could not be steered

**Found by** an independent test of the clients.

**How it showed.** `steer` failed with `PermissionError`.

**Cause.** Its check unzipped the bundle without the modes.

**Fix.** `Packed.unzip` restores them.

**Test.** `test_an_input_that_is_made_executable_is_so_for_a_resume_and_a_steer` in `tests/client/test_going_on.py`.
