# `md` refused a slab's dump with `x y z xu yu`

- **Found by** an independent test of `md`.
- **It showed** as "the dump has no column 'zu'", and with `ix iy` as "no column 'iz'".
- **Cause.** One form of coordinates had to serve all three axes. [The other reader of dumps](slab-dump-loses-its-msd.md) had been corrected alone.
- **Fix.** Each axis takes the column that tells most.
- **Test.** "dump whose axes differ in form" in `tests/apps/md/test_md_inputs.py`.
