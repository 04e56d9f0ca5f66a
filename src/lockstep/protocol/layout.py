"""Where a run's partitions lie: among each other, and on the nodes."""

import functools
from array import array
from collections.abc import Iterable, Sequence

from msgspec import Struct


def pack_indices(indices: Iterable[int]) -> bytes:
    return array("H", indices).tobytes()


def unpack_indices(packed: bytes) -> Sequence[int]:
    return memoryview(packed).cast("H")


class Topology(Struct, frozen=True, omit_defaults=True):
    """Which partitions lie close together. Without either field, consecutive numbers do."""

    grid: tuple[int, ...] = ()  # They are the cells of a periodic grid of this shape.
    order: bytes = b""  # Or all their numbers, packed, in an order that keeps neighbours close.
    weights: bytes = b""  # If they are known: each one's first size, in a byte.


class Layout(Struct, frozen=True, dict=True):
    """Which node computes each partition, and which two hold its copies.

    Copies go to these nodes and their partners from `first_step` on. That is never a step that
    has had its credit, so a recovery knows whom to ask even from an old record. The nodes may
    begin to compute earlier, and until then send their copies to the old holders.
    """

    first_step: int
    nodes: tuple[str, ...]
    owners: bytes  # For each partition, an index into `nodes`.
    partners: tuple[str, ...]  # For each of `nodes`, who holds its second copies; "" for nobody.
    early_steps: int = 0  # They compute from so many steps before `first_step`.
    arbiter: str = ""  # It votes from a third rack, if one rack has a holder of every piece.
    cores: int = 0  # Of the nodes that were fit to work when it was made.
    reserve: str = ""  # A drained node that votes for want of an arbiter. It may go at any time.

    @functools.cached_property
    def _owners(self) -> Sequence[int]:
        return unpack_indices(self.owners)

    @functools.cached_property
    def partner_of(self) -> dict[str, str]:
        return dict(zip(self.nodes, self.partners, strict=True))

    @functools.cached_property
    def all_holders(self) -> frozenset[str]:
        return frozenset(name for name in (*self.nodes, *self.partners) if name)

    @functools.cached_property
    def voters(self) -> frozenset[str]:
        """The nodes that a recovery asks whether the run has gone on since."""
        return self.all_holders.union(filter(None, [self.arbiter, self.reserve]))

    @functools.cached_property
    def partitions_of(self) -> dict[str, list[int]]:
        lists: list[list[int]] = [[] for _ in self.nodes]
        for partition, index in enumerate(self._owners):
            lists[index].append(partition)
        return dict(zip(self.nodes, lists, strict=True))

    def owner(self, partition: int) -> str:
        return self.nodes[self._owners[partition]]

    def holders(self, partition: int) -> list[str]:
        index = self._owners[partition]
        return [name for name in (self.nodes[index], self.partners[index]) if name]
