"""Finds the nodes whose links hold their runs up. See journal/slow-links.md.

Both ends of a slow path look alike. So a node that waits for others times its link to two further
machines, and is slow only if those two are far faster with each other.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from lockstep.controller.core.membership.health import Symptom
from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.control import LinkTimed, Meter, TimeLink
from lockstep.protocol.record import RunRecord
from lockstep.protocol.uses import Use

_WAITS = (Use.WAIT_NETWORK, Use.WAIT_COPY, Use.WAIT_RANKS)
_ALLOWED, _SUSPECT_S = 0.25, 2.0  # Of a node's time, and how much it may wait beyond that.
_FAST = 16e6  # Bytes a second. A port that has fallen back to 100 Mbit/s is below that.
_FASTER = 6
_TIMINGS = 4  # Of the suspect's link, since a busy process may be late for one.
_REST_S, _REST_ON_A_SLOW_NETWORK_S, _PATIENCE_S = 20.0, 300.0, 10.0
SLOW_LINK = Symptom("its network link is far slower than the others'", term_s=300.0, is_grave=True)


@dataclass
class _Trial:
    suspect: str
    others: tuple[str, str]
    rates: list[float] = field(default_factory=list)
    due: float = 0.0


class SlowLinks:
    def __init__(self, membership: Membership, epoch: int) -> None:
        self._membership, self._epoch = membership, epoch
        self._excess_s = defaultdict[str, float](float)
        self._rests_until: dict[str, float] = {}
        self._trials: dict[int, _Trial] = {}  # By the number of the timing that each waits for.
        self._numbers = itertools.count()

    def on_meter(self, node: str, meter: Meter, record: RunRecord, now: float) -> None:
        core_s, cores = (
            meter.spent.core_s if meter.spent else (),
            self._membership.nodes[node].cores,
        )
        waited_s = sum(core_s[use] for use in _WAITS if use < len(core_s))
        excess_s = self._excess_s[node] + (waited_s - _ALLOWED * sum(core_s)) / (cores or 1)
        self._excess_s[node] = max(0.0, excess_s) if excess_s < _SUSPECT_S else 0.0
        if excess_s >= _SUSPECT_S:
            self._trials = {n: each for n, each in self._trials.items() if now < each.due}
            for name in _suspects(node, meter, record):
                self._begin(name, now)

    def on_timed(self, timed: LinkTimed, now: float) -> None:
        if (trial := self._trials.pop(timed.number, None)) is None or timed.rate is None:
            return
        if len(trial.rates) < _TIMINGS:
            trial.rates.append(timed.rate)
            if timed.rate < _FAST:
                self._time(trial, now)
        elif timed.rate >= _FASTER * max(trial.rates):
            self._membership.charge(trial.suspect, SLOW_LINK)
        else:
            self._rests_until[trial.suspect] = now + _REST_ON_A_SLOW_NETWORK_S

    def _begin(self, name: str, now: float) -> None:
        up, aside = self._membership.up, self._membership.aside
        if name not in up or name in aside or now < self._rests_until.get(name, -math.inf):
            return
        self._rests_until[name] = now + _REST_S
        by_machine = {up[name].member.machine: name}
        for other in _from(list(up), next(self._numbers)):
            if other not in aside:
                by_machine.setdefault(up[other].member.machine, other)
            if len(by_machine) == 3:
                _, one, two = by_machine.values()
                self._time(_Trial(name, (one, two)), now)
                return

    def _time(self, trial: _Trial, now: float) -> None:
        ends, enough = (trial.suspect, trial.others[len(trial.rates) % 2]), _FAST
        if len(trial.rates) == _TIMINGS:
            ends, enough = trial.others, _FASTER * max(trial.rates)
        if peer := self._membership.up.get(ends[1]):
            self._trials[number := next(self._numbers)], trial.due = trial, now + _PATIENCE_S
            self._membership.tell(ends[0], TimeLink(self._epoch, number, peer.member, enough))


def _suspects(node: str, meter: Meter, record: RunRecord) -> Iterator[str]:
    yield node
    yield from (each.partner_of.get(node, node) for each in record.plan.layouts[:1])
    yield from (name for name, _ in (meter.spent.senders if meter.spent else ()))


def _from(names: Sequence[str], start: int) -> Iterator[str]:
    """Each trial has other helpers, so that no node serves them all."""
    return (names[(start + each) % len(names)] for each in range(len(names)))
