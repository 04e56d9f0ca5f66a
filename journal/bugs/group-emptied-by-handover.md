# A group by id or type was empty if LAMMPS had changed atoms earlier

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a thermostat on no atoms, and empty frames.
- **Cause.** `md` has such a group from the start. The LAMMPS between two earlier runs did not know it, and its bit was dropped.
- **Fix.** The bits of groups that this LAMMPS does not know stay as they are. It costs nothing.
- **Test.** `test_it_is_spread_and_right`, "a group by id after LAMMPS has changed atoms", in `tests/apps/lammps/test_lammps_spread_rules.py`.
