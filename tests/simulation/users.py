"""Simulated clients: the owner of a run, who sees it through, and readers of its results."""

import itertools

from lockstep.controller.core.api.requests import User
from lockstep.protocol import client
from lockstep.protocol.record import Phase
from tests.promises.checkers import saved_snapshots
from tests.promises.history import Seen
from tests.simulation.clock import Process
from tests.simulation.controller import PORT
from tests.simulation.program import value_of

_PATIENCE_S = 1.5


def is_resumable(record):
    """The simulated user accepts new results for those that were lost with a lone machine."""
    unrepeatable = record.phase is Phase.FAILED and "comes out differently" in record.error
    return unrepeatable or record.phase in (Phase.PAUSED, Phase.CANCELLED)


class Client(Process):
    def __init__(self, world, name):
        super().__init__(world.clock, "desk")
        self.user = User(name, name, admin=True)
        self._world = world
        self._controllers = itertools.cycle(list(world.controllers))
        self._link = None
        self._replies = []

    def ask(self, request):
        """Tries one controller after another, until a leader replies."""
        while True:
            if self._link is None or self._link.closed:
                self._replies, address = [], (next(self._controllers), PORT)
                dial = self._world.network.dial
                self._link = dial(self, address, _PATIENCE_S, self._replies.append, lambda: None)
            self._link.send(request)
            deadline = self.now + _PATIENCE_S
            while not self._replies and not self._link.closed and self.now < deadline:
                yield 0.05
            reply = self._replies.pop() if self._replies else None
            if reply is not None and not isinstance(reply, client.NotNow):
                return reply
            self._link.close()
            yield 0.05

    def _vaults(self, members):
        found = (self._world.network.listener(self, (m.host, m.vault_port)) for m in members)
        return [vault for vault in found if vault and not vault.pauses]


class Owner(Client):
    """Submits a run, and resumes it whenever it stops without having been told to."""

    def __init__(self, world, run, spec):
        super().__init__(world, f"owner of {run}")
        self.run = run
        self.status = None
        self.holds = 0  # While above 0, a stopped run is left so.
        self._spec = spec
        self.spawn(self._see_through())

    def _see_through(self):
        submit = client.Submit(self.run, self._spec)
        while True:
            status = yield from self.ask(client.Inspect(self.run))
            if isinstance(status, client.Refused) and self.run in self._world.audit.tombstones:
                return
            unknown = isinstance(status, client.Refused) or status.record.phase is Phase.UPLOADING
            if unknown and self._has_saved():
                yield 0.7  # Submitting it again would make another run under the same name.
                continue
            if unknown:
                status = yield from self.ask(submit)
                assert isinstance(status, client.RunStatus), status
                if self._upload(status):
                    yield from self.ask(client.Resume(self.run))
            elif is_resumable(status.record) and not self.holds:
                status = yield from self.ask(client.Prepare(self.run))
                if isinstance(status, client.RunStatus) and self._upload(status):
                    yield from self.ask(client.Resume(self.run))
            if isinstance(status, client.RunStatus):
                self.status = status
            yield 0.7

    def _has_saved(self):
        """Whether the run has saved a step, whatever the ledger says of it now."""
        return any(each.run == self.run for each in saved_snapshots(self._world.history))

    def _upload(self, status):
        keepers = status.record.keepers
        vaults = self._vaults(each for each in status.stores if each.name in keepers)
        for vault in vaults:
            vault.disk.bundles.add(self.run)
        return len(vaults) == len(keepers)


class Reader(Client):
    """Follows a run from any store that the leader has ever named."""

    def __init__(self, world, name, owner):
        super().__init__(world, name)
        self.lines = []
        self._owner = owner
        self._stores = {}
        self.spawn(self._follow())

    def _follow(self):
        run, random = self._owner.run, self.clock.random
        while True:
            if status := self._owner.status:
                self._stores.update((each.name, each) for each in status.stores)
                self._move_aside(status.record.replaced)
            vaults = self._vaults(self._stores.values())
            vault = random.choice(vaults) if vaults else None
            while vault and (file := vault.result(run, len(self.lines))):
                line = value_of(file.blobs["result"])
                if self.lines and line.parent != self.lines[-1].state:
                    break  # Like a real client, it mixes no trajectories.
                self.lines.append(line)
                self._world.note(Seen, self.user.name, run, line)
            yield random.uniform(0.05, 0.6)

    def _move_aside(self, replaced):
        for step, old in replaced:
            if step < len(self.lines) and self.lines[step].state.encode() == old:
                del self.lines[step:]
