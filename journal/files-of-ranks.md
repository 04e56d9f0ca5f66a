# What a rank may keep open at the end of a step

## The problem

A saved step is never computed again, and a stop kills the ranks. So bytes of a saved step that wait in a buffer are lost.
Up to ecff92dc, Lockstep looked for buffers: through the garbage collector, in C++'s tables, and by the names of compressors behind pipes. What it did not find, it lost in silence.
Thirteen bug notes each added a kind, and eleven tests were still expected to fail. The search also held every object while other threads ran, which gave one of them a `SystemError`.

## The rule

Turn the question round. The kernel knows every descriptor that is open for writing, so that list is complete. Each entry must be shown to have all its bytes, and any other fails the step by name.
A gap in Lockstep's knowledge is then an error in the first step, and no loss after a week.

| Who shows it | How |
|---|---|
| Python's streams | Each is noted when it is made (`noting.c`), and flushed from the top layer down. |
| C | glibc's list of `FILE`s. |
| C++ | A file stream has a `FILE` too, so that list alone would pass a stream that was not flushed. Each call notes whether its descriptor has characters waiting. |
| gfortran | `inquire(file=...)`, and a flush of that unit. |
| MPI-IO | The preloaded library has seen who called `open`. |
| A fork of a rank | It inherits a signal handler, which flushes and answers with its own list. |
| The user | `rank.keep_open`. |

Each rank lists its own descriptors, so the ranks do that side by side. The launcher judges them, and looks at other processes only if there are any.

The few names that remain make nothing silent that the list has found, apart from `cat`, `tee`, a waiting shell and an empty lock file.
File endings such as `.zst` only refuse more: a flushed stream says nothing of a compressor above it, which may have written no byte yet.

After the check, every file is whole on its disk. So what a step has written is a matter of comparing files, as `WorkingFolder` does, and can be handed to a piece.

## Options

| Option | Why not |
|---|---|
| Refuse every open file | An ordinary log would fail. |
| Search the collector in each step | It costs time in proportion to the heap, and `gc.freeze` hides objects. One search remains, for files that were opened while the program loaded. |
| Search only if a stream's reference count has changed | `log = TextIOWrapper(raw); del raw` leaves it the same. |
| Let pipes outlive a step, with markers (ecff92dc) | A calculator cannot be told from a filter that has no file open yet. Each choice was a silent loss or a false stop, and a stop took up to 30 s. |
| Take a program that answers for a calculator | A filter may print progress. The user says it in one line instead. |
| A thread in each fork, which flushes when asked | A signal needs no thread, and no line to the launcher. |

## A library above a stream

A flushed stream says nothing of what lies above it. 0.9.2 knew such a layer only by the file's ending or first bytes, so bzip2 in C, into a file `dump`, lost its saved steps.

**No rule can see every layer.** Take two programs. Each opens `dump`, adds to an array in each step, and writes every 100 steps.
In the first, the array has frames that wait to be compressed. In the second it is a window for a running mean, which a resume restores or begins anew, and the file is an ordinary dump that must be accepted.
Up to step 100 they make the same calls and can have the same memory. Only their meaning differs. So output in a program's own variables is the program's to write, and the manual says so.

What can be seen is who has the stream. So a library's stream is now refused unless it shows that it is whole, whatever its name:

| Sign | It covers | It passes if |
|---|---|---|
| `fopen`, `freopen`, `fdopen` or `ferror` is called from a library with a versioned `SONAME` | bzip2 in all three ways, libxml2, and unknown ones | The file is text that ends in a whole line. |
| zlib formats `<fd:N>` | `gzdopen`, also static or through ctypes | Never. |
| An installed package has opened a binary stream of Python, or has an object with `close` that refers to it | SciPy's netCDF, zstandard, and unknown ones | The file has bytes, and they show no packed format. |

The names in `owners.c` and `holders.py` only accept: the languages' runtimes, and LAMMPS, ASE and codes that link MPI, whose binary dumps are ordinary.
Endings and first bytes stay, and only refuse. They alone catch a compressor that the program calls itself or links statically, so deleting them would open a loss.

| Option | Why not |
|---|---|
| Refuse each file that is still empty | An ordinary dump may get its first frame in step 99. |
| Refuse a stream to which another object writes | GSL and fmt write through. A compressor's first `fwrite` comes after the loss. |
| Stand in for the compressors' own functions | `dlsym` on their handle and static links pass by. |
| Count a library's live allocations | Every library has some, and a reader's look like a writer's. |
| Compare a stream's references with those that the collector sees | Running frames and frozen objects hide some, which would refuse ordinary files. Reading the bytes of compiled writers gives proof instead. |
| Let a fork run the program's end, and see what it writes | That end may call MPI, or remove files. |

