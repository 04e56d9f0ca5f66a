"""What Lockstep asks of Linux beyond Python's library.

In reading order:

    Calls               syscalls
    The machine         machine, cpus, oom, memory_folder, silent_hosts
    Starting a process  preload
    Confining it        landlock, seccomp
"""
