# `fix print` lost lines when it took its timesteps from a file

- **Found by** an independent test of scripts.
- **It showed** as 8 of 14 lines, for atoms with charges.
- **Cause.** Writing the state for `export` sets up the fixes, which reads a line. LAMMPS's memory was put back, and the place in the file was not.
- **Fix.** Undoing also puts back each file that is being read.
- **Test.** `test_the_files_are_those_of_lammps` in `tests/apps/lammps/test_lammps_written_files.py`.
