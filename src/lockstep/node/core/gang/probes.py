"""Finds a node whose ranks compute wrong numbers. See journal/gang-health.md.

After its launch and after some steps, every rank computes the same probe, and the nodes vote in a
fence. Nothing of that step is stored until they have.
"""

import functools
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from lockstep.node.core.gang.schedule import Order
from lockstep.node.core.stealing.sampling import Sampling
from lockstep.protocol.control import Broken, Disagreement
from lockstep.protocol.gang import Probed
from lockstep.protocol.graph import Side
from lockstep.protocol.peer import Fence
from lockstep.protocol.record import RunRecord

NAME = "probe"
_SHARE = 0.004  # Of the gang's time.


class Ballot(NamedTuple):
    node: str
    machine: str
    kind: str  # Its processor and its C library. The last digits follow both.
    digests: tuple[bytes, ...]  # All that its ranks gave.
    worked_from: int
    cost_s: float
    agreed_before: int = 0


class Probes:
    """For one attempt. Fences end in the same order on all nodes, so all choose the same steps."""

    def __init__(
        self,
        here: str,
        sampling: Sampling,
        hold: Callable[[Side, int], Callable[[], None]],
        found: list[Disagreement | Broken],
    ) -> None:
        self._here, self._sampling, self._hold, self._found = here, sampling, hold, found
        self._due_in_s = 0.0

    def is_due(self, order: Order, turn_s: float, end: int) -> bool:
        """Call it before each turn. Its replay, or else the run, ends before the step `end`."""
        self._due_in_s -= turn_s
        is_due = order.is_launch or order.step == end - 1 or self._due_in_s <= 0
        return is_due and not order.is_trial

    def vote(
        self, record: RunRecord, step: int, probed: Sequence[Probed]
    ) -> tuple[bytes, Callable[[Fence], None]]:
        """This node's part of the fence, and what takes the total."""
        self._sampling.note_work(step)
        signature = self._sampling.signature
        ballot = Ballot(
            self._here,
            record.plan.member[self._here].machine,
            f"{signature.processor} {probed[0].library}",
            tuple(sorted({each.digest for each in probed})),
            signature.worked_from or 0,
            max(each.cost_s for each in probed),
            self._sampling.ranks_agreed_before,
        )
        count = functools.partial(self._count, record, step, self._hold(Side.SIMULATION, step))
        return msgspec.json.encode(ballot) + b"\n", count

    def _count(
        self, record: RunRecord, step: int, release: Callable[[], None], total: Fence
    ) -> None:
        ballots = msgspec.json.Decoder(Ballot).decode_lines(total.data)
        self._due_in_s = max(each.cost_s for each in ballots) / _SHARE
        kinds = defaultdict[str, list[Ballot]](list)
        for each in ballots:
            kinds[each.kind].append(each)
        verdicts = [verdict for verdict in map(_odd_ones, kinds.values()) if verdict[0]]
        for odd, is_outvoted in verdicts:
            nodes, since = sorted(e.node for e in odd), min(e.worked_from for e in odd)
            agreed = min(record.compared, *(each.agreed_before for each in odd))
            about = (tuple(nodes), NAME, since, is_outvoted, True, agreed)
            if self._here == nodes[0]:
                self._found.append(Disagreement(record.id, record.generation, *about))
        [own] = (each for each in ballots if each.node == self._here)
        has_peer = any(each.machine != own.machine for each in kinds[own.kind])
        self._sampling.vouch_for_ranks(step + 1 if has_peer and not verdicts else 0)
        if not any(is_outvoted for _, is_outvoted in verdicts):  # Or it is held until the recovery.
            release()


def _odd_ones(ballots: list[Ballot]) -> tuple[list[Ballot], bool]:
    """Those that differ, and whether a majority of the machines has outvoted them."""
    machines = defaultdict[str, frozenset[bytes]](frozenset)
    for each in ballots:
        machines[each.machine] |= {*each.digests}
    tally = Counter(tuple(digests) for digests in machines.values() if len(digests) == 1)
    for usual, count in tally.most_common(1):
        if 2 * count > len(machines):
            return [each for each in ballots if each.digests != usual], True
    # With any more ways to differ, the probe is random or depends on its machine.
    return ballots * (len(machines) == 2 if len(tally) == 1 else len(tally) == 2), False
