# A task's standard output no longer served as a file, and long lines tore

**Found by** independent tests of 0.9.0, in which it had become a pipe.

**How it showed.** `os.fsync`, `tell` and NumPy's `tofile` raised. Beside a subprocess, one in eight of a thread's lines of 9,000 bytes had other text in it.

**Cause.** A pipe has no position and cannot be synced. A line longer than Python's buffer went ahead of its end, and a subprocess takes no lock on the pipe.

**Fix.** The streams count their bytes, `os.fsync` and `os.fdatasync` pass over them, and NumPy takes `sys.stdout.buffer` for a stream without a position.
The buffer holds 1 MiB, and a line of over 4 kB waits for room. A launcher passes its ranks' lines on in the same way.

**Failed attempt.** Registering `sys.stdout` as a raw stream too would satisfy NumPy, but tells other libraries, such as pandas, to send it bytes.
A real file would be emptied again by `open("/dev/stdout", "w")`.

**Tests.** The last two in `tests/worker/test_prints.py`.

**Still open.** `tofile(sys.stdout)`, which also fails on a terminal. A subprocess can still get into a line that is longer than the pipe's 64 kB.
