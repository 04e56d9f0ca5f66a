# Results that left no trace were replaced in silence

**Found by** the project's own tests, and a model tester of the core.

**How it showed.** The ledger and both keepers' disks were lost together, before any other node had heard of the last results. An inexact analysis then gave other results, and the run did not stop.

**Cause.** The recovery looked for stored results, and took finding none for proof that there had been none.

**Fix.** If the ledger was lost, no keeper still has its archive, and no witness rules the next result out, that result is pledged with an unknown hash. The run stops there, and `resume` is the order to go on. The first version asked only about the record's own attempt, and a tester showed that the emptied keepers could have made a later one; a whole pair of holders must now rule that out. An exact analysis stops too, since nothing shows that it is exact. Storing the hashes on more nodes was rejected: it delays every result, and one more lost disk brings the fault back.

**What no cluster can notice.** Take images of the ledger and of every disk at one moment. In one history the power fails then. In another the run goes on, and the images are restored later. After the restart the two clusters have the same bytes, so they act alike. The first must go on by itself, so the second does too. The same holds if further nodes were off since that moment. Only something that was not put back can tell.

A node that knows a later record stops the run, whether it stayed up, restarted or returns late. Readers refused a result that did not follow from theirs, but a follower waited in silence if the run had not got so far again. A follower now fails once a leader has stayed behind it for 5 s, and every read compares its last hash with the run's.

A reader of the changes feared that a run which never started could be stopped in this way. It is stopped only if both keepers have lost their disks or were given up, and two keepers can start a run by themselves.

**Test.** `test_results_that_left_no_trace_are_replaced_only_when_the_user_resumes`. The checkers' excuse for this is gone. `tests/simulation/test_backups.py` and `tests/faults/test_cluster_put_back.py` have the restores.
