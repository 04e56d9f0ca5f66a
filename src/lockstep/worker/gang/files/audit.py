"""Fails a step after which some process of the ranks may still hold bytes for a file.

A saved step is never computed again, and a stop kills those processes. So each file that is open
for writing must be known to have all its bytes. See journal/files-of-ranks.md.
"""

import contextlib
import os
import re
import time
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

import msgspec

from lockstep.errors import ProgramError
from lockstep.linux import syscalls
from lockstep.worker.gang import proc
from lockstep.worker.gang.files import descriptors, streams, torn
from lockstep.worker.gang.files.descriptors import OpenFile, State

_UNBUFFERED, _SHELLS = ("cat", "tee"), ("sh", "dash", "bash")
_PACKED_STARTS = (*torn.MENDERS, b"\x89HDF")
_PACKED_ENDINGS = (".gz", ".tgz", ".bz2", ".xz", ".lzma", ".zst", ".lz4", ".br", ".h5", ".hdf5")
_LOCK_NAME = re.compile(r"\b(lock|lck)", re.IGNORECASE)
_FLAGS, _HAS_NOT_EXECUTED = 6, 0x40
_CALM_S, _WORK_S, _NAP_S, _ASK_EVERY_S = 0.25, 30.0, 0.0005, 0.05

_OPEN = (
    "{name} is still open for writing at the end of the step, {why}. A stop could lose output of "
    "saved steps. Close it in each step, and open it again for appending. If it has all its bytes "
    "after each step, or they do not matter, call rank.keep_open({name!r}) in main()"
)
_FED = (
    "{name} still reads from a pipe at the end of the step, and nothing can flush it. A stop could "
    "lose output of saved steps. Close the pipe and wait for the program in each step. If it keeps "
    "no output back, as a calculator, call rank.keep_open({name!r}) in main()"
)
_IN_LIBRARY = "and Lockstep cannot flush what has opened it"
_IN_HELPER = "in {}, which a rank has started and Lockstep cannot flush"
_PACKED = "and the library that writes its format may keep bytes back"
_PIPE = "and Lockstep cannot flush the program that reads this pipe"


class Audit:
    """For one launcher."""

    def __init__(
        self, scratch: Path, foreign: Iterable[OpenFile], show: Callable[[Path], Path]
    ) -> None:
        """The `foreign` files are not the program's. `show` names a file as the user does."""
        self._scratch, self._show = scratch.resolve(), show
        self._foreign = {each.key for each in foreign}
        self._own_input = descriptors.target_of(os.getpid(), 0)
        self._kept_open: list[Path] = []

    def check(
        self,
        files: Collection[OpenFile],
        helpers: Callable[[], set[int]],
        kept_open: Iterable[bytes],
        pause: Callable[[float], object],
    ) -> None:
        """While the ranks sleep. They have reported those `files`, and have started the `helpers`.

        A thread or a helper that is at work, such as a `gzip FILE &`, gets time to finish.
        """
        self._kept_open = [Path(os.fsdecode(each)) for each in kept_open]
        began = active_at = time.monotonic()
        forks = _Forks(self._scratch)
        while True:
            pids = helpers()
            complaints = {each.pid: why for each in files if (why := self._judge(each))}
            for pid in sorted(pids):
                if why := self._judge_helper(pid, files, forks):
                    complaints[pid] = why
            if not complaints:
                return
            now = time.monotonic()
            active_at = now if any(map(proc.is_active, complaints)) else active_at
            if now > min(active_at + _CALM_S, began + _WORK_S):
                raise ProgramError(complaints.popitem()[1])
            pause(_NAP_S + (now - began) / 10)

    def _judge(self, file: OpenFile, why: str = _IN_LIBRARY) -> str | None:
        path = Path(os.fsdecode(file.path))
        if file.state is State.ENDED or file.key in self._foreign or self._is_kept(path):
            return None
        if descriptors.target_of(file.pid, file.fd) != str(path):  # A thread has closed it since.
            return None
        if file.is_pipe:
            why = _PIPE
        elif file.state is State.UNKNOWN:
            if _is_mapped(file) or _is_lock(file, path):
                return None
        elif _is_packed(file, path):
            why = _PACKED
        else:
            return None
        return _OPEN.format(name=str(self._show(path)), why=why)

    def _judge_helper(self, pid: int, known: Collection[OpenFile], forks: "_Forks") -> str | None:
        files = descriptors.written_by(pid, self._scratch)
        files = [each for each in files if each.key not in self._foreign]
        is_fed = self._is_fed(pid)
        if not (files or is_fed) or _holds_nothing(pid):
            return None
        name = proc.name_of(pid)
        if files and forks.can_answer(pid):
            files = forks.answer_of(pid, files)
        elif files:  # One that has started a rank's program only handed it its standard streams.
            below = {*syscalls.threads_below(pid)}
            handed = {each.key for each in known if each.fd <= 2 and each.pid in below}
            files = [each for each in files if each.key not in handed]
        for each in files:
            if complaint := self._judge(each, _IN_HELPER.format(name)):
                return complaint
        with contextlib.suppress(OSError):  # It has just ended.
            if is_fed and not self._is_kept(program := Path(f"/proc/{pid}/exe").readlink()):
                return _FED.format(name=str(program))
        return None

    def _is_fed(self, pid: int) -> bool:
        """Whether it may hold what it has read, for a file that it has yet to open."""
        source, output = (descriptors.target_of(pid, fd) for fd in (0, 1))
        is_piped = source.startswith(("pipe:", "socket:")) and source != self._own_input
        return is_piped and not Path(output).is_relative_to(self._scratch)

    def _is_kept(self, path: Path) -> bool:
        return any(map(path.is_relative_to, self._kept_open))


