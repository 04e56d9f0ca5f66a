# Results that left no trace were replaced in silence

**Found by** the project's own tests, and a model tester of the core.

**How it showed.** The ledger and both keepers' disks were lost together, before any other node had heard of the last results. An inexact analysis then gave other results, and the run did not stop.

**Cause.** The recovery looked for stored results, and took finding none for proof that there had been none.

**Fix.** If the ledger was lost, no keeper still has its archive, and no witness rules the next result out, that result is pledged with an unknown hash. The run stops there, and `resume` is the order to go on. The first version asked only about the record's own attempt, and a tester showed that the emptied keepers could have made a later one; a whole pair of holders must now rule that out. An exact analysis stops too, since nothing shows that it is exact. Storing the hashes on more nodes was rejected: it delays every result, and one more lost disk brings the fault back. The fault stays unseen if ledger and keepers are all put back to the very moment that the other nodes last heard of.

**Test.** `test_results_that_left_no_trace_are_replaced_only_when_the_user_resumes`. The checkers' excuse for this is gone.
