# `eam` ignored a file's `UNITS`

- **Found by** a model tester of `md`.
- **It showed** as energies 23 times too large.
- **Cause.** The first line was thrown away.
- **Fix.** `real` is converted as in LAMMPS, and other units are refused.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
