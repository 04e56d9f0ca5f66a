# A simulation's own array `starts` stopped the run

- **Found by** an independent test of the analysis.
- **It showed** as a `ValueError` in step 0.
- **Cause.** It was taken for the block from which `md` counts displacements.
- **Fix.** The toolkit's analysis does not look for that block.
- **Test.** `test_an_own_array_may_have_the_name_of_the_block_that_md_counts_displacements_from` in `tests/apps/analysis/test_invariance.py`.
