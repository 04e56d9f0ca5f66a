# A second `restart` command lost the files of the first

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a missing archive beside a pair of files that take turns.
- **Cause.** The translation kept one such command, and LAMMPS keeps one of each kind.
- **Fix.** It keeps both. A file that LAMMPS would skip after `reset_timestep` keeps the script on one node.
- **Test.** `test_it_is_spread_and_right`, "both kinds of restart", in `tests/apps/lammps/test_lammps_spread_rules.py`.
