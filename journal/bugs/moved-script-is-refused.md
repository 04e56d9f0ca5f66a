# A finished script was another program once its folder was renamed

- **Found by** an independent test of scripts.
- **It showed** for a script with an input from elsewhere, such as a potential of LAMMPS's own.
- **Cause.** Places in a bundle start at the folder that all its files share, so they held the script's path.
- **Fix.** Two run files are compared as if their files lay in the same places.
- **Test.** `test_a_finished_script_with_an_input_from_elsewhere_can_be_moved` in `tests/apps/lammps/test_lammps_edits.py`.
