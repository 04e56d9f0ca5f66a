"""What Lockstep asks of Linux beyond Python's library.

In reading order: syscalls, oom, landlock, seccomp, memory_folder, preload.
"""
