# `reset_timestep` under `fix move` could get past the trial

- **Found by** a model tester of the fixes to scripts.
- **It showed** as moved atoms in other places than LAMMPS has them, after `reset_timestep 5`.
- **Cause.** LAMMPS places them by the timestep, and `md` goes on. Only the trial notices, and not if the new timestep is the one that its own shortened runs have reached.
- **Fix.** `reset_timestep` under `fix move` keeps a script on one node, which costs it its speed.
- **Test.** `test_moved_atoms_follow_a_reset_to_the_clock_of_the_trial` in `tests/apps/lammps/test_lammps_spread_rules.py`.
