# Arrays of long doubles kept stray bytes

- **Found by** a model tester of researchers' programs, and a model tester of the data path.
- **It showed** as other digests for equal runs.
- **Cause.** Only a worker's first such array had its padding cleared. Later ones took the compiled path.
- **Fix.** That path leaves long doubles alone. Each costs one more copy.
- **Test.** `test_padding_is_cleared_in_a_workers_later_arrays_too` in `tests/worker/test_worker_memory.py`.
