# After a power cut, a result was published with one copy

**Found by** an independent test of the stored data. The simulation's audit had an excuse for it.

**How it showed.** A reader got the result, that disk was lost, and a random run stopped with "comes out differently".

**Cause.** Without a witness the ledger may be a backup, so a recovery published each stored result in its own commit, and had it copied afterwards.

**Fix.** The recovery first has the result and the carried state after it sent to a second machine (`recovery/second_copies.py`). The audit's excuse is gone, except for a last machine whose mates were given up. See [the decision](../copy-first.md).

**Cost.** Such a recovery takes as long as those copies do.

**Test.** The first two tests of `tests/simulation/test_copy_first.py`, and the audit of every seed.
