# `shell mv` of a folder failed

- **Found by** an independent test of scripts.
- **It showed** as "Is a directory".
- **Cause.** Only files were moved.
- **Fix.** A folder's files are kept for it, and moved one by one.
- **Test.** `test_a_folder_is_moved_with_the_files_of_earlier_steps` in `tests/apps/lammps/test_lammps_written_files.py`.
- **A first attempt** took along the whole top level of a folder beside the script, gigabytes of old results included, and none of its subfolders. Now only the files that a line names travel, at any depth (`test_of_a_moved_input_folder_only_what_is_read_travels`).
