# A stop lost what some of a rank's files held

**Found by** independent tests of gangs.

**How it showed.** Lines of saved steps were missing from a C++ `ofstream`, and from a compressed file of a rank with threads. A compressed or rotating log that was opened while the program loaded was cut short even in a finished run.

**Cause and fix.** The rule stays that a step's bytes leave the process before the step is saved. These had escaped it:

- libstdc++ keeps no list of its streams. Two entries in the virtual table of `std::filebuf` now note each one that is written to. Before a flush, a read that cannot crash shows whether it still exists.
- Python's compressed files have no locks, so they were skipped if there were threads. In a rank, their classes now take one. Holding it while flushing a `BufferedWriter` on top was a deadlock.
- A compressed file from the loading is shared by all ranks of a node, and none closed it. The fork server now ends its first stream, and each rank adds whole ones.
- A rotating handler opened its next file in the node's copy of the program. It now gets the path in the working folder.

**Not built.** A stopped rank could leave as a process does. But a killed one cannot, `exit` destroys no stream on the stack, and returning from the loop would run the user's final output in mid-run.
Replacing `filebuf::open` by name would miss streams that move, and break libraries with a libstdc++ of their own.

**Tests.** In `tests/gang/test_files_of_ranks.py`.

**Cost.** A lock for each write to a C++ stream.

**Later,** [further C++ streams](cpp-streams-stayed-in-buffers.md) and [pipes to a compressor](stop-kills-a-ranks-compressor.md) were mended.
