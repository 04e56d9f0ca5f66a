# `md`'s exact sums were shown for only a hundred million terms

- **Found by** a review of `md`.
- **It showed** only in the code.
- **Cause.** A limb holds 2^27 terms or more, and an array counts as one term after `carry`. A worker has at most 2^25 atoms. All sums were carried before they left their worker, but for `pieces.add_up`, whose limbs a script's pauses add over all workers.
- **Fix.** It carries too. So the limit is on the number of workers, and no longer on the atoms.
- **Test.** `test_the_sums_of_a_billion_atoms_in_pieces_are_exact` in `tests/apps/md/test_md_invariants.py`.
