# A run waited for a node that had been called drained

- **Found by** a model tester of the operator's tools.
- **It showed** after a power cut with one host late. Another node was drained and switched off. When the late host returned, the run waited for the drained one until it was given up.
- **Cause.** After a power cut a search needs an answer from every voter at once. The drain moved the node's copies, but no record keeps its answer.
- **Fix.** While the search waits for a node that may return, a drain does not end if the search would also wait for the draining node. The cost is that wait, which names the late node and the remedy.
- **Later.** A power cut after the drain made the run wait again. The plan now lists the node as `vacated` once its copies have arrived elsewhere, and no search waits for it or counts its vote.
- **Test.** `test_a_node_that_is_drained_after_a_power_cut_is_not_waited_for`, and the test after it.
