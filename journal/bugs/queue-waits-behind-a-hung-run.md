# A hung run can hold up the whole queue

- **Found by** reading the queue's code.
- **It shows** if a run hangs on every node that it is tried on, and another waits for its memory. Later runs wait too, and their status names the one before them.
- **Cause.** No run passes one that waits for memory, or small ones could keep it out for ever.
- **Open.** A hung run looks like a long one. No fix was tried. One would be to admit runs that also fit beside the waiting one.
- **Test.** `tests/sharing/test_behind_a_hung_run.py`, which is expected to fail.
