# Printing the force on a new group kept a script on one node, with no line named

- **Found by** a comparison of random scripts with LAMMPS.
- **It showed** as `its translation failed with KeyError`, for `print "$(fcm(g,y))"` just after `group g region` between runs.
- **Cause.** Reading the formula gave the run before a sum over that group, although a new LAMMPS was then to do the line.
- **Fix.** Who does the line is decided before any sum is added.
- **Test.** `the force on a group that has just been made` in `tests/apps/lammps/test_lammps_spread_rules.py`.
