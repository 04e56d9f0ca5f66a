# Nodes took LAMMPS's potential file in place of the lab's

- **Found by** a model tester of the clients.
- **It showed** as -4.34 eV an atom under `submit`, and -6.00 under `run`.
- **Cause.** A file from `LAMMPS_POTENTIALS` did not travel, and each node searched its own environment.
- **Fix.** It travels, and the identity names the submitter's folders.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
