# A dump in `real` units was read as `metal`

- **Found by** an independent test of the analysis.
- **It showed** as a kinetic energy a million times too small, after the program's own advice.
- **Cause.** Only `lj` and `metal` were allowed, and the run file overruled the dump.
- **Fix.** All of LAMMPS's units are read, and a contradiction is refused. Units, masses and dimensions are now part of the run's identity, since a resume could change them too.
- **Test.** `test_the_units_that_a_dump_states_are_used_and_cannot_be_contradicted` and `test_a_run_does_not_go_on_with_other_masses_or_units` in `tests/apps/dump/test_what_a_dump_tells.py`.
