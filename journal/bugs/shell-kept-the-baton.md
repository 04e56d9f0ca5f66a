# Compiled ranks behind a script hung when they shared cores

- **Found by** an independent test of moving cores.
- **It showed** in 3 of 4 runs, before step 0. Sound nodes were then set aside.
- **Cause.** The shell passed the baton on while the code still loaded. Both then slept for it, and only one was woken.
- **Fix.** A process that takes over waits for a pass that is under way, and then for the baton. All sleepers wake, and one that has been replaced leaves the baton alone.
- **Test.** `test_compiled_ranks_share_cores_behind` in `tests/gang/test_baton.py`.
