"""Does on one node what mpiexec would: forks a gang's ranks, wires them up and watches them.

To its agent it is one worker, and each turn is one wide task.
"""

import contextlib
import functools
import os
import selectors
import signal
import socket
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from typing import NoReturn, TypeVar

from lockstep import linux
from lockstep.model.program import Program
from lockstep.net.frames import Channel, Codec
from lockstep.protocol import work
from lockstep.protocol.gang import RankReport, rings
from lockstep.protocol.layout import unpack_indices
from lockstep.worker import execute
from lockstep.worker.gang import baton
from lockstep.worker.gang.pmi import Aborted, Pmi
from lockstep.worker.gang.pmix import Pmix
from lockstep.worker.gang.rank import (
    Begin,
    FromRank,
    Leaving,
    NeedsPmix,
    RankProcess,
    death_of,
)
from lockstep.worker.gang.scratch import Scratch, remove_segments
from lockstep.worker.gang.stragglers import Stragglers

T = TypeVar("T")

_WATCH_EVERY_S = 1.0
_GLANCE_EVERY_S = 0.1  # At the connections, which takes no system call.
_FINALIZING_S = 0.3  # From a reset in MPI_Finalize to the end of the turn.
_ENDING_S = 2.0
_STOPPED_LOOKS_MAX = 3
_TAIL_BYTES = 2000

_UNKNOWN_MPI = (
    "rank {} has initialised an MPI library that did not ask for the other ranks. "
    "Lockstep starts MPICH, libraries that derive from it, and Open MPI 5"
)


class _Failed(Exception):
    def __init__(self, reply: work.Raised) -> None:
        self.reply = reply


@dataclass
class _Child:
    rank: int
    pid: int
    link: Channel[FromRank]
    errors: socket.socket
    cpu: int | None = None
    row: int = 0
    cpu_s: float = 0.0  # In its last turn.
    report: RankReport | None = None
    tail: bytes = b""  # Of its standard error.
    stopped_looks: int = 0


