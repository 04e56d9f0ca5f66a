"""The few Linux calls that Python does not wrap."""

import contextlib
import ctypes
import fcntl
import os
import platform
import resource
import signal
import socket
import struct
import sys
import termios
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

PARENT_VARIABLE = "LOCKSTEP_PARENT"

_libc = ctypes.CDLL(None, use_errno=True)
_PR_SET_PDEATHSIG = 1
_MFD_CLOEXEC = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_TCPI_MIN_RTT = slice(148, 152)
_CPUCLOCK_SCHED = 2
_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("=I76xqI164x")  # Its mask, and the time of birth.
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274, "ppc64le": 355}
_PIDFD_OPEN, _PIDFD_GETFD = 434, 438


def made_at(path: Path) -> float:
    """When a file's inode was made, or last changed if its file system does not say."""
    found = ctypes.create_string_buffer(_STATX.size)
    if hasattr(_libc, "statx"):  # From glibc 2.28 on.
        _libc.statx(_AT_FDCWD, bytes(path), 0, _STATX_BTIME, found)
    mask, seconds, nanoseconds = _STATX.unpack(found)
    return seconds + nanoseconds / 1e9 if mask & _STATX_BTIME and seconds else path.stat().st_ctime


def signal_after_parent(number: int) -> None:
    """For a fresh child: has the kernel signal it when the thread that started it ends."""
    _libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(number))


def die_with_parent(parent: int) -> None:
    signal_after_parent(signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def kill_group_with(owner: object, group: int) -> None:
    """Has the kernel kill a process group when `owner` is dropped or this process ends.

    Unlike `die_with_parent`, this reaches what a child starts. Closing either end of a pipe
    signals the other end's owner, and an exit closes both.
    """
    for end in os.pipe():
        fcntl.fcntl(end, fcntl.F_SETOWN, -group)
        fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)
        weakref.finalize(owner, os.close, end)


def die_with_supervisor() -> None:
    """Does nothing for a process that was started by hand."""
    if parent := os.environ.pop(PARENT_VARIABLE, None):
        die_with_parent(int(parent))


def socket_option(pid: int, fd: int, option: int) -> bytes:
    """Of a socket of this process or, from Linux 5.6 on, of one that it may trace."""
    with contextlib.ExitStack() as opened:
        if pid != os.getpid():
            opened.callback(os.close, process := _checked(_libc.syscall(_PIDFD_OPEN, pid, 0)))
            opened.callback(os.close, fd := _checked(_libc.syscall(_PIDFD_GETFD, process, fd, 0)))
        # A `socket` object could change the flags that this copy shares with its owner.
        value, size = ctypes.create_string_buffer(16), ctypes.c_uint(16)
        _checked(_libc.getsockopt(fd, socket.SOL_SOCKET, option, value, ctypes.byref(size)))
        return value.raw[: size.value]


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def shared_memory(name: str, nbytes: int) -> int:
    """The descriptor of a sparse file in memory. It has no path, so no exit leaves it behind."""
    fd: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC)  # Not every Python has it in `os`.
    if fd < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    os.ftruncate(fd, nbytes)
    return fd


def keep_freed_memory() -> None:
    """For tasks' temporaries: fresh pages are 30 times slower than reused ones."""
    _glibc("mallopt", _M_MMAP_THRESHOLD, 32 << 20)
    _glibc("mallopt", _M_TRIM_THRESHOLD, 128 << 20)


def share_one_heap() -> None:
    """For threads that come and go. Each would get a heap, and leave megabytes in it for good."""
    _glibc("mallopt", _M_ARENA_MAX, 1)


def return_freed_memory() -> None:
    _glibc("malloc_trim", 0)


def _glibc(name: str, *arguments: int) -> None:
    if function := getattr(_libc, name, None):  # Other C libraries lack these.
        function(*arguments)


def allow_all_descriptors() -> None:
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def ask_for_short_slices() -> None:
    """Lets this thread run as soon as it wakes, even on a core that a task is keeping busy.

    It needs no privilege and wins no more CPU time. Kernels before 6.12 ignore it.
    """
    _schedule(os.SCHED_OTHER, reset_on_fork=True, slice_ns=100_000)


def wait_in_turn() -> None:
    """The opposite, for this thread and its children: waking preempts nobody.

    In a crowd, events then gather, and each turn on a CPU serves several with warm caches.
    """
    _schedule(os.SCHED_BATCH, reset_on_fork=False, slice_ns=0)


