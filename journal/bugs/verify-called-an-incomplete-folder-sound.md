# `verify` called an incomplete folder sound

**Found by** an independent test of the clients.

**How it showed.** After Ctrl-C of a fetch it exited with 0, although the folder lacked the run's last snapshot, or 14 of 15 kept ones, or half the frames of a file in `whole/`. A `fetch` that could not get the snapshot of a pause also exited with 0.

**Cause.** Each command had its own test of completeness, and nothing in the folder said what was due.

**Fix.** [One list](../what-a-folder-lacks.md) gives every exit status. A `fetch` of a deleted run still joins its files again.

**Cost.** `verify` also reads `whole/`, and waits 0.5 s for a cluster that is down, and 20 s for a silent one.

**Test.** `tests/client/test_whole_or_not.py`.
