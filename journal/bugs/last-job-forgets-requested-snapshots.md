# Requested snapshots of an earlier job never reached the output folder

**Found by** an independent test of the operator's tools, in two ways.

**How it showed.** A result asked to keep snapshots from the job before. If its job was killed before its last checkpoint and the disks were cleared, or if that result failed the run during a takeover, they stayed in `spare/`. The last job and `verify` reported nothing.

**Cause.** They were delivered only while a checkpoint was written, and neither path writes one.

**Fix.** A job that ends the run or reports its failure delivers them for the lines beyond the newest checkpoint. That needs only the folders.
If one is not there, as after a job of 0.8.1, which handed on none, the error now says how to do without it. It used to send the user to `verify`, which advised to fetch again.

**Test.** `tests/cluster/test_job_wishes.py`.
