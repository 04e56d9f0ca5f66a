# A potential whose path leads nowhere came from the wheel, and not from the lab

- **Found by** a model tester of the clients.
- **It showed** as the energy of another file of the same name.
- **Cause.** LAMMPS then looks for the last part of the path, and was pointed only at the wheel's folder.
- **Fix.** It looks among the lab's potentials first, and the file travels.
- **Test.** `test_a_path_that_leads_nowhere_finds_the_labs_potential` in `tests/apps/lammps/test_lammps_on_one_node.py`.
