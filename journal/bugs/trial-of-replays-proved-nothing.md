# The trial called replays exact without comparing anything, or failed a healthy run

**Found by** an independent test of gangs.

**How it showed.** A random walk that set `replay_may_differ`, or saved nothing checked, passed its trial. After a resume its trajectory jumped, with exit 0.
A program that locks its output file failed, because the trial's second gang could not get the lock.

**Cause.** "No rank differs" counted as exact. The states were never compared. The second gang's errors counted as the first's.

**Fix.** The trial's last step saves a state, which must equal the first gang's. A waiver or an error means inexact, and the error costs one recovery.
A step after one without a checked value always saves a state. Compiled programs can tell a replay by `LOCKSTEP_REPLAY`.

We thought of dropping the trial, now that `replay=True` is the program's own promise. But a wrong promise would then cost the run, and not only some time.

**Test.** `test_no_state_is_left_out_without_proof` in `tests/gang/test_restarts.py`.

**Cost.** A state whose bytes vary, such as a restart file with a date, is now saved in every step.
