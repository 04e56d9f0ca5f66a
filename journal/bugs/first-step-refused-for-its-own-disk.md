# A run that stopped in its first step could be refused for its own copies

- **Found by** a model reader of the last changes.
- **It showed** as `the run cannot fit` at a resume, on disks that the run's own unsaved pieces had filled.
- **Cause.** The check of free disk space applied until a step was saved, and not until the run had begun.
- **Fix.** It applies only to a run that has never run. That costs nothing.
- **Test.** `test_a_run_that_stopped_in_its_first_step_is_not_refused_for_the_disk_that_it_takes`.
