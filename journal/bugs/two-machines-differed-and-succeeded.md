# Two machines with other numbers gave a run that succeeded

**Found by** a review of what the manual admitted.

**How it showed.** The steps were named as in doubt, but the run and `verify` exited with 0.

**Cause.** No third machine could judge, and a task that returns its host's name differs in the same way.

**Fix.** Each vote also has a digest of the numbers alone (`digest_of_numbers`). If those differ, the doubt fails the run and `verify`. Failing every doubt would have refused programs that note where they ran. A first version took every large value for numbers, and an independent test failed it with a path in one, and with a module's time stamp. So only arrays count, and wrong plain numbers still only warn.

**Test.** `tests/faults/test_two_machines_that_differ.py` and `tests/simulation/test_doubts_without_a_judge.py`.

**Since replaced** by [one rule for all values](../comparing-nodes.md#what-two-machines-may-differ-in).
