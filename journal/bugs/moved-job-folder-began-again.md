# A job began at step 0 in an output folder that had moved

**Found by** an independent test of the operator's tools.

**How it showed.** The output folder was moved, and a link took its place. The same command then found no checkpoint, moved every result aside and computed another trajectory.

**Cause.** A job looks for its other two folders beside the link's target. It took the lack of a checkpoint for a job that was killed in its first minute.

**Fix.** Such a job has left a state folder that names its run. Without one, a job refuses to replace results, before it starts any host. That also covers a folder that was fetched from another cluster.

**Test.** `test_a_folder_that_has_moved_without_its_checkpoints_does_not_begin_again` in `tests/cluster/test_job_copies.py`.
