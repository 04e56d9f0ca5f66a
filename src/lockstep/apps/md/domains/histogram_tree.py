"""Adds up a histogram over all partitions and acts on it, without any one core holding it all.

A histogram is sparse: rows of a key and a weight. Its keys fall into parts. A team of consecutive
partitions adds its histograms up a tree to its leader. The leaders trade, so that each has the
whole of some parts. They work on those, pool the answers, and hand them down their trees.
"""

import itertools
from collections.abc import Callable
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.kernels import grouping
from lockstep.apps.kernels.kernel import Reals

_TEAM = 1024
_FAN_IN = 32


def share_out(
    step: lockstep.Step,
    name: int,
    histogram: Any,
    size: Any,
    work: Callable[[Any, Any], Any],
    excerpts: Callable[[list[int], Any], Any] = lambda partitions, rows: [rows] * len(partitions),
) -> Any:
    """Gives every partition its excerpt of the rows of the tasks `work(histogram, parts)`.

    The block `size` has the number of parts, and how many keys each has. A parent makes its
    leaves' `excerpts`, since all rows for all partitions can be gigabytes.
    """
    up, across, pooled, down = ((verb, name) for verb in ("up", "across", "pooled", "down"))
    leader, rank = step.partition - step.partition % _TEAM, step.partition % _TEAM
    if children := _children(step.partition, step.partitions):
        histogram = add_histograms([histogram, *(step.receive(up, child) for child in children)])
    if rank:
        parent = leader + (rank - 1) // _FAN_IN
        step.send(up, histogram, parent)
        answers = step.receive(down, parent)
        if not children:
            return answers
    else:
        leaders = range(0, step.partitions, _TEAM)
        split = split_histogram.options(outputs=1 + len(leaders))
        parts, *shares = split(histogram, size, leader // _TEAM, len(leaders))
        for other, share in zip(leaders, shares, strict=True):
            step.send(across, share, other)
        whole = _all_of(add_histograms, [step.receive(across, other) for other in leaders])
        answer = work(whole, parts)
        for other in leaders:
            step.send(pooled, answer, other)
        answers = _all_of(pool, [step.receive(pooled, other) for other in leaders])
    served = [step.partition, *(each for each in children if not _children(each, step.partitions))]
    made = dict(zip(served, excerpts(served, answers), strict=True))
    for child in children:
        step.send(down, made.get(child, answers), child)
    return made[step.partition]


def _children(partition: int, partitions: int) -> range:
    leader = partition - partition % _TEAM
    first = leader + (partition - leader) * _FAN_IN + 1
    return range(first, min(first + _FAN_IN, leader + _TEAM, partitions))


def _all_of(join: Callable[..., Any], blocks: list[Any]) -> Any:
    return join(blocks) if len(blocks) > 1 else blocks[0]


def merged(histogram: Reals) -> Reals:
    """With each key once."""
    numbers, count = grouping.number(histogram[:, 0].astype(np.int64))
    totals = grouping.add_up(histogram, 0, numbers, count)
    totals[numbers, 0] = histogram[:, 0]
    return totals


@lockstep.task
def add_histograms(histograms: list[Reals]) -> Reals:
    return merged(np.concatenate(histograms))


@lockstep.task
def split_histogram(histogram: Reals, size: tuple[int, int], team: int, teams: int) -> list[Any]:
    """The parts of this team, and then each team's share of the histogram."""
    (parts, keys_each), ordered = size, histogram[np.argsort(histogram[:, 0])]
    firsts = [parts * each // teams for each in range(teams + 1)]
    ends = np.searchsorted(ordered[:, 0], np.multiply(firsts, keys_each))
    return [range(*firsts[team : team + 2]), *(ordered[a:b] for a, b in itertools.pairwise(ends))]


@lockstep.task
def pool(answers: list[Reals]) -> Reals:
    return np.concatenate(answers)
