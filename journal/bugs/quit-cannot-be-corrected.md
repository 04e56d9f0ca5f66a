# A script that had failed by `quit 1` could not be corrected

- **Found by** an independent test of scripts.
- **It showed** as a refusal of every edit of the guard's line.
- **Cause.** Only an error of LAMMPS kept the state from before its step.
- **Fix.** A `quit` with a status does so too, and its files are taken back. The analysis has followed that step's atoms, so the failure stays final if the step has changed their ids or images.
- **Test.** `test_so_can_one_that_has_quit` in `tests/apps/lammps/test_lammps_edits.py`.
