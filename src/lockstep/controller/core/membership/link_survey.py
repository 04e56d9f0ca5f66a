"""Finds which of some machines have slow links. See journal/slow-links.md.

A link counts by the most that it carries during the survey: in a timing if it is idle, and in its
machine's own traffic if it is busy. Both ends of a slow path look alike, so each timing has a
control: at the same moment, another machine times the same helper. Helpers change in each round,
and the rounds are spread over a step.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.control import LinkTimed, TimeLink

_FAST = 16e6  # Bytes a second. A port that has fallen back to 100 Mbit/s is below that.
_FASTER = 6
_CONTROLS, _FAILED_MAX = 4, 2  # So many must be far faster than a suspect, and so many may not.
_PATIENCE_S = 10.0
_STRIDE = (math.sqrt(5) - 1) / 2  # Of the row, so that successive helpers lie far apart.


class LinkSurvey:
    def __init__(
        self,
        membership: Membership,
        epoch: int,
        numbers: Iterator[int],
        nodes: Collection[str],
        span_s: float,
    ) -> None:
        """No machine of the `nodes` is called slow in less than `span_s`."""
        self._membership, self._epoch, self._numbers = membership, epoch, numbers
        self._gap_s = span_s / _CONTROLS
        machines = (membership.up[name].member.machine for name in nodes if name in membership.up)
        self._controls: dict[str, list[float]] = {
            each: [] for each in sorted(machines)
        }  # Suspects.
        self._best = defaultdict[str, float](float)
        self._asked: dict[int, tuple[str, str]] = {}  # By number: the nodes at both ends.
        self._rates: dict[int, float] = {}
        self._round: dict[str, tuple[int, int]] = {}  # By suspect: its timing, and the control.
        self._began_at = -math.inf
        self._turn = next(numbers) * _STRIDE

    def on_timed(self, timed: LinkTimed) -> None:
        if (ends := self._asked.pop(timed.number, None)) and timed.rate is not None:
            self._rates[timed.number] = timed.rate
            for name in ends:
                self.on_carried(name, timed.rate)

    def on_carried(self, node: str, rate: float) -> None:
        machine = self._membership.nodes[node].member.machine
        self._best[machine] = max(self._best[machine], rate)

    def verdict(self, now: float) -> list[str] | None:
        """The nodes of all slow machines, or None while the survey goes on."""
        up = self._membership.up
        if now < self._began_at + _PATIENCE_S and any(
            up.keys() >= {*ends} for ends in self._asked.values()
        ):
            return None
        self._end_round()
        if all(self._beaten(each) >= _CONTROLS for each in self._controls):
            return [name for name, node in up.items() if node.member.machine in self._controls]
        if now >= self._began_at + self._gap_s:
            self._begin_round(is_first=self._began_at == -math.inf)
            self._began_at = now
        return None

    def _beaten(self, suspect: str) -> int:
        best = self._best[suspect]
        return sum(rate >= _FASTER * best > 0 for rate in self._controls[suspect])

    def _end_round(self) -> None:
        """A suspect that is too often no slower than its control is let go, like a fast one."""
        for suspect, (own, control) in self._round.items():
            self._controls[suspect].append(self._rates.get(control, 0.0) * (own in self._rates))
        self._asked, self._rates, self._round = {}, {}, {}
        self._controls = {
            suspect: rates
            for suspect, rates in self._controls.items()
            if self._best[suspect] < _FAST and len(rates) - self._beaten(suspect) <= _FAILED_MAX
        }

    def _begin_round(self, is_first: bool) -> None:
        """The first has no controls, since most links pass it."""
        up, aside = self._membership.up, self._membership.aside
        node_of = {node.member.machine: name for name, node in reversed(up.items())}
        rack_of = {machine: up[name].hello.rack for machine, name in node_of.items()}
        if len({*rack_of.values()}) < 2:
            rack_of = {machine: machine for machine in node_of}
        row = _interleaved({each: rack_of[each] for each in node_of if node_of[each] not in aside})
        sound = [machine for machine in row if machine not in self._controls]
        rows = (sound, row) if len(sound) >= len(self._controls) else (row,)
        self._turn += _STRIDE
        for index, suspect in enumerate([*self._controls]):
            pair = (
                _helpers(suspect, rows, index, self._turn, rack_of) if suspect in node_of else None
            )
            if pair is None:
                del self._controls[suspect]
                continue
            helper, control = (node_of[each] for each in pair)
            own = self._time(node_of[suspect], helper, _FAST)
            if not is_first:
                enough = _FASTER * (self._best[suspect] or _FAST)
                self._round[suspect] = own, self._time(control, helper, 2 * enough)

    def _time(self, node: str, peer: str, enough: float) -> int:
        self._asked[number := next(self._numbers)] = node, peer
        member = self._membership.up[peer].member
        self._membership.tell(node, TimeLink(self._epoch, number, member, enough))
        return number


def _interleaved(rack_of: dict[str, str]) -> list[str]:
    """The machines, with each rack's first ones first."""
    racks = defaultdict[str, list[str]](list)
    for machine in sorted(rack_of):
        racks[rack_of[machine]].append(machine)
    return [each for rank in itertools.zip_longest(*racks.values()) for each in rank if each]


def _helpers(
    suspect: str, rows: Sequence[Sequence[str]], index: int, turn: float, rack_of: dict[str, str]
) -> tuple[str, str] | None:
    """The helper is in another rack than both, or a slow uplink would hide or accuse a machine."""

    def others(turn: float, *racks: str) -> Iterator[str]:
        for row in rows:
            start = index + int(turn % 1 * len(row))
            turned = (row[(start + each) % len(row)] for each in range(len(row)))
            yield from (each for each in turned if each != suspect and rack_of[each] not in racks)

    if (helper := next(others(turn, rack_of[suspect]), None)) is None:
        return None
    apart = others(turn + 0.5, rack_of[helper], rack_of[suspect])
    control = next(itertools.chain(apart, others(turn + 0.5, rack_of[helper])), None)
    return None if control is None else (helper, control)
