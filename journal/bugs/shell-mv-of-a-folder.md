# `shell mv` of a folder failed

- **Found by** an independent test of scripts.
- **It showed** as "Is a directory".
- **Cause.** Only files were moved.
- **Fix.** A folder's files are kept for it, and moved one by one.
- **Test.** `test_a_folder_is_moved_with_the_files_of_earlier_steps` in `tests/apps/lammps/test_lammps_written_files.py`.
