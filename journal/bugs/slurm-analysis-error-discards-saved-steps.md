# After an error in the analysis, the next Slurm job discarded saved steps

- **Found by** a model tester of the operator's tools.
- **It showed** as 30 published results moved aside and computed again, on the very same hosts.
- **Cause.** A failed run with unpublished steps cannot be checkpointed. The takeover knew only the earlier program, and the job deleted the copies after any error.
- **Fix.** The takeover resumes a failed run with the mended program. Only copies that lack a piece or are out of date send a job back to its checkpoint; any other error ends the job and keeps them. Looking for copies deletes nothing any more.
- **Test.** `test_an_error_in_the_analysis_costs_no_saved_step` in `tests/cluster/test_job_copies.py`.
- **Second attempt.** At first a changed program also inherited the steps of a folder without results, and `--give-up-copies` did not get past a saved step that fails again. A model tester found both, and `test_saved_steps_are_dropped_for_another_program_or_by_an_order` shows them.
