# A one-node script's analysis used other masses than LAMMPS

- **Found by** a model tester of the clients.
- **It showed** as a third of the kinetic energy after a `mass` command, and as isotopes with their type's mass.
- **Cause.** Masses came from the rehearsal's first run, and masses of atoms were not read.
- **Fix.** Each step has its own. `export` refuses masses that belong to atoms, since its files have no place for them.
- **Test.** `test_kinetic_energies_are_those_of_lammps` in `tests/apps/lammps/test_lammps_on_one_node.py`.
