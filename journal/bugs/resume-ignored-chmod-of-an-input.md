# A resume ignored that an input had been made executable

**Found by** an independent test of the clients.

**How it showed.** The run failed again with `PermissionError`.

**Cause.** The old bundle was kept if the manifests were equal, and only the zip has the modes.

**Fix.** Those are compared too.

**Test.** `test_an_input_that_is_made_executable_is_so_for_a_resume_and_a_steer` in `tests/client/test_going_on.py`.
