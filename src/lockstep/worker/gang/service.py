"""A launcher's line to its agent."""

import selectors
import socket
from collections.abc import Callable
from pathlib import Path

from lockstep.board import Gates
from lockstep.linux import syscalls
from lockstep.model.program import Program
from lockstep.net.frames import Codec, frame
from lockstep.protocol import work
from lockstep.worker import execute
from lockstep.worker.gang.lasting import Dismissed, Unfit
from lockstep.worker.gang.launcher import Agent, Launcher
from lockstep.worker.gang.messages import receive
from lockstep.worker.gang.mpi.meetings import is_of_a_meeting
from lockstep.worker.handover import Handover


class Service:
    def __init__(
        self,
        link: socket.socket,
        memory: Handover,
        program: Callable[[], Program],
        folder: Path,
        gates: Gates | None,
        keeps_files: bool,
    ) -> None:
        """`folder` has the unpacked bundle."""
        self._folder, self._gates, self._keeps_files = folder, gates, keeps_files
        self._link = link
        self._memory = memory
        self._codec: Codec[work.ToLauncher] = Codec(work.ToLauncher)
        self._program = program
        self._launcher: Launcher | None = None
        self._calls = socket.socket(fileno=socket.recv_fds(memory.line, 1, 1)[1][0])
        self._calls.set_inheritable(False)

    def run(self) -> None:
        syscalls.ask_for_short_slices()  # Ranks wait for it, on cores that other ranks keep busy.
        try:
            reply: work.Turned | work.Raised | None = None
            while True:
                if isinstance(request := self._next(), work.Attach):
                    attach = self._memory.take(request)
                elif isinstance(request, work.Turn):
                    reply = self._take(request, attach, isinstance(reply, work.Turned))
                    self._link.sendall(frame(reply))
        except Dismissed:
            pass
        finally:
            if self._launcher:
                self._launcher.close()  # The agent frees the rows when this process has ended.

    def _take(
        self, turn: work.Turn, attach: work.Attach, is_sound: bool
    ) -> work.Turned | work.Raised:
        if self._launcher is None and turn.launch is None:
            return work.Raised("the process that starts its ranks was killed", tries=work.KILLS_MAX)
        try:
            if (old := self._launcher) and turn.launch:
                old.follow(attach)
                if not (is_sound and old.may_serve(turn.launch)):
                    self._launcher = None
                    old.close(has_core=True)
            if self._launcher is None:
                agent = Agent(self._tell, self._calls, self._folder, self._gates, self._keeps_files)
                self._launcher = Launcher(self._program, attach, turn, self._fence, agent)
                self._launcher.selector.register(self._link, selectors.EVENT_READ, self._hear)
            return self._launcher.turn(turn)
        except Unfit:
            return self._take(turn, attach, is_sound=False)
        except Exception as error:
            tries = work.CRASHES_MAX if isinstance(error, OSError) else 1  # No user's code ran.
            return work.Raised(execute.describe(error), tries=tries)

    def _tell(self, news: work.Fenced | work.Straggling | work.Vacated) -> None:
        self._link.sendall(frame(news))

    def _fence(self, data: bytes) -> bytes:
        self._tell(work.Fenced(data))
        while True:
            answer = self._next()
            if isinstance(answer, work.Abandon):  # Its ranks sleep, and would not notice.
                raise Dismissed
            assert isinstance(answer, work.Fenced)
            if not answer.topic:
                return answer.data

    def _hear(self) -> None:
        """Within a turn."""
        if isinstance(self._next(), work.Abandon) and self._launcher:
            self._launcher.abandon()

    def _next(self) -> work.ToLauncher:
        """Acts on what may come at any time: notices, moves of cores and a dismissal."""
        try:
            request = receive(self._link, self._codec)
        except ConnectionError:
            raise Dismissed from None
        if isinstance(request, work.Dismiss):
            raise Dismissed
        if isinstance(request, work.Fenced) and request.topic and (launcher := self._launcher):
            listener = launcher.meetings if is_of_a_meeting(request) else launcher.departures
            listener.hear(request)
        if isinstance(request, work.Offer | work.Recall) and self._launcher:
            self._launcher.seating.hear(request)
        return request
