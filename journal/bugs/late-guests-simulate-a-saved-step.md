# A crowded node ran tasks of a step that was saved

- **It showed** eight times in a record of tasks' times on crowded nodes, and then in the simulation, with a thief whose workers stall.
- **Cause.** An owner runs an overdue shipped task itself, and does not tell the thief, which still had it in its queue. No answer could change:
  the owner has forgotten the task's number, so `Shipping.on_returned` drops the outputs.
- **Fix.** A thief gives back the waiting tasks of a step that its record calls saved, or for the analysis, published.
- **Limit.** A thief that has not got that record yet can still begin one. Only a round trip before each task could prevent that.
- **Test.** `test_a_crowded_node_begins_no_task_of_a_step_that_is_saved`. Its program is not deterministic, and every promise held before the fix too.
