"""What a program's functions are handed: one step of one partition, to declare tasks on."""

import functools
import itertools
from collections import Counter
from collections.abc import Callable, Hashable, Mapping, Sequence
from numbers import Integral
from typing import Any, TypeVar

import numpy as np

from lockstep.errors import ProgramError
from lockstep.model import loop, storing
from lockstep.model.builder import COUNT, ELSEWHERE, Block, Builder, Turn
from lockstep.protocol.gang import HIDDEN
from lockstep.protocol.graph import COUNTER, DIGEST, REUSES_MAX, UNLISTED, Validity, rows_at_most
from lockstep.protocol.steering import Settings

FAN_IN = 8
"""Children of a node in a reduction tree. It fixes the order of sums, so it never changes."""

SUM_ROOTS = 32
"""So many partitions may all send each other their sums, which saves a hop. It never changes."""

State = TypeVar("State")
Answer = TypeVar("Answer")
Piece = Mapping[str, Callable[[], Any]]


class Step:
    """What the simulation and the analysis have in common.

    Exchanges, reductions, broadcasts and `repeat` pair up by the order of the calls, so every
    partition makes the same ones in the same order. In `start`, `number` is -1.
    """

    def __init__(
        self,
        builder: Builder,
        number: int,
        partition: int,
        partitions: int,
        neighbours: Sequence[int],
        piece: Piece,
        cores: int,
        steps: int,
    ) -> None:
        self._number = number
        self.partition = partition
        self.partitions = partitions
        self.cores = cores
        """Of the nodes that compute this step. It may shape the graph, but no result."""
        self.neighbours = tuple(neighbours)
        piece = {name: load for name, load in piece.items() if not name.startswith(HIDDEN)}
        marks = {name for name in piece if name.startswith(UNLISTED)}
        self.unlisted = tuple(sorted(mark.removeprefix(UNLISTED) for mark in marks))
        """The blocks that were saved with `listed=False`."""
        self.names = tuple(sorted(piece.keys() - {*marks, *self.unlisted}))
        """What this partition's piece holds: the names for `previous` or `snapshot`."""
        self._builder = builder
        self._given = {name: builder.known(load) for name, load in sorted(piece.items())}
        builder.graph.given = {name: block.slot for name, block in self._given.items()}
        self._piece = piece
        self._measured: set[str] = set()
        self._scope = ""
        self._knows_number = False
        self._tried: int | None = None  # The later step on which a question is being tried.
        self._alike: Sequence[int] = range(number + 1, min(number + 1 + REUSES_MAX, steps))
        """The later steps that have given the same answers to `when`."""
        # Made now, since a slot that is made in the body of a loop is the body's.
        self._nodes = dict(zip((COUNTER, DIGEST), builder.blocks(2, reduced=True), strict=True))

    @property
    def number(self) -> int:
        """A function that reads it is called for every step. See `counter` and `when`."""
        self._knows_number = True
        return self._number

    @property
    def counter(self) -> Block:
        """The step's number, for tasks. Unlike `number`, it leaves the graph fit for reuse."""
        return self._from_node(COUNTER)

    def when(self, question: Callable[[int], Answer]) -> Answer:
        """`question(step.number)`. The graph may serve later steps that give an equal answer."""
        if self._tried is not None:  # It is part of another question.
            return question(self._tried)
        answer = question(self._number)
        if not self._knows_number:  # At once, for a question's variables may change, as in a loop.
            self._alike = [each for each in self._alike if self._gives(question, each, answer)]
        return answer

    def rows_at_most(self, name: str) -> int:
        """The length of an array of the piece, rounded up to a power of two, or 0.

        Unlike its `.value`, that leaves the graph fit for reuse.
        """
        block = self._from_piece(name, self._number - isinstance(self, SimulationStep))
        value = self._piece[name]()
        if type(value) is np.ndarray and value.flags.c_contiguous and value.dtype.isbuiltin == 1:
            self._measured.add(name)
        if (
            name not in self._measured or value.dtype.hasobject
        ):  # The node sees no rows in a pickle.
            value = block.value
        return rows_at_most(len(value))

    def exchange(
        self, block: Any, *, to: Sequence[int] | None = None, sources: Sequence[int] | None = None
    ) -> list[Block]:
        """Gives a block to every neighbour, and returns theirs in the order of `neighbours`.

        `to` and `sources` narrow it to some partitions, such as those on one side and the other.
        """
        label = self._next_label("exchange")
        to, sources = (
            self.neighbours if each is None else [*map(self._checked, each)]
            for each in (to, sources)
        )
        self._give(label, block, to)
        return self._builder.take(label, sources)

    def exchange_each(
        self, blocks: Sequence[Any], *, among: Sequence[int] | None = None
    ) -> list[Block]:
        """Like `exchange`, with a block of its own for each place in `neighbours`, or in `among`.

        Where one partition fills several places, what goes out to the left comes in from the right.
        """
        partners = self.neighbours if among is None else [*map(self._checked, among)]
        if len(blocks) != len(partners):
            those = "the program's `neighbours`" if among is None else "`among`"
            raise ProgramError(
                f"exchange_each() needs a block for each of {those}: "
                f"{len(partners)}, not {len(blocks)}"
            )
        label, places = self._next_label("exchange_each"), Counter[int]()
        for block, partner in zip(blocks, partners, strict=True):
            self._give(f"{label}, {places[partner]} for {partner}", block, [partner])
            places[partner] += 1
        labels = []
        for partner in partners:
            places[partner] -= 1
            labels.append((f"{label}, {places[partner]} for {self.partition}", partner))
        received = []
        for mine, alike in itertools.groupby(labels, key=lambda each: each[0]):
            received += self._builder.take(mine, [partner for _, partner in alike])
        return received

    def share(self, key: Hashable, block: Any) -> None:
        """Lets every neighbour `read` a block during this step."""
        self._give(self._label(key), block, self.neighbours)

    def read(self, key: Hashable, neighbour: int) -> Block:
        """The block that a neighbour shares under `key`."""
        if neighbour not in self.neighbours:
            raise ProgramError(
                f"partition {self.partition} reads {key!r} from {neighbour}, "
                f"which is not among its neighbours {list(self.neighbours)}"
            )
        return self._builder.take(self._label(key), [int(neighbour)])[0]

    def send(self, key: Hashable, block: Any, to: int) -> None:
        """Gives a block to one partition, which need not be a neighbour."""
        to = self._checked(to)
        self._give(f"{self._label(key)} for partition {to}", block, [to])

    def receive(self, key: Hashable, source: int) -> Block:
        """The block that `source` sends to this partition under `key`."""
        label = f"{self._label(key)} for partition {self.partition}"
        return self._builder.take(label, [self._checked(source)])[0]

    def reduce(self, combine: Callable[[Any, Any], Any], block: Any) -> Block:
        """Combines one block of each partition, in a tree whose order is always the same.

        `combine(earlier, later)` returns a new value. The result, and what tasks make of it,
        exists once, on partition 0: it can be published, carried or broadcast.
        """
        return self._reduce(self._next_label(_named("reduce", combine)), combine, block)

    def gather(self, block: Any) -> Block:
        """The list of every partition's block, in order. It is used like a result of `reduce`."""
        return self._reduce(self._next_label("gather"), _concatenate, [block])

    def allreduce(self, combine: Callable[[Any, Any], Any], block: Any) -> Block:
        """Like `reduce`, but every partition gets the result."""
        return self._allreduce(self._next_label(_named("allreduce", combine)), combine, block)

    def allsum(self, blocks: Sequence[Any]) -> Block:
        """Gives every partition the sum of all partitions' blocks: floats, or arrays of one shape.

        The order depends on the partitions' numbers alone. Small sums take no core's time.
        """
        if isinstance(blocks, Block):
            raise ProgramError("allsum() takes a list of blocks, even of one")
        builder, label, stride = self._builder, self._next_label("allsum"), 1
        while stride * SUM_ROOTS < self.partitions:
            stride *= FAN_IN
        root = self.partition - self.partition % stride
        parent, families = _tree(self.partition - root, min(stride, self.partitions - root))
        children = [[root + child for child in family] for family in families]
        parts = [*map(builder.here, blocks)]
        for family in children:
            parts += builder.take(label, family)
        own = parts[0] if len(parts) == 1 else self._add_up(_add_some, parts)
        if parent is None:
            roots = range(0, self.partitions, stride)
            self._give(label, own, roots)
            total = self._add_up(_add_up, builder.take(label, roots))
        else:
            self._give(label, own, [root + parent])
            [total] = builder.take(f"the result of {label}", [root + parent])
        if children:
            self._give(f"the result of {label}", total, [*itertools.chain(*children)])
        return Block(builder, total.slot, reduced=True)

    def broadcast(self, block: Any) -> Block:
        """Gives partition 0's block to all, such as what a task has made of a `reduce`."""
        return self._broadcast(self._next_label("broadcast"), block)

    def repeat(self, times: int, body: Callable[[State, Any], State], state: State) -> State:
        """Runs `state = body(state, turn)` `times` times, but calls `body` only once.

        The state is a block, or a tuple or list of blocks. Tasks that are given `turn` receive
        the iteration's number.
        """
        self._outside_repeat("repeat")
        self._scope = f" in {self._next_label('repeat')}"
        try:
            final: State = loop.repeat(self._builder, times, body, state)
        finally:
            self._scope = ""
        return final

    def _gives(self, question: Callable[[int], Any], number: int, answer: Any) -> bool:
        self._tried = number
        try:
            return bool(question(number) == answer)
        except Exception:  # That step is then declared, and fails by itself if it must.
            return False
        finally:
            self._tried = None

    def _reduce(self, label: str, combine: Callable[[Any, Any], Any], block: Any) -> Block:
        builder = self._builder
        parent, families = _tree(self.partition, self.partitions)
        name = _named("reduce", combine)
        total = builder.here(block)
        for family in families:
            [total] = builder.call(name, _fold, (combine, total, builder.take(label, family)))
        if parent is None:
            return Block(builder, total.slot, reduced=True)
        self._give(label, total, [parent])
        return builder.elsewhere()

    def _allreduce(self, label: str, combine: Callable[[Any, Any], Any], block: Any) -> Block:
        return self._broadcast(f"the result of {label}", self._reduce(label, combine, block))

    def _broadcast(self, label: str, block: Any) -> Block:
        builder = self._builder
        parent, families = _tree(self.partition, self.partitions)
        total = builder.here(block) if parent is None else builder.take(label, [parent])[0]
        if families:
            self._give(label, total, [child for family in families for child in family])
        return Block(builder, total.slot, reduced=True)

    def _add_up(self, add: Callable[..., Any], parts: list[Block]) -> Block:
        [total] = self._builder.call("allsum", add, parts)
        task = self._builder.graph.tasks[-1]
        task.builtin = task.sums = True
        return total

    def _give(self, label: str, block: Any, targets: Sequence[int]) -> None:
        self._builder.export(label, self._builder.here(block), self.partition, targets)

    def _from_node(self, name: str) -> Block:
        self._builder.graph.given[name] = self._nodes[name].slot
        return self._nodes[name]

    def _validity(self) -> Validity | None:
        if self._knows_number:
            return None
        bits = sum(1 << (each - self._number - 1) for each in self._alike)
        read = [name for name, block in self._given.items() if block._was_read()]
        return Validity(bits, read, sorted(self._measured))

    def _from_piece(self, name: str, step: int) -> Block:
        if name not in self._given:
            saver = f"simulate() of step {step}" if step >= 0 else "the program's start()"
            others = f", only {', '.join(map(repr, self.names))}" if self.names else ""
            raise ProgramError(f"{saver} saved no block {name!r}{others}")
        return self._given[name]

    def _keep(self, verb: str, name: str, block: Any) -> None:
        self._outside_repeat(verb)
        kept = self._builder.graph.kept
        if not isinstance(name, str):
            raise ProgramError(f"{verb}() takes a name first, not {type(name).__name__}")
        if name in kept:
            raise ProgramError(f"{verb}() is called twice for {name!r}")
        kept[str(name)] = self._builder.here(block).slot

    def _outside_repeat(self, verb: str) -> None:
        if self._scope:
            raise ProgramError(f"{verb}() cannot be called in the body of repeat()")

    def _next_label(self, verb: str) -> str:
        self._builder.collectives += 1
        return f"{verb} (collective call {self._builder.collectives}{COUNT})"

    def _label(self, key: Hashable) -> str:
        return f"{_plain(key)!r}{self._scope}"

    def _checked(self, partition: int) -> int:
        if not 0 <= partition < self.partitions:
            raise ProgramError(f"there is no partition {partition} among {self.partitions}")
        return int(partition)


