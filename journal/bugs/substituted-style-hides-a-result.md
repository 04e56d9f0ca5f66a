# Two more kinds of substitution hid that a script's length depends on a result

- **Found by** a model tester of the fixes to scripts.
- **It showed** as one unsaved step for all further timesteps, with right numbers.
- **Cause.** A second `variable n$i` replaced what was known of the first, and a substituted style was not read as `equal`.
- **Fix.** Variables of one pattern add up what they use, and a style is read after substitution. It costs nothing.
- **Test.** `test_the_steps_are_those_of_the_script` in `tests/apps/lammps/test_lammps_length.py`.
