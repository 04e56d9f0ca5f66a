# Two machines that differed in plain floats gave a run that succeeded

**Found by** an independent test of the fix for two machines that differ.

**How it showed.** The steps were named as in doubt, but the run and `verify` exited with 0. The same happened for an array beside one of text, and for one that is not contiguous.

**Cause.** The agent looked for numbers in the outputs' bytes, since it unpickles nothing. It could not tell a computed float from a module's time stamp.

**Fix.** Once a tie is proven, a last vote has each worker return a digest of the numbers alone (`worker/numbers.py`). The worker sees the objects, so it finds every array. It calls the task twice, and leaves out a float that is the same object both times, since the task has not computed that. A date is left out too, such as that of an input file's copy. The agent's search is gone.

**Not built.** A count of references would spare the second call, but differs between releases of Python. Comparing with the values of the user's modules misses caches.

**Cost.** A task that computes a float from its machine, such as its memory in GB, fails a run on two machines that differ in that. On three machines it always did. Plain integers still only warn: a process id is one.

**Test.** `tests/faults/test_two_machines_that_differ.py`.
