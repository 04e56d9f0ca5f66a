"""Fails a step after which some process of the ranks may still hold bytes for a file.

A saved step is never computed again, and a stop kills those processes. So each file that is open
for writing must be known to have all its bytes. See journal/files-of-ranks.md.
"""

import contextlib
import functools
import os
import re
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Set
from pathlib import Path
from typing import NamedTuple

import msgspec

from lockstep.errors import ProgramError
from lockstep.linux import syscalls
from lockstep.packed import torn
from lockstep.worker.gang import proc
from lockstep.worker.gang.files import descriptors, jobs, streams, waits
from lockstep.worker.gang.files.descriptors import OpenFile, State

_UNBUFFERED, _SHELLS = ("cat", "tee"), ("sh", "dash", "bash")
_PACKED_STARTS = (*torn.MENDERS, b"\x89HDF", b"CDF\1", b"CDF\2", b"CDF\5", b"%PDF-", b"PAR1")
_PACKED_ENDINGS = (
    *(".gz", ".tgz", ".bz2", ".xz", ".lzma", ".zst", ".lz4", ".br"),
    *(".h5", ".hdf5", ".nc", ".ncdf", ".cdf", ".parquet", ".pdf", ".xlsx", ".ods"),
)
_LOCK_NAME = re.compile(r"\b(lock|lck)", re.IGNORECASE)
_FLAGS, _HAS_NOT_EXECUTED = 6, 0x40
_CALM_S, _NAP_S, _ANSWER_S = 0.25, 0.0005, 0.05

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
_HELD = "and a library that has it may keep bytes back"
_PIPE = "and Lockstep cannot flush the program that reads this pipe"


class Family(NamedTuple):
    """The processes of a node's ranks."""

    programs: Set[int]  # Those that make the ranks' calls.
    helpers: Set[int]  # All others that the ranks have started.

    def wraps_a_program(self, pid: int) -> bool:
        return not self.programs.isdisjoint(proc.below([pid]))

    def holds_nothing(self, pid: int) -> bool:
        """`cat` and `tee` write at once what they read, and a shell may only wait for them."""
        name = proc.name_of(pid)
        if name in _SHELLS:
            children = syscalls.children_of(pid)
            copies = bool(children) and all(map(self.holds_nothing, children))
            waits = copies and b"pipe" not in proc.read(pid, "wchan")
            return waits or self.wraps_a_program(pid)
        if name not in _UNBUFFERED or proc.is_active(pid):
            return False
        source = descriptors.target_of(pid, 0)
        feeders = (each for each in self.helpers if descriptors.target_of(each, 1) == source)
        return not source.startswith("pipe:") or all(
            proc.name_of(each) in _UNBUFFERED or self.wraps_a_program(each) for each in feeders
        )


