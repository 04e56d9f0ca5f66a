# A dump that LAMMPS wrote on the way forgot `thermo_modify`

- **Found by** a model tester of LAMMPS scripts.
- **It showed** as a `temp` of all atoms in place of a group's.
- **Cause.** The new LAMMPS got no thermo settings, on which the keywords in a variable depend.
- **Fix.** It always gets `norm` and `temp`. It costs nothing.
- **Test.** `test_it_is_spread_and_right`, "a thermo keyword in a dump that LAMMPS writes", in `tests/apps/lammps/test_lammps_spread_rules.py`.
