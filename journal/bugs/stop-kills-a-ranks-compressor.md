# A stop lost what a rank had sent through a pipe

**Found by** an independent test of gangs.

**How it showed.** A rank kept `popen("gzip >> log.gz")` open across steps. After a stop and a resume the run ended with 0, and the file lacked the saved steps.

**Cause.** A stop killed all that the ranks had started, and gzip with it. Nothing can tell such a program to flush, except the end of its input.

**Fix.** After each turn the launcher lists the *filters*: the ranks' descendants that read a pipe as their standard input, or one with a name.

- When the ranks end, all else is killed first, and the filters get 30 s to finish. The agent waits for that, also when it is told to end.
- A kill of the node still takes them. So each of their files has a marker until they have ended in order, and each step's pieces name the markers.
  Later ranks wait for a marker whose launcher still lives, and fail the run if one stays. The pieces carry the names since later ranks may be on another node. The marker carries the verdict since no piece follows a stop.
- A flush into the pipe of a filter that has been killed fails the run. It was ignored.

**Not built.** Starting the compressor anew in each step would also outlast a node's kill, but is right only for programs known by name, and the rank would see its child end.
A filter could leave the run's process group, but nothing would then learn how it has ended. A receipt from its own exit handler fails for shells, static programs and xz's sandbox.

**Tests.** `tests/gang/test_filters.py`, and `test_a_compressor_behind_a_pipe_has_written_each_saved_step`.

**Cost.** A stop can take 30 s longer. After its node is killed, a run with a filter other than `cat`, `tee` or a shell fails until the marker is removed, even if that filter flushes each line.
Before Linux 6.15, a filter that is killed counts as finished if its rank has waited for it.

**Workers.** A child of `multiprocessing` holds both ends of its queue, so it never sees an end. A forked one now flushes its own Python files whenever it asks for a message.

**The first fix,** by an independent test of it:

| How it showed | Cause | Fix |
|---|---|---|
| A rank's `rmdir` failed. | The marker lay beside the file. | It lies in `.lockstep/`, or on a cluster in the account's outermost folder around the file. |
| `grep` without a match blocked a resume. | Each exit code counted. | Only a compressor's does, or one on a full disk. |
| So did a busy calculator, and a stuck helper beside a finished gzip. | Each reader of a pipe counted, against all files. | One that answers its rank is no filter, and blame follows the pipeline. |
| So did a worker with nothing to write. | Its file was marked if it had read since it last wrote. | That guess is gone. |
| A file that awk opened late was lost. | Only the files known before were kept. | The whole folder is looked at again, under its lock. |
| A step's own gzip was torn. | Filters were listed only after a turn. | A stop lists them again. |
| A killed gzip below a shell was forgotten. | Its marker went with it. | A failed compressor's stays. |
| A filter whose messages were captured lost its lines. | It was taken for one that answers. | A stop gave those 4 s too. That was undone for all but compressors: see the calculator below. |
| A worker's .xz grew larger than its text. | Each message ended a stream. | A worker flushes only plain files. |
| A server on a named pipe blocked a resume. | It held that pipe open for writing too, so it could see no end. | Such a pipe is no filter's input. |
| A spared calculator wrote into its step's next try, on another node. | A stop spared each new reader of a pipe. | It spares only compressors. Sparing older helpers too let a long-lived calculator do the same. |
| A named pipe in `rank.scratch` was not flushed. | Nothing in scratch was. | That holds only for regular files. |
| A confined run failed over a marker. | The working folder's path had a link. | It is resolved. |

**Still open.** A run now fails where 0.9.0 went on, if a filter's node is killed or hangs for 30 s, even if nothing is lost. That was kept, since the old fault was a silent loss.
These stay silent: a worker that is spawned, or writes a compressed file or one that its rank has opened, and a library's own buffer within the rank, such as a `gzFile`. So too a node's kill, for a filter that has no file open yet or was started in the unfinished step.
To a launcher, such a file looks like one that is written with plain system calls. Standing in for zlib's calls would need a lock around each of a dozen, and would serve one library.

**Later,** [one rule for open files](../files-of-ranks.md) replaced this, with its tests. The code is in ecff92dc.
