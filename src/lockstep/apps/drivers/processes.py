"""A driver's processes: who holds them, and what they have open."""

import contextlib
import gc
import os
import select
import selectors
import signal
import stat
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from lockstep import ProgramError

_COPY_S = 20
_PARTS_DEEP = 6  # Within a calculator: its server's process, or the calculators that it adds up.


def family() -> list[int]:
    return [os.getpid(), *descendants()]


def descendants(pid: int | None = None) -> list[int]:
    children: list[int] = []
    for listing in Path(f"/proc/{pid or os.getpid()}/task").glob("*/children"):
        with contextlib.suppress(OSError):  # It has just ended.
            children += map(int, listing.read_text().split())
    return [each for child in children for each in (child, *descendants(child))]


def files_written_by(pids: Iterable[int], are_placed: bool = False) -> set[str]:
    """If they `are_placed`, without those that are open for appending."""
    return {
        target
        for pid in pids
        for link, target in _open_in(pid)
        if _is_written(link) and not (are_placed and _appends(link))
    }


def paths_in_use(pids: list[int]) -> set[str]:
    """Their open files and current folders."""
    folders = {os.path.realpath(f"/proc/{pid}/cwd") for pid in pids}
    return folders | {target for pid in pids for _, target in _open_in(pid)}


def at_their_ends() -> list[int]:
    """The descriptors by which this process is adding to a file."""
    found = [int(link.name) for link, _ in _open_in(os.getpid()) if _is_written(link)]
    return [e for e in found if e > 2 and os.lseek(e, 0, os.SEEK_CUR) == os.fstat(e).st_size]


def parts_of(objects: list[Any], ends: Mapping[int, Any] = {}) -> Iterator[Any]:
    """It does not look into the `ends`, which are given by their ids."""
    seen = set[int]()
    for _ in range(_PARTS_DEEP):
        found = gc.get_referents(*objects) + [e.base for e in objects if type(e) is np.ndarray]
        kinds = type | ModuleType | FunctionType
        objects = [*{id(e): e for e in found if id(e) not in seen}.values()]
        objects = [each for each in objects if not issubclass(type(each), kinds)]
        seen.update(map(id, objects))
        yield from objects
        objects = [each for each in objects if id(each) not in ends]


def error_in_a_copy(call: Callable[[], object]) -> str:
    """Of a call in a forked process. One that hangs there, as on a thread's lock, has none."""
    reader, writer = os.pipe()
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
        pid = os.fork()
    if not pid:
        try:
            call()
        except ProgramError as error:
            os.write(writer, str(error).encode(errors="replace")[: select.PIPE_BUF])
        finally:
            os._exit(0)
    os.close(writer)
    with selectors.DefaultSelector() as selector:
        selector.register(reader, selectors.EVENT_READ)
        said = os.read(reader, select.PIPE_BUF) if selector.select(_COPY_S) else b""
    os.close(reader)
    with contextlib.suppress(ProcessLookupError, ChildProcessError):  # SIGCHLD may be ignored.
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
    return said.decode(errors="replace")


def has_socket(pid: int) -> bool:
    return any(target.startswith("socket:") for _, target in _open_in(pid))


def program_of(pid: int) -> str:
    return os.path.realpath(f"/proc/{pid}/exe")


def remove_if_deserted(path: str) -> None:
    """A server that was killed leaves its socket's file, and no later one could bind it."""
    with contextlib.suppress(OSError):
        found, bound = os.lstat(path), Path("/proc/net/unix").read_bytes().splitlines()
        is_bound = any(line.endswith(b" " + os.fsencode(path)) for line in bound)
        if stat.S_ISSOCK(found.st_mode) and found.st_uid == os.getuid() and not is_bound:
            Path(path).unlink()


def _open_in(pid: int) -> Iterator[tuple[Path, str]]:
    with contextlib.suppress(OSError):
        for link in [*Path(f"/proc/{pid}/fd").iterdir()]:
            with contextlib.suppress(OSError):
                yield link, str(link.readlink())


def _appends(link: Path) -> bool:
    with contextlib.suppress(OSError):
        words = (link.parents[1] / "fdinfo" / link.name).read_text().split()
        return bool(int(words[words.index("flags:") + 1], 8) & os.O_APPEND)
    return False


def _is_written(link: Path) -> bool:
    with contextlib.suppress(OSError):
        return bool(link.lstat().st_mode & stat.S_IWUSR) and link.is_file()
    return False
