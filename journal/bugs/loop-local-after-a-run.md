# Draws in the order of the atoms differ after a spread run

- **Found by** a model tester of the fixes to scripts.
- **It showed** as other random numbers for `velocity create ... loop local` and `set type/ratio` between runs.
- **Cause.** The new LAMMPS has the atoms in the order of their ids, and the trial leaves such commands out.
- **Fix.** `loop local`, `type/ratio` and `type/subset` after a run keep the script on one node. LAMMPS's order comes from its spatial sorts, which `md` does not repeat.
- **Test.** `test_draws_in_the_order_of_the_atoms_are_those_of_serial_lammps` in `tests/apps/lammps/test_lammps_spread_rules.py`.
