# The sleeps and polls of ranks that share cores ended early

- **Found by** independent tests of moving cores and of the clients.
- **It showed** as SQLite's time-out of 10 s that ran out after 0.17 s, and as a C rank whose polls all failed.
- **Cause.** The baton passes in a signal's handler, and `SA_RESTART` repeats no call with a time limit.
- **Fix.** The preloaded library makes those calls in slices, with the signal blocked, and passes the baton between them (`preloaded/sleeps.c`). To repeat them on `EINTR` would swallow the program's own signals. A `write` or `send` that the signal has cut short goes on.
- **Left.** `writev`, `sendmsg`, `MSG_WAITALL`, and time limits of sockets and semaphores still notice the signal.
- **Test.** `tests/gang/test_baton.py`.
