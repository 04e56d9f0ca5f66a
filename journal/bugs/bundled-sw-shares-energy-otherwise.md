# The bundled Stillinger-Weber shared energy otherwise

- **Found by** a model tester of `md`.
- **It showed** as single atoms 0.07 eV off LAMMPS's.
- **Cause.** A three-body term went to its central atom.
- **Fix.** Each of the three gets a third, so a potential may return energies for ghosts too.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
