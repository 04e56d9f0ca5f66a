# A job replaced published results whose copies were alive on other hosts

- **Found by** a model reading the project's own records.
- **It showed** whenever the job after a killed one got other hosts.
- **Cause.** A job knew nothing of the hosts that it was not given, and went back to its checkpoint.
- **Fix.** It computes the published steps again and compares their hashes. If one differs, it requeues itself with `ReqNodeList`, or else stops until it gets those hosts or `--give-up-copies`. An inexact program can so cost a second wait in the queue. The job also names the hosts whose copies it leaves behind. Saved steps that had not reached the folder, 35 in one tester's trial, were still computed again.
- **Test.** `test_no_result_is_replaced_while_another_host_may_have_its_step`, and on real Slurm `test_a_job_asks_for_the_hosts_that_have_the_copies` in `tests/cluster/`.
- **Second attempt.** A model tester then found that the hosts of a 0.3.0 job were not known. They now come from its shares (`test_the_copies_of_a_job_that_wrote_no_note_count_too`).
- **Third attempt.** The job now asks Slurm for the holders before it computes anything, so after a kill even an exact program can wait in the queue for its old hosts. Each job notes the digests of its saved steps in `saved.json`, at one small write for each step and at most two a second. A job that cannot ask compares those too, and needs at least one step to compare. What is left is inference: steps that were saved after the job last heard of its run have no digest anywhere within reach. To demand an order for those would stop every preempted chain of `md` jobs at a site that hides its hosts. Tests: `test_other_hosts_do_not_replace_a_saved_step_that_was_not_published` and the three after it.
