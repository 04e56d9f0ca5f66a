"""What is around the service in a real vault: the agent's socket, its arenas, CPUs and memory."""

import functools
import gc
import socket

from msgspec import structs

from lockstep.board import Window
from lockstep.linux import syscalls
from lockstep.net.frames import Channel, Codec
from lockstep.protocol import vault as messages
from lockstep.protocol.record import Plan
from lockstep.vault.service import Service
from lockstep.vault.util import threads
from lockstep.vault.util.affinity import CpuAffinity
from lockstep.vault.util.arenas import Arenas
from lockstep.vault.util.outbox import Outbox


class Process:
    def __init__(self, agent: socket.socket) -> None:
        self._channel: Channel[messages.Ask] = Channel(agent, Codec(messages.Ask))
        self._outbox = Outbox(agent)
        self._arenas = Arenas()
        self._affinity = CpuAffinity()
        self._plans: dict[str, Plan] = {}  # By active run.

    def serve(self, service: Service) -> None:
        """Returns when the agent has gone."""
        service.start()
        threads.spawn(self._outbox.serve)
        while True:
            try:
                ask = self._channel.receive()
            except (ConnectionResetError, BrokenPipeError):
                return
            if isinstance(ask.request, messages.KeepRecord):
                ask.request = self._with_plan(ask.request)
            service.ask(ask.request, self._arena(ask), functools.partial(self._answer, ask.ticket))

    def tell(self, message: messages.FromVault) -> None:
        self._outbox.tell(message)

    def count(self, nbytes: int) -> None:
        self._affinity.count(nbytes)

    def tick(self) -> None:
        self._affinity.tick()

    def rest(self, runs_forgotten: bool) -> None:
        if runs_forgotten:
            gc.collect()  # A run's parts refer to each other.
        syscalls.return_freed_memory()

    def _with_plan(self, request: messages.KeepRecord) -> messages.KeepRecord:
        record, plan = request.record, self._plans.pop(request.record.id, None)
        if request.same_plan:
            assert plan is not None
            record = structs.replace(record, plan=plan)
        if record.phase.active:
            self._plans[record.id] = record.plan
        return messages.KeepRecord(record)

    def _arena(self, ask: messages.Ask) -> Window | None:
        match ask.request:
            case messages.Write(key) | messages.Send(key):
                return self._arenas.window(key.run, ask.arena)
            case messages.Load(copy):
                return self._arenas.window(copy.key.run, ask.arena)
            case messages.KeepRecord(record) if not record.phase.active:
                self._arenas.forget(record.id)
        return None

    def _answer(self, ticket: int, reply: messages.Reply) -> None:
        self.tell(messages.Answer(ticket, reply))
