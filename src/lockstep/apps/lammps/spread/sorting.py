"""Puts the lines of all partitions in the order of their atoms' ids, with no place that sees all.

The ids are cut into ranges, each for one partition. In every round, a group of partitions splits
into smaller groups, and each member deals its lines out to one member of each.
"""

import itertools
from typing import Any

import numpy as np
from numpy.typing import NDArray

import lockstep

IDS_PER_RANGE = 100_000  # At least, since fewer are not worth their messages.
GROUPS_MAX = 32

Rows = tuple[NDArray[np.int64], bytes]
"""Some atoms' ids, and their lines."""


def declare(step: lockstep.AnalysisStep, key: str, rows: list[Any], ids: range) -> Any:
    """This partition's share of all `rows`, in order. Most of their ids should be among `ids`."""
    count = min(step.partitions, len(ids) // IDS_PER_RANGE + 1)
    group, ranges = range(step.partitions), range(count)
    while len(group) > 1:
        parts = _cut(ranges, min(len(ranges), GROUPS_MAX))
        groups = [group[:1]] if len(ranges) == 1 else _shares(group, parts)
        edges = [ids.start + len(ids) * each.start // count for each in parts[1:]]
        hands = _deal.options(outputs=len(parts))(rows, edges)
        for hand, its in zip(hands, groups, strict=True):
            step.send((key, len(group)), hand, its[group.index(step.partition) % len(its)])
        at = next((at for at, its in enumerate(groups) if step.partition in its), None)
        if at is None:
            return _in_order([])
        sources = group[groups[at].index(step.partition) :: len(groups[at])]
        rows = [step.receive((key, len(group)), each) for each in sources]
        group, ranges = groups[at], parts[at]
    return _in_order(rows)


def _cut(whole: range, count: int) -> list[range]:
    ends = (len(whole) * at // count for at in range(count + 1))
    return [whole[first:end] for first, end in itertools.pairwise(ends)]


def _shares(group: range, parts: list[range]) -> list[range]:
    """Each has at least as many partitions as its part has ranges."""
    ends = [*itertools.accumulate(map(len, parts), initial=0)]
    scaled = (len(group) * each // ends[-1] for each in ends)
    return [group[first:end] for first, end in itertools.pairwise(scaled)]


@lockstep.task
def _deal(rows: list[Rows], edges: list[int]) -> list[Rows]:
    if not edges:
        return [_joined(rows)]
    ids, lines = _sorted(rows)
    ends = itertools.pairwise([0, *np.searchsorted(ids, edges).tolist(), len(ids)])
    return [(ids[first:end], b"".join(lines[first:end])) for first, end in ends]


@lockstep.task
def _in_order(rows: list[Rows]) -> Rows:
    ids, lines = _sorted(rows)
    return ids, b"".join(lines)


def _joined(rows: list[Rows]) -> Rows:
    ids = np.concatenate([np.empty(0, np.int64), *(each[0] for each in rows)])
    return ids, b"".join(each[1] for each in rows)


def _sorted(rows: list[Rows]) -> tuple[NDArray[np.int64], list[bytes]]:
    ids, text = _joined(rows)
    order, lines = np.argsort(ids, kind="stable"), text.splitlines(keepends=True)
    return ids[order], [lines[at] for at in order.tolist()]
