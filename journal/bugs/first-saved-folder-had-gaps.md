# The first version of the saved folder broke six things that had worked

**Found by** an independent test of that change, before any release.

**How it showed.** Files written after a `break` were lost. A `chmod` hid a changed input. `log.lammps` passed for a part of the loaded log `log`. A replay failed on its own `mkdir`. A copy in a folder that became a link failed `verify` for good. Holes were published as zeros.

**Cause.** Each was a case that the local mechanism had covered and the cluster's had not. The test of the replay had been dropped with the old mechanism.

**Fix.** The client applies a left step's changes, an entry knows that it has an input's bytes and in which step it was made, only a rotating log has further names, and such a copy moves to `NAME.displaced/`.

**Cost.** None that was measured.

**Tests.** `tests/gang/test_saved_folder.py` and `test_files_of_unsaved_steps.py`.
