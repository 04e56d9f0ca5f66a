# A drain waits for a run that only an operator can move

- **Found by** a model reader of the project's own records.
- **It shows** in two states. A run has two histories. Or it waits for silent nodes, and the draining node has the only known copy of a piece of a step that may be saved. The drain names the run and the remedy, and ends once the run is resumed or deleted, or the silent nodes return or are given up.
- **Cause.** To mend a run with two histories would copy one over the other. A second copy of such a piece would pass for proof that its step was saved, and could break the lag limit or the order of saving.
- **Fix,** for a stopped run that waits for silent nodes. No new kind of copy is needed. A piece whose step cannot have been saved is left behind: it had no credit, or a witness lacks it. Any other piece is copied under the rules of every second copy, within the lag limit and in step order, so the step that this may save is truly saved.
- **Second fix.** A piece beyond the lag limit held the drain up if its maker had restarted and the leader had changed, since a forgotten ledger may have given the credit. But a step needs all its pieces, so the maker of any other can rule that out. Only if all have restarted, as in a power cut, does the drain wait.
- **Open, and tried in vain,** for two histories. With the guards taken out, the drain still did not end. The machines that were left had the other history, and refuse the record: a disk has one record of a run, and deletes what that does not name. The other history's nodes take no order at all. Both would need two records on one disk.
- **Not a fault.** A drain also waits for a running step, however long it takes, since it promises that no work is repeated.
- **Found on the way.** A node that held only the other history was called drained, because the record does not name it. It now waits like the rest.
- **Test.** `test_a_node_with_the_other_history_is_not_called_drained`, `test_a_node_with_a_piece_s_only_copy_can_be_drained_while_a_pair_is_silent`, and two in `tests/simulation/test_open_faults.py` that are expected to fail.
