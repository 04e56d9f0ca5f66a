"""Puts the graphs of one program's step on the board, and says in what order their tasks run."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping

from lockstep.board import Board, Mailbox, Posting
from lockstep.protocol.graph import NOTHING, Blob, Graph, Side, Task

Route = tuple[Side, int, tuple[str, ...]]
"""The program, step and other nodes that a block is for."""


def order_of(task: Task, tail: int) -> int:
    """Within a step: what a neighbour awaits, then early rounds. Unfoldings go before any."""
    return (1 if task.urgent or task.builtin else 2) << 61 | task.rank << 39 | tail


def _tail_of(graph: Graph, partition: int, border: bool) -> int:
    """Then hot partitions, and those that another node waits for."""
    weight = len(graph.tasks).bit_length()  # Coarse, so that only a hot one stands out.
    return (31 - weight) << 34 | (not border) << 33 | partition


class Part:
    """One partition's graph, from its unfolding until its last task ends."""

    def __init__(self, flow: "Flow", partition: int, graph: Graph) -> None:
        self.flow = flow
        self.partition = partition
        self.graph = graph
        self.counts = Counter([task.name for task in graph.tasks])
        where = (flow.side, flow.step, partition)
        self.posting = Posting(flow.board, self, graph, self.counts, *where)

    def carry(self, blobs: Mapping[str, Blob]) -> None:
        """Hands an analysis what the step before kept. It ends only after that, in any case."""
        carried = self.graph.carried
        self.posting.conclude({slot: blobs.get(name, NOTHING) for name, slot in carried.items()})

    def close(self) -> tuple[dict[str, Blob], Blob | None] | None:
        """What it has kept, and its result. None if the board is broken."""
        del self.flow.parts[self.partition]
        if (blobs := self.posting.close()) is None:
            return None
        kept, result = self.graph.kept, self.graph.result
        return {name: blobs[at] for name, at in kept.items()}, (
            None if result is None else blobs[result]
        )

    def wait(self) -> str | None:
        """The first block from another partition that one of its tasks waits for."""
        if (blocked := self.posting.blocked()) is None:
            return None
        graph, task = self.graph, self.graph.tasks[blocked[0]]
        parents = {view.slot: view.parent for view in graph.views}
        for slot in map((task.inputs + task.after).__getitem__, blocked[1]):
            while slot in parents:
                slot = parents[slot]
            for each in graph.imports:
                if 0 <= slot - each.slot < len(sources := graph.groups[each.sources]):
                    source = sources[slot - each.slot]
                    return f"task {task.name} waits for {each.label} from partition {source}"
        return None


class Flow:
    """What follows from each call is the board's to tell."""

    def __init__(
        self,
        board: Board,
        side: Side,
        step: int,
        here: str,
        partitions: int,
        owner: Callable[[int], str],
    ) -> None:
        """`partitions` is how many graphs this node will post."""
        self.board = board
        self.side = side
        self.step = step
        self.parts: dict[int, Part] = {}
        self.mailbox = Mailbox(board)
        self._here = here
        self._owner = owner
        self._to_come = partitions
        self._seal_if_whole()

    def post(self, part: Part, piece: Mapping[str, Blob]) -> None:
        graph = part.graph
        groups = {export.targets for export in graph.exports}
        routes = {group: self._route(graph.groups[group]) for group in groups}
        tail = _tail_of(graph, part.partition, any(route for _, route in routes.values()))
        self.parts[part.partition] = part
        part.posting.post(
            self.mailbox, [order_of(task, tail) for task in graph.tasks], routes, piece
        )
        self._to_come -= 1
        self._seal_if_whole()
        if self.side is Side.SIMULATION:
            part.carry({})

    def waits(self) -> Iterator[str]:
        """Says what waits for what."""
        for partition, part in sorted(self.parts.items()):
            if wait := part.wait():
                yield f"{self.side} step {self.step}, partition {partition}: {wait}"

    def _route(self, partitions: list[int]) -> tuple[bool, Route | None]:
        nodes = {*map(self._owner, partitions)}
        others = tuple(sorted(nodes - {self._here}))
        return self._here in nodes, (self.side, self.step, others) if others else None

    def _seal_if_whole(self) -> None:
        if not self._to_come:
            self.mailbox.seal()
