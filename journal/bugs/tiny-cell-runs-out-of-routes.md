# One cell under a long cutoff failed with "a domain shares too many atoms"

- **Found by** an independent test of `md`.
- **It showed** for 4 atoms under a cutoff of 7.4 sides.
- **Cause.** Each image has a route to every other, and the routes had only as many entries as the atoms had rows.
- **Fix.** In such a box, a lone domain has up to 2^30 routes.
- **Test.** `test_one_cell_may_be_an_eighth_of_the_cutoff` in `tests/apps/md/test_md_invariants.py`.
- **Cost.** Such a run takes about 1 GB, and is slower than one of 4 x 4 x 4 cells.
