# A stop lost what most kinds of C++ streams held

**Found by** independent tests of gangs.

**How it showed.** Lines of saved steps were missing with a static libstdc++, a wide stream, `cout` after `sync_with_stdio(false)`, and a stream to which another thread had written last.

**Cause.** One virtual table was watched, and found by its symbol. A stream has no lock, so only its own thread flushed it.

**Fix.** The tables of all classes that derive from a `basic_filebuf` are found by the names in their `type_info`, in every loaded library. That takes 2 ms with LAMMPS and SciPy.
Between two calls a buffer of libstdc++ seems full, so even `put` comes through the table, and takes a lock.

**Failed attempts.** At first the flush showed the buffer's true end, and a thread's `put` went into it meanwhile, which a check of `tellp` caught.
Keeping the end at the buffer's start for good gives a wide stream that has moved a negative length. Writing each insertion of another thread at once would cost a system call for each number.
libc++ compares the two pointers for equality, so a race would run over its buffer. Its streams are still flushed only by their last writer.

**Tests.** `tests/gang/test_cpp_streams.py`, and `test_a_stream_of_cpp_is_flushed_with_its_step`. libc++ 14 was tried without a test.

**Cost.** A lock for each `put` too.

**Still open.** A stream that moves after its last write is not found until its next one, since no virtual function sees the move.
The library shows a buffer's end for a few instructions at the end of a flush. A `put` on another core in just that moment was not seen in over 100 million.
