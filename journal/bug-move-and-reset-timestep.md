# `reset_timestep` under `fix move` can get past the trial

- **Found by** a model tester of the fixes to scripts.
- **It showed** as moved atoms in other places than LAMMPS has them, after `reset_timestep 5`.
- **Cause.** LAMMPS places them by the timestep, and `md` goes on. Only the trial notices, and not if the new timestep is the one that its own shortened runs have reached.
- **Fix.** None yet. `reset_timestep` belongs among the commands that keep a script with `fix move` on one node.
- **Test.** `test_moved_atoms_follow_a_reset_to_the_clock_of_the_trial` in `tests/lammps_app/test_lammps_spread_rules.py`, which is expected to fail.
