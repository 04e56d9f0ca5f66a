"""Which nodes compute and store what for a run."""

import functools
import zlib

from msgspec import Struct

from lockstep.protocol.layout import Layout, Topology, unpack_indices
from lockstep.protocol.record.names import Kind, Member


class Restore(Struct, frozen=True, dict=True):
    """Where a recovery found one step's pieces, or its carried state."""

    kind: Kind
    step: int
    nodes: tuple[str, ...]
    sources: bytes  # For each partition, an index into `nodes`.
    silent: tuple[str, ...] = ()  # The other nodes, heard or not, that may have or have had copies.
    deflated: bool = False  # `sources` is, from format 4 on. Every node is sent several.

    @functools.cached_property
    def table(self) -> bytes:
        return zlib.decompress(self.sources) if self.deflated else self.sources

    def source(self, partition: int) -> str:
        return self.nodes[unpack_indices(self.table)[partition]]


class Homes(Struct, frozen=True, dict=True):
    """The nodes that hold results, their files and kept snapshots for good: `protocol.homes`."""

    serial: int = 0  # It changes with the pairs, and with the keepers.
    pairs: tuple[tuple[str, str], ...] = ()
    stripe: int = 1  # So many consecutive results have the same pair.
    former: tuple[str, ...] = ()  # They were homes once, and may still have copies.
    filling: int | None = None  # After a change: until the homes have all up to this step.

    @functools.cached_property
    def nodes(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(name for pair in self.pairs for name in pair))


class Extent(Struct, frozen=True, array_like=True):
    """The last snapshot and the last result of an attempt that the run knows of, or -1."""

    generation: int
    saved: int
    published: int


class Plan(Struct, frozen=True, dict=True):
    """The large part of a record. It travels only when its serial changes."""

    serial: int = 0
    members: tuple[Member, ...] = ()  # Every node that the record names, as last seen.
    crew: tuple[str, ...] = ()  # The nodes whose cores work for the run.
    layouts: tuple[Layout, ...] = ()  # Oldest first.
    restores: tuple[Restore, ...] = ()
    away: tuple[str, ...] = ()  # Faults took them from the crew, and their seats are kept.
    homes: Homes = Homes()
    past: tuple[Extent, ...] = ()  # The attempts that have ended. See `protocol.lineage`.
    topology: Topology = Topology()
    heirs: tuple[str, ...] = ()  # They took copies off draining nodes, outside of any layout.
    arbiter: str = ""  # Until there is a layout: it votes beside the keepers.
    # They have left the crew, and finish the tasks that were shipped to them. With the revision
    # that told them so, and the last step to which such a task can belong.
    finishing: dict[str, tuple[int, int]] = {}
    vacated: tuple[str, ...] = ()  # Drained holders whose copies have all reached other nodes.
    owed: tuple[str, ...] = ()  # They have been away from a gang, and have yet to get ranks again.
    excused: tuple[str, ...] = ()  # Drained from the crew before any layout. They keep their seats.
    # The keepers and homes that the last recoveries lost, until their copies are made again. Each
    # has the incarnation of the process that had them, or 0 if that has ended.
    lost: dict[str, int] = {}

    @functools.cached_property
    def member(self) -> dict[str, Member]:
        return {member.name: member for member in self.members}

    @functools.cached_property
    def owners(self) -> frozenset[str]:
        return frozenset(name for layout in self.layouts for name in layout.nodes)

    @functools.cached_property
    def workers(self) -> frozenset[str]:
        """The nodes that run the program."""
        return self.owners.union(self.crew, self.finishing)

    @functools.cached_property
    def holders(self) -> frozenset[str]:
        """The nodes that the run cannot lose without a recovery."""
        sources = (restore.nodes for restore in self.restores)
        placed = (layout.voters - {layout.reserve} for layout in self.layouts)
        return self.owners.union(*placed, *sources, self.heirs)

    @functools.cached_property
    def voters(self) -> frozenset[str]:
        """The nodes that a recovery asks whether the run has gone on since."""
        return self.holders.union(*(layout.voters for layout in self.layouts))

    def layout(self, step: int) -> Layout:
        for layout in reversed(self.layouts):
            if layout.first_step <= step:
                return layout
        return self.layouts[0]

    def placement(self, step: int) -> Layout:
        """The layout whose owners compute a step. `layout` gives its holders."""
        for layout in reversed(self.layouts):
            if layout.first_step - layout.early_steps <= step:
                return layout
        return self.layouts[0]

    def restore(self, kind: Kind, step: int) -> Restore | None:
        return next((r for r in self.restores if r.kind == kind and r.step == step), None)
