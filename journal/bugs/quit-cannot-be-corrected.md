# A script that had failed by `quit 1` could not be corrected

- **Found by** an independent test of scripts.
- **It showed** as a refusal of every edit of the guard's line.
- **Cause.** Only an error of LAMMPS kept the state from before its step.
- **Fix.** A `quit` with a status does so too, and its files are taken back. The analysis has followed that step's atoms, so at first the failure stayed final if the step had changed their ids or images. Now the analysis keeps what it carried before a failed step, and a corrected script goes on with that.
- **Test.** `test_so_can_one_that_has_quit` and `test_the_analysis_forgets_what_such_a_step_did_to_ids_and_images` in `tests/apps/lammps/test_lammps_edits.py`.
