# A job that began at a copied checkpoint and published nothing blocked all later ones

- **Found by** a model tester of the operator's tools.
- **It showed** as "has lost the results" for a folder that never had any.
- **Cause.** The job rewrote the checkpoint under its own run, which made the empty folder look emptied.
- **Fix.** A folder that begins just after the checkpoint has lost nothing.
- **Test.** `test_a_job_that_began_at_a_copied_checkpoint_may_fail_in_its_first_step` in `tests/cluster/test_job_copies.py`.
