# A slab at a periodic face got other atoms after a run

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as 314 atoms in a bath where LAMMPS has 360.
- **Cause.** LAMMPS wraps atoms only when it rebuilds its lists, `md` always has them wrapped, and the trial made LAMMPS rebuild on every timestep.
- **Fix.** Such a region keeps the script on one node, unless LAMMPS rebuilds on every timestep or has just wrapped. Regions away from the faces still spread. Following LAMMPS's rebuilds would need three more columns for each atom and a reduction in every timestep, and was not tried.
- **Test.** `test_it_stays_on_one_node_even_if_the_trial_is_blind` in `tests/apps/lammps/test_lammps_spread_rules.py`, and "a slab that is chosen after equilibration".
