# A loop after `shell cd` was refused

- **Found by** an independent test of scripts.
- **It showed** as "the file in.x does not exist", and likewise for `include "${dir}/x"`.
- **Cause.** `jump SELF` read the script anew from the entered folder. `include` did not substitute within quotes.
- **Fix.** A script is known by its path from the first folder, and `jump SELF` takes its lines as they were read.
- **Test.** `test_the_files_are_those_of_lammps` in `tests/apps/lammps/test_lammps_written_files.py`.
