# A stop lost what most kinds of C++ streams held

**Found by** independent tests of gangs.

**How it showed.** Lines of saved steps were missing with a static libstdc++, a wide stream, `cout` after `sync_with_stdio(false)`, and a stream to which another thread had written last.

**Cause.** One virtual table was watched, and found by its symbol. A stream has no lock, so only its own thread flushed it.

**Fix.** The table of each `basic_filebuf` is found by the name in its `type_info`, in every loaded library.
Between two calls a buffer of libstdc++ seems full, so even `put` comes through the table, and takes a lock.

**Failed attempts.** At first the flush showed the buffer's true end, and a thread's `put` went into it meanwhile, which a check of `tellp` caught.
Keeping the end at the buffer's start for good gives a wide stream that has moved a negative length. Writing each insertion of another thread at once would cost a system call for each number.
libc++ compares the two pointers for equality, so a race would run over its buffer. Its streams are still flushed only by their last writer.

**Tests.** `tests/gang/test_cpp_streams.py`, and `test_a_stream_of_cpp_is_flushed_with_its_step`. libc++ 14 was tried without a test.

**Cost.** A lock for each `put` too.

**Still open.** A stream that moves after its last write is not found until its next one, since no virtual function sees the move.
The library shows a buffer's end for a few instructions at the end of a flush. A `put` on another core in just that moment was not seen in over 100 million.

**The first fix,** by an independent test of it. A wide stream that cannot encode a character threw through the flush, and a cancelled thread kept its lock. The one function that calls the library now has a personality routine.
Two such routines in one file came out of the linker as one. Classes with two bases or without `type_info` were missed, so derived classes are now found by the functions that they inherit, which makes the search take 20 ms.
