"""Chooses the tasks on which a node is compared with others. See journal/comparing-nodes.md.

A sample is one task of each name. The first is taken when the node joins the run. The later ones
fall on steps that are multiples of a power of two, so that all nodes lose their time together,
and on the run's last step.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec import structs

from lockstep.node.core.scheduling.partition_graph import Part
from lockstep.protocol.graph import START, Side
from lockstep.protocol.peer import Signature
from lockstep.protocol.record import RunRecord

_SHARE = 0.004  # Of the wall time, for each of the two programs, if all cores wait for a sample.
_NAMES_MAX = 32  # After a sample's first step. Names that hold a step's number never repeat.
_PROBES_DOUBTED = 16  # A fault that comes and goes may pass so many in a row.
_REMEMBERED_MAX = 1 << 16
_FOLLOWED_MAX = 4096  # Each report looks at them all.


@dataclass
class Sample:
    step: int
    began_at: float
    vouches_before: int  # No task of an earlier step than this ran after it began.
    number: int = 0
    cost_s: float = 0.0
    is_whole: bool = True  # Each of its comparisons had an outcome.
    taken: set[str] = field(default_factory=set)  # This and the next are by task name.
    awaited_in: dict[str, int] = field(default_factory=dict)
    own_step: int | None = None  # The first with partitions. A newcomer begins as a guest.
    late_names: int = 0

    def is_late(self, step: int) -> bool:
        return step not in (self.step, self.own_step, 0)

    def take(self, name: str, step: int) -> None:
        self.taken.add(name)
        self.late_names += self.is_late(step)


class _Unchecked:
    """For each of a program's tasks: from which step on it has run without a comparison."""

    def __init__(self) -> None:
        self.since: dict[str, int] = {}
        self._seen_in: dict[str, int] = {}

    def saw(self, names: Iterable[str], step: int) -> None:
        if len(self._seen_in) > _FOLLOWED_MAX:
            self.since, self._seen_in = {"": min(self.since.values(), default=step)}, {}
        for name in names:
            if step > self._seen_in.get(name, step - 1):
                self._seen_in[name] = step
                self.since.setdefault(name, step)

    def checked(self, name: str, step: int) -> None:
        if self._seen_in.get(name, step) > step:
            self.since[name] = step + 1
        else:
            self.since.pop(name, None)


