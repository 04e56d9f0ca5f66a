# A job replaced published results whose copies were alive on other hosts

- **Found by** a model reading the project's own records.
- **It showed** whenever the job after a killed one got other hosts.
- **Cause.** A job knew nothing of the hosts that it was not given, and went back to its checkpoint.
- **Fix.** It computes the published steps again and compares their hashes. If one differs, it requeues itself with `ReqNodeList`, or else stops until it gets those hosts or `--give-up-copies`. An inexact program can so cost a second wait in the queue. The job also names the hosts whose copies it leaves behind. Saved steps that had not reached the folder, 35 in one tester's trial, are still computed again: to prevent that, every killed job would have to wait for its old hosts.
- **Test.** `test_no_result_is_replaced_while_another_host_may_have_its_step`, and on real Slurm `test_a_job_asks_for_the_hosts_that_have_the_copies` in `tests/launch/`.
- **Second attempt.** A model tester then found that the hosts of a 0.3.0 job were not known. They now come from its shares (`test_the_copies_of_a_job_that_wrote_no_note_count_too`).