class Audit:
    """For one launcher."""

    def __init__(
        self,
        scratch: Path,
        foreign: Iterable[OpenFile],
        show: Callable[[Path], Path],
        pause: Callable[[float], object],
    ) -> None:
        """The `foreign` files are not the program's. `show` names a file as the user does."""
        self._scratch, self._show, self._pause = scratch.resolve(), show, pause
        self._jobs = jobs.Jobs(pause, jobs.name_of_process)
        self._foreign = {each.key for each in foreign}
        self._own_input = descriptors.target_of(os.getpid(), 0)
        self._kept_open: list[Path] = []

    def begin_again(self) -> None:
        """For a further call of `main`."""
        self._jobs = jobs.Jobs(self._pause, jobs.name_of_process)

    def keep_open(self, paths: Iterable[bytes]) -> None:
        self._kept_open = [Path(os.fsdecode(each)) for each in paths]

    def await_jobs(self, family: Callable[[], Family], idle: Collection[int]) -> None:
        """The `idle` processes are known to have no task."""

        def at_work() -> set[jobs.Sign]:
            now = family()
            kept = (pid for pid in now.helpers if self._runs_kept_program(pid))
            pids = {pid for pid in now.helpers - {*proc.below(kept)} if self._is_job(pid, now)}
            tops = pids.difference(*map(syscalls.children_of, pids))
            trees = {pid: functools.partial(syscalls.threads_below, pid) for pid in tops}
            return jobs.signs_of(waits.look(trees), {*proc.threads_of(idle)})

        self._jobs.wait(at_work)

    def check(self, files: Collection[OpenFile], family: Callable[[], Family]) -> None:
        """While the ranks sleep, which have reported those `files`.

        A thread or a helper that is at work, such as a `gzip FILE &`, gets time to finish.
        """
        began = active_at = time.monotonic()
        forks = _Forks(self._scratch, self._pause)
        while complaints := dict(self._complaints(files, family(), forks)):
            now = time.monotonic()
            active_at = now if any(map(proc.is_active, complaints)) else active_at
            if now > min(active_at + _CALM_S, began + jobs.WORK_S):
                raise ProgramError(complaints.popitem()[1])
            self._pause(_NAP_S + (now - began) / 10)

    def _runs_kept_program(self, pid: int) -> bool:
        return bool(self._kept_open and (path := proc.program_of(pid)) and self._is_kept(path))

    def _is_job(self, pid: int, family: Family) -> bool:
        return not (family.wraps_a_program(pid) or jobs.is_promised(pid, self._kept_open))

    def _complaints(
        self, files: Collection[OpenFile], family: Family, forks: "_Forks"
    ) -> Iterator[tuple[int, str]]:
        """Each with its process."""
        helpers = {pid: self._written_by(pid) for pid in sorted(family.helpers)}
        helpers |= forks.flushed(pid for pid, its in helpers.items() if its)
        handed = {each.key for each in files if each.fd <= 2}
        yield from ((each.pid, why) for each in files if (why := self._judge(each)))
        for pid, its in helpers.items():
            fed = self._fed_program(pid)
            if not (its or fed) or family.holds_nothing(pid):
                continue
            if handed and family.wraps_a_program(pid):  # Such as `timeout`.
                its = [each for each in its if each.key not in handed]
            where = _IN_HELPER.format(proc.name_of(pid))
            if why := next(filter(None, (self._judge(each, where) for each in its)), None):
                yield pid, why
            elif fed:
                yield pid, _FED.format(name=str(fed))

    def _written_by(self, pid: int) -> list[OpenFile]:
        files = descriptors.written_by(pid, self._scratch)
        return [each for each in files if each.key not in self._foreign]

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
        elif file.state is State.HELD and not _is_lock(file, path):
            why = _HELD
        else:
            return None
        return _OPEN.format(name=str(self._show(path)), why=why)

    def _fed_program(self, pid: int) -> Path | None:
        """If it may hold what it has read from a pipe, for a file that it has yet to open."""
        source = descriptors.target_of(pid, 0)
        if not source.startswith(("pipe:", "socket:")) or source == self._own_input:
            return None
        program, output = proc.program_of(pid), Path(descriptors.target_of(pid, 1))
        if not program or self._is_kept(program) or output.is_relative_to(self._scratch):
            return None
        return program

    def _is_kept(self, path: Path) -> bool:
        return any(map(path.is_relative_to, self._kept_open))


class _Forks:
    """Asks the forks of ranks to flush, such as the workers of `multiprocessing`. For one step."""

    def __init__(self, scratch: Path, pause: Callable[[float], object]) -> None:
        self._scratch, self._pause = scratch, pause
        self._asked: set[int] = set()
        self._answers: dict[int, list[OpenFile]] = {}

    def flushed(self, pids: Iterable[int]) -> dict[int, list[OpenFile]]:
        """The open files of those that have answered, after a short wait."""
        asked = [pid for pid in pids if pid in self._answers or self._ask(pid)]
        until = time.monotonic() + _ANSWER_S
        while [pid for pid in asked if not self._has_answered(pid)] and time.monotonic() < until:
            self._pause(_NAP_S)
        return {pid: self._answers[pid] for pid in asked if pid in self._answers}

    def _ask(self, pid: int) -> bool:
        """An `exec` drops the handler, and the signal would then end the process."""
        status = proc.status_of(pid)
        caught = re.search(rb"SigCgt:\s*(\w+)", proc.read(pid, "status"))
        is_fork = bool(status and int(status[_FLAGS]) & _HAS_NOT_EXECUTED)
        if not (is_fork and caught and int(caught[1], 16) >> streams.FLUSH_SIGNAL - 1 & 1):
            return False
        if pid not in self._asked:
            self._asked.add(pid)
            streams.answer_of(pid, self._scratch).unlink(missing_ok=True)
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, streams.FLUSH_SIGNAL)
        return True

    def _has_answered(self, pid: int) -> bool:
        with contextlib.suppress(FileNotFoundError):
            if pid not in self._answers:
                answer = streams.answer_of(pid, self._scratch).read_bytes()
                self._answers[pid] = msgspec.msgpack.decode(answer, type=list[OpenFile])
        return pid in self._answers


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
