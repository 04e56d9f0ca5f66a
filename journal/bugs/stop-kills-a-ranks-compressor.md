# A stop lost what a rank had sent through a pipe

**Found by** an independent test of gangs.

**How it showed.** A rank kept `popen("gzip >> log.gz")` open across steps. After a stop and a resume the run ended with 0, and the file lacked the saved steps.

**Cause.** A stop killed all that the ranks had started, and gzip with it. Nothing can tell such a program to flush, except the end of its input.

**Fix.** After each turn the launcher lists the *filters*: the ranks' descendants that read a pipe as their standard input, or one with a name.

- When the ranks end, all else is killed first, and the filters get 30 s to finish. The agent waits for that, also when it is told to end.
- A kill of the node still takes them. So a marker lies beside each of their files until they have ended in order, and each step's pieces name the markers.
  Later ranks wait for a marker whose launcher still lives, and fail the run if one stays. The pieces carry the names since later ranks may be on another node. The marker carries the verdict since no piece follows a stop.
- A flush into the pipe of a filter that has been killed fails the run. It was ignored.

**Not built.** Starting the compressor anew in each step would also outlast a node's kill, but is right only for programs known by name, and the rank would see its child end.
A filter could leave the run's process group, but nothing would then learn how it has ended. A receipt from its own exit handler fails for shells, static programs and xz's sandbox.

**Tests.** `tests/gang/test_filters.py`, and `test_a_compressor_behind_a_pipe_has_written_each_saved_step`.

**Cost.** A stop can take 30 s longer. After its node is killed, a run with a filter other than `cat`, `tee` or a shell fails until the marker is removed, even if that filter flushes each line.
Before Linux 6.15, a filter that is killed counts as finished if its rank has waited for it.

**Workers.** A child of `multiprocessing` holds both ends of its queue, so it never sees an end. Its file gets a marker while it rests, and has read since it last wrote.
That misses one that has written part of what it got. Marking every worker's file would fail each resume of a pool with a log, and a signal that makes it flush can land within a compressor.

**Still open.** That worker, and a library's own buffer within the rank, such as a `gzFile`. Both have tests that are expected to fail.
To a launcher, such a file looks like one that is written with plain system calls. Standing in for zlib's calls would need a lock around each of a dozen, and would serve one library.
