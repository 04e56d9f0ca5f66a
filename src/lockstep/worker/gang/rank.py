"""One rank's process: runs the gang's `main`, and sleeps in `begin_step` while it has no row."""

import contextlib
import ctypes
import gc
import os
import shutil
import socket
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence, Set
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from lockstep.board import Attachment, WorkerHandle
from lockstep.bundle import seeds
from lockstep.errors import Ended, LockstepError, ProgramError
from lockstep.model import context
from lockstep.model.gang import Gang, Rank, RankLink, RankStep
from lockstep.model.program import Program
from lockstep.net.frames import Channel, Codec, frame
from lockstep.protocol import work
from lockstep.protocol.gang import (
    HIDDEN,
    IDLE,
    WORKING_PREFIX,
    Launch,
    Piece,
    RankReport,
    dealt,
    rings,
)
from lockstep.protocol.graph import digest_of
from lockstep.protocol.layout import unpack_indices
from lockstep.worker import execute, orphans, prints
from lockstep.worker.gang import baton, executable, probe, proc
from lockstep.worker.gang.files.descriptors import OpenFile
from lockstep.worker.gang.files.ending import ExitHandlers
from lockstep.worker.gang.files.jobs import Threads, idle_workers, is_the_programs
from lockstep.worker.gang.files.streams import Streams
from lockstep.worker.gang.files.timers import Setting, Timers, read_own
from lockstep.worker.gang.links.door import Doorway
from lockstep.worker.gang.links.mesh import Directory, Mesh
from lockstep.worker.gang.messages import (
    Begin,
    Closing,
    Exited,
    FromRank,
    Leaving,
    MarksFiles,
    NeedsPmix,
    Parked,
    Relaunch,
    ToRank,
    receive,
)
from lockstep.worker.gang.mpi import mpi_library
from lockstep.worker.handover import Handover
from lockstep.worker.values import Heap

_TOO_EARLY = (
    "MPI was initialised while the program loaded, so each rank would be alone. "
    "Initialise it in the gang's main(): with mpi4py, import MPI there"
)


class _Void(BaseException):
    """Takes a lasting rank out of `main`, once its launch is over."""


class _Restored(Mapping[str, Any]):
    def __init__(self, heap: Heap, blobs: Piece) -> None:
        self.is_open = True  # The agent holds the blocks only for the first turn.
        self._heap = heap
        self._blobs = {name: each for name, each in blobs.items() if not name.startswith(HIDDEN)}

    def __getitem__(self, name: str) -> Any:
        blob = self._blobs[name]
        if not self.is_open:
            raise ProgramError("rank.restored can be read only before the first step")
        return self._heap.read(blob)

    def __contains__(self, name: object) -> bool:
        return name in self._blobs

    def __iter__(self) -> Iterator[str]:
        return iter(self._blobs)

    def __len__(self) -> int:
        return len(self._blobs)


