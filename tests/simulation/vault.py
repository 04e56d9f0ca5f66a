"""The simulated process around the production vault. It mirrors `lockstep.vault.process`."""

import functools
import logging
from pathlib import Path

from msgspec import structs

from lockstep.net.credentials import Identity, Role
from lockstep.node.core import events
from lockstep.protocol import vault as messages
from lockstep.protocol.arena import aligned
from lockstep.vault.service import Service
from lockstep.vault.transfer import dispatch, sender
from lockstep.vault.util.threads import SCHEDULER
from tests.simulation.bulk_links import Network
from tests.simulation.clock import Process
from tests.simulation.disk import ROOT
from tests.simulation.file_system import FileSystem
from tests.simulation.threads import Scheduler

_PIPE_S = 0.0001

# A real vault has more lanes on more CPUs, and a seed must play alike on every machine.
dispatch.BULK_LANES = sender.BULK_LANES = 8


class Arena(bytearray):
    """One request's. The simulated workers keep their values in the blobs themselves."""

    def span(self, offset, nbytes):
        return memoryview(self)[offset : offset + nbytes]

    fresh = span


class Vault(Process):
    def __init__(self, world, host, port):
        """It starts in no time. `opened` stays None if its disk does not let it."""
        super().__init__(world.clock, host.machine)
        self.identity = Identity(Role.NODE, host.name, host.name)
        self.threads = Scheduler(self, self._die)
        self.opened = None
        self.agent = None
        self._world = world
        self._host = host
        network = Network(world.network, self.threads, port)
        self.accept = network.on_connection
        self.fs = FileSystem(host.disk, host.drive, self.threads, host.name)
        self.threads.hurried = True
        self.threads.run(self._start, network)
        self.threads.hurried = False

    def ask(self, request):
        self._requests.append(request)
        self.threads.wake(self._waiters)

    def stop(self):
        self.threads.end()

    def tell(self, message):
        if isinstance(message, messages.Opened):
            self.opened = message
        else:
            self.agent.after(_PIPE_S, self.agent.on_vault, message)

    def count(self, nbytes):
        pass

    def tick(self):
        pass

    def rest(self, runs_forgotten):
        pass

    def _start(self, network):
        self._requests, self._waiters = [], []
        self.service = Service(self, self.fs, network, Path(ROOT), self._host.name)
        self.service.start()
        while True:
            while self._requests:
                self._serve(self._requests.pop(0))
            self.threads.wait(self._waiters)

    def _serve(self, request):
        asked, arena = request, Arena()
        if isinstance(request, messages.Write | messages.Send) and request.blobs:
            program, blobs = self._world.programs[request.key.run], {}
            for name, blob in request.blobs.items():
                content = program.content(blob.form)
                blobs[name] = structs.replace(blob, offset=len(arena), nbytes=len(content))
                arena += content.ljust(aligned(len(content)))
            asked = structs.replace(request, blobs=blobs)
        elif isinstance(request, messages.Load):
            arena += bytes(request.offset + request.copy.nbytes)
        self.service.ask(asked, arena, functools.partial(self._respond, request, arena))

    def _respond(self, request, arena, reply):
        if isinstance(reply, messages.Read):
            program = self._world.programs[request.copy.key.run]
            for blob in reply.blobs.values():
                loaded = arena.span(blob.offset, blob.nbytes)
                assert loaded == program.content(blob.form), f"{request.copy.key} was misread"
                blob.offset, blob.nbytes = 0, program.piece_bytes // 2
        self._answer(request, reply)

    def _answer(self, request, reply):
        agent = self.agent
        if request == messages.Check():  # The real agent is not woken for it either.
            agent.after(_PIPE_S, agent.tell, events.VaultAnswered(request, reply))
        else:
            agent.after(_PIPE_S, agent.on_answer, request, reply)

    def _die(self, error):
        """Like the real one, it ends when a thread fails, and takes its agent along."""
        drive = self._host.drive
        if not (drive.gives_errors or drive.is_full):
            raise error
        self._world.log(f"  the vault of {self._host.name} dies: {error}")
        if self.agent:
            self.after(0, self._host.crash)
        self.opened = None


def _is_for_people(record):
    """A simulated vault's warnings are dropped, and an error that it logs fails the seed."""
    if not isinstance(SCHEDULER.get(), Scheduler):
        return True
    if record.exc_info:
        raise record.exc_info[1]
    return False


for _name, _logger in logging.root.manager.loggerDict.items():
    if _name.startswith("lockstep.vault.") and isinstance(_logger, logging.Logger):
        _logger.addFilter(_is_for_people)