The heap is searched only for a binary stream whose file is empty, and again only when it has gained a reference.

## A step that does not end

A kill can tear a compressed stream, and nothing behind it can be read.

| Option | Why not |
|---|---|
| Note each file's length in the piece, and cut back to it | In a folder that the user has named, other runs may have appended since. It also misses a file that the torn step wrote first. |
| A note beside each file, before it is written | That is a file for each file, on a shared file system, and notes in folders broke `rmdir` before. |
| **Mend by contents, when a launch first opens the file for writing** | It needs no state, cuts only what no reader could get past, and keeps even that. It knows six formats. |

Only the first opening on a host mends, since a later one may meet a stream that is being written. A trial's ranks never do.

### Openings that nothing saw

That first rule missed a file that the program opens while it loads, and a child without the rank's environment.

| Option | Why not |
|---|---|
| Remember which files had an open member, and mend those at each launch | To remember a file, something must have seen it. A child can open, write and die with its node between two looks at `/proc`. |
| Mend at each opening while loading | The client and each joining node load at any time, so they could cut a stream that live ranks are writing. |
| Have the kernel report each opening, through seccomp | It would cover static programs. But it needs Linux 5.5, and a process has only one listener, which the broker of confinement takes on older kernels. Not built. |
| **Keep whole streams behind a tear** | It no longer matters who added them, or when. Each rank mends the descriptors that it inherits, which the kernel lists, so also one that an earlier launch tore without any new opening. |
| **Complete the environment in `exec`, `posix_spawn`, `system` and `popen`** | Every dynamically linked descendant then has the library. |

The stream behind a tear is the first that is whole and is followed by another or by the file's end, which rules out a .gz that is stored within a torn one.
A stream with a wrong byte is no tear, and its file is left alone. Zstandard and LZ4 are only walked by their lengths, and a torn LZ4 frame once led exactly to the next one's end mark. So a frame that shares its end with a later one is not whole.
The cost: a gzip file that has grown is now read once in each launch, and is expanded if it has several members.

Trying this with `lockstep run` on two nodes showed two more losses, which needed no torn file at the start (`packed/loading.py`):

- A gzip log that was flushed while loading had an open member from the client and from each node, and could not be read at all. Now a gzip file grows as one member from the loading on.
- A zip archive that was opened while loading knew only the entries of that time. After a kill, step 2 of five was missing. Now each rank reads its directory again, and the client's copy writes nothing when it is closed.

## One gzip member

OVITO reads only a file's first member, and each step used to end one. Now a flush ends the member with an empty last block, and the next writes over those ten bytes.
The text waits in memory until then, so the file is whole at all other times. The trailer has the checksum and the length, so later ranks, or others that share the file under a lock, go on from it.

## Wrong guesses

- That `flush()` without a unit reaches all of gfortran's. It skips those of `newunit`: see [the bug](bugs/newunit-was-never-flushed.md).
- One object stood in for both gzip's compressor and its file, and told their `flush` apart by the argument. `close` passes none to either, so the last text was dropped. Text files hid that, since they flush first.
- That a shell with children holds nothing. A background job of a shell has yet to write, so now its children must be `cat`, `tee` or the rank's program.

## Cost

The median step of one inline rank that computes nothing, in ms. Three runs of 200 steps each, in turn, on four cores of a crowded machine:

| The rank has | ecff92dc | Now |
|---|---|---|
| no file | 3.1, 2.9, 4.5 | 3.6, 4.1, 4.2 |
| a log | 4.3, 5.0, 5.0 | 5.6, 5.2, 4.8 |
| a .gz | 5.1, 4.4, 4.6 | 5.9, 5.0, 6.0 |
| a log, and a pool of four forks | 4.5, 4.2, 5.9 | 14.9, 13.2, 15.1 |
| a million objects, and a new file in each step | 120, 117, 117 | 5.0, 4.8, 12.0 |

The pool took 25 to 28 ms while each fork's maps were read before its answer had come.

## Still open

- Output in the program's own variables cannot be seen: see the proof above.
- Jobs have [their own rule](jobs-of-ranks.md).
- A statically linked program that itself opens a torn file adds behind the tear. That is mended only when a later launch opens the file otherwise.
- A file that another program appends to in each step has a member for each, as it would outside Lockstep.

## What counts as a library's stream

A shared library with a versioned name, such as `libbz2.so.1`, may keep a `FILE` open only as a log: text that ends in a whole line. A package of Python may keep a binary stream open once its file has bytes.
LAMMPS, ASE and codes that link MPI count as your own code.