def _schedule(policy: int, reset_on_fork: bool, slice_ns: int) -> None:
    if (number := _SCHED_SETATTR.get(platform.machine())) is not None:
        fields = (48, policy, reset_on_fork, os.nice(0), 0, slice_ns, 0, 0)
        _libc.syscall(number, 0, struct.pack("IIQiIQQQ", *fields), 0)


def least_round_trip_s(connection: socket.socket) -> float:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCPI_MIN_RTT.stop)
    return int.from_bytes(info[_TCPI_MIN_RTT], sys.byteorder) / 1e6


def unconfirmed_bytes(connection: socket.socket) -> int:
    """Those that were written, and that the other machine has yet to acknowledge."""
    queued = fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, bytes(4))
    return int.from_bytes(queued, sys.byteorder)


def cpu_time_s(pid: int) -> float:
    """Of all threads of another process, or 0 once it has gone."""
    try:
        return time.clock_gettime(~pid << 3 | _CPUCLOCK_SCHED)
    except OSError:
        return 0.0


def describe_exit(code: int) -> str:
    if code < 0:
        return f"was killed by signal {-code} ({signal.strsignal(-code)})"
    return f"exited with code {code}"


def children_of(pid: int) -> set[int]:
    found: set[int] = set()
    with contextlib.suppress(OSError):  # The process has ended.
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                found.update(map(int, (thread / "children").read_text().split()))
    return found


def threads_below(pid: int) -> Iterator[int]:
    """Of a process, and of all that it has started."""
    with contextlib.suppress(OSError):  # It has ended.
        for thread in Path(f"/proc/{pid}/task").iterdir():
            yield int(thread.name)
            with contextlib.suppress(OSError):
                for child in (thread / "children").read_text().split():
                    yield from threads_below(int(child))


def signal_trees(
    pids: Iterable[int], number: int, is_spared: Callable[[int], bool] = lambda pid: False
) -> None:
    """Signals some processes and all that they have started."""
    # None may act on another's death, such as on the end of its input. So children die first:
    # the kernel lets a stopped process go on once its group has lost its parent.
    is_kill = number == signal.SIGKILL
    threads = stop_trees(pids)[::-1] if is_kill else _threads_below_all(pids)
    spared = {*filter(is_spared, threads)}
    _signal_all((each for each in threads if each not in spared), number)
    _signal_all(spared if is_kill else (), signal.SIGCONT)


def stop_trees(pids: Iterable[int]) -> list[int]:
    """Returns the threads. It looks again, since one may have forked before its stop."""
    pids, stopped = [*pids], dict[int, None]()
    while new := [each for each in _threads_below_all(pids) if each not in stopped]:
        stopped |= dict.fromkeys(new)
        if not _signal_all(new, signal.SIGSTOP):
            break
    return [*stopped]


def _threads_below_all(pids: Iterable[int]) -> list[int]:
    return [thread for pid in pids for thread in threads_below(pid)]


def _signal_all(threads: Iterable[int], number: int) -> bool:
    """Returns whether any has got the signal."""
    count = 0
    for thread in threads:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(thread, number)
            count += 1
    return count > 0


def private_bytes(pid: int) -> int:
    """Of a process and what its first thread has started. Pages from a fork count in each."""
    with contextlib.suppress(OSError):  # It has ended.
        _, resident, shared, *_ = map(int, Path(f"/proc/{pid}/statm").read_bytes().split())
        children = map(int, Path(f"/proc/{pid}/task/{pid}/children").read_bytes().split())
        return (resident - shared) * resource.getpagesize() + sum(map(private_bytes, children))
    return 0


def written_bytes(pid: int) -> int:
    """Of a process and all that it has started, also those that have ended and were waited for."""
    total = int(Path(f"/proc/{pid}/io").read_text().partition("wchar:")[2].split()[0])
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has ended.
            total += sum(written_bytes(int(n)) for n in (thread / "children").read_text().split())
    return total


def current_cpu() -> int:
    return int(_libc.sched_getcpu())


class Thread:
    """What the scheduler says of a thread. A process's id stands for its first one."""

    def __init__(self, id: int) -> None:
        self._stat = -1  # Kept open, since finding the file takes longer than reading it.
        with contextlib.suppress(OSError):
            self._stat = os.open(f"/proc/{id}/task/{id}/stat", os.O_RDONLY)
            weakref.finalize(self, os.close, self._stat)

    def is_runnable(self) -> bool:
        """Whether it is on a CPU or waits for one."""
        return self._state() == b"R"

    def is_stopped(self) -> bool:
        """Whether a signal has stopped it. One that a debugger holds does not count."""
        return self._state() == b"T"

    def _state(self) -> bytes:
        try:
            return os.pread(self._stat, 128, 0).rpartition(b") ")[2][:1]
        except OSError:
            return b""
