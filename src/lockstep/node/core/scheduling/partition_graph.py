"""Puts the graphs of one program's step on the board, and says in what order their tasks run."""

from collections.abc import Callable, Iterable, Iterator, Mapping

from lockstep.board import Board, PostedGraph
from lockstep.protocol.graph import (
    COUNTER,
    DIGEST,
    FORM_INTEGER,
    FORM_LITERAL,
    NOTHING,
    Blob,
    Packed,
    Side,
    digest_of,
)
from lockstep.protocol.knots import Waits


def _tail_of(graph: Packed, partition: int, border: bool) -> int:
    """After `order_of`: hot partitions, and then those that another node waits for."""
    weight = sum(graph.counts.values()).bit_length()  # Coarse, so that only a hot one stands out.
    return max(0, 31 - weight) << 34 | (not border) << 33 | partition


class Part:
    """One partition's graph, from its unfolding until its last task ends."""

    def __init__(
        self, flow: "Flow", partition: int, graph: Packed, piece: Mapping[str, Blob]
    ) -> None:
        self.flow = flow
        self.partition = partition
        self.counts = graph.counts
        self.awaited: set[str] = set()
        self._carried, self._kept, self._result = graph.carried, graph.kept, graph.result
        routes = [*map(flow.route, graph.targets)]
        where, tail = (
            (flow.side, flow.step, partition),
            _tail_of(graph, partition, any(nodes for _, nodes in routes)),
        )
        given = {**piece, COUNTER: Blob(FORM_INTEGER + b"%d" % flow.step, -1, 0, 0)}
        self._digest: dict[int, Blob] = {}
        if DIGEST in graph.given:
            digest = FORM_LITERAL + digest_of(flow.step, partition, piece)
            self._digest[graph.given[DIGEST]] = Blob(digest, -1, 0, 0)
        self.posting = PostedGraph(flow.board, self, graph, where, tail, routes, given)
        flow.parts[partition] = self

    def await_next(self, name: str) -> None:
        """Its next task of this name runs on this node, and the agent sees the outputs."""
        self.awaited.add(name)
        self.posting.await_next(name)

    def post(self, words: int) -> tuple[int, bool]:
        """Lets some more of its tasks run. Returns how many words that took, and if it was all."""
        posted, done = self.posting.post(words)
        if done:
            self.flow.count_posted()
            if self.flow.side is Side.SIMULATION:
                self.carry({})
        return posted, done

    def carry(self, blobs: Mapping[str, Blob]) -> None:
        """Hands an analysis what the step before kept. It ends only after that, in any case."""
        self.posting.conclude({at: blobs.get(name, NOTHING) for name, at in self._carried.items()})

    def release_digest(self) -> None:
        """A result needs the digest of every piece, so it waits for this call on every part."""
        if self._digest:
            self.posting.conclude(self._digest)

    def close(self) -> tuple[dict[str, Blob], Blob | None] | None:
        """What it has kept, and its result. None if the board is broken."""
        del self.flow.parts[self.partition]
        if (blobs := self.posting.close()) is None:
            return None
        result = None if self._result is None else blobs[self._result]
        return {name: blobs[at] for name, at in self._kept.items()}, result

    def wait(self) -> str | None:
        """The first block from another partition that one of its tasks waits for."""
        blocked = self.posting.blocked()
        return blocked and "task {} waits for {} from partition {}".format(*blocked)


def waits_on(board: Board, parts: Iterable[Part]) -> Waits:
    graphs = [(part.partition, *part.posting.waits()) for part in parts]
    return Waits(graphs, board.held_givers())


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
        self._here = here
        self._owner = owner
        self._to_come = partitions + 1
        self.count_posted()

    def count_posted(self) -> None:
        self._to_come -= 1
        if not self._to_come:
            self.board.seal(self.side, self.step)

    def route(self, partitions: list[int]) -> tuple[bool, list[str]]:
        """Whether some of them are on this node, and the other nodes that have some."""
        nodes = {*map(self._owner, partitions)}
        return self._here in nodes, sorted(nodes - {self._here})

    def waits(self) -> Iterator[str]:
        """Says what waits for what."""
        for partition, part in sorted(self.parts.items()):
            if wait := part.wait():
                yield f"{self.side} step {self.step}, partition {partition}: {wait}"
