# A sweep took further values from a factory with other bound arguments

**Found by** an independent test of the fixes.

**How it showed.** Once the inputs of all finished members were put away, `partial(make, gain=2)` added members to a sweep of `partial(make, gain=1)`, with exit 0.

**Cause.** No earlier member could be loaded, so only the files were compared.

**Fix.** The factory is also packed with the earlier member's values, but not called. That needs none of its inputs, and gives the digest of the call and the libraries' settings that the member's manifest has. So no format changes, and existing sweeps are covered.

**Test.** `test_and_so_must_a_factorys_other_arguments` in `tests/client/test_what_a_sweep_runs.py`.
