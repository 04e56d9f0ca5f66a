"""Asks the kernel whether threads could go on without the ranks, and so write after a step.

A thread rests only in a call that is known to wait for others on its host, with no time limit
in the call, on its socket or in a timer of its process. See journal/jobs-of-ranks.md.
"""

import contextlib
import enum
import os
import platform
import re
import signal
import socket
import struct
import time
from collections.abc import Callable, Collection, Iterable, Mapping
from pathlib import Path

from lockstep.linux import syscalls
from lockstep.worker.gang import proc
from lockstep.worker.gang.files import descriptors

_NUMBERS = {  # On each of these machines.
    "": ("x86_64", "aarch64", "ppc64le"),
    "read": (0, 63, 3),
    "write": (1, 64, 4),
    "readv": (19, 65, 145),
    "writev": (20, 66, 146),
    "sendto": (44, 206, 335),
    "recvfrom": (45, 207, 337),
    "sendmsg": (46, 211, 341),
    "recvmsg": (47, 212, 342),
    "accept": (43, 202, 330),
    "accept4": (288, 242, 344),
    "wait4": (61, 260, 114),
    "waitid": (247, 95, 272),
    "rt_sigsuspend": (130, 133, 178),
    "futex": (202, 98, 221),
    "poll": (7, None, 167),
    "ppoll": (271, 73, 281),
    "select": (23, None, 142),
    "pselect6": (270, 72, 280),
    "epoll_wait": (232, None, 238),
    "epoll_pwait": (281, 22, 303),
    "nanosleep": (35, 101, 162),
    "clock_nanosleep": (230, 115, 248),
}
_CALLS = {
    number: name
    for name, numbers in _NUMBERS.items()
    for machine, number in zip(_NUMBERS[""], numbers, strict=True)
    if machine == platform.machine()
}
_TRANSFERS = ("read", "write", "readv", "writev", "sendto", "recvfrom", "sendmsg", "recvmsg")
_ACCEPTS = ("accept", "accept4")
_SIGN_BIT, _POLLED = 1 << 31, struct.Struct("i4x")
_ALARM_MARK, BATON_SIGNAL = signal.SIGRTMAX - 4, signal.SIGRTMAX - 2  # As in `preloaded/`.
_ALARM_LATE_NS = 10**9  # Its signal may still be on the way.


class Work(enum.IntEnum):
    """What a thread is doing. Each is a surer sign of a job than the one before."""

    RESTS = 0
    WAITS = 1  # With a time limit, or for anything but the ranks' host.
    SLEEPS = 2  # For the clock alone.
    RUNS = 3


def look(groups: Mapping[int, Callable[[], Iterable[int]]]) -> dict[int, dict[int, Work]]:
    """For each group of threads. All are read twice, since they may hand their work on."""
    before = {key: proc.switches_of(threads()) for key, threads in groups.items()}
    found = {key: {each: _work_of(each) for each in its or ()} for key, its in before.items()}
    for key, its in before.items():
        if its is None or its != proc.switches_of(groups[key]()):
            found[key] = {key: Work.RUNS}
    return found


def _work_of(thread: int) -> Work:
    if proc.status_of(thread)[:1] in ([], [b"Z"], [b"X"]):
        return Work.RESTS
    words = proc.read(thread, "syscall").split()
    if not (words and _CALLS):  # Some hosts show only where in the kernel it waits.
        return Work.SLEEPS if b"nanosleep" in proc.read(thread, "wchan") else Work.RESTS
    if words == [b"running"]:
        return Work.RUNS
    call = _CALLS.get(int(words[0]), "")
    if call.endswith("nanosleep"):
        return Work.SLEEPS
    with contextlib.suppress(OSError):  # It has just ended, or closed a descriptor.
        fds = _awaited(thread, call, [int(each, 16) for each in words[1:]])
        if fds is not None and all(_stays_on_host(thread, fd) for fd in fds):
            is_timed = call in (*_TRANSFERS, *_ACCEPTS) and _times_out(thread, int(words[1], 16))
            return Work.WAITS if is_timed or _may_have_a_timer(thread) else Work.RESTS
    return Work.WAITS


def _may_have_a_timer(thread: int) -> bool:
    """A process's first thread stands for it. Only `alarms.c` can show that no alarm is set."""
    if proc.process_of(thread) != thread:
        return False
    found = re.findall(rb"signal: (\d+)/(\w+)", Path(f"/proc/{thread}/timers").read_bytes())
    timers = {int(number): int(value, 16) for number, value in found}
    is_inline = "LOCKSTEP_GANG_FOLDER" not in os.environ  # It preloads nothing, and never resumes.
    due_ns = timers.pop(_ALARM_MARK, 0 if is_inline else None)
    timers.pop(BATON_SIGNAL, None)
    return bool(timers) or due_ns is None or time.monotonic_ns() < due_ns + _ALARM_LATE_NS


def _times_out(thread: int, fd: int) -> bool:
    if not descriptors.target_of(thread, fd).startswith("socket:"):
        return False
    options = (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO)
    return any(any(syscalls.socket_option(proc.process_of(thread), fd, each)) for each in options)


def _awaited(thread: int, call: str, arguments: list[int]) -> Collection[int] | None:
    """The descriptors that can end a call. None if more can than those and other processes."""
    match call, *arguments:
        case (("wait4" | "waitid" | "accept" | "accept4"), *_) | ("futex", _, _, _, 0, *_):
            return ()
        case ("rt_sigsuspend", *_) if syscalls.children_of(thread):  # A shell's `wait`.
            return ()
        case (_, int(fd), *_) if call in _TRANSFERS:
            return [fd]
        case (("poll" | "ppoll"), int(at), int(count), int(limit), *_):
            if limit & _SIGN_BIT if call == "poll" else not limit:
                polled = _POLLED.iter_unpack(_memory(thread, at, count * _POLLED.size))
                return [fd for (fd,) in polled if fd >= 0] or None
        case (("select" | "pselect6"), int(count), int(reads), int(writes), _, 0, *_):
            sets = [_memory(thread, at, (count + 7) // 8) for at in (reads, writes) if at]
            return [n for n in range(count) for its in sets if its[n // 8] >> n % 8 & 1] or None
        case (("epoll_wait" | "epoll_pwait"), int(fd), _, _, int(limit), *_) if limit & _SIGN_BIT:
            return [*map(int, re.findall(rb"tfd:\s*(\d+)", proc.read(thread, f"fdinfo/{fd}")))]
    return None


def _memory(thread: int, at: int, nbytes: int) -> bytes:
    with Path(f"/proc/{thread}/mem").open("rb", buffering=0) as memory:
        return os.pread(memory.fileno(), nbytes, at).ljust(nbytes, b"\0")


def _stays_on_host(thread: int, fd: int) -> bool:
    """Whether only another process of this host can make it ready."""
    kind, _, inode = descriptors.target_of(thread, fd).rstrip("]").partition(":[")
    if kind != "socket":
        return kind == "pipe" or inode in ("eventfd", "pidfd")
    if os.getxattr(f"/proc/{thread}/fd/{fd}", "system.sockprotoname").startswith(b"UNIX"):
        return True
    for line in (proc.read(thread, "net/tcp") + proc.read(thread, "net/tcp6")).splitlines():
        if (words := line.decode().split())[9] == inode:
            here, there = (each.partition(":")[0] for each in words[1:3])
            return here == there or not there.strip("0")
    return False
