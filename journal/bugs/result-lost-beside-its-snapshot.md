# Results were lost although a returning disk had every piece of their steps

**Found by** a review of the manual, and shown by an independent test of the stored data.

**How it showed.** A holder went off with steps 5 to 7 saved. The others published them and lost their disks. The holder returned, deleted its pieces, and `fetch` called the three results gone.

**Cause.** The record called those steps published and released, and had nothing to go back to.

**Fix.** The record keeps a *remnant*: where the run stood when the holders went, and the hashes of those steps' results (`recovery/remnants.py`). See [the decision](../copy-first.md).

**Cost.** Record format 13. A returning holder keeps up to three old steps until the run is seen to do without them.

**Test.** The last four tests of `tests/simulation/test_copy_first.py`.
