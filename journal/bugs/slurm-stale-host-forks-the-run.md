# A takeover on a host that had once crashed gave the run a second history

- **Found by** a model tester of the operator's tools.
- **It showed** as "the run has two histories" in a later job that had every host.
- **Cause.** A takeover gave up the absent hosts and computed four steps, and only then compared the disks with the output folder.
- **Fix.** A job notes its run's attempt. While a holder is absent, a takeover leaves disks alone that are behind that note or the folder. The same mistake could lose steps in silence: when the first host fails, the others go on and nobody notes it. So a job whose absent holders are two or more, and at least half, first asks Slurm for them, and a job that has only the earlier first host does not take it over. That costs a wait in the queue, or an order, where such disks were in fact whole.
- **Test.** `test_a_host_that_once_failed_gives_the_run_no_second_history` in `tests/cluster/test_job_copies.py`.
