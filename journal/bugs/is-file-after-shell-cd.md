# `is_file` missed a file two folders down

- **Found by** an independent test of scripts.
- **It showed** as 0 where LAMMPS gives 1, after `shell cd runs/T300` and behind a branch on a result.
- **Cause.** [The search went one folder down](append-in-another-folder-loses-its-start.md), and only the rehearsal found deeper files.
- **Fix.** Names that are surely files are also looked for wherever the `cd` lines lead, singly or in turn, and wherever the rehearsal has been.
- **Test.** `test_the_files_are_those_of_lammps` in `tests/apps/lammps/test_lammps_written_files.py`.
