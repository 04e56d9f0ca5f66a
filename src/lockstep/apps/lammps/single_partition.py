"""Lets the analysis treat one partition as a whole system, and gathers all their results."""

from collections import Counter
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import Any

import lockstep
from lockstep.apps.lammps.driver import failures


class Solo:
    """An analysis step as it would be if there were no other partition."""

    partition, partitions = 0, 1

    def __init__(self, step: lockstep.AnalysisStep) -> None:
        self._step = step
        self._published: list[Any] = []
        self._sent: dict[Hashable, Any] = {}
        self.number, self.names, self.unlisted = step.number, step.names, step.unlisted
        self._carried: dict[str, Any] = {}
        self._added: dict[str, Any] = {}
        self.carry, self.when, self.steering = step.carry, step.when, step.steering
        self.store = step.store
        self.outlook: Any = True, []  # A `failures.Outlook`, or a block of one.
        self.original_names: Mapping[str, str] = {}  # Of the thermo columns that a script renames.

    def snapshot(self, name: str) -> Any:
        return self._added[name] if name in self._added else self._step.snapshot(name)

    def rows_at_most(self, name: str) -> int:
        return len(self.snapshot(name).value)

    def add_to_snapshot(self, blocks: Mapping[str, Any]) -> None:
        self._added |= blocks
        self.names = tuple(dict.fromkeys((*self.names, *blocks)))

    def hide(self, name: str) -> None:
        self.names = tuple(each for each in self.names if each != name)

    def carried(self, name: str) -> Any:
        return self._carried[name] if name in self._carried else self._step.carried(name)

    def replace_carried(self, name: str, block: Any) -> None:
        self._carried[name] = block

    def exchange(self, block: Any, *, to: Sequence[int], sources: Sequence[int]) -> list[Any]:
        return [block] * len(sources)

    def send(self, key: Hashable, block: Any, to: int) -> None:
        self._sent[key] = block

    def receive(self, key: Hashable, source: int) -> Any:
        return self._sent[key]

    def reduce(self, combine: Callable[[Any, Any], Any], block: Any) -> Any:
        return block

    allreduce = reduce

    def broadcast(self, block: Any) -> Any:
        return block

    def gather(self, block: Any) -> list[Any]:
        return [block]

    def publish(self, name: str, block: Any) -> None:
        self._published.append({name: block})

    def publish_all(self, block: Any) -> None:
        self._published.append(block)

    def finish(self) -> None:
        own = None if self.partition else (self._published, self.original_names, self.outlook)
        self._step.publish_all(label_replicas(self._step.gather(own)))


@lockstep.task
def label_replicas(
    partitions: list[tuple[list[Mapping[str, Any]], Mapping[str, str], failures.Outlook] | None],
) -> dict[str, Any]:
    replicas = [each for each in partitions if each is not None]
    values = failures.verdict([outlook for *_, outlook in replicas])
    for number, (published, original_names, _) in enumerate(replicas):
        prefix = f"replica{number}." if len(replicas) > 1 else ""
        uses = Counter(name for each in published for name in each)
        giving_way = {name: own for name, own in original_names.items() if uses[name] > 1}
        for given, value in (entry for each in published for entry in each.items()):
            name = giving_way.pop(given, given)  # The columns come first.
            if prefix + name in values:
                raise lockstep.ProgramError(f"the result already has a value named {name!r}")
            values[prefix + name] = value
    return values