class Launcher:
    def __init__(
        self,
        program: Callable[[], Program],
        attach: work.Attach,
        first: work.Turn,
        fence: Callable[[bytes], bytes],
    ) -> None:
        """`fence` gives some bytes to all nodes, and returns those of all."""
        assert first.launch is not None
        self.selector = selectors.PollSelector()  # Each key's data is the function to call.
        self.on_straggling: Callable[[work.Straggling], None] = lambda news: None
        self._program, self._attach, self._launch = program, attach, first.launch
        addresses, owners = first.launch.hosts, unpack_indices(first.launch.owners)
        numbers = {host: at for at, host in enumerate(dict.fromkeys(addresses))}
        hosts = [numbers[addresses[node]] for node in owners]
        self._ranks = [rank for rank, node in enumerate(owners) if node == first.launch.node]
        self._is_on_one_host, self._count = len(numbers) == 1, len(owners)
        self._may_replay = self._is_steady = self._is_independent = False
        self._turn = first
        self._queued: list[int] = []  # Seats that wait for a row, the next one last.
        self._left: list[int] = []
        self._pmi = Pmi(first.launcher, hosts, self.selector, fence)
        self._pmix: Pmix | None = None
        self._name, self._fence = first.launcher, fence
        self._batons = baton.Batons(len(self._ranks))
        self._scratch = Scratch(first.launcher)
        self._folder = self._scratch.path / f"node-{first.launch.node}"
        self._children: list[_Child] = []

    def turn(self, turn: work.Turn) -> work.Turned | work.Raised:
        began = time.monotonic()
        try:
            for rank in self._ranks[len(self._children) :]:
                self._fork(rank)
            self._wake(turn)
            reports = self._await_reports(turn.launch is not None)
        except _Failed as failure:
            # Killed, they would close their links, and ranks elsewhere would fail with that.
            self._signal_all(signal.SIGSTOP)
            if self._is_on_one_host and failure.reply.tries < work.CRASHES_MAX:
                failure.reply.tries = 1  # No network can have caused it.
            elif failure.reply.tries > 1 and self._batons.connection_error():
                failure.reply.tries = work.BREAKS_MAX
            return failure.reply
        turn_s = time.monotonic() - began
        for report, polled_s in zip(reports, self._batons.take_waits_s(), strict=True):
            on_cpu = report.cpu_s / (report.cpu_s + report.delay_s or 1)  # Its own are wall time.
            report.waited_s = min(max(report.waited_s * on_cpu, polled_s), report.cpu_s)
        wall_s = turn_s * len(turn.cpus)
        cpu_s = sum(each.cpu_s - each.waited_s for each in reports)
        cost_s = max(0.0, wall_s - sum(each.delay_s for each in reports))
        return work.Turned(reports, work.Usage(wall_s, cost_s, cpu_s), turn_s, self._may_replay)

    def close(self) -> None:
        for child in self._children:
            if child.pid:
                remove_segments(child.pid)
                os.kill(child.pid, signal.SIGKILL)
        _await_ends([child.pid for child in self._children if child.pid])
        self._close_links()
        os.close(self._batons.fd)
        self._scratch.remove()

    def _close_links(self) -> None:
        for child in self._children:
            child.link.close()
            child.errors.close()
        self._pmi.close()

    def _fork(self, rank: int) -> None:
        (ours, theirs), (errors, their_errors) = socket.socketpair(), socket.socketpair()
        wire, variables = self._pmi.connect(rank)
        parent = os.getpid()
        if not (pid := os.fork()):
            ours.close()
            errors.close()
            self._become_rank(parent, theirs, their_errors, variables)
        for each in (theirs, their_errors, wire):
            each.close()
        errors.setblocking(False)
        self._children.append(child := _Child(rank, pid, Channel(ours, Codec(FromRank)), errors))
        for link, read in ((ours, self._read_report), (errors, self._read_errors)):
            self.selector.register(link, selectors.EVENT_READ, functools.partial(read, child))

    def _become_rank(
        self, parent: int, link: socket.socket, errors: socket.socket, variables: dict[str, str]
    ) -> NoReturn:
        try:
            linux.die_with_parent(parent)
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
            baton.join(self._batons.fd, seat := len(self._children))
            baton.wait()
            os.dup2(errors.fileno(), 2)
            self._close_links()
            execute.reseed()
            os.environ["LOCKSTEP_GANG_FOLDER"] = str(self._scratch.path)
            self._folder.mkdir(exist_ok=True)
            process = RankProcess(
                link, self._attach, self._launch, seat, self._batons.fd, self._folder
            )
            process.run(self._program(), variables)
        except BaseException:
            os.write(2, traceback.format_exc().encode(errors="replace"))
        finally:
            os._exit(1)

    def _wake(self, turn: work.Turn) -> None:
        self._turn, count = turn, len(turn.cpus)
        sharing = [[*ring] for ring in rings(len(self._children), count)]
        if self._is_independent and len(self._children) > count:
            self._queued = sorted(range(len(self._children)), key=lambda n: self._children[n].cpu_s)
            sharing = [[self._queued.pop()] for _ in turn.cpus]
        for child in self._children:
            child.report = None
        for row, ring in enumerate(sharing):
            for seat in ring:
                self._prepare(self._children[seat], row)
        # The rank on this process's own core may take it, and would then wait for unwoken ones.
        here = linux.current_cpu()
        in_turn = sorted(zip(turn.cpus, sharing, strict=True), key=lambda each: each[0] == here)
        self._batons.start([ring for _, ring in in_turn], turn.is_pinned)

    def _hand_on(self, giver: _Child) -> None:
        """Its row goes to the costliest of the independent ranks that are left."""
        self._prepare(self._children[seat := self._queued.pop()], giver.row)
        self._batons.start([[seat]], self._turn.is_pinned, self._children.index(giver))

    def _prepare(self, child: _Child, row: int) -> None:
        turn, child.row = self._turn, row
        try:
            if turn.is_pinned and child.cpu != turn.cpus[row]:
                child.cpu = turn.cpus[row]
                for thread in linux.threads_below(child.pid):
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(thread, {child.cpu})
            if turn.launch is None:
                child.link.send(
                    Begin(
                        turn.step,
                        turn.wants_state,
                        turn.is_replay,
                        turn.seats[row],
                        len(turn.cpus),
                        all_are_idle=turn.all_are_idle,
                        is_probed=turn.is_probed,
                        is_retry=turn.is_retry,
                    )
                )
        except ConnectionError:
            self._mourn(child)

    def _await_reports(self, is_launch: bool) -> list[RankReport]:
        look_at, looks_since_leaving = time.monotonic() + _WATCH_EVERY_S, 0
        whole_at = time.monotonic()
        stragglers = Stragglers(self._waits(), self._count, self._is_steady, is_launch)
        while not all(child.report for child in self._children):
            for key, _ in self.selector.select(_GLANCE_EVERY_S):
                try:
                    key.data()
                except Aborted as abort:
                    self._on_abort(*abort.args)
            if not self._batons.connection_error():
                whole_at = time.monotonic()
            elif time.monotonic() > whole_at + _FINALIZING_S:
                self._look_for_lost_connections()
            if time.monotonic() >= look_at:
                look_at = time.monotonic() + _WATCH_EVERY_S
                self._look_for_lost_ranks()
                busy = {
                    child.rank: child.pid
                    for seat, child in enumerate(self._children)
                    if not (child.report or seat in self._queued)
                }
                if news := stragglers.look(busy, self._waits()):
                    self.on_straggling(news)
                looks_since_leaving += bool(self._left) and not self._is_independent
                if looks_since_leaving * _WATCH_EVERY_S > work.LEAVING_S:
                    raise _Failed(work.Raised(work.LEFT_ALONE.format(self._left[0]), tries=2))
        reports = [child.report for child in self._children if child.report]
        if not all(each.has_left for each in reports):  # MPI_Finalize may reset connections.
            self._look_for_lost_connections()
        return reports

    def _waits(self) -> dict[int, int]:
        return dict(zip(self._ranks, self._batons.waits(), strict=True))

    def _look_for_lost_connections(self) -> None:
        """A message may have gone with one, and MPI would wait for it for ever."""
        if error := self._batons.connection_error():
            text = f"a connection between two ranks was lost ({os.strerror(error)})"
            raise _Failed(work.Raised(text, tries=work.BREAKS_MAX))

    def _look_for_lost_ranks(self) -> None:
        """A rank that a signal has stopped holds up all. A dead one's child may keep its link."""
        for child in self._children:
            stopped = any(linux.Thread(n).is_stopped() for n in linux.threads_below(child.pid))
            child.stopped_looks = (child.stopped_looks + 1) * stopped
            has_ended = os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            if has_ended or child.stopped_looks == _STOPPED_LOOKS_MAX:
                self._mourn(child)

    def _read_report(self, child: _Child) -> None:
        try:
            message = receive(child.link.socket, child.link.codec)
        except OSError:
            self._mourn(child)
        if isinstance(message, NeedsPmix):
            child.link.send(self._pmix_of(message.library).connect(child.rank))
            return
        if isinstance(message, Leaving):
            self._left.append(child.rank)
            return
        if isinstance(message, work.Raised):
            self._read_errors(child)
            message.error += _last_words(child) * (message.tries > 1)
            raise _Failed(message)
        has_joined = any(each and child.rank in each.joined for each in (self._pmi, self._pmix))
        if message.uses_mpi and not has_joined:
            raise _Failed(work.Raised(_UNKNOWN_MPI.format(child.rank)))
        child.report, self._may_replay = message.report, message.may_replay
        self._is_steady, self._is_independent = message.is_steady, message.is_independent
        child.report.row, child.cpu_s = child.row, child.report.cpu_s
        if self._queued:
            self._hand_on(child)

    def _pmix_of(self, library: str) -> Pmix:
        if self._pmix is None:
            place = (unpack_indices(self._launch.owners), self._launch.node, self._folder)
            self._pmix = Pmix(library, self._name, *place, self.selector, self._fence)
        return self._pmix

    def _read_errors(self, child: _Child) -> None:
        """Passes them on to the node's log."""
        with contextlib.suppress(OSError, KeyError):
            while data := child.errors.recv(1 << 16):
                child.tail = (child.tail + data)[-_TAIL_BYTES:]
                os.write(2, data)
            self.selector.unregister(child.errors)

    def _on_abort(self, rank: int, code: int) -> NoReturn:
        self._read_errors(child := self._children[self._ranks.index(rank)])
        error = f"rank {rank} called MPI_Abort with code {code}{_last_words(child)}"
        raise _Failed(work.Raised(error, tries=2))

    def _mourn(self, child: _Child) -> NoReturn:
        os.kill(child.pid, signal.SIGKILL)
        code, child.pid = os.waitstatus_to_exitcode(os.waitpid(child.pid, 0)[1]), 0
        self._read_errors(child)
        death = death_of(child.rank, code)
        death.error += _last_words(child)
        raise _Failed(death)

    def _signal_all(self, number: int) -> None:
        for child in self._children:
            for thread in linux.threads_below(child.pid) if child.pid else ():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(thread, number)


def receive(link: socket.socket, codec: Codec[T]) -> T:
    """Reads no more than one message, so that the socket shows whether another waits."""

    def take(nbytes: int) -> bytearray:
        data = bytearray()
        while len(data) < nbytes:
            if not (more := link.recv(nbytes - len(data))):
                raise ConnectionResetError
            data += more
        return data

    return codec.read(take)


def _await_ends(pids: list[int]) -> None:
    """Of killed children. One that sleeps on in the kernel, as on a dead mount, needs no core."""
    until = time.monotonic() + _ENDING_S
    while pids := [pid for pid in pids if not os.waitpid(pid, os.WNOHANG)[0]]:
        if time.monotonic() > until and not any(linux.Thread(n).is_runnable() for n in pids):
            return
        time.sleep(0.002)


def _last_words(child: _Child) -> str:
    text = child.tail.decode(errors="replace").strip()
    return text and f"\nIts standard error ended with:\n{text}"
