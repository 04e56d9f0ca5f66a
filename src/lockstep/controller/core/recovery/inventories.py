"""What the nodes' answers to a recovery prove.

A copy in an answer exists. The lack of one proves something only if the node is a *witness*: its
process has been up since the copy could first have come, and has found no damage. A restarted
node's disk may have been put back, and nothing on it would show.

Silence proves nothing, however long it lasts, until an operator gives the node up.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set

from lockstep.protocol.control import Inventory
from lockstep.protocol.graph import add_digests
from lockstep.protocol.record import Key, Kind, Member, RunRecord
from lockstep.protocol.result import Kept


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
        self._record = record
        self._members = {**record.plan.member, **members}
        self._given_up = given_up
        self._blank = blank
        # Until its steps are past, all who had copies at the last recovery may still have them.
        self._former = sorted({n for r in record.plan.restores for n in (*r.nodes, *r.silent)})
        self._former_silent = self.silent(self._former)
        self._suspected: dict[int, tuple[str, ...]] = {}
        self._digests: dict[Key, bytes] = {}
        holding = defaultdict[Key, list[str]](list)
        for node, inventory in sorted(answers.items()):
            for copy in inventory.copies:
                holding[copy.key].append(node)
                self._digests[copy.key] = copy.digest
            for kept in inventory.results:
                holding[self.result_key(kept)].append(node)
        self.holding = dict(holding)

    def keys(self, kind: Kind, step: int, generation: int) -> list[Key]:
        partitions = range(self._record.spec.partitions)
        return [Key(self._record.id, step, kind, each, generation) for each in partitions]

    def result_key(self, kept: Kept) -> Key:
        return Key(self._record.id, kept.receipt.step, Kind.RESULT, 0, kept.generation)

    def digest(self, keys: Sequence[Key]) -> bytes:
        """Of a snapshot, or empty if a piece is missing."""
        whole = all(key in self._digests for key in keys)
        return add_digests(*(self._digests[key] for key in keys)) if whole else b""

    def machines(self, names: Iterable[str]) -> int:
        return len({self._members[n].machine if n in self._members else n for n in names})

    def silent(self, names: Iterable[str]) -> list[str]:
        return [n for n in names if n not in self.answers and n not in self._given_up]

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
        """The silent nodes that may have a copy."""
        former = self._former_silent if self._is_restored(key) else ()
        return tuple(dict.fromkeys((*self.silent(self.holders(key)), *former)))

    def is_doubled(self, key: Key) -> bool:
        return self.machines(self.holding.get(key, ())) > 1

    def may_have_had(self, key: Key) -> list[str]:
        """The nodes that show no copy, and are no witnesses."""
        names, holding = self.holders(key), self.holding.get(key, ())
        if self._is_restored(key):
            names += self._suspects(key.generation)
        return [n for n in names if n not in holding and not self.is_witness(n, key.generation)]

    def was_single(self, key: Key) -> bool:
        """Whether witnesses show that it was never on two machines."""
        if self.is_doubled(key):
            return False
        return self.machines((*self.holding.get(key, ()), *self.may_have_had(key))) < 2

    def is_witness(self, name: str, generation: int) -> bool:
        return self.has_lasted(name, generation) and not self.answers[name].damaged

    def has_lasted(self, name: str, generation: int) -> bool:
        record = self._record
        return (
            name in self.answers
            and self._members[name] == record.plan.member.get(name)
            and record.restarts.get(name, 0) <= generation
        )

    def is_intact(self, name: str) -> bool:
        """Whether a node has answered, from a disk that shows no sign of having lost anything."""
        answer, record = self.answers.get(name), self._record
        if answer is None or answer.damaged or answer.unreadable or name in self._blank:
            return False
        holders = record.plan.layout(record.saved).all_holders if record.plan.layouts else ()
        return bool(answer.copies) or record.saved < 0 or name not in holders

    def _is_restored(self, key: Key) -> bool:
        return key.generation != self._record.attempt

    def _suspects(self, generation: int) -> tuple[str, ...]:
        if generation not in self._suspected:
            names = (name for name in self._former if not self.is_witness(name, generation))
            self._suspected[generation] = tuple(names)
        return self._suspected[generation]
