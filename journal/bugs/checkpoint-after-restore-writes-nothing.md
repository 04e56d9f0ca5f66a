# After a restore of the cluster, `checkpoint` reported a step of the abandoned history

- **Found by** a model tester of the operator's tools.
- **It showed** as "Wrote step 42" and exit code 0, for a run that was at step 19. Nothing was written.
- **Cause.** Any later checkpoint with the run's id made a new one needless.
- **Fix.** It does so only if the run has published that step with that hash. Otherwise the folder is refused. That costs one read of a result.
- **Test.** `test_a_later_checkpoint_of_a_history_that_was_put_back_does_not_pass_for_a_new_one`.
