# A stop lost the file of a job that a timer was to wake

- **Found by** stopping ranks that ran `timeout 1 cat; write`, or a fork that read a pipe until an `alarm`.
- **It showed** as saved steps without their output, and no error.
- **Cause.** Only the arguments of the waiting call were searched for a time limit.
- **Fix.** A job rests only if [its process's timers and its socket's options](../jobs-of-ranks.md#the-rule) are known to set none.
- **Test.** `test_or_until_a_timer_ends_its_wait` in `tests/gang/test_background_jobs.py`.
- **The fix first broke** inline runs with a pipe to `gzip`: they preload nothing, so every child seemed to have an alarm.
