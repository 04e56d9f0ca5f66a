"""Finds the tasks that other partitions wait for: those whose outputs are given out, and what
these wait for in their own round of communication."""

from collections.abc import Sequence

from lockstep.protocol.graph import Graph, Loop, Task


def mark(graph: Graph) -> None:
    walk, end = _Walk(graph, set()), len(graph.tasks)
    for loop in reversed(graph.loops):
        walk.back_through(graph.tasks[loop.position : end])
        walk.back_through_loop(loop)
        end = loop.position
    walk.back_through(graph.tasks[:end])


class _Walk:
    """Goes backwards through a graph's tasks."""

    def __init__(self, graph: Graph, exported: set[int]) -> None:
        self._parents = {view.slot: view.parent for view in graph.views}
        self._exported = self._wholes(exported | {each.slot for each in graph.exports})
        self._awaited: set[int] = set()  # By the urgent tasks of `_rank`.
        self._rank = -1

    def back_through(self, tasks: Sequence[Task], shift: int = 0) -> None:
        for task in reversed(tasks):
            if task.rank + shift != self._rank:
                self._rank, self._awaited = task.rank + shift, set()
            slots = range(task.output, task.output + task.outputs)
            if not (self._exported.isdisjoint(slots) and self._awaited.isdisjoint(slots)):
                task.urgent = True
                self._awaited |= self._wholes({*task.inputs})

    def back_through_loop(self, loop: Loop) -> None:
        """Two turns show what one waits for in the turn before it."""
        later, handed = self, range(loop.finals, loop.finals + len(loop.ends))
        for turn in reversed(range(min(loop.times, 2))):
            pairs = list(zip(handed, loop.ends, strict=True))
            walk = _Walk(loop.body, {end for slot, end in pairs if slot in later._exported})
            walk._awaited = walk._wholes({end for slot, end in pairs if slot in later._awaited})
            walk._rank = later._rank - (loop.times - 1 - turn) * loop.ranks * (later is self)
            walk.back_through(loop.body.tasks, turn * loop.ranks)
            later, handed = walk, range(len(loop.ends))
        firsts = list(enumerate(loop.initial))
        self._exported |= self._wholes({slot for at, slot in firsts if at in later._exported})
        self._awaited = self._wholes({slot for at, slot in firsts if at in later._awaited})
        self._rank = later._rank

    def _wholes(self, slots: set[int]) -> set[int]:
        return slots | {self._parents[slot] for slot in slots & self._parents.keys()}