class SimulationStep(Step):
    def previous(self, name: str) -> Block:
        """A block that this partition saved in the step before, or in `start`."""
        return self._from_piece(name, self._number - 1)

    def save(self, name: str, block: Any, *, listed: bool = True) -> None:
        """Adds a block to this partition's piece of the snapshot: the whole restart state.

        A library's own block is not `listed` in `names`, and so stays until it is replaced.
        """
        self._keep("save", name, block)
        if not listed:
            self._keep("save", UNLISTED + name, self._given.get(UNLISTED + name))

    def _drop_unlisted(self, *names: str) -> None:
        """For the bundled libraries: these blocks do not stay."""
        self.unlisted = tuple(each for each in self.unlisted if each not in names)

    def _hand_on_unlisted(self) -> None:
        for name in self.unlisted:
            if name not in self._builder.graph.kept:
                self.save(name, self.previous(name), listed=False)


class AnalysisStep(Step):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.steering = Settings()
        """The settings that `lockstep steer` has changed, as they hold for this step."""
        self._published: list[tuple[str | None, Block]] = []
        self._to_compare: list[tuple[str | None, bytes, Block]] = []  # See `tally`.
        self._carried: dict[str, Block] = {}
        self._carrying: set[str] = set()  # Also the names that only partition 0 keeps.
        self._stored: dict[str, Block] | None = None  # Until the first call of `store`.

    def snapshot(self, name: str) -> Block:
        """A block that this partition saved in this step."""
        return self._from_piece(name, self._number)

    def carried(self, name: str) -> Block:
        """What this partition's analysis of the step before carried; `None` if it did not."""
        self._outside_repeat("carried")
        if name not in self._carried:
            [self._carried[name]] = self._builder.blocks(1)
            self._builder.graph.carried[str(name)] = self._carried[name].slot
        return self._carried[name]

    def carry(self, name: str, block: Any) -> None:
        """Keeps a block for this partition's analysis of the next step."""
        block = block if isinstance(block, Block) else self._builder.copy(block)
        if block.slot != ELSEWHERE:
            self._keep("carry", name, block)
        self._carrying.add(name)

    def store(self, block: Any) -> Block:
        """Leaves bytes with this partition, and returns a small `Stored` that stands for them.

        A `File` made of those may have any size, since they pass through no other partition. A list
        gives a list. In a step in which one partition calls it, all do, at least once.
        """
        self._outside_repeat("store")
        builder, self._stored = self._builder, self._stored or {}
        arguments = (self.counter, self.partition, name := str(len(self._stored)), block)
        laid_out, stored = builder.call("store", storing.lay_out, arguments, outputs=2)
        if laid_out.slot != ELSEWHERE:
            builder.graph.tasks[-1].builtin = True
            self._stored[name] = laid_out
        return stored

    def publish(self, name: str, block: Any) -> None:
        """Makes a value of the whole step part of its result.

        Numbers, text, lists, dicts and arrays go into results.jsonl. An array of uint8 with the
        shape (height, width, 3 or 4) becomes a PNG frame, and `bytes` or a `File` a file.
        A value that is not a block is taken from partition 0.
        """
        if not isinstance(name, str):
            raise ProgramError(f"publish() takes a name first, not {type(name).__name__}")
        self._publish(name, block)

    def publish_all(self, block: Any) -> None:
        """Publishes each entry of a block that is a dict."""
        self._publish(None, block)

    def _publish(self, name: str | None, block: Any) -> None:
        self._outside_repeat("publish")
        builder = self._builder
        inside = [each for each in builder.blocks_in(block) if each.slot != ELSEWHERE]
        if self.partition and not all(each.reduced for each in inside):
            raise of_one_partition(name)
        made = (each for each in inside if each.recipe)
        self._to_compare += [(name, each.recipe, each) for each in made if self.partitions > 1]
        if self.partition == 0:
            if not isinstance(block, Block):
                block = builder.copy(block)  # Now, since the caller may go on to change it.
                builder.graph.tasks[-1].builtin = True
            self._published.append((name, block))


