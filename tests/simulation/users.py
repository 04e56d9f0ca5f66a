"""Simulated clients: the owner of a run, who sees it through, and readers of its results."""

import io
import itertools
import math
import zipfile
from collections import Counter

import msgspec

from lockstep.controller.core.api.requests import User
from lockstep.errors import LockstepError
from lockstep.net.credentials import Identity, Role
from lockstep.net.vault_client import Unavailable
from lockstep.protocol import bulk, client, result
from lockstep.protocol.record import Phase
from tests.promises.checkers import saved_snapshots
from tests.promises.history import Line, Seen
from tests.simulation.bulk_links import Network
from tests.simulation.clock import Process
from tests.simulation.controller import PORT
from tests.simulation.threads import Scheduler

_STORE_PATIENCE_S = 10.0
_PATIENCE_S = 1.5


def _zipped():
    with zipfile.ZipFile(data := io.BytesIO(), "w") as bundle:
        bundle.writestr(zipfile.ZipInfo("program.py"), "")
    return data.getvalue()


BUNDLE = _zipped()
BUNDLE_DIGEST = result.hash_of(BUNDLE)


def is_resumable(record):
    """The simulated user accepts new results for those that were lost with a lone machine."""
    unrepeatable = record.phase is Phase.FAILED and "comes out differently" in record.error
    return unrepeatable or record.phase in (Phase.PAUSED, Phase.CANCELLED)


class Client(Process):
    def __init__(self, world, name):
        super().__init__(world.clock, "desk")
        self.user = User(name, name, admin=True)
        self.identity = Identity(Role.ADMIN, name, name)
        self.threads = Scheduler(self)
        self._world = world
        self._stores = Network(world.network, self.threads)
        self._controllers = itertools.cycle(list(world.controllers))
        self._link = None
        self._replies = []

    def ask(self, request, patience_s=math.inf):
        """Tries one controller after another, until a leader replies. None if none did in time."""
        until = self.now + patience_s
        while self.now < until:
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
        return None

    def upload(self, status, copies=()):
        """Gives the keepers the program, and each manifest and bytes. True if all have them."""
        record = status.record
        uploads = [(bulk.PutBundle(record.id, BUNDLE_DIGEST, len(BUNDLE)), BUNDLE)]
        uploads += [(bulk.PutCopy(manifest), data) for manifest, data in copies]
        keepers, stored = self._awake(s for s in status.stores if s.name in record.keepers), 0
        for keeper in keepers:
            stored += yield from self.threads.call(self._put, keeper, uploads)
        return stored == len(record.keepers)

    def _put(self, keeper, uploads):
        try:
            with self._stores.client(keeper, _STORE_PATIENCE_S) as vault:
                for request, data in uploads:
                    vault.upload(request, [data], "the upload")
        except (OSError, LockstepError):
            return False
        return True

    def _awake(self, members):
        """It spares itself the timeouts, which real clients' own tests cover."""
        listener = self._world.network.listener
        return [
            m for m in members if (v := listener(self, (m.host, m.vault_port))) and not v.pauses
        ]


class Owner(Client):
    """Submits a run, and resumes it whenever it stops without having been told to."""

    def __init__(self, world, run, spec):
        super().__init__(world, f"owner of {run}")
        self.run = run
        self.status = self.topology = None
        self.refusal = ""  # The leader's last answer, if that was no status.
        self.holds = 0  # While above 0, a stopped run is left so.
        self.has_submitted = False  # For good, although the run may not have saved a step.
        self._spec = spec
        self.spawn(self._see_through())

    def _see_through(self):
        submit = client.Submit(self.run, self._spec, is_new=True)
        while True:
            status = yield from self.ask(client.Inspect(self.run))
            self.refusal = status.reason if isinstance(status, client.Refused) else ""
            if isinstance(status, client.Refused) and self.run in self._world.audit.tombstones:
                return
            unknown = isinstance(status, client.Refused) or status.record.phase is Phase.UPLOADING
            if unknown and (self.has_submitted or self._has_saved()):
                yield 0.7  # Submitting it again would make another run under the same name.
                continue
            if unknown:
                status = yield from self.ask(submit)
                if status == client.Refused(f"run {self.run} exists already"):
                    assert self._world.audit.records[self.run].spec != self._spec
                    continue  # A node has just brought it back, as someone had changed it.
                assert isinstance(status, client.RunStatus), status
                if (yield from self.upload(status)):
                    submit = client.Submit(self.run, self._spec)
                    yield from self.ask(client.Resume(self.run, topology=self.topology))
            elif is_resumable(status.record) and not self.holds:
                status = yield from self.ask(client.Prepare(self.run))
                if isinstance(status, client.RunStatus) and (yield from self.upload(status)):
                    yield from self.ask(client.Resume(self.run))
            if isinstance(status, client.RunStatus):
                self.status = status
            yield 0.7

    def _has_saved(self):
        """Whether the run has saved a step, whatever the ledger says of it now."""
        return any(each.run == self.run for each in saved_snapshots(self._world.history))


class Reader(Client):
    """Follows a run from any store that the leader has ever named."""

    def __init__(self, world, name, owner):
        super().__init__(world, name)
        self.lines = []
        self._hashes = {}  # By step.
        self._owner = owner
        self._known = {}
        self._told = Counter()  # By step: how often it was replaced without a hash.
        self._open = {}
        self.threads.spawn(self._follow)

    def _follow(self):
        random = self.clock.random
        while True:
            if status := self._owner.status:
                self._known.update((each.name, each) for each in status.stores)
                self._move_aside(status.record.replaced)
            if stores := self._awake(self._known.values()):
                self._read_on(random.choice(stores))
            self.threads.sleep(random.uniform(0.05, 0.6))

    def _read_on(self, store):
        try:
            if store not in self._open:
                self._open[store] = self._stores.client(store, _STORE_PATIENCE_S)
            while self._take(self._open[store]):
                pass
        except Unavailable:
            pass
        except (OSError, LockstepError):
            if vault := self._open.pop(store, None):
                vault.close()

    def _take(self, vault):
        run, step = self._owner.run, len(self.lines)
        packed = vault.result(run, step)
        line = msgspec.json.decode(result.unpack(packed).line, type=Line)
        if step != len(self.lines) or (self.lines and line.parent != self.lines[-1].state):
            return False  # Like a real client, it mixes no trajectories.
        self.lines.append(line)
        self._hashes[step] = result.hash_of(packed)
        self._world.note(Seen, self.user.name, run, line)
        return True

    def _move_aside(self, replaced):
        for step, old in replaced:
            unknown = old == result.UNKNOWN_HASH and self._told[step] < replaced.count((step, old))
            self._told[step] += unknown
            if step < len(self.lines) and (unknown or self._hashes[step] == old):
                del self.lines[step:]
