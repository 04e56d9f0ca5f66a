# A structured array lost `align=True`

- **Found by** a model tester of researchers' programs.
- **It showed** as items of 12 bytes in place of 16 after `np.concatenate`, and wrong masses in a compiled kernel.
- **Cause.** An array's form has no place for that flag or for `np.record`, and the test of the round trip used `==`, which overlooks both.
- **Fix.** Such arrays are pickled, at any depth of fields. Returning one then costs a copy; reading it does not.
- **Test.** `test_a_task_gets_the_array_that_pickle_would_give_it` in `tests/worker/test_worker_memory.py`.
