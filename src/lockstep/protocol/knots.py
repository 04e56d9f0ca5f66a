"""Finds whose unread blocks a run waits for, when flow control has brought it to a stop.

A partition waits for those whose blocks would ready one of its tasks, and one that is held back
waits for its readers. A knot is a set of partitions that all wait for each other and for no other.
Only more memory within a knot can undo it, and memory for other piles would be lost to it.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping

from msgspec import Struct

UNREAD = 2
"""`Board.held`, while something is held back for its readers."""


class Waits(Struct, frozen=True, array_like=True):
    """Of one node."""

    # For each unfinished graph: its partition, whom it waits for, and whose blocks are unread.
    graphs: list[tuple[int, list[int], list[int]]]
    held: list[int]  # `Board.held_givers`


def held_in_knots(nodes: Collection[Waits]) -> list[int]:
    """Empty if there is no telling."""
    held = {partition for node in nodes for partition in node.held}
    edges = defaultdict[int, set[int]](set)
    for partition, awaited, unread in (graph for node in nodes for graph in node.graphs):
        edges[partition].update(awaited)
        for giver in held.intersection(unread):
            edges[giver].add(partition)
    return sorted(held.intersection(_in_knots(edges)))


def _in_knots(edges: Mapping[int, set[int]]) -> set[int]:
    backwards = defaultdict[int, set[int]](set)
    for one, others in edges.items():
        for other in others:
            backwards[other].add(one)
    # Of the starts that lead to a knot, the last one lies within it.
    seen: set[int] = set()
    starts = [each for each in sorted(backwards) if _reach(each, backwards, seen)]
    seen, knots = set(), set[int]()
    for start in reversed(starts):
        if _reach(start, backwards, seen) and edges.get(start):
            _reach(start, edges, knots)
    return knots


def _reach(start: int, edges: Mapping[int, set[int]], seen: set[int]) -> bool:
    """Adds all that `start` leads to. False if it had been seen."""
    is_new, due = start not in seen, [start]
    while due:
        if (each := due.pop()) not in seen:
            seen.add(each)
            due += edges.get(each, ())
    return is_new
