"""Sees every disk and the ledger. It writes the history, and checks rules as they are applied.

Every check holds at all times. A ledger that replaces another gets the next number, and a rule
about order is judged among the writes to one ledger.
"""

import math
import re
from collections import Counter, defaultdict

import msgspec

from lockstep.controller.core.consensus.election import TERM_KEY
from lockstep.controller.core.membership.admin import SETTINGS_KEY
from lockstep.controller.core.recovery.round import failed_of_a_loss
from lockstep.controller.core.runs.stored import RUNS_PREFIX, read_record
from lockstep.protocol import homes
from lockstep.protocol.drains import Service
from lockstep.protocol.record import Key, Kind, Phase, Term
from tests.promises.history import (
    Destroyed,
    Elected,
    Frontier,
    Released,
    ResultDestroyed,
    Retracted,
    Rewound,
    Stored,
)
from tests.simulation import result_rules
from tests.simulation.program import value_of

_TERM = msgspec.msgpack.Decoder(Term)
_SEARCHES_MAX = 6


class Audit:
    def __init__(self, world):
        self.records = {}  # The latest that any ledger took, by run.
        self.failures = defaultdict(list)  # By run: its record at each time that it failed.
        self.published = defaultdict(lambda: -1)  # The most that any ledger ever said.
        self.published_at = defaultdict(list)
        self._steered_from = {}  # By run and attempt, after that had stopped.
        self.changed_at = {}  # When each run last moved on.
        self.recoveries = 0
        self.searches = Counter()  # By stopped run: its generations since a fault began or ended.
        self.lost = set()  # The keys whose last good copy a fault destroyed.
        self.ledgers = 0  # How often the ledger was lost or restored.
        self.replaced_at = -1.0  # The last time.
        self.ledger_of = {}  # By term: the last ledger that had it, counting rebuilds as new ones.
        self.given_up = False  # Whether an operator has given up any node.
        self.tombstones = set()  # The runs that some ledger has called deleted.
        self.pairings = set()  # Of every layout: its pairs of holders, and its voters.
        self.written = {}  # By key: the manifest of each written copy that any disk has had.
        self.alone = set()  # The runs and attempts that had one machine.
        self._lives = 0
        self._began_at = {}  # By run and generation.
        self._ruined_at = {}  # By run: when a fault last destroyed the last copy of something.
        self._world = world
        self._machines = defaultdict(set)  # That have ever had a copy, by key.
        # By run and step, and then by generation: the partitions whose pieces have had two.
        self._doubled = defaultdict(lambda: defaultdict(set))
        self._first_at = {}  # By the key of each result: when it first reached a disk.
        self._lines = {}  # By the key of each result.
        self._written_to = {}  # By run and mark: the ledger that took that record.
        self._last_in = {}  # By run and ledger.

    def on_write(self, key, before, after):
        """With the whole ledger before and after the transaction."""
        if key == TERM_KEY:
            self._elected(before.get(key) and _TERM.decode(before[key]), _TERM.decode(after[key]))
        elif key == SETTINGS_KEY:
            decisions = msgspec.msgpack.decode(after[key])["decisions"].values()
            self.given_up |= any(d[2] == Service.GIVEN_UP for ds in decisions for d in ds.values())
        elif key.startswith(RUNS_PREFIX):
            record = read_record(after, key.removeprefix(RUNS_PREFIX))
            if key in before:
                self._check_write(read_record(before, record.id), record)
            self._committed(record)

    def ledger_replaced(self, keys):
        self.ledgers += 1
        self.replaced_at = self._world.clock.now
        self._lives += 1
        if TERM_KEY in keys:
            self.ledger_of[_TERM.decode(keys[TERM_KEY])] = self._lives

    def _elected(self, before, term):
        # A leader that learns of a forgotten epoch leaps past it without waiting for its own lease.
        self._lives += bool(self.ledgers and before) and term.epoch > before.epoch + 1
        self.ledger_of[term] = self._lives
        self._world.note(Elected, term.epoch, self._lives)

    def stored(self, host, copy):
        key = copy.key
        self._machines[key].add(host.machine)
        if key.kind is Kind.PIECE:
            if len(self._machines[key]) > 1:
                self._doubled[key.run, key.step][key.generation].add(key.partition)
            where = (host.machine, host.name, copy.digest.hex())
            self._world.note(Stored, key.run, key.step, key.partition, key.generation, *where)
        elif key.kind is Kind.RESULT:
            self._first_at.setdefault(key, self._world.clock.now)
            self._lines[key] = value_of(host.disk.results[key].blobs["result"])
            assert self._was_saved(key), f"{key} was stored before its step was saved"
            result_rules.check_files(self._world, host, key, self._machines)
        elif key.kind is Kind.WRITTEN:
            self.written[key] = host.disk.results[key]
        elif key.kind is Kind.CARRY and key.run in self.records:
            result_rules.check_company(self._world, self.records[key.run], host, key)

    def deleted(self, host, key):
        """No later record of the ledger that allowed it may need the copy."""
        allowed_by = host.disk.records.get(key.run)
        if allowed_by and allowed_by.phase is Phase.DELETED:  # A node may make its own tombstone.
            assert key.run in self.tombstones, f"{host.name} deleted a run that nobody deleted"
        elif key.kind is Kind.PIECE and allowed_by:
            record = self._last_in[key.run, self._written_to[key.run, allowed_by.mark]]
            live = [(each.step, each.generation) for each in record.live]
            needed = record.phase is not Phase.DELETED and (key.step, key.generation) in live
            assert not needed, f"{host.name} deleted {key}, which the ledger still needs"
            if key.step <= allowed_by.published:
                piece = (key.run, key.step, key.partition, key.generation)
                self._world.note(Released, host.name, piece)
        elif key.kind is Kind.RESULT and allowed_by and not allowed_by.is_obsolete(key):
            is_spread = key.step <= homes.spread_through(allowed_by)
            assert is_spread, f"{host.name} deleted {key} before it was due at its homes"

    def destroyed(self, host, keys):
        """Call it once the copies are gone."""
        for key in keys:
            if key.kind is Kind.PIECE:
                piece = (key.run, key.step, key.partition, key.generation)
                self._world.note(Destroyed, host.name, piece)
            if not self.holders(key):
                self.lost.add(key)
                self._ruined_at[key.run] = self._world.clock.now
                if key.kind is Kind.RESULT:
                    self._world.note(ResultDestroyed, key.run, self._lines[key])

    def holders(self, key):
        """The machines that have a good copy now."""
        return {
            host.machine
            for host in self._world.hosts
            if key in host.disk.files or key in host.disk.results
        }

    def stored_before_its_state(self, run, step, until):
        """Whether a result was stored by then, and some of the carried state after it never was."""
        partitions = range(self.records[run].spec.partitions)
        made = (
            key.generation
            for key, at in self._first_at.items()
            if (key.run, key.step) == (run, step) and at <= until
        )
        keys = [
            Key(run, step, Kind.CARRY, p, generation) for generation in made for p in partitions
        ]
        return not all(map(self._machines.get, keys))

    def _was_saved(self, key):
        versions = self._doubled[key.run, key.step].values()
        return self.records[key.run].spec.partitions in map(len, versions)

    def _committed(self, record):
        world, run = self._world, record.id
        if record.phase is Phase.DELETED:
            self.tombstones.add(run)
        for layout in record.plan.layouts:
            self.pairings.add((frozenset(map(frozenset, layout.partner_of.items())), layout.voters))
        if record.degraded:
            self.alone.add((run, record.attempt))
        self._written_to[run, record.mark] = self.ledgers
        self._last_in[run, self.ledgers] = record
        self._began_at.setdefault((run, record.generation), world.clock.now)
        old = self.records.get(run)
        if old is not None and record.mark < old.mark and record.generation <= old.generation:
            return  # A late write to a restored ledger. A later generation is a real restart.
        self.records[run] = record
        if old is not None and record.saved < old.saved:
            world.note(Rewound, run)
        for runs in world.stranded.values() if record.phase.stopped else ():
            runs.discard(run)  # It gives up all its nodes, and is placed anew if it resumes.
        if record.phase is Phase.FAILED and failed_of_a_loss(record):
            self._note_doom(run)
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

    def _note_doom(self, run):
        """A run whose last copies were destroyed before a heal was bound to fail even then."""
        for healed, runs in self._world.owed_by:
            if run in runs and self._ruined_at.get(run, math.inf) <= healed.at:
                runs.remove(run)
                if not runs:
                    healed.runs.clear()

    def _check_write(self, old, record):
        run = record.id
        assert record.mark > old.mark, f"{run} went back from {old.mark} to {record.mark}"
        if old.revision != record.revision - 1:
            return  # It is a node's record, which was checked when it was first written.
        self._check_copies(old, record)
        self._check_layouts(old, record)
        began_at = self._began_at.get((run, old.attempt))
        result_rules.check_write(self._world, old, record, self._machines, began_at)
        if record.phase is Phase.FAILED and (old.phase, old.error) != (record.phase, record.error):
            self.failures[run].append(record)
        for change in record.spec.steering[len(old.spec.steering) :] * (not old.phase.active):
            first = self._steered_from.get((run, old.attempt), change.step)
            self._steered_from[run, old.attempt] = min(first, change.step)
        if record.error != old.error:
            self._check_loss(old, record)
        if old.phase is Phase.FAILED and not record.phase.stopped:
            self._world.note(Retracted, run, record.published + 1, self.changed_at[run])
        if old.phase.stopped and record.generation != old.generation:
            self.searches[run] += 1
            assert self.searches[run] <= _SEARCHES_MAX, f"{run} is searched again and again"

    def _check_layouts(self, old, record):
        """What nodes may have acted on does not change."""
        if not (old.phase is record.phase is Phase.RUNNING):
            return
        next_step = min(record.saved + 1, old.last_credited, record.last_step)
        assert record.last_placed >= max(old.last_placed, next_step)
        for step in range(record.published + 1, old.last_credited + 1):
            assert record.plan.layout(step) == old.plan.layout(step), f"step {step} has new holders"
            same = record.plan.placement(step) == old.plan.placement(step)
            assert same or step > old.last_placed, f"step {step} has new owners"

    def _check_copies(self, old, record):
        """Nothing is committed before it is on two machines."""
        partitions, keys = range(record.spec.partitions), []
        if record.saved > old.saved:
            keys += [record.key(Kind.PIECE, record.saved, each) for each in partitions]
        if record.published > old.published and not (old.degraded and self.given_up):
            keys += [record.key(Kind.CARRY, record.published, each) for each in partitions]
            keys.append(record.key(Kind.RESULT, record.published, 0))
        found = old.phase is not Phase.RUNNING and record.fallback
        for key in keys:
            if found and key.kind is Kind.CARRY and record.phase.stopped != old.phase.stopped:
                continue  # The run ends with this result, so nothing follows from the state.
            least = 1 if found and key.kind is not Kind.PIECE and self._is_alone() else 2
            assert len(self._machines[key]) >= least, f"{key} was committed with one copy"

    def _is_alone(self):
        """Whether one machine is left, and an operator has given up on another."""
        leader = self._world.leader and self._world.leader.core.leader
        up = leader.membership.up.values() if leader else ()
        return result_rules.has_given_up(self._world) and len({n.member.machine for n in up}) < 2

    def _check_loss(self, old, record):
        """A run does not end before a saved step whose result is stored, with its settings."""
        lost = re.search(r"step (\d+)'s snapshot is lost", record.error)
        if lost and self._steered_from.get((old.id, old.attempt), math.inf) <= int(lost[1]):
            return
        if lost and record.published < int(lost[1]) <= record.saved:
            steps = range(record.published + 1, int(lost[1]) + 1)
            stored = (self.holders(Key(old.id, at, Kind.RESULT, 0, old.attempt)) for at in steps)
            assert not all(stored), f"{old.id} fails for a snapshot whose result is stored"
