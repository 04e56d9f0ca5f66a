# A job for another program went on from the folder's checkpoint

- **Found by** an independent test of the operator's tools, on a real Slurm.
- **It showed** as a completed job whose results came from the first program's state.
- **Cause.** Once the folder had a checkpoint, the job did not compare the programs' names.
- **Fix.** A job gets the same verdict as `run`.
- **Test.** `tests/cluster/test_job_wishes.py`.
