# A short run of long tasks was never compared

- **Found by** an audit of the manual's promises.
- **It showed** as a wrong node in a run of four steps of 14 s, with nothing in doubt.
- **Cause.** Even in the last step, a task was compared only if that cost under a tenth of the run.
- **Fix.** The last step is compared at any cost.
- **Cost.** Up to one more run of each of the last step's tasks, and two for a random one.
- **Test.** `test_the_last_step_is_compared_however_short_the_run` in `tests/simulation/test_lost_votes.py`.
