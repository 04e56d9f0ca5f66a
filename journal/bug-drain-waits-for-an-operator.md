# A drain waits for a run that only an operator can move

- **Found by** a model reader of the project's own records.
- **It shows** in two states. A run has two histories. Or it waits for silent nodes, and the draining node has the only known copy of a piece of a step that may be saved. The drain names the run and the remedy, and ends once the run is resumed or deleted, or the silent nodes return or are given up.
- **Cause.** To mend a run with two histories would copy one over the other. A second copy of such a piece would pass for proof that its step was saved, and could break the lag limit or the order of saving.
- **Fix.** **Open, and not tried.** Heirs would need a kind of copy that proves nothing, in every rule of the search. A wait loses nothing, and a mistake there would. A drain also waits for a running step, however long it takes, since it promises that no work is repeated.
- **Found on the way.** A node that held only the other history was called drained, because the record does not name it. It now waits like the rest.
- **Test.** `test_a_node_with_the_other_history_is_not_called_drained`, and two in `tests/simulation/test_open_faults.py` that are expected to fail.
