# A bath heated the atoms that its group had only later

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as 53 K and 946 K where LAMMPS has 967 K and 52 K.
- **Cause.** The first members of groups were read after the whole script had been gone through.
- **Fix.** They are noted before a group first changes. It costs a byte for each atom and changed group, during the translation.
- **Test.** `test_a_bath_warms_the_atoms_that_its_group_has_then` in `tests/apps/lammps/test_lammps_spread_rules.py`.
