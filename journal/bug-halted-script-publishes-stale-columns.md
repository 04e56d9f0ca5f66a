# The step in which `fix halt` ends a run has the columns of an earlier line

- **Found by** a model tester of scripts on one node.
- **It showed** as `timestep` 230 beside `Step` 200 and that line's temperature.
- **Cause.** LAMMPS prints no line where it halts, and has not tallied the energy or the virial there, since nothing foresees that timestep.
- **Fix.** None yet, and none was tried. A `run 0` in a copy would give other values for `elapsed`, ramps and random forces. Tallying on every timestep that the fix checks should work, at a cost in speed.
- **Test.** `test_the_step_of_a_halt_has_the_columns_of_that_timestep` in `tests/lammps_app/test_lammps_length.py`, which is expected to fail.
