# A stop lost the file of a background job that was still computing

- **Found by** stopping a run right after a step that had started a program, a pool's task or a thread.
- **It showed** as a saved step without its file, and no error.
- **Cause.** The check waited only for jobs that already had a file open. Its test had let the step wait until then.
- **Fix.** A step waits for every started process and Python thread that is at work, and fails by name after 30 s (`files/jobs.py`). What works throughout the first 3 s after a start is taken to work for the whole run, until it rests. A job is at work in three looks in a row, so monitors hold nothing up.
- **A first look at each thread's state missed jobs.** A shell was read while it slept, and its child after it had ended. A loop that had run since the start then counted as a step's job, and failed the run. A second look at the counts of context switches cut the misses from 71 to 13 in 10,000. The rest were a shell that had lost its core inside `wait`, where its state already says that it sleeps. `/proc/PID/syscall` tells those.
- **Not chosen.** Waiting for native threads, since those of BLAS and MPI spin. Waiting for sleepers, since a monitor would cost 30 s in each step. [A later rule](../jobs-of-ranks.md) does both.
- **Tests.** `tests/gang/test_background_jobs.py`.
