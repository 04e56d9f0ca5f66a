# A sound node was convicted for the order of a set

**Found by** an independent test of gangs and sick nodes.

**How it showed.** A task returned a set with `None` in it. A node was outvoted, and `verify` failed.

**Cause.** Such a hash is an address, which differs between nodes and is the same in all workers of one. The votes compared the pickles' bytes.

**Fix.** A pickle that holds a set is compared by its sorted opcodes (`stealing/digests.py`). The agent never loads it. Sorting in the pickler was not possible, since the C pickler asks no hook about a set.
A task that itself turns such a set into a list does depend on its process, and can still be outvoted.

**Test.** `tests/worker/test_compared_sets.py`.
