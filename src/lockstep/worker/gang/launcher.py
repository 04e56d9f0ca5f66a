"""Does on one node what mpiexec would: forks a gang's ranks, wires them up and watches them.

To its agent it is one worker, and each turn is one wide task.
"""

import contextlib
import functools
import itertools
import os
import selectors
import signal
import socket
import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, NoReturn

import msgspec

from lockstep.board import Gates
from lockstep.bundle import seeds
from lockstep.errors import ProgramError
from lockstep.linux import syscalls
from lockstep.model.program import Program
from lockstep.net.frames import Channel, Codec
from lockstep.protocol import work
from lockstep.protocol.gang import LACKS_FILES, Launch, RankReport, unfinished_in
from lockstep.protocol.layout import unpack_indices
from lockstep.worker import inheritance, orphans
from lockstep.worker.gang import baton, lasting, proc
from lockstep.worker.gang.departures import Departures
from lockstep.worker.gang.files import audit, luggage, markers, mending
from lockstep.worker.gang.files.earlier_releases import notes_of
from lockstep.worker.gang.files.printed import Printed
from lockstep.worker.gang.files.stand_ins import Lacking
from lockstep.worker.gang.files.streams import Streams
from lockstep.worker.gang.files.working_folder import WorkingFolder, written_folder
from lockstep.worker.gang.forking import death_of, fork_asleep, has_ended
from lockstep.worker.gang.links.door import Door, Doorway
from lockstep.worker.gang.messages import (
    Closing,
    Exited,
    FromRank,
    Leaving,
    MarksFiles,
    NeedsPmix,
    Relaunch,
    receive,
)
from lockstep.worker.gang.mpi.meetings import Meetings
from lockstep.worker.gang.mpi.pmi import Aborted
from lockstep.worker.gang.mpi.wiring import ALL_SEATS, PathClosed, Wiring
from lockstep.worker.gang.rank import RankProcess
from lockstep.worker.gang.scratch import Scratch, remove_segments
from lockstep.worker.gang.seating import Child, Seating, await_sleep
from lockstep.worker.gang.stragglers import Stragglers, await_helpers, is_in_own_code

_WATCH_EVERY_S = 1.0
_GLANCE_EVERY_S = 0.1  # At the connections, which takes no system call.
_FINALIZING_S = 0.3  # From a reset in MPI_Finalize to the end of the turn.
_CAUSE_S = 1.0  # For the news of a failure to catch up with the failures that it has caused.
_VERDICT_S = 10.0  # For the leader to act on that first one.
_STOPPED_LOOKS_MAX = 3

_UNKNOWN_MPI = (
    "rank {} has initialised an MPI library that did not ask for the other ranks. "
    "Lockstep starts MPICH, libraries that derive from it, and Open MPI 5. A script that starts a "
    "program with Open MPI must get that program as an argument"
)


class Agent(NamedTuple):
    """What a launcher has of its node."""

    tell: Callable[[work.Fenced | work.Straggling | work.Vacated], None]
    calls: socket.socket  # Connections for the ranks come over it.
    bundle: Path
    gates: Gates | None = None
    keeps_files: bool = False


class _Failed(Exception):
    def __init__(self, reply: work.Raised, seats: slice = slice(0)) -> None:
        """If one of these `seats` has lost a connection, that may be the cause."""
        self.reply, self.seats = reply, seats


