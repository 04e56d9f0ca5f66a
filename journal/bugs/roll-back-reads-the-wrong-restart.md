# After `shell rm` of the newest restart file, a script read a much older one

- **Found by** an independent test of scripts.
- **It showed** as a script that went on from timestep 0 where LAMMPS goes on from 150, without an error.
- **Cause.** For `read_restart s.*`, only the newest file travelled, or stayed in a snapshot.
- **Fix.** All files of the series count while a later `shell rm` or `mv` may name one of them.
- **Test.** `test_the_files_are_those_of_lammps` in `tests/apps/lammps/test_lammps_written_files.py`.
- **Cost.** Such a script's snapshots hold all restart files that it has not yet removed.
