# A takeover without the keepers that was killed left the run stuck with two histories

- **Found by** a model reader of an earlier fix.
- **It showed** with real processes. Only the keepers had the last result. A job without them made it again, as it may, and was killed. The next job had all hosts, found two histories, and offered only to give up every copy.
- **Cause.** A job never resumed a run with two histories.
- **Fix.** It resumes one, and says so, if that history follows the output folder and has recovered from the other's last attempt, whose saved steps it therefore has. That is what the killed job would have done.
- **Cost.** Like any takeover that lacks some hosts, it trusts that no disk was put back. If the keepers' history is the longer one, the job still ends with that error.
- **Test.** `test_a_result_that_only_its_keepers_had_is_no_obstacle_after_a_takeover_is_killed` in `tests/cluster/test_job_keepers.py`.
