# Reductions of positions, and thresholds on them, differed from LAMMPS's

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a mean z of 14.4 in place of 13.6.
- **Cause.** LAMMPS wraps atoms only when it rebuilds its lists, `md` always has them wrapped, and the trial made LAMMPS rebuild on every timestep.
- **Fix.** A wrapped coordinate in a formula, a reduction, a threshold or a ramp keeps the script on one node, unless LAMMPS rebuilds on every timestep.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`.