class _Forks:
    """Asks the forks of ranks to flush, such as the workers of `multiprocessing`. For one step."""

    def __init__(self, scratch: Path) -> None:
        self._scratch = scratch
        self._asked_at: dict[int, float] = {}

    def can_answer(self, pid: int) -> bool:
        """An `exec` drops the handler, and the signal would then end the process."""
        status = proc.status_of(pid)
        caught = re.search(rb"SigCgt:\s*(\w+)", proc.read(pid, "status"))
        is_fork = bool(status and int(status[_FLAGS]) & _HAS_NOT_EXECUTED)
        return is_fork and bool(caught and int(caught[1], 16) >> streams.FLUSH_SIGNAL - 1 & 1)

    def answer_of(self, pid: int, files: list[OpenFile]) -> list[OpenFile]:
        """Until it has come, nothing is known of the `files`."""
        answer, now = streams.answer_of(pid, self._scratch), time.monotonic()
        if pid not in self._asked_at:
            answer.unlink(missing_ok=True)
        if now > self._asked_at.get(pid, 0.0) + _ASK_EVERY_S:
            self._asked_at[pid] = now
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, streams.FLUSH_SIGNAL)
        with contextlib.suppress(FileNotFoundError):
            return msgspec.msgpack.decode(answer.read_bytes(), type=list[OpenFile])
        return files


def _holds_nothing(pid: int) -> bool:
    """`cat` and `tee` write at once what they read. So does a shell, which waits for a command."""
    name = proc.name_of(pid)
    if name in _SHELLS:
        return bool(syscalls.children_of(pid)) and b"pipe" not in proc.read(pid, "wchan")
    return name in _UNBUFFERED and not proc.is_active(pid)


def _is_packed(file: OpenFile, path: Path) -> bool:
    """Whether its format needs a library above the stream. That may have written nothing yet."""
    if path.suffix in _PACKED_ENDINGS:
        return True
    with contextlib.suppress(OSError), file.link.open("rb", buffering=0) as start:
        return start.read(8).startswith(_PACKED_STARTS)
    return False


def _is_mapped(file: OpenFile) -> bool:
    """What is written to shared memory is in its file."""
    line = rb"(?m)^\S+ ...s \S+ \S+ \d+ +%s$" % re.escape(file.path)
    return bool(re.search(line, proc.read(file.pid, "maps")))


def _is_lock(file: OpenFile, path: Path) -> bool:
    with contextlib.suppress(OSError):
        is_held = b"\nlock:" in proc.read(file.pid, f"fdinfo/{file.fd}")
        return is_held and bool(_LOCK_NAME.search(path.name)) and not file.link.stat().st_size
    return False
