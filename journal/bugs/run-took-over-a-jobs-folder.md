# `run` took over a Slurm job's folder that had no result yet

**Found by** a search for the [same mistake](run-erased-a-sweeps-saved-steps.md) elsewhere.

**How it showed.** It replaced `run.json`, by which the next job finds the saved steps. So did `submit --out`.

**Cause.** A folder without results went to any run.

**Fix.** Like a sweep's member, a folder with `OUT.jobs` beside it is refused.

**Test.** `test_a_jobs_folder_is_not_taken_over_before_its_first_result` in `tests/client/test_whose_folder.py`.
