# What was made of steps in doubt was called sound

**Found by** an independent test of the clients.

**How it showed.** `analyse` and a branch of such steps exited with 0, and their folders verified. So did `render` of such a step's dump.

**Cause.** Only checkpoints handed doubts on, and only `export` and `render` looked beside a snapshot.

**Fix.** The submitter notes every file that a program opens as it loads. If one belongs to a step in doubt of some output folder, the new run's record begins with a doubt. That holds for any program, and for a resume.

**Cost.** All steps of the new run are in doubt, also those of `analyse` that come from earlier snapshots.

**Test.** `test_all_that_is_made_of_a_step_in_doubt_inherits_the_doubt` in `tests/apps/dump/test_a_run_s_past.py`.
