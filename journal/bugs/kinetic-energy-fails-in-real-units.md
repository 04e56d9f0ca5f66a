# `kinetic_energy` failed for a script in `units real`

- **Found by** a model tester of the clients.
- **It showed** as a `KeyError` in step 0.
- **Cause.** The analysis knew only the units of `md`.
- **Fix.** It has the factor of each of LAMMPS's systems.
- **Test.** `test_kinetic_energies_are_those_of_lammps` in `tests/apps/lammps/test_lammps_on_one_node.py`.
