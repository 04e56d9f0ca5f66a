# A thread that waited for a program lost its text

**Seen.** A rank's thread ran a program and then wrote to an open log. The step was saved without that text, so a stop lost it.
A monitor that began by running a program failed the first step after 30 s. What a thread of `_thread` had yet to write was lost too.

**Cause.** A wait for a child or a pipe counts as rest. The rank therefore flushed at once, and only the launcher waited for the program, which then woke the thread.
At the start, that same rest hid the monitor. Python lists no thread of `_thread`, and the preloaded library marked them only where Python is linked statically.

**Fix.** A thread and the programs that it has started count as one job. A rank with any thread also waits for its other children before it flushes. All threads of Python are marked.

**Cost.** A start with a monitor process takes 6 s longer, since the rank and the launcher each watch it for 3 s.

**Also mended.** A program with AddressSanitizer refused to start behind the preloaded library, which `env={}` no longer removes. The library now turns that check off. Rich's progress bar counts as a monitor, as tqdm's does.
