# A submitted script ran with the wheel's potential in place of the lab's

- **Found by** a model tester of the clients.
- **It showed** as another energy under `submit` than under `run`.
- **Cause.** Each node looked at its own `LAMMPS_POTENTIALS`.
- **Fix.** The run's identity names the folders that its files came from, and nodes and resumes use those.
- **Test.** `test_a_node_finds_the_labs_potential_without_its_environment` in `tests/apps/lammps/test_lammps_on_one_node.py`.