class Sampling:
    """For one run on one node, across its attempts."""

    def __init__(self, processor: str) -> None:
        self.signature = Signature(processor)
        self.samples: dict[Side, Sample] = {}  # The latest.
        self._unrepeatable: set[str] = set()  # The tasks whose outputs differ from run to run.
        self._dear: set[str] = set()  # Those of them that no other node should have to find.
        self.outvoted = defaultdict[tuple[Side, str], Counter[frozenset[str]]](Counter)
        self.disputed: dict[tuple[Side, str], int] = {}  # The step in which machines last differed.
        self.discarded: dict[tuple[Side, str], int] = {}  # The same, if nobody repeated the output.
        self._vouched: dict[Side, int] = {}
        self._agreed: dict[tuple[Side, str], int] = {}  # As `compared`, for each task by itself.
        self._unchecked = [_Unchecked() for _ in Side]
        self._probed = deque([0], _PROBES_DOUBTED + 1)  # The step after each of the last good ones.
        self._inherited = 0  # For the tasks that only an earlier process can have compared.

    @property
    def compared(self) -> int:
        """The node computed like its peers after it had done its part of all steps before this."""
        sides = (*self.samples, *self._vouched)
        vouched = min((self._vouched.get(side, 0) for side in sides), default=0)
        unchecked = (pair for each in self._unchecked for pair in each.since.items())
        rare = (max(step, 0) for name, step in unchecked if name not in self._unrepeatable)
        return min([vouched, *rare])

    def signature_for(self, side: Side, name: str) -> Signature:
        before = self._agreed.get((side, name), self._inherited)
        return structs.replace(self.signature, agreed_before=before)

    def agreed(self, side: Side, name: str, sample: Sample) -> None:
        """A sample says nothing of a rare task that it has not met."""
        if len(self._agreed) > _REMEMBERED_MAX:
            self._agreed.clear()
        self._agreed[side, name] = sample.vouches_before
        if self.discarded.get((side, name), sample.step) < sample.step:
            del self.discarded[side, name]

    def is_new(self, side: Side, name: str, step: int) -> bool:
        """Whether no earlier step is known to have had the task."""
        is_known = self._inherited or (side, name) in self._agreed
        return not is_known and self._unchecked[side].since.get(name, START) >= step

    def inherit(self, compared: int) -> None:
        """An earlier process of this node has worked for the run, from a step that nobody knows."""
        self.signature.worked_from, self._inherited = 0, compared

    @property
    def ranks_agreed_before(self) -> int:
        """For when they fail a probe, which does not show whether their fault is steady."""
        return self._probed[0]

    def vouch_for_ranks(self, before: int) -> None:
        if before > self._probed[-1]:
            self._probed.append(before)
        self._vouched[Side.SIMULATION] = max(before, self._vouched.get(Side.SIMULATION, 0))

    def follow(self, old: RunRecord, record: RunRecord, works: bool) -> None:
        if not works or (old.doubts, old.spec.bundle) != (record.doubts, record.spec.bundle):
            for table in (self.samples, self._unrepeatable, self.outvoted, self._vouched):
                table.clear()
            self._dear.clear()
        self._unrepeatable.update(record.unrepeatable)
        self.disputed = {at: e for at, e in self.disputed.items() if max(e, 0) > record.published}
        for side, sample in self.samples.items():
            if sample.is_whole and max(sample.step, 0) <= record.published:
                self._vouched[side] = sample.vouches_before

    def untold(self, record: RunRecord) -> list[str]:
        return sorted(self._dear.difference(record.unrepeatable))

    def note_work(self, step: int) -> None:
        """Other nodes may now use what this one has computed for a step."""
        first = self.signature.worked_from
        self.signature.worked_from = max(0, step if first is None else min(first, step))

    def begin(self, side: Side, step: int, record: RunRecord, now: float) -> Sample:
        """The node is to work for a step. Returns the sample to which that belongs."""
        last = self.samples.get(side)
        if last is None or _is_due(last, step, record, now):
            number = last.number + 1 if last else 0
            self.samples[side] = Sample(step, now, record.published + 1, number)
        return self.samples[side]

    def is_repeatable(self, name: str) -> bool:
        return name not in self._unrepeatable

    def wants(self, sample: Sample, name: str, step: int) -> bool:
        is_known = name in sample.taken or name in self._unrepeatable
        return not is_known and not (sample.is_late(step) and sample.late_names >= _NAMES_MAX)

    def take(self, sample: Sample, side: Side, name: str, step: int) -> None:
        """The task has been compared, or cannot be."""
        sample.take(name, step)
        self._unchecked[side].checked(name, step)

    def choose(self, sample: Sample, part: Part, partitions: list[int]) -> None:
        """Has the wanted tasks come to the agent. Partitions take turns, as some may be empty."""
        step = part.flow.step
        self._unchecked[part.flow.side].saw(part.counts, step)
        if sample.own_step is None:
            sample.own_step = step
        has_turn = (
            part.partition == partitions[(sample.number + step - sample.step) % len(partitions)]
        )
        for name in part.counts:
            last = sample.awaited_in.get(name)
            is_first = last is None and not sample.number
            if (has_turn or is_first) and last != step and self.wants(sample, name, step):
                sample.awaited_in[name] = step
                part.await_next(name)

    def leave_out(self, side: Side, name: str, is_dear: bool = False) -> None:
        """The task is random, or depends on where it runs."""
        if len(self._unrepeatable) > _REMEMBERED_MAX:
            self._unrepeatable.clear()
        self._unrepeatable.add(name)
        if is_dear and len(self._dear) < _NAMES_MAX:
            self._dear.add(name)
        self.outvoted.pop((side, name), None)
        self.disputed.pop((side, name), None)

    def retake(self) -> None:
        """A new attempt has none of the tasks that the last one awaited."""
        for sample in self.samples.values():
            sample.awaited_in.clear()


def _is_due(last: Sample, step: int, record: RunRecord, now: float) -> bool:
    if step <= last.step or record.published < max(last.step, 0):
        return False
    if step == record.last_step:
        return True
    step_s = max(now - last.began_at, 1e-6) / (step - last.step)
    period = 1 << math.ceil(math.log2(max(1.0, last.cost_s / (_SHARE * step_s))))
    return step - last.step >= period and not step % period
