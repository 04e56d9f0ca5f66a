# A passing outage in a takeover made the job discard every saved step

- **Found by** a model tester of the operator's tools, under Slurm.
- **It showed** when two of the job's own hosts were cut off for 45 s while it fetched results and kept snapshots. It went back to its checkpoint, and deleted the copies.
- **Cause.** Whatever the fetch could not get counted as lost, also if the hosts were only silent.
- **Fix.** The job fetches again once all its hosts answer, and believes a lack only if they did so just before and after. After ten minutes it ends with an error, and the copies stay. A host that Slurm takes out meanwhile counts as one that was not searched.
- **Cost.** A real loss is looked for twice.
- **Test.** `test_hosts_that_are_silent_for_a_while_are_not_taken_to_lack_what_they_have` in `tests/cluster/test_job_takeovers.py`.
