# Text between a wrapper and its compressor missed the flush

**Seen.** On a crowded machine, a bzip2 file that a rank's thread kept writing once lacked 8 KiB of a saved step.

**Cause.** `TextIOWrapper` empties its buffer and then calls the compressed stream. A thread that lost the GIL between the two held that text, and the rank's flush found nothing.

**Fix.** After the flush, the rank waits for those calls of the stream that other threads have already begun. `write_through` would do too, but runs Python code for each small write.
