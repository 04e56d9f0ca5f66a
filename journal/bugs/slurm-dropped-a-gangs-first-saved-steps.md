# A Slurm job dropped the steps that a gang had saved before its first result

**Found by** an independent test of the operator's tools.

**How it showed.** The next job began at step 0 on the same hosts.

**Cause.** The job loaded the file before it had a cluster, so `rank_count()` gave one host's cores, and the program seemed changed. `run` with other cores, and a sweep with further members, did the same.

**Fix.** If a program would begin anew over saved steps, `continuing.with_ranks_of` loads it once more with the run's ranks, and goes on if that fits. Changed code also goes on from such steps in a job now, as it does in `run`. A job's last line counts the folder's steps, and not the program's.

**Test.** `test_a_gang_keeps_the_steps_that_it_saved_before_its_first_result` in `tests/cluster/test_one_verdict.py`. `test_a_gang_keeps_its_first_steps_on_other_cores_and_only_for_itself` in `tests/client/test_going_on.py`.

**Cost.** A second load of the program in that case.
