"""What the nodes' answers to a recovery prove.

A copy in an answer exists. The lack of one proves something only if the node is a *witness*: its
process has been up since the copy could first have come, and has found no damage. A restarted
node's disk may have been put back, and nothing on it would show.

Silence proves nothing, however long it lasts, until an operator gives the node up. Nor does a copy
that a disk could not read.

Partitions with the same holders and the same copies share their fate. So a search looks only at
the first of each such group, and its cost follows the number of nodes.
"""

import struct
from array import array
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from itertools import chain

from msgspec import structs

from lockstep.protocol.control import Holding, Inventory
from lockstep.protocol.graph import add_digests
from lockstep.protocol.layout import unpack_indices
from lockstep.protocol.record import Key, Kind, Member, RunRecord
from lockstep.protocol.result import Kept

_DIGEST = struct.Struct("16s")


class Inventories:
    def __init__(
        self,
        record: RunRecord,
        answers: Mapping[str, Inventory],
        members: Mapping[str, Member],
        given_up: Set[str],
        blank: Set[str] = frozenset(),
    ) -> None:
        """`members` are the processes that sent the answers. `blank` ones did not know the run."""
        self.answers = answers
        self.results = [kept for each in answers.values() for kept in each.results]
        self.seals = list({kept for each in answers.values() for kept in each.seals})
        self._record = record
        self._members = {**record.plan.member, **members}
        self._given_up = given_up
        self._blank = blank
        # Until its steps are past, all who had copies at the last recovery may still have them.
        self._former = sorted({n for r in record.plan.restores for n in (*r.nodes, *r.silent)})
        self._former_silent = self.silent(self._former)
        self.unsure = {name: each.unread for name, each in sorted(answers.items()) if each.unread}
        self._suspected: dict[int, tuple[str, ...]] = {}
        self._copies = defaultdict[tuple[Kind, int, int], list[Holding]](list)
        sets = dict.fromkeys(each.partitions for one in answers.values() for each in one.copies)
        self._first_of = _first_of_each_group(record, sets)
        self._firsts = list(dict.fromkeys(self._first_of))
        firsts = frozenset(self._firsts)
        self._groups = {each: firsts.intersection(unpack_indices(each)) for each in sets}
        holding = defaultdict[Key, list[str]](list)
        for node, inventory in sorted(answers.items()):
            for each in inventory.copies:
                self._copies[each.kind, each.step, each.generation].append(each)
                for partition in self._groups[each.partitions]:
                    holding[each.key(record.id, partition)].append(node)
            for kept in inventory.results:
                holding[self.result_key(kept)].append(node)
        self.holding = dict(holding)

    def keys(self, kind: Kind, step: int, generation: int) -> list[Key]:
        """One for each group of partitions."""
        return [Key(self._record.id, step, kind, each, generation) for each in self._firsts]

    def group(self, key: Key) -> list[Key]:
        """The keys for which one of `keys` stands."""
        if key.kind is Kind.RESULT:
            return [key]
        partitions = (at for at, first in enumerate(self._first_of) if first == key.partition)
        return [structs.replace(key, partition=each) for each in partitions]

    def result_key(self, kept: Kept) -> Key:
        return Key(self._record.id, kept.receipt.step, Kind.RESULT, 0, kept.generation)

    def digest(self, keys: Sequence[Key]) -> bytes:
        """Of a snapshot, or empty if a piece is missing."""
        if not all(key in self.holding for key in keys):
            return b""
        parts, counted = list[bytes](), set[int]()
        for each in self._copies[keys[0].kind, keys[0].step, keys[0].generation]:
            groups = self._groups[each.partitions]
            if counted.isdisjoint(groups):
                parts.append(each.total)
            elif not counted >= groups:
                digests = chain.from_iterable(_DIGEST.iter_unpack(each.digests))
                pieces = zip(unpack_indices(each.partitions), digests, strict=True)
                parts += [digest for at, digest in pieces if self._first_of[at] not in counted]
            counted |= groups
        return add_digests(*parts)

    def sources(self, keys: Sequence[Key]) -> tuple[tuple[str, ...], bytes]:
        """The nodes to fetch a step's copies from, and for each partition an index into them."""
        nodes, indices = dict[str, int](), array("H", bytes(2 * len(self._first_of)))
        holding = {key.partition: self.holding[key] for key in keys}
        for odd in (0, 1):  # Alternating between a piece's holders spreads the reading.
            firsts = self._first_of[odd::2]
            chosen = ((each, holding[each][-odd]) for each in dict.fromkeys(firsts))
            index = {each: nodes.setdefault(name, len(nodes)) for each, name in chosen}
            indices[odd::2] = array("H", map(index.__getitem__, firsts))
        return tuple(nodes), indices.tobytes()

    def machines(self, names: Iterable[str]) -> int:
        return len(set(map(self._machine, names)))

    def silent(self, names: Iterable[str]) -> list[str]:
        return [n for n in names if n not in self.answers and n not in self._given_up]

    def may_have(self, names: Collection[str], key: Key) -> list[str]:
        """Those that are silent, or could not read what may be a copy."""
        unsure = (name for name, unread in self.unsure.items() if unread.covers(key))
        hidden = [n for n in unsure if n in names and n not in self.holding.get(key, ())]
        return self.silent(names) + hidden

    def holders(self, key: Key) -> tuple[str, ...]:
        """Where the record says that a key belongs, or last was."""
        plan = self._record.plan
        if key.kind is Kind.RESULT:
            return self._record.archives
        if not plan.layouts:
            return self._record.archives  # A checkpoint was uploaded to its keepers of the time.
        names = plan.layout(key.step).holders(key.partition)
        if restore := plan.restore(key.kind, key.step):
            names.append(restore.source(key.partition))
        return tuple(dict.fromkeys(names))

    def silent_holders(self, key: Key) -> tuple[str, ...]:
        """The nodes that may have a copy, and have not said."""
        former = self._former_silent if self._is_restored(key) else []
        if self.unsure and self._is_restored(key):
            former = self.may_have(self._former, key)
        return tuple(dict.fromkeys((*self.may_have(self.holders(key), key), *former)))

    def is_doubled(self, key: Key) -> bool:
        return self.machines(self.holding.get(key, ())) > 1

    def may_have_had(self, keys: Sequence[Key]) -> set[str]:
        """The nodes that show no copy of one of a step's keys, and are no witnesses."""
        restored = self._suspects(keys[0].generation) if self._is_restored(keys[0]) else ()
        return set(restored).union(*map(self._doubted_holders, keys))

    def was_single(self, key: Key) -> bool:
        """Whether witnesses show that it was never on two machines."""
        if self.is_doubled(key):
            return False
        names = (*self.holding.get(key, ()), *self._doubted_holders(key))
        restored = self._suspects(key.generation) if self._is_restored(key) else ()
        machines = map(self._machine, chain(names, restored))
        first = next(machines, None)
        return all(each == first for each in machines)

    def was_never_saved(self, key: Key, is_latest: bool) -> bool:
        """Whether a piece's step cannot have been. Any partition will do for the key.

        A record that `is_latest` knows every credit. Otherwise the maker of one of the step's
        pieces has to: it would have shown a later record.
        """
        record = self._record
        if key.step <= record.reach:
            return False
        if not record.may_copy(key.step):
            pieces = self.keys(key.kind, key.step, key.generation)
            owner = record.plan.placement(key.step).owner
            made = (each for each in pieces if owner(each.partition) in self.holding.get(each, ()))
            makers = (owner(each.partition) for each in (key, *made))
            if is_latest or any(self.has_lasted(name, key.generation) for name in makers):
                return True
        return self.was_single(structs.replace(key, partition=self._first_of[key.partition]))

    def was_never_sealed(self, step: int) -> bool:
        """Whether a node that has stayed up lacks the seal of the record's attempt for a result."""
        record = self._record
        if step > record.last_credited or not record.plan.layouts:
            return False  # Its holders are not known.
        holders = record.plan.layout(step).all_holders
        lasted = (self.answers[name] for name in holders if self.has_lasted(name, record.attempt))
        sealed = ({(s.generation, s.receipt.step) for s in each.seals} for each in lasted)
        return any((record.attempt, step) not in each for each in sealed)

    def is_witness(self, name: str, generation: int) -> bool:
        return self.has_lasted(name, generation) and not self.answers[name].damaged

    def has_lasted(self, name: str, generation: int) -> bool:
        record = self._record
        return (
            name in self.answers
            and self._members[name] == record.plan.member.get(name)
            and record.restarts.get(name, 0) <= generation
        )

    def remembers(self, name: str) -> bool:
        """Whether a node has answered, and has not lost its record of the run."""
        lasted = self.has_lasted(name, self._record.attempt)
        return lasted or (name in self.answers and name not in self._blank)

    def is_intact(self, name: str) -> bool:
        """Whether a node has answered, from a disk that shows no sign of having lost anything."""
        answer, record = self.answers.get(name), self._record
        if answer is None or answer.damaged or answer.unreadable or name in self._blank:
            return False
        holders = record.plan.layout(record.saved).all_holders if record.plan.layouts else ()
        return bool(answer.copies) or record.saved < 0 or name not in holders

    def has_kept_results(self, keeper: str) -> bool:
        """Whether a keeper has answered, from an archive that shows no sign of a loss."""
        return self.remembers(keeper) and not self.answers[keeper].behind

    def lost_result(self) -> Key | None:
        """The first that was published with a way back, and that no answer has."""
        record = self._record
        first = max(record.fallback.published + 1, record.first_result) if record.fallback else None
        steps = range(first, record.published + 1) if first is not None else ()
        keys = (record.key(Kind.RESULT, step, 0) for step in steps)
        return next((key for key in keys if key not in self.holding), None)

    def _machine(self, name: str) -> str:
        return self._members[name].machine if name in self._members else name

    def _doubted_holders(self, key: Key) -> list[str]:
        lacking = (name for name in self.holders(key) if name not in self.holding.get(key, ()))
        return [name for name in lacking if not self.is_witness(name, key.generation)]

    def _is_restored(self, key: Key) -> bool:
        return key.generation != self._record.attempt

    def _suspects(self, generation: int) -> tuple[str, ...]:
        if generation not in self._suspected:
            names = (name for name in self._former if not self.is_witness(name, generation))
            self._suspected[generation] = tuple(names)
        return self._suspected[generation]


def _first_of_each_group(record: RunRecord, sets: Iterable[bytes]) -> list[int]:
    """By partition: the first one that no table of the plan, and none of `sets`, tells from it."""
    plan, count = record.plan, record.spec.partitions
    labels, fresh = [0] * count, 1
    for each in sets:
        members = unpack_indices(each)
        renamed = {old: new for new, old in enumerate({labels[at] for at in members}, fresh)}
        fresh += len(renamed)
        for at in members:
            labels[at] = renamed[labels[at]]
    tables = {*(each.owners for each in plan.layouts), *(each.table for each in plan.restores)}
    rows = zip(labels, *map(unpack_indices, tables), strict=True)
    firsts: dict[tuple[int, ...], int] = {}
    return list(map(firsts.setdefault, rows, range(count)))
