# A style that called `exit` lost its step's files

- **Found by** a trial of active learning with a plugin.
- **It showed** as a dump without the frames of the last step, and healthy replicas ended too.
- **Cause.** `exit` was caught only in a step's second try, which a rank on one host does not get.
- **Fix.** It is an error of its command, in every try and in the rehearsal. [The design](../correcting-failed-scripts.md#calls-of-exit) also names two losses of C++ streams that this uncovered.
- **Tests.** `tests/apps/lammps/test_lammps_exits.py`.
