# Atoms that joined a held group later were held from the start

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as 25,105 bar in place of 9,227, in a system too large for a whole trial.
- **Cause.** As in [the bath's case](bath-on-later-group.md), and the trial chose its part by the same wrong members.
- **Fix.** The same. The part now has atoms of both the first and the last members.
- **Test.** `test_it_is_spread_and_right`, "a group that grows later", in `tests/apps/lammps/test_lammps_spread_rules.py`.
