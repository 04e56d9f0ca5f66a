# A stop lost a sleeping job's file, and a library's bytes above a stream

- **Found by** stopping ranks that ran `(sleep 1; write) &`, or wrote bzip2 in C to a file `dump`.
- **It showed** as saved steps without their output, and no error.
- **Cause.** Only a running job counted, and a library was known only by its file's ending or first bytes.
- **Fix.** A step [waits until only the ranks can wake a job](../jobs-of-ranks.md), and [refuses a stream that a library has](../files-of-ranks.md#a-library-above-a-stream).
- **Tests.** `tests/gang/test_background_jobs.py`, and `REFUSED` in `tests/gang/test_open_files.py`.