class RankProcess(Rank):
    def __init__(
        self,
        link: socket.socket,
        attach: work.Attach,
        launch: Launch,
        seat: int,
        batons: baton.Batons,
        scratch: Path,
        streams: Streams,
        doorway: Doorway,
    ) -> None:
        self._batons, self._seat, self._pid = batons, seat, os.getpid()
        self._streams, self._exit_handlers = streams, ExitHandlers()
        self._open_files: list[OpenFile] = []
        self._child_files: list[OpenFile] = []
        self.scratch, self._doorway = scratch, doorway
        if any(part.startswith(WORKING_PREFIX) for part in Path.cwd().parts):
            self.working_folder = Path.cwd()
        self._directory: Directory | None = None
        self._child = 0  # A process that runs in this one's place.
        self._child_uses_mpi = self._has_executed = False
        self._launcher: Channel[Any] = Channel(link, Codec(ToRank))
        self._steps_left = self._memory = 0
        self._step: RankStep | None = None
        self._mpi: ctypes.c_void_p | None = None
        self._saved: dict[int, Piece] = {}
        self._checked: Piece = {}
        self._report = RankReport()
        self._times = self._child_times = (0.0, 0.0)
        self._checks_mpi = self._may_replay = self._is_elastic = self._is_steady = False
        self._is_independent = False
        self._mesh: Mesh | None = None
        self._probe: Callable[[int], Any] | None = None
        self._enter(attach, launch)

    def _enter(self, attach: work.Attach, launch: Launch) -> None:
        """Sets all that comes with a launch."""
        self._launch, self._source, self.first_step = launch, attach.source, launch.first_step
        self._owners, self._hands = unpack_indices(launch.owners), dict[int, Any]()
        self._ranks, self._partitions = _by_node(launch.owners), _by_node(launch.partitions)
        self.nodes, self.beside = tuple(self._ranks.values()), self._ranks[launch.node]
        self.number, self.count = self.beside[self._seat], len(self._owners)
        self._board: object = None  # The next may lie at the same address.
        if attach.address:  # In an inline run it has inherited the board.
            self._board = Attachment(attach.source, attach.address)
        self._heap = Heap(attach.source)
        self.partitions = self.partitions_beside = self.partitions_of(self.number)
        own = dealt(launch.states, len(self.beside))[self._seat]
        self.is_idle = all(IDLE in each for each in own or launch.states)
        states = zip(self.partitions, own, strict=True)
        self.pieces = self._restored = {at: _Restored(self._heap, each) for at, each in states}
        self.all_are_idle, self.is_retry, self.replay_may_differ = False, True, False
        self._is_meshed = False
        self._threads, self._timers, self._kept_open = Threads(), Timers(), set[bytes]()
        self._probe_due: int | None = launch.first_step  # Its number, if this turn ends with one.

    def run(self, program: Program, wiring: dict[str, str]) -> None:
        """Never returns. Its MPI library keeps its links until the launcher ends the process."""
        gang, context.current = program.simulate, context.Context()
        assert isinstance(gang, Gang)
        self._checks_mpi, self._may_replay = gang.mpi and self.count > 1, gang.replay
        self._probe, self._is_steady = gang.probe, gang.steady
        self._is_independent = bool(gang.independent)
        self._is_elastic = bool(gang.ranks_max)
        self._directory = None if gang.mpi else Directory(int(wiring["PMI_FD"]))

        def main() -> None:
            if gang.mpi:
                if mpi_library.in_use():
                    raise ProgramError(_TOO_EARLY)
                hosts = self._launch.hosts
                mpi_library.set_up(mpi_library.settings(hosts, hosts[self._launch.node]) | wiring)
                self._join_pmix(mpi_library.pmix_for())
            threads = {*threading.enumerate()}
            while self._is_cut_short(gang, program.steps):
                self._await_launch(threads)

        self.finish(main)

    def _is_cut_short(self, gang: Gang, steps: int) -> bool:
        """Calls `main`. Once its launch is void, it does not matter how that ends."""
        self._steps_left = steps - self.first_step
        if self._is_elastic:
            self.partitions_beside = self._partitions[self._launch.node]
        try:
            gang.main(self)
        except BaseException:
            if not self._is_void():
                raise
        return self._is_void()

    def _is_void(self) -> bool:
        return self._batons.is_void(self._seat) and os.getpid() == self._pid

    def _await_launch(self, first_threads: Set[threading.Thread]) -> None:
        """The next call of `main` begins like the first, or else in a new process."""
        if self._step:
            self._step._keep, self._step = None, None
        self._report, self._probe_due = RankReport(), None
        gc.collect()
        self._report.has_left = any(map(is_the_programs, {*threading.enumerate()} - first_threads))
        while not isinstance(order := self._park(), Relaunch):
            pass
        os.close(self._source.board_fd)
        os.close(self._source.arena_fd)
        launch = msgspec.msgpack.decode(Path(order.launch_file).read_bytes(), type=Launch)
        self._enter(Handover(self._launcher.socket).take(order.attach), launch)
        seeds.renew()
        seeds.restore()

    def finish(self, rest: Callable[[], object]) -> NoReturn:
        pid = os.getpid()
        last: FromRank | None = None
        try:
            _call_to_its_end(rest)
            if os.getpid() == pid:
                self._exit_handlers.run()
                self._streams.close()
                self._open_files, self._child_files = self._streams.flush(), []
        except executable.Died as death:
            last = Exited(*death.args)
        except BaseException as error:
            tries = 1 if isinstance(error, LockstepError) else 2
            tries = work.CRASHES_MAX if execute.may_be_local(error) else tries
            text = f"rank {self.number}: {execute.describe(error)}"
            last = work.Raised(text, isinstance(error, MemoryError), tries=tries)
            with contextlib.suppress(Exception):
                self._streams.flush()
        if os.getpid() != pid:
            os._exit(last is not None)
        if last is None and self._steps_left > 0:
            prints.flush()
            self._launcher.send(Leaving(has_exited=self._has_executed))
        while True:
            self._report.has_left = True
            self._park(last)

    def partitions_of(self, rank: int) -> tuple[int, ...]:
        ranks = self._ranks[node := self._owners[rank]]
        if node not in self._hands:
            self._hands[node] = dealt(self._partitions[node], len(ranks))
        return tuple(self._hands[node][ranks.index(rank)])

    def steps(self) -> Iterator[RankStep]:
        pid = os.getpid()
        try:
            yield from super().steps()
        except GeneratorExit:
            if os.getpid() == pid and not self._is_void():
                self._launcher.send(Closing())
            raise

    def begin_step(self) -> RankStep | None:
        if self._step is not None:
            raise ProgramError(f"step {self._step.number} has not ended: call end_step() first")
        if self._steps_left <= 0:
            return None
        if not self._child:
            self._settle(os.getpid(), read_own)
        self._open_files = self._streams.flush()
        if not isinstance(begin := self._park(), Begin):
            raise _Void
        self._steps_left += begin.is_joining
        if begin.is_last:
            self._steps_left = 1
        self.all_are_idle, self.is_retry = begin.all_are_idle, begin.is_retry
        self._probe_due = begin.step if begin.is_probed else None
        self._heap.begin(WorkerHandle(begin.seat))
        self._memory = begin.seat
        firsts = tuple(self.beside[ring[0]] for ring in rings(len(self.beside), begin.rows) if ring)
        self._saved, self._checked = {each: {} for each in self.partitions}, {}
        should_leave = self._batons.should_leave(self._seat)
        about = (begin.step, begin.wants_state, begin.is_replay, firsts)
        self._step = RankStep(*about, self, self._keep, should_leave, begin.is_joining)
        return self._step

    def end_step(self) -> None:
        if self._step is None:
            raise ProgramError("no step has begun: call begin_step() first")
        digest = digest_of(self._step.number, self.number, self._checked)
        self._report = RankReport(self._saved, digest, waited_s=self._step._waited_s)
        names = (name for piece in self._saved.values() for name in piece)
        self._report.unchecked = [name for name in names if name not in self._checked]
        self._step._keep, self._step = None, None
        self._steps_left -= 1

    def connect(self, peers: Collection[int]) -> Mapping[int, RankLink]:
        if self._directory is None:
            raise ProgramError("connect() needs a gang with mpi=False")
        if strangers := [
            each for each in peers if each == self.number or each not in range(self.count)
        ]:
            raise ProgramError(f"rank {self.number} cannot connect to {strangers[0]!r}")
        if not (self._mesh and self._is_meshed):
            self._mesh = Mesh(self._directory, self.number, self._launch, self._doorway, self._mesh)
            self._is_meshed = True
        return self._mesh.connect(peers)

    def execute(self, command: Sequence[str | os.PathLike[str]]) -> None:
        if self._is_elastic:
            raise ProgramError("a gang with ranks_max cannot execute() a program")
        if isinstance(command, str | os.PathLike) or not command:
            raise ProgramError("execute() takes a list: the program, and then its arguments")
        words = [*map(str, command)]
        if (program := shutil.which(words[0])) is None:
            raise ProgramError(f"there is no executable file {command[0]} on this node")
        for each in filter(None, (program, *map(shutil.which, words[1:]))):  # Behind `env`, say.
            self._join_pmix(mpi_library.pmix_for(str(each)))
            mpi_library.adapt_to(str(each))
        self._has_executed = True
        seat = self._batons.fd, self._seat
        executable.execute(self, words, seat, self._on_child, self._settle)

    def keep_open(self, path: str | os.PathLike[str] | int) -> None:
        if isinstance(path, int):
            self._timers.promised.add(path)
            return
        for each in filter(None, (path, shutil.which(path))):
            self._kept_open.add(os.fsencode(os.path.realpath(each)))

    def mark_files(self) -> None:
        if self._step is None:
            raise ProgramError("mark_files() must be called within a step")
        self._streams.flush()
        self._launcher.send(MarksFiles())
        receive(self._launcher.socket, self._launcher.codec)

    def _settle(self, program: int, read_timer: Callable[[int], Setting]) -> None:
        with self._timers.checked(program, read_timer):
            self._threads.wait(program, self._kept_open)

    def _on_child(self, pid: int, uses_mpi: bool, files: list[OpenFile]) -> None:
        self._child, self._child_uses_mpi, self._child_files = pid, uses_mpi, files
        self._child_times = proc.schedule_times(pid)

    def _join_pmix(self, library: str | None) -> None:
        if library and "PMIX_RANK" not in os.environ:
            self._launcher.send(NeedsPmix(library))
            os.environ.update(receive(self._launcher.socket, self._launcher.codec))
            for part in ("btl_sm", "osc_sm", "osc_rdma"):
                os.environ[f"OMPI_MCA_{part}_backing_directory"] = str(self.scratch)

    def _keep(self, partition: int, name: str, value: Any, checked: bool) -> None:
        with self._batons.keeping(self._memory):
            blob = self._heap.write([value]).blob(0)
        self._saved.setdefault(partition, {})[name] = blob
        blob.digest = self._heap.checksum(blob)
        if checked:
            self._checked[name] = blob

    def _park(self, failure: FromRank | None = None) -> ToRank:
        for piece in self._restored.values():
            piece.is_open = False
        self._heap.end()
        if self._checks_mpi and not (self._mpi or self._child):
            self._mpi = mpi_library.in_use()
        if self._mpi and failure is None:
            mpi_library.drain(self._mpi)
        if self._probe_due is not None and failure is None:
            self._report.probed = probe.run(self._probe, self._probe_due)
        prints.flush()
        report, self._report = self._report, RankReport()
        report.is_idle, report.may_differ = bool(self.is_idle), bool(self.replay_may_differ)
        (cpu_s, delay_s), self._times = self._times, self._read_times()
        report.cpu_s, report.delay_s = self._times[0] - cpu_s, self._times[1] - delay_s
        uses_mpi = self._checks_mpi and (self._child_uses_mpi or bool(self._mpi))
        is_linked = uses_mpi or self._mesh is not None
        kind = self._may_replay, self._is_steady, self._is_independent, is_linked
        family = (self._child or os.getpid(), orphans.has_children())
        files = (self._open_files + self._child_files, [*self._kept_open])
        parked = Parked(report, uses_mpi, *kind, *family, *files)
        parked.idle = idle_workers()
        message = frame(failure or parked)
        baton.park()
        self._launcher.socket.sendall(message)
        baton.wait()
        order: ToRank = receive(self._launcher.socket, self._launcher.codec)
        return order

    def _read_times(self) -> tuple[float, float]:
        """On a core, and waiting for one."""
        cpu_s, delay_s = self._child_times
        return time.process_time() + cpu_s, proc.schedule_times(os.getpid())[1] + delay_s


def _call_to_its_end(function: Callable[[], object]) -> None:
    try:
        function()
    except Ended:
        pass
    except SystemExit as request:
        if request.code:
            raise


def _by_node(owners: bytes) -> dict[int, tuple[int, ...]]:
    numbers: dict[int, list[int]] = {}
    for number, node in enumerate(unpack_indices(owners)):
        numbers.setdefault(node, []).append(number)
    return {node: tuple(its) for node, its in numbers.items()}
