"""Lets the analysis treat the ranks of one replica as all the partitions of a system."""

import functools
import itertools
from collections.abc import Callable, Hashable, Sequence
from typing import Any

import lockstep
from lockstep.apps.lammps.single_partition import Solo

_COLLECTIVE = ("exchange", "send", "receive", "reduce", "allreduce", "broadcast", "gather")


def team_of(step: lockstep.AnalysisStep, members: range) -> Solo:
    if len(members) == 1:
        return Solo(step)
    if len(members) < step.partitions:
        team: Solo = _Some(step, members)
    else:
        vars(team := Solo(step)).update({name: getattr(step, name) for name in _COLLECTIVE})
    team.partition, team.partitions = step.partition - members[0], len(members)
    return team


class _Some(Solo):
    """Replicas differ in their calls, so these use only messages, which need no common order."""

    def __init__(self, step: lockstep.AnalysisStep, members: range) -> None:
        super().__init__(step)
        self._members, self._calls = members, itertools.count()
        self._elsewhere = step.gather(None)  # What a reduction gives on all but its root.

    def send(self, key: Hashable, block: Any, to: int) -> None:
        self._step.send(key, block, self._members[to])

    def receive(self, key: Hashable, source: int) -> Any:
        return self._step.receive(key, self._members[source])

    def exchange(self, block: Any, *, to: Sequence[int], sources: Sequence[int]) -> list[Any]:
        key = ("among the replica's ranks", next(self._calls))
        for each in dict.fromkeys(to):
            self.send(key, block, each)
        return [self.receive(key, each) for each in sources]

    def gather(self, block: Any) -> Any:
        found = self.exchange(
            block, to=[0], sources=() if self.partition else range(self.partitions)
        )
        return self._elsewhere if self.partition else found

    def reduce(self, combine: Callable[[Any, Any], Any], block: Any) -> Any:
        return fold(combine, self.gather(block))

    def broadcast(self, block: Any) -> Any:
        return self.exchange(
            block, to=() if self.partition else range(self.partitions), sources=[0]
        )[0]

    def allreduce(self, combine: Callable[[Any, Any], Any], block: Any) -> Any:
        return self.broadcast(self.reduce(combine, block))


@lockstep.task
def fold(combine: Callable[[Any, Any], Any], blocks: list[Any]) -> Any:
    return functools.reduce(combine, blocks)
