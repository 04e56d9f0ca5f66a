"""What /proc says of the ranks, and of the processes that they have started."""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from lockstep.linux import syscalls

_RUNNING = re.compile(rb"^State:\s+[RD]", re.MULTILINE)
_SWITCHES = re.compile(rb"ctxt_switches:\s+(\d+)")


def read(thread: int, name: str) -> bytes:
    """It is empty once the thread has ended. A process's id stands for its first one."""
    with contextlib.suppress(OSError):
        fd = os.open(f"/proc/{thread}/task/{thread}/{name}", os.O_RDONLY)
        try:  # In few calls, since each may lose the GIL to a busy thread.
            return b"".join(iter(lambda: os.read(fd, 1 << 16), b""))
        finally:
            os.close(fd)
    return b""


def schedule_times(pid: int) -> tuple[float, float]:
    """On a core, and waiting for one."""
    running_ns, waiting_ns, *_ = *map(int, read(pid, "schedstat").split()), 0, 0
    return running_ns / 1e9, waiting_ns / 1e9


def name_of(pid: int) -> str:
    return read(pid, "comm").decode(errors="replace").strip()


def status_of(thread: int) -> list[bytes]:
    """The fields of `stat`, from the state on."""
    return read(thread, "stat").rpartition(b") ")[2].split()


def process_of(thread: int) -> int:
    """0 once it has ended."""
    return int(found[1]) if (found := re.search(rb"Tgid:\s*(\d+)", read(thread, "status"))) else 0


def is_active(pid: int) -> bool:
    """Whether a thread of it, or of what it has started, is running.

    Threads are read one by one, and may hand their work on meanwhile, as a shell's loop does.
    So they all sleep only if none has had a core by a second look.
    """
    before = switches_of(syscalls.threads_below(pid))
    return before is None or before != switches_of(syscalls.threads_below(pid))


def switches_of(threads: Iterable[int]) -> dict[int, list[bytes]] | None:
    """How often each thread has left its core. None if one is running."""
    found = {thread: read(thread, "status") for thread in threads}
    if any(map(_RUNNING.search, found.values())):
        return None
    # One that has lost its core within `wait` counts as asleep there, but not here.
    if any(read(thread, "syscall").startswith(b"running") for thread in found):
        return None
    return {thread: _SWITCHES.findall(status) for thread, status in found.items()}


def program_of(pid: int) -> Path | None:
    """None once it has ended."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/exe").readlink()
    return None


def threads_of(pids: Iterable[int]) -> Iterator[int]:
    for pid in pids:
        with contextlib.suppress(OSError):
            yield from map(int, os.listdir(f"/proc/{pid}/task"))  # noqa: PTH208


def started_by(thread: int) -> list[int]:
    return [*map(int, read(thread, "children").split())]


def below(pids: Iterable[int]) -> Iterator[int]:
    """These processes, and all that they have started."""
    for pid in pids:
        yield pid
        yield from below(syscalls.children_of(pid))
