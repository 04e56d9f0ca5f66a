# A copy of a job's folders took the hosts' copies from its renamed original

**Found by** a review of how folders know their owner.

**How it showed.** Copy a killed job's folders, and rename the original. Both then owned the saved steps on the hosts, and the first job to start took them over and deleted them.

**Cause.** A folder counted as a copy only while its original was still at the noted path.

**Fix.** Each state folder notes its inode. If the original's path is gone, a folder with that inode was renamed, and any other is a copy. A move to another file system looks the same as a copy, so if hosts still have steps of the run, the job stops before it starts any host, and names both choices.

**Rejected.** To duplicate the hosts' data for such a job needs no choice, but copies any number of results within a probe's time limit, and leaves the first copy behind for good.

**Test.** `test_a_copy_of_a_jobs_folders_does_not_own_its_hosts_data` in `tests/cluster/test_job_copies.py`.
