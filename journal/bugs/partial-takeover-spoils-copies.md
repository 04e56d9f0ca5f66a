# A job with some of the hosts spoiled the copies for the job that got all

- **Found by** a model tester of the operator's tools, with random jobs under Slurm.
- **It showed** in three jobs. The second had every piece and neither keeper, and rightly failed. The third had all hosts, and began at the last checkpoint with exit 0.
- **Cause.** The second job gave the keepers up, so its run stopped before a result that a reader might have seen. The third took that stop for a loss, and replaced every later step to avoid replacing one result.
  If the second job's disks had not heard of the last result, it left the run with two histories instead.
- **Fix.** A job resumes such a run, and goes on if the results still follow the folder's. A job without a keeper starts no recovery if the folder is ahead of its disks.
- **Cost.** A result that is not in the output folder may be computed again from its saved step. A reader of the earlier job's cluster may have seen it.
- **Failed attempt.** Resuming only with every earlier host. A second tester kept the failed host down, and the run was stuck.
  A third found that a former keeper among the hosts let such a recovery begin. Only the present keepers count now.
- **Considered.** Taking over a copy of each disk needs twice the space. Refusing every takeover without a keeper would repeat saved steps where witnesses show that no result is lost.
- **Test.** `tests/cluster/test_job_keepers.py`.
