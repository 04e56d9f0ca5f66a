# A YAML average lacked its closing line, or had it twice

- **Found by** a reading of the code, and then reproduced.
- **It showed** as a file without `...`, after a finished script had been extended, had failed, and had been put back. After an upgrade of LAMMPS, an extended script's file had `...` in its middle.
- **Cause.** The failed step had taken the line back, and a script that has ended computed no further step. A replay did not know how many bytes had closed the files.
- **Fix.** A step that goes back is always computed, so it closes the files. A replay takes those counts from the saved state.
- **Test.** `test_it_closes_them_again_if_a_failed_extension_is_undone` in `tests/apps/lammps/test_lammps_written_files.py`, and `test_a_script_that_is_extended_after_an_upgrade_closes_its_files_once` in `test_lammps_replay.py`.
