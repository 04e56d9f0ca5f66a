# Changed code got the steps that the nodes had finished

**Found by** a model tester of the clients.

**How it showed.** If the folder was behind its nodes, `lockstep run` exited with 0 and credited the old code's steps to the new.

**Cause.** The refusal of changed code counted the folder's lines.

**Fix.** It is made again with the run's record, once the cluster is up.

**Test.** `test_changed_code_does_not_get_the_steps_that_the_nodes_have_finished` in `tests/client/test_local_folder_history.py`.
