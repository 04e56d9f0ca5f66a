# `fix ave/time` with `start` lacked LAMMPS's first line

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as other running means throughout.
- **Cause.** With one sample a period, LAMMPS also samples one period before its `start` if the fix begins there.
- **Fix.** The translation does the same. A `minimize` between such a fix and its first run keeps the script on one node.
- **Test.** `test_it_is_spread_and_right`, "an average with a start", in `tests/apps/lammps/test_lammps_spread_rules.py`.
