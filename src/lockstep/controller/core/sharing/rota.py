"""Whose turn it is where tasks that do not end hold a node's cores.

A run on many nodes gets nowhere unless it has its turn on all of them at once. So the leader
ranks the runs, and each node follows that one order, whichever runs it has and whatever its clock
says. Runs that share no node have the same group, and come first together.
"""

import itertools
from collections import defaultdict
from collections.abc import Collection, Mapping

TURN_S = 30.0


def ranks(nodes_of: Mapping[str, Collection[str]], unix_s: float) -> dict[str, int]:
    """By run. The lowest on a node has the turn there."""
    groups, taken = dict[str, int](), defaultdict[str, set[int]](set)
    for run, nodes in sorted(nodes_of.items()):
        beside = set[int]().union(*(taken[name] for name in nodes))
        groups[run] = next(each for each in itertools.count() if each not in beside)
        for name in nodes:
            taken[name].add(groups[run])
    count = max(groups.values(), default=0) + 1
    cycle, first = divmod(int(unix_s / TURN_S), count)
    # On a node without the first group, the next one stands in. That is not always the same.
    return {
        run: (group - first) * (-1 if cycle % 2 else 1) % count for run, group in groups.items()
    }