def of_one_partition(name: str | None) -> ProgramError:
    call = "publish_all()" if name is None else f"publish({name!r})"
    return ProgramError(
        f"{call} is given a block of one partition; "
        "combine all partitions' blocks with reduce() or gather() first"
    )


def _tree(partition: int, partitions: int) -> tuple[int | None, list[range]]:
    """A partition's parent in the reduction tree, and its children level by level."""
    families = []
    stride = 1
    while stride < partitions and partition % (stride * FAN_IN) == 0:
        family = range(partition + stride, min(partitions, partition + stride * FAN_IN), stride)
        families += [family] if family else []
        stride *= FAN_IN
    return (partition - partition % (stride * FAN_IN) if partition else None), families


def _named(verb: str, combine: Callable[[Any, Any], Any]) -> str:
    return f"{verb} {getattr(combine, '__name__', '')}".strip()


def _fold(combine: Callable[[Any, Any], Any], first: Any, rest: list[Any]) -> Any:
    return functools.reduce(combine, rest, first)


def _add_up(*parts: Any) -> Any:
    total = _add_some(*parts)
    return 0.0 if total is ... else total


def _add_some(*parts: Any) -> Any:
    """The board's `sums.pxi` gives the same. `...` stands for partitions without blocks."""
    if any(each is None for each in parts):
        raise ProgramError("allsum() is given None: does a task lack its `return`?")
    arrays = [np.asarray(each) for each in parts if each is not ...]
    for each in arrays:
        if each.dtype.kind not in "biuf":
            raise ProgramError(f"allsum() adds real numbers, not values of type {each.dtype}")
        if each.shape != arrays[0].shape:
            shapes = f"{arrays[0].shape} and {each.shape}"
            raise ProgramError(f"allsum() adds blocks of one shape, not of {shapes}")
    if not arrays:
        return ...
    with np.errstate(all="ignore"):
        total = functools.reduce(np.add, (each.astype(float, order="C") for each in arrays))
    return total if total.ndim else float(total)


def _concatenate(earlier: list[Any], later: list[Any]) -> list[Any]:
    return earlier + later


def _plain(key: Hashable) -> Hashable:
    """Spells equal keys the same way: NumPy's integers print unlike Python's."""
    if isinstance(key, tuple):
        return tuple(_plain(each) for each in key)
    if isinstance(key, Integral):
        return int(key)
    if not isinstance(key, str | Turn):
        raise ProgramError(f"a key is text, an integer or a tuple of those, not {key!r}")
    return str(key)
