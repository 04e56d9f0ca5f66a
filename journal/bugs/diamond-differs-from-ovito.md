# A few atoms had another structure than in OVITO

- **Found by** a model that read the project's records, for diamond, and by the model that mended it, for bcc.
- **It showed** as 4 of 512 atoms of diamond, shaken by 8% of a bond, and as 59 of 91,221 atoms of shaken bcc.
- **Cause.** The nearest four of an atom's neighbours were sought among the atom's own nearest 32. For bcc, OVITO rounds the bond's length to 1.207 lattice constants.
- **Fix.** Each atom's owner finds its nearest four, and tells the partitions around. That costs one more task and exchange, of 48 bytes for each atom of a border. The bond in bcc is rounded alike.
  OVITO 3.17 now agrees on every atom of 23 shaken crystals, with 294,000 atoms in all.
- **Test.** `tests/apps/analysis/test_structure.py`.
