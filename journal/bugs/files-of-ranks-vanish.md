# Files in a rank's working folder were hidden, and then deleted

**Found by** an independent test of gangs.

**How it showed.** Rank 0 appended to `trajectory.xyz`. The run ended with 0 and never named the file, and a resume with more steps deleted it.

**Cause.** The working folder was the node's unpacked copy of the program, which goes with that version of the program.

**Fix.** Each launch has its own working folder on each node, with links to the program's files. After each turn, the launcher looks at what has changed there.
A local run keeps it in `written/`. Elsewhere the run fails in that step, and names the file and the remedies. A Python rank cannot make a file beside `__file__` either.

We weighed carrying the files in the pieces, and publishing them as a script's are. But ranks that leave their loop and then write a report have no piece left for it,
and a rank that starts again would need every earlier byte in its state. The analysis's tasks keep the old folder, so that their passing files fail nothing.

**Tests.** The first three in `tests/gang/test_files_of_ranks.py`.

**Cost.** Each start of a local gang copies `written/` once for each node. On a cluster without confinement, a code that leaves files in its working folder now needs an `os.chdir`.
