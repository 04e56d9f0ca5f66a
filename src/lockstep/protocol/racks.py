"""Which machines may fail together, and so which machine holds another one's second copies.

The cluster's machines stand in one row, by rack and then by name. Each has a fixed *mate* half
the row away, which all runs share, so only the loss of both mates costs data. Machines that are
down keep their places, and any number of replacements ends in the same couples.
"""

import bisect
import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

BURDEN_MAX = 4
"""One machine takes the second copies of so many. More would fill its disk and its link."""

_UNNAMED_RACK = 1 / 4  # Of the row. Where no rack has a name, machines this close may share one.


class Place(NamedTuple):
    machine: str
    rack: str = ""


class Racks:
    def __init__(self, places: Mapping[str, Place], stores: Collection[str]) -> None:
        """`places` has every node of the cluster, and `stores` those that may be given copies."""
        self.stores = stores
        names = sorted(places, key=lambda name: (_natural(places[name].rack), _natural(name)))
        row: dict[str, str] = {}
        for name in names:
            row.setdefault(*places[name])
        positions = {machine: at for at, machine in enumerate(row)}
        self.are_named = len(set(row.values())) > 1
        self._at = {name: positions[places[name].machine] for name in names}
        self._near = _neighbourhoods(list(row.values()))
        self._nodes = defaultdict[int, list[str]](list)  # The stores of each machine.
        for name in filter(stores.__contains__, names):
            self._nodes[self._at[name]].append(name)
        self._live = sorted(self._nodes)
        self._partners = self._pair()

    def are_apart(self, one: str, other: str) -> bool:
        """Whether no rack has both nodes."""
        return self._at[other] not in self._near[self._at[one]]

    def partner(self, name: str) -> str:
        """The store for a node's second copies, or "" if no other machine has one."""
        at = self._at[name]
        if at not in self._partners:
            return self.away_from([name], 1 / 2)
        own, theirs = self._nodes[at], self._nodes[self._partners[at]]
        return theirs[own.index(name) % len(theirs) if name in own else 0]

    def may_pair(self, one: str, other: str) -> bool:
        """Whether copies may stay on two stores, since a partner would be no safer."""
        if one not in self.stores or other not in self.stores or self.machines((one, other)) < 2:
            return False
        return self.are_apart(one, other) or not self.are_apart(one, self.partner(one))

    def machines(self, names: Iterable[str]) -> int:
        return len({self._at[name] for name in names})

    def away_from(self, names: Sequence[str], turn: float) -> str:
        """A store outside the racks of all `names`, or at least on another machine, or else "".

        It lies about that part of the row after the first name, so other names get other stores.
        """
        taken = [self._at[name] for name in names]
        choices = self._outside(self._live, taken) or [at for at in self._live if at not in taken]
        return self._nodes[self._nearest(choices, taken[0], turn)][0] if choices else ""

    def _pair(self) -> dict[int, int]:
        """A machine whose mate is down, or in its own rack, borrows one of the least burdened."""
        mates = _opposites(range(len(self._near)))
        partners = {
            at: mate
            for at in self._live
            if (mate := mates.get(at, at)) in self._nodes and mate not in self._near[at]
        }
        burden = Counter(partners.values())
        for limit in range(1, BURDEN_MAX + 1):
            free = [at for at in self._live if burden[at] < limit]
            for at in self._live:
                if at not in partners and (choices := self._outside(free, [at])):
                    partners[at] = self._nearest(choices, at, 1 / 2)
                    burden[partners[at]] += 1
                    free.remove(partners[at])
        # The other racks are down or full, so the rest pair off as far apart as they can.
        return partners | _opposites([at for at in self._live if at not in partners])

    def _outside(self, positions: list[int], taken: Iterable[int]) -> list[int]:
        for near in map(self._near.__getitem__, taken):
            first, end = (bisect.bisect_left(positions, at) for at in (near.start, near.stop))
            positions = positions[:first] + positions[end:]
        return positions

    def _nearest(self, choices: Sequence[int], start: int, turn: float) -> int:
        aim = (start + turn * len(self._near)) % len(self._near)
        after = bisect.bisect_left(choices, aim)
        return min(choices[max(after - 1, 0) : after + 1], key=lambda at: abs(at - aim))


def overfull(racks: Iterable[str]) -> str | None:
    """Given each machine's rack: one whose second copies are too many for all the others."""
    sizes = Counter(racks)
    return next(
        (r for r, size in sizes.items() if size > BURDEN_MAX * (sizes.total() - size)), None
    )


def _neighbourhoods(racks: Sequence[str]) -> list[range]:
    """For each machine of the row: the stretch of those that may fail with it."""
    if len(sizes := Counter(racks)) > 1:
        firsts = {rack: racks.index(rack) for rack in sizes}
        return [range(firsts[rack], firsts[rack] + sizes[rack]) for rack in racks]
    width = math.ceil(len(racks) * _UNNAMED_RACK)
    return [range(at - width + 1, at + width) for at in range(len(racks))]


def _opposites(row: Sequence[int]) -> dict[int, int]:
    """Couples the two halves of a row. The middle of an odd one is left out."""
    couples = list(zip(row, row[(len(row) + 1) // 2 :], strict=False))
    return dict(couples) | {other: one for one, other in couples}


def _natural(name: str) -> tuple[list[str | int], str]:
    """Sorts n9 before n10, and r1n10 before r2n1."""
    parts = re.split(r"([0-9]+)", name)
    return [int(part) if at % 2 else part for at, part in enumerate(parts)], name
