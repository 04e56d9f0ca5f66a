# The step in which `fix halt` ended a run had the columns of an earlier line

- **Found by** a model tester of scripts on one node.
- **It showed** as `timestep` 230 beside `Step` 200 and that line's temperature.
- **Cause.** LAMMPS prints no line where it halts, and had not tallied the energy or the virial there, since nothing foresees that timestep.
- **Fix.** A script with `fix halt` tallies on every timestep, and a copy of the halted LAMMPS computes the columns. It costs such a script those tallies. A `run 0` in the copy was ruled out: it gives other values for `elapsed`, ramps and random forces.
- **Test.** `test_the_step_of_a_halt_has_the_columns_of_that_timestep` in `tests/apps/lammps/test_lammps_length.py`. The comparison with plain LAMMPS no longer takes its last line for the columns of a halt; the logs are still compared.
