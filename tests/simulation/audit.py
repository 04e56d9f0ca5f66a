"""Sees every disk and the ledger. It writes the history, and checks rules as they are applied."""

import math
from collections import defaultdict

import msgspec

from lockstep.controller.core.coordinator import RUNS_PREFIX
from lockstep.controller.core.election import LEASE_S, TERM_KEY
from lockstep.protocol.record import Kind, Phase, RunRecord, Term
from tests.promises.history import Destroyed, Elected, Frontier, Healed, Stored

_RECORD = msgspec.msgpack.Decoder(RunRecord)


class Audit:
    def __init__(self, world):
        self.records = {}  # The latest that any ledger took, by run.
        self.published = defaultdict(lambda: -1)  # The most that any ledger ever said.
        self.published_at = defaultdict(list)
        self.changed_at = {}  # When each run last moved on.
        self.recoveries = 0
        self.lost = set()  # The keys whose last good copy a fault destroyed.
        self.forgetful = False  # The ledger has been lost or rolled back.
        self._ordered_from = 0.0
        self._highest_epoch = 0
        self._world = world
        self._machines = defaultdict(set)  # That have ever had a copy, by key.

    def on_write(self, key, value):
        if key == TERM_KEY:
            self._elected(msgspec.msgpack.decode(value, type=Term).epoch)
        elif key.startswith(RUNS_PREFIX):
            self._committed(_RECORD.decode(value))

    def forget(self):
        self.forgetful, self._ordered_from = True, math.inf

    @property
    def epochs_are_ordered(self):
        """After a loss of the ledger: once an epoch tops all others, and the old lease is over."""
        return self._world.clock.now >= self._ordered_from

    def _elected(self, epoch):
        if self._ordered_from == math.inf and epoch > self._highest_epoch:
            self._ordered_from = self._world.clock.now + LEASE_S
            self._world.network.kernel.after(LEASE_S + 1e-6, self._elected, epoch)
        self._highest_epoch = max(self._highest_epoch, epoch)
        if self.epochs_are_ordered:
            self._world.note(Elected, epoch)

    def stored(self, host, copy):
        key = copy.key
        self._machines[key].add(host.machine)
        if key.kind is Kind.PIECE:
            where = (host.machine, host.name, copy.digest.hex())
            self._world.note(Stored, key.run, key.step, key.partition, key.generation, *where)

    def deleted(self, host, key):
        record = self.records[key.run]
        if key.kind is Kind.PIECE and record.phase is not Phase.DELETED and not self.forgetful:
            needed = any(
                (each.step, each.generation) == (key.step, key.generation) for each in record.live
            )
            assert not needed, f"{host.name} deleted {key}, which the ledger still needs"

    def destroyed(self, host, keys):
        """Call it once the copies are gone."""
        for key in keys:
            if key.kind is Kind.PIECE:
                piece = (key.run, key.step, key.partition, key.generation)
                self._world.note(Destroyed, host.name, piece)
            if not self.holders(key):
                self.lost.add(key)

    def holders(self, key):
        """The machines that have a good copy now."""
        return {
            host.machine
            for host in self._world.hosts
            if (file := host.disk.files.get(key) or host.disk.results.get(key)) and not file.corrupt
        }

    def _committed(self, record):
        world, run = self._world, record.id
        old = self.records.get(run)
        if old is not None and record.mark < old.mark:
            assert self.forgetful, f"{run} went back from {old.mark} to {record.mark}"
            if record.generation <= old.generation:
                return  # A late write to a restored ledger. A later generation is a real restart.
        self.records[run] = record
        if old is not None and record.saved < old.saved:  # It may have to simulate after all.
            for each in world.history:
                if isinstance(each, Healed) and run in each.simulated:
                    each.simulated.remove(run)
        for runs in world.stranded.values() if record.phase.stopped else ():
            runs.discard(run)  # It gives up all its nodes, and is placed anew if it resumes.
        state = (record.phase, record.generation, record.saved, record.published)
        if old is None or state != (old.phase, old.generation, old.saved, old.published):
            world.log("{}: {} in generation {}, saved {}, published {}".format(run, *state))
        if (
            old is None
            or record.published != old.published
            or record.phase.stopped != old.phase.stopped
        ):
            self.changed_at[run] = world.clock.now
        self.recoveries += old is not None and record.generation != old.generation
        if record.published > self.published[run]:
            world.note(Frontier, run, self.published[run])
            self.published[run] = record.published
            self.published_at[run].append(world.clock.now)
        if old is not None and old.revision == record.revision - 1:
            self._check_step(old, record)

    def _check_step(self, old, record):
        """Nothing is committed before it is on two machines."""
        partitions, keys = range(record.spec.partitions), []
        if record.saved > old.saved and (not record.degraded or old.phase is Phase.RUNNING):
            keys += [record.key(Kind.PIECE, record.saved, each) for each in partitions]
        if record.published > old.published and not old.degraded:
            keys += [record.key(Kind.CARRY, record.published, each) for each in partitions]
            keys.append(record.key(Kind.RESULT, record.published, 0))
        # What a forgotten ledger may have published is taken as it is found, with a way back.
        recalled = self.forgetful and old.phase is not Phase.RUNNING and record.fallback
        for key in keys:
            least = 1 if recalled and old.published < key.step <= record.published else 2
            assert len(self._machines[key]) >= least, f"{key} was committed with one copy"
