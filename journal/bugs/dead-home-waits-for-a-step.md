# A dead home was replaced only when its run finished a step

- **Found by** a model tester of the core.
- **It showed** in a run that had left two of its homes to another user, and was in one long step. Both machines died, 70 s apart, and published results were gone. The status had not mentioned copies.
- **Cause.** The loss of a home that holds no snapshot needs no recovery, and a running run's homes were planned only in the commit of a step.
- **Fix.** They are also planned whenever the nodes change. A drain of such a home still waits for the step. A run that waits in a recovery still keeps its homes, and says that it is short of copies.
- **Cost.** As with short steps, a home that is silent for 2.5 s loses its share to another node.
- **Test.** `test_a_home_is_replaced_while_its_run_finishes_no_step`.
