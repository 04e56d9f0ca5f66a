# A thermostat's energy was printed as 0

- **Found by** a model tester of LAMMPS scripts.
- **It showed** in `f_ID`, `ecouple` and `econserve` after a run.
- **Cause.** Any value that `md` lacks went to a new LAMMPS, whose fixes have summed up nothing.
- **Fix.** Such values keep the script on one node. So do restart files under `temp/berendsen`, `temp/rescale` and `temp/csvr`, which hold that sum, the forces of `langevin`, and `elapsed` or a ramp in a dump. The trial now compares what a new LAMMPS writes.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`, and `test_the_trial_compares_what_a_new_lammps_writes`.