class Launcher:
    def __init__(
        self,
        program: Callable[[], Program],
        attach: work.Attach,
        first: work.Turn,
        fence: Callable[[bytes], bytes],
        agent: Agent | None = None,
    ) -> None:
        """`fence` gives some bytes to all nodes, and returns those of all.

        An inline run has no `agent`, and keeps the user's own process and working folder.
        """
        assert first.launch is not None
        if not first.launch.is_trial:
            home = notes_of(written) if (written := written_folder()) else None
            markers.require_none(unfinished_in(first.launch.states), home)
        self.selector = selectors.PollSelector()  # Each key's data is the function to call.
        self._tell = agent.tell if agent else lambda news: None
        self.departures = Departures(self._tell)
        self._program, self._attach, self._launch = program, attach, first.launch
        self._ranks, self._count = _ranks_of(first.launch)
        self._may_last = self._has_lasted = False
        self._deadline: lasting.Deadline | None = None  # While the ranks leave a void step.
        self._may_replay = self._is_steady = self._is_independent = False
        self._is_linked = True  # Until the ranks say otherwise.
        self._agent, self._door = agent, Door()
        self._batons = baton.Batons(len(self._ranks))
        self.meetings = Meetings(first.launch.node, self._tell)
        peers = (self.selector, fence, self.meetings)
        self._wiring = Wiring(first.launcher, first.launch, self._batons, *peers)
        # A host's nodes share it, unless they may each end by themselves.
        self._scratch = Scratch(first.launcher + f"-{first.launch.node}" * first.launch.is_lasting)
        self._streams = Streams(self._scratch.path)
        self._folder = self._scratch.path / f"node-{first.launch.node}"
        self._children: list[Child] = []
        gates = agent.gates if agent else None
        self.seating = Seating(self._children, self._batons, gates, first, self._tell, self._mourn)
        self._orphans = orphans.Orphans() if agent else None
        self._working: WorkingFolder | None = None
        if agent:
            opened = {f.fd: Path(os.fsdecode(f.path)) for f in self._streams.inherited if f.fd > 2}
            start = first.launcher, first.launch, fence, self._scratch.path
            self._working = WorkingFolder(agent.bundle, *start, opened, agent.keeps_files)
            self._audit = audit.Audit(self._scratch.path, (), self._working.name_of, self._serve)
        else:  # The user's own process may have any file open.
            self._audit = audit.Audit(
                self._scratch.path, self._streams.inherited, Path, self._serve
            )

    def turn(self, turn: work.Turn) -> work.Turned | work.Raised:
        try:
            self.seating.prepare(turn)
            self._may_last, self._deadline = self._launch.is_lasting and not turn.launch, None
            if turn.launch and self._children:
                self._relaunch(turn, turn.launch)
            elif turn.launch and self._working:
                luggage.unpack(self._working, self._attach, turn.launch)
            for rank in self._ranks[len(self._children) :]:
                self._fork(rank)
            if turn.launch and self._agent and not self._wiring.is_on_one_host:
                self._door.open(self._agent.calls, self._ranks)
            # Linked ranks may wait for each other outside the steps, as in MPI_Finalize.
            self.seating.wake(may_queue=self._is_independent and not self._is_linked)
            reports = self._await_reports(turn)
            self._may_last = self._launch.is_lasting and not any(each.has_left for each in reports)
            if self._deadline:
                await_sleep(self._pids())
                return self.seating.account_for([RankReport() for _ in reports], False)
            if all(each.has_left for each in reports):
                await_helpers(self._helpers, self._serve_for)
            await_sleep(self._pids())
            self._check_files(reports)
            if self._working:
                with _failing_for_files():
                    self._working.look()
                if not self._launch.is_trial:
                    luggage.pack(self._working, self._attach, turn, reports)
        except _Failed as failure:
            if self._deadline:
                raise lasting.Dismissed from None
            self._may_last = False
            self.seating.close()
            reply = self._judge(failure)
            # Killed, they would close their links, and ranks elsewhere would fail with that.
            syscalls.signal_trees(self._pids(), signal.SIGSTOP)
            if self._working:
                reply.error += self._working.salvage()
            return reply
        except ProgramError as error:
            return work.Raised(str(error))
        finally:
            self.seating.close()
            self._pass_on()
        return self.seating.account_for(reports, self._may_replay)

    def abandon(self) -> None:
        """Within a turn: makes every wait of the ranks fail, so that they leave `main`."""
        if not self._may_last:
            raise lasting.Dismissed
        self._deadline = lasting.Deadline(self._pids())
        self.seating.close()
        self._batons.void()

    def may_serve(self, launch: Launch) -> bool:
        """Whether its ranks could do so as new ones would."""
        fits = self._may_last and len(_ranks_of(launch)[0]) == len(self._ranks)
        is_blank = fits and self._working and self._working.is_blank()
        return bool(
            is_blank and lasting.has_room_for_two() and not any(map(has_ended, self._pids()))
        )

    def follow(self, attach: work.Attach) -> None:
        """The board of the next launch."""
        self._attach = attach

    def close(self, has_core: bool = False) -> None:
        """Without a core, on a node, it leaves the costly work to the janitor."""
        if not self._agent:  # Only those ranks lack the preloaded library.
            for pid in self._pids():
                remove_segments(pid)
        orphans.kill_children(self._pids())
        if self._orphans:
            self._orphans.kill(self._pids())
        if self._working:
            self._working.remove()
        self._close_links()
        os.close(self._batons.fd)
        if has_core or not self._agent:
            self._scratch.remove()

    def _relaunch(self, turn: work.Turn, launch: Launch) -> None:
        """Takes the ranks out of `main`, and gives them what they need to call it again."""
        self._batons.void()
        self._send_all(work.Abandon())
        self.seating.wake(may_queue=False)
        self.seating.close()
        reports = self._await_reports(turn)
        if self._helpers() or any(each.has_left for each in reports):
            raise lasting.Unfit
        self._audit.begin_again()
        lasting.empty(self._folder)
        self._batons.forget()
        self._launch, (self._ranks, self._count), self._has_lasted = launch, _ranks_of(launch), True
        self.departures = Departures(self._tell)
        self._wiring.begin_again(turn.launcher, launch)
        for child, rank in zip(self._children, self._ranks, strict=True):
            child.rank, child.is_closing = rank, False
        (file := self._scratch.path / "launch").write_bytes(msgspec.msgpack.encode(launch))
        source = self._attach.source
        self._send_all(Relaunch(self._attach, str(file)), source.board_fd, source.arena_fd)

    def _send_all(self, message: object, *fds: int) -> None:
        for child in self._children:
            try:
                child.link.send(message)
                if fds:
                    socket.send_fds(child.link.socket, [b"."], fds)
            except ConnectionError:
                self._mourn(child)

    def _pids(self) -> list[int]:
        return [child.pid for child in self._children if child.pid]

    def _pass_on(self) -> None:
        for child in self._children:
            child.output.pass_on()
            child.errors.pass_on()

    def _check_files(self, reports: list[RankReport]) -> None:
        """Before a step is saved. What a start has written is saved with its first step."""
        parked = {child.pid: child.parked for child in self._children if child.parked}
        programs = {each.program for each in parked.values()}

        def family() -> audit.Family:
            roots = self._orphans.beside(self._pids()) if self._orphans else set()
            roots.update(pid for pid, each in parked.items() if each.has_children)
            return audit.Family(programs, {*proc.below(roots)} - programs - parked.keys())

        self._audit.keep_open(path for each in parked.values() for path in each.kept_open)
        self._audit.await_jobs(family, [pid for each in parked.values() for pid in each.idle])
        if all(each.pieces is None and not each.has_left for each in reports):
            return
        files = [file for each in parked.values() for file in each.open_files]
        if not self._agent and self._wiring.has_joined(self._ranks[0]):
            files = []  # An inline rank lacks the library that tells MPI's files from others.
        self._audit.check(files, family)

    def _helpers(self) -> set[int]:
        """The processes that the ranks have started."""
        adopted = self._orphans.beside(self._pids()) if self._orphans else set()
        return adopted.union(*map(syscalls.children_of, self._pids()))

    def _close_links(self) -> None:
        for child in self._children:
            child.link.close()
            child.output.close()
            child.errors.close()
        self._wiring.pmi.close()
        self._door.close()

    def _fork(self, rank: int) -> None:
        (ours, theirs), streams = socket.socketpair(), (Printed(1), Printed(2))
        wire, variables = self._wiring.pmi.connect(rank)
        doorway = self._door.add_way()
        if not (pid := fork_asleep(self._batons, len(self._children))):
            ours.close()
            self._become_rank(theirs, streams, doorway, variables)
        for each in (theirs, wire, doorway):
            each.close()
        self._children.append(child := Child(rank, pid, Channel(ours, Codec(FromRank)), *streams))
        for stream in streams:
            stream.watch(self.selector)
        read = functools.partial(self._read_report, child)
        self.selector.register(ours, selectors.EVENT_READ, read)

    def _become_rank(
        self,
        link: socket.socket,
        streams: Iterable[Printed],
        doorway: Doorway,
        variables: dict[str, str],
    ) -> NoReturn:
        try:
            seat = len(self._children)
            for stream in streams:
                stream.adopt()
            self._close_links()
            inheritance.renew()
            seeds.restore()
            os.environ["LOCKSTEP_GANG_FOLDER"] = str(self._scratch.path)
            if not self._launch.is_trial:  # The other gang may be writing those files.
                mending.begin(self._streams.inherited if self._agent else ())
            self._folder.mkdir(exist_ok=True)
            self._streams.adopt()
            program = self._program()
            if self._working:
                self._working.enter(self._ranks[seat])
                self._streams.print_instead(self._working.printed)
            process = RankProcess(
                link,
                self._attach,
                self._launch,
                seat,
                self._batons,
                self._folder,
                self._streams,
                doorway,
            )
            process.notes_folder = self._working.notes if self._working else None
            process.run(program, variables)
        except BaseException:
            os.write(2, traceback.format_exc().encode(errors="replace"))
        finally:
            os._exit(1)

    def _await_reports(self, turn: work.Turn) -> list[RankReport]:
        whole_at = time.monotonic()
        look_at = whole_at + _WATCH_EVERY_S
        stragglers = Stragglers(self._waits(), self._count, self._is_steady, bool(turn.launch))
        while not all(child.report for child in self._children):
            try:
                self._serve()
            finally:  # A stand-in may be the cause of a rank's failure.
                if self._working:
                    with _failing_for_files():
                        self._working.glance()
            self.seating.seat_joiners()
            if not self._wiring.connection_error():
                whole_at = time.monotonic()
            elif time.monotonic() > whole_at + _FINALIZING_S:
                self._look_for_lost_connections()
            if time.monotonic() >= look_at:
                look_at = time.monotonic() + _WATCH_EVERY_S
                self._look_for_lost_ranks()
                self._look_for_late_ranks(stragglers)
        reports = [child.report for child in self._children if child.report]
        if not all(each.has_left for each in reports):  # MPI_Finalize may reset connections.
            self._look_for_lost_connections()
        return reports

    def _serve(self, wait_s: float = _GLANCE_EVERY_S) -> None:
        """Answers what has come, after a short wait for it."""
        if self._deadline and self._deadline.has_passed():
            raise lasting.Dismissed
        for key, _ in self.selector.select(wait_s):
            try:
                key.data()
            except Aborted as abort:
                self._on_abort(*abort.args)
            except PathClosed as closed:
                raise _Failed(work.Raised(str(closed), tries=2)) from None

    def _serve_for(self, seconds: float) -> None:
        until = time.monotonic() + seconds
        while (left_s := until - time.monotonic()) > 0:
            self._serve(min(left_s, _GLANCE_EVERY_S))

    def _judge(self, failure: _Failed) -> work.Raised:
        """The end of one rank fails those that talk to it. Only the first failure may count."""
        began, departures = time.monotonic(), self.departures
        while self._may_be_echo(failure):
            if departures.has_quit:
                failure = _Failed(work.Raised(departures.complaint, tries=2))
                continue
            has_waited = failure.reply.tries == work.BREAKS_MAX
            patience_s = _VERDICT_S if departures.has_failed else _CAUSE_S * (not has_waited)
            if time.monotonic() >= began + patience_s:
                break
            try:
                self._serve()
            except _Failed as other:
                failure = failure if self._may_be_echo(other) else other
        else:
            departures.on_failed()
        reply = failure.reply
        if reply.tries > 1 and self._wiring.connection_error(failure.seats):
            reply.tries = work.BREAKS_MAX  # Also on one host, where another node may have died.
        elif self._wiring.is_on_one_host and reply.tries < work.CRASHES_MAX:
            reply.tries = 1  # No network can have caused it.
        if self._scratch.is_lost():
            reply.tries = max(reply.tries, work.CRASHES_MAX)
        reply.tries = max(reply.tries, 2 * self._has_lasted)  # New processes get a try too.
        return reply

    def _may_be_echo(self, failure: _Failed) -> bool:
        return failure.reply.tries > 1 and self._wiring.has_lost_a_peer(failure.seats)

    def _look_for_late_ranks(self, stragglers: Stragglers) -> None:
        busy = {
            child.rank: child.pid
            for seat, child in enumerate(self._children)
            if not (child.report or seat in self.seating.queued)
        }
        lending = itertools.compress(self._ranks, self._batons.awaiting_guests())
        if news := stragglers.look(busy, self._waits(), lending):
            self._tell(news)
        if self._is_linked:  # If their library never yields, a wait looks like work.
            are_closing = all(child.is_closing for child in self._children)
            is_working = stragglers.is_working and (are_closing or any(self._batons.waits()))
            if self.departures.complaint and not (is_working or self._agent):  # It counts no yield.
                is_working = stragglers.is_pausing or any(map(is_in_own_code, busy.values()))
        else:
            is_working = stragglers.is_working or self._is_independent
        if self.departures.is_deserted(is_working, self._wiring.has_lost_a_peer()):
            raise _Failed(work.Raised(self.departures.complaint, tries=2))

    def _waits(self) -> dict[int, int]:
        return dict(zip(self._ranks, self._batons.waits(), strict=True))

    def _look_for_lost_connections(self) -> None:
        """A message may have gone with one, and MPI would wait for it for ever."""
        if (error := self._wiring.connection_error()) and not self.departures.has_quit:
            text = f"a connection between two ranks was lost ({os.strerror(error)})"
            raise _Failed(work.Raised(text, tries=work.BREAKS_MAX), ALL_SEATS)

    def _look_for_lost_ranks(self) -> None:
        """A rank that a signal has stopped holds up all. A dead one's child may keep its link."""
        for child, waits in zip(self._children, self._batons.waits(), strict=True):
            # Reading /proc takes milliseconds of the ranks' cores, so a sign of life spares it.
            threads = syscalls.threads_below(child.pid) if waits == child.waits else ()
            stopped, child.waits = any(syscalls.Thread(n).is_stopped() for n in threads), waits
            child.stopped_looks = (child.stopped_looks + 1) * stopped
            if has_ended(child.pid) or child.stopped_looks == _STOPPED_LOOKS_MAX:
                self._mourn(child)

    def _read_report(self, child: Child) -> None:
        try:
            message = receive(child.link.socket, child.link.codec)
        except OSError:
            self._mourn(child)
        if isinstance(message, NeedsPmix):
            child.link.send(self._wiring.pmix(message.library, self._folder).connect(child.rank))
            return
        if isinstance(message, MarksFiles):
            if self._working:
                with _failing_for_files():
                    self._working.look(marks=True)
            child.link.send({})
            return
        if isinstance(message, Closing):
            child.is_closing = True
            return
        if isinstance(message, Leaving):
            has_quit = self._wiring.has_joined(child.rank) and not self._wiring.has_finalized(
                child.rank
            )
            complaint = work.LEFT_ALONE.format(child.rank) + child.errors.last_words()
            self.departures.on_left(complaint, message.has_exited and has_quit)
            return
        if isinstance(message, Exited):
            self._fail_with(child, death_of(child.rank, message.code))
        if isinstance(message, work.Raised):
            message.error += child.errors.last_words() * (message.tries > 1)
            raise _Failed(message, ALL_SEATS)  # An exception closes no connection of the others.
        if message.uses_mpi and not self._wiring.has_joined(child.rank):
            raise _Failed(work.Raised(_UNKNOWN_MPI.format(child.rank)))
        child.parked, self._may_replay = message, message.may_replay
        self._is_steady, self._is_independent = message.is_steady, message.is_independent
        self._is_linked = message.is_linked
        self.seating.on_report(child, message.report)

    def _on_abort(self, rank: int, code: int) -> NoReturn:
        abort = work.Raised(f"rank {rank} called MPI_Abort with code {code}", tries=2)
        self._fail_with(self._children[self._ranks.index(rank)], abort)

    def _mourn(self, child: Child) -> NoReturn:
        syscalls.signal_trees([child.pid], signal.SIGKILL)
        code, child.pid = os.waitstatus_to_exitcode(os.waitpid(child.pid, 0)[1]), 0
        self.selector.unregister(child.link.socket)
        self._fail_with(child, death_of(child.rank, code))

    def _fail_with(self, child: Child, end: work.Raised) -> NoReturn:
        end.error += self._scratch.shortage() + child.errors.last_words()
        raise _Failed(end, slice(seat := self._children.index(child), seat + 1))


@contextlib.contextmanager
def _failing_for_files() -> Iterator[None]:
    try:
        yield
    except Lacking as lack:
        raise _Failed(work.Raised(str(lack), tries=LACKS_FILES)) from None
    except OSError as error:
        raise _Failed(work.Raised(str(error), tries=work.CRASHES_MAX)) from None


def _ranks_of(launch: Launch) -> tuple[list[int], int]:
    """This node's, and how many there are in all."""
    owners = unpack_indices(launch.owners)
    return [rank for rank, node in enumerate(owners) if node == launch.node], len(owners)
