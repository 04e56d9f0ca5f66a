# A short ZBL ignored its factor and `compute no`

- **Found by** a model tester of `md`.
- **It showed** as a recoil under the full repulsion where half was asked for.
- **Cause.** No sample had a distance within its cutoff. The adapter to LAMMPS's own code also switched every part on.
- **Fix.** `hybrid/scaled` and other modifiers are left to LAMMPS's code, the adapter keeps a part off, and the clusters have distances from a tenth of the cutoff. Such styles run slower.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
