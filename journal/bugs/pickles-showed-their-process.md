# Sound machines were put in doubt for what a pickle shows of its process

**Found by** an independent test, with 28 kinds of ordinary output on two nodes.

**How it showed.** Seven failed the run with steps in doubt: SciPy's `UnivariateSpline`, a frozen distribution, `np.ma.masked_all`, a lambda, an input's path, a subclass of `set`, and a dict made from a set with `None`.

**Cause.** Each repeats itself on one node and differs on the next. They hold memory that nobody has filled, the worker's random generator, the node's copy of the bundle, or an order by address.

**Fix.** If pickled outputs differ, the second vote already sorted sets. It now takes out all four (`worker/canonical.py`). NumPy's allocator gives zeros meanwhile, which needs no list of the classes that keep a work space.
A plain array that a task leaves partly unfilled still counts as a difference, since it is the result itself.

**Test.** `tests/worker/test_canonical_outputs.py`, also with a wrong number among them.
