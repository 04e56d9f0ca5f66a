# Three tests could fail by chance

- **Found by** a review of the tests, after CI had failed now and then.
- **It showed** in `test_errors_and_exits.py`, `test_job_keepers.py` and `test_threaded_programs.py`.
- **Cause.** The first questioned processes that could have ended since they were listed. The second copied a disk before its vault stood still, killed from a list that missed a restarted child, and let a held task take a node's only core. In the third, the product gave a joined thread 50 ms to end, which a crowded CPU does not always grant.
- **Fix.** `tests/processes.py` stops parents first, waits for every thread, and lists the children again. The other tests that froze or killed from one list use it too. The second host has two cores. `prevent_forking` waits until no other thread is runnable.
- **Test.** `test_a_thread_that_waits_for_a_cpu_on_which_to_end_prevents_no_fork`, and repeated runs of the three files on crowded CPUs.
