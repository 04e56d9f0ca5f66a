# The flush missed a rank's frozen files, and late wrappers

**Found by** an independent test of gangs.

**How it showed.** After a stop and a resume, a rank's file lacked saved steps. The rank had called `gc.freeze()` after opening it, or had put `io.TextIOWrapper` or `gzip.open` around it in a later step.

**Cause.** A rank finds its file objects with `gc.get_objects()`, which leaves out frozen ones. It searches only when a descriptor has changed, which a new wrapper does not do.

**Fix.** In a rank, `gc.freeze` searches first, and a search keeps the known files that are still open. A `freeze` that was imported by its name while the program loaded does not search.

**Tried for wrappers, and undone.** A search of the youngest generation in each step, and of all objects after a collection, found them. But it broke other threads: while the list of objects is held, a thread that finishes `tuple(generator)` gets a `SystemError`, since CPython resizes only a tuple with one reference. A test's thread failed within 100 steps. Walking the list within single native calls failed too, probably since `itertools.tee` then holds itself and some of the objects.

**Still open.** Late wrappers. The search after a change of descriptors has that same fault with tuples, though far more rarely. A search in native code, which holds the GIL throughout, should mend both.

**Tests.** `test_a_file_is_flushed_although_the_rank_freezes_its_objects` in `tests/gang/test_files_of_ranks.py`. The tests of a wrapper and of a tuple there are expected to fail.

**Later,** [one rule for open files](../files-of-ranks.md) replaced this, with its tests. The code is in ecff92dc.
