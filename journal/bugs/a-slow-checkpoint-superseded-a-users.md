# A slow automatic checkpoint superseded a user's later one

**Found by** the test suite on a crowded machine, once.

**How it showed.** A user wrote a checkpoint of step 55 into the run's shared folder, while the vaults were still writing step 37. It was then renamed to `superseded-step-000055-...`. Its bytes stayed, but the path that the user had been given was gone.

**Cause.** The keeper guessed that any later checkpoint is from before the run was put back.

**Fix.** It notes, when it begins, which checkpoints are of steps that the run has not published. Only those and automatic ones give way. It costs one listing of the folder.

**Test.** `tests/vault/test_exporter.py`.
