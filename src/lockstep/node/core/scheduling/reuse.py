"""Keeps each partition's last graph, and says whether a later step would declare it again."""

from collections.abc import Collection, Hashable
from typing import NamedTuple

from lockstep.node.core.scheduling.ready_queue import Unfolding
from lockstep.protocol.graph import Packed, Validity, digest_of, rows_at_most


class _Kept(NamedTuple):
    graph: Packed
    step: int
    seen: Hashable
    # It was the same twice in a row, so its function reads no clock and draws no random numbers.
    is_steady: bool


class Graphs:
    """Of one program."""

    def __init__(self) -> None:
        self._kept: dict[int, _Kept] = {}

    def keep(self, item: Unfolding, graph: Packed) -> None:
        before = self._kept.pop(item.partition, None)
        if graph.validity is not None:
            code = (graph.words, graph.text)
            is_steady = before is not None and (before.graph.words, before.graph.text) == code
            seen = _seen(item, graph.validity)
            self._kept[item.partition] = _Kept(graph, item.step, seen, is_steady)

    def find(self, item: Unfolding) -> Packed | None:
        kept = self._kept.get(item.partition)
        if kept and kept.is_steady and (validity := kept.graph.validity):
            holds = item.step > kept.step and validity.steps >> (item.step - kept.step - 1) & 1
            if holds and _seen(item, validity) == kept.seen:
                return kept.graph
        return None

    def keep_only(self, partitions: Collection[int]) -> None:
        if len(self._kept) > len(partitions):
            self._kept = {each: self._kept[each] for each in partitions if each in self._kept}


def _seen(item: Unfolding, validity: Validity) -> Hashable:
    """All that the function can learn of a step, but for its number."""
    read = {name: item.piece[name] for name in validity.values if name in item.piece}
    sizes = [rows_at_most(item.piece[name].rows) for name in validity.sizes if name in item.piece]
    return item.cores, item.steering, frozenset(item.piece), digest_of(0, 0, read), *sizes
