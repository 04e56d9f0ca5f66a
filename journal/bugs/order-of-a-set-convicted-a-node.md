# A sound node was convicted for the order of a set

**Found by** an independent test of gangs and sick nodes.

**How it showed.** A task returned a set with `None` in it. A node was outvoted, and `verify` failed.

**Cause.** Such a hash is an address, which differs between nodes and is the same in all workers of one. The votes compared the pickles' bytes.

**Fix.** If outputs that may hold a set differ, the nodes run the task again and pickle each set's items in sorted order (`worker/canonical.py`). The votes go by those bytes.
A first fix sorted the pickle's opcodes in the agent, which could parse only 64 KiB. An independent test showed that a set then hid the wrong numbers of a longer output.
A task that itself turns such a set into a list does depend on its process, and can still be outvoted.

**Test.** `tests/worker/test_compared_sets.py`, which also has a frozenset beyond 64 KiB.
