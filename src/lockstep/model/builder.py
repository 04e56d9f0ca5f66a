"""Records the calls of one unfolding as a graph of numbered slots."""

import pickle
from collections.abc import Callable, Iterable, Sequence, Set
from typing import TYPE_CHECKING, Any, NoReturn

import xxhash

from lockstep.errors import ProgramError
from lockstep.model import bundled, pickling, urgency
from lockstep.protocol.graph import Export, Graph, Imports, Task, View

ELSEWHERE = -1
"""The slot of a block that exists on partition 0 only."""

COUNT = "\0"
"""In a label, it stands for the count of all collective calls, which is known only at the end."""

TASKS_MAX = 1_000_000
_UNKNOWN = object()
_NO_VALUE = (
    "a block stands for a value that comes later: compute with it in a @lockstep.task "
    "(only blocks from previous() and snapshot() have .value)"
)

active: "Builder | None" = None


class Block:
    """A value that will exist: pass it to tasks, which receive the value itself."""

    __slots__ = ("_builder", "_load", "_turn", "_value", "depth", "recipe", "reduced", "slot")

    def __init__(
        self,
        builder: "Builder",
        slot: int,
        reduced: bool = False,
        load: Callable[[], Any] | None = None,
    ) -> None:
        self._builder = builder
        self._load = load
        self._turn = builder.turn  # The slots of a loop's body mean nothing outside it.
        self._value: Any = _UNKNOWN
        self.slot = slot
        self.depth = 0  # Of the tasks that read it: see `Task.depth`.
        self.reduced = reduced  # It derives from reductions alone, so it is the same everywhere.
        self.recipe = b""  # Then a digest of the calls that made it, whose arguments may differ.

    @property
    def value(self) -> Any:
        """The data of a block from `previous` or `snapshot`, so that it can shape the graph."""
        if self._load is None:
            self._refuse()
        if self._value is _UNKNOWN:
            self._value = self._load()
        return self._value

    def _was_read(self) -> bool:
        return self._value is not _UNKNOWN

    def split(self, count: int) -> list["Block"]:
        """Cuts an array along its first axis into nearly equal blocks, without a copy."""
        if count < 1:
            raise ProgramError(f"a block splits into at least one part, not {count}")
        if count == 1:
            return [self]
        return [self._builder.view(self, index, count) for index in range(count)]

    def _refuse(self, *_: object, **__: object) -> NoReturn:
        raise ProgramError(_NO_VALUE)

    __bool__ = __len__ = __getitem__ = __setitem__ = __float__ = __int__ = __array__ = _refuse
    __add__ = __sub__ = __mul__ = __truediv__ = __pow__ = __neg__ = __abs__ = _refuse
    __radd__ = __rsub__ = __rmul__ = __rtruediv__ = __lt__ = __le__ = __gt__ = __ge__ = _refuse

    def __eq__(self, other: object) -> bool:
        return self is other if isinstance(other, Block) else self._refuse()

    __hash__ = object.__hash__

    def __iter__(self) -> NoReturn:
        raise ProgramError(
            "one block cannot be unpacked: a task that returns several values says so, "
            "as in @lockstep.task(outputs=2)"
        )

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> NoReturn:
            raise AttributeError(f"there is no .{name}, because {_NO_VALUE}")

    def __reduce__(self) -> tuple[Any, ...]:
        return _input, (current().use(self),)


class Turn:
    """Stands for the iteration number inside `repeat`. A task receives the number."""

    def __reduce__(self) -> tuple[Any, ...]:
        if self is not current().turn:
            raise ProgramError("the turn of repeat() exists only in its body")
        return _turn, ()

    def _refuse(self, *_: object) -> NoReturn:
        raise ProgramError("the body of repeat() is declared once: pass its turn to a task")

    __bool__ = __index__ = __add__ = __radd__ = __sub__ = __mul__ = __rmul__ = __mod__ = _refuse
    __lt__ = __le__ = __gt__ = __ge__ = _refuse

    def __eq__(self, other: object) -> bool:
        self._refuse()

    __hash__ = object.__hash__

    def __repr__(self) -> str:
        return "turn"


class _Inputs(list[Any]):
    """The values of the call that is being unpickled. It is called for each, at C's speed."""

    __call__ = list.__getitem__
    turn: Any = 0

    def __reduce__(self) -> str:
        return "_input"


_input = _Inputs()

references: set[type] = {Block, Turn, _Inputs}
"""What a call names, and does not hold a copy of."""


def _turn() -> Any:
    return _input.turn


def open_call(call: bytes, inputs: Sequence[Any], turn: Any) -> Any:
    """The function, arguments and output count of a call, with values in place of blocks."""
    _input[:], _input.turn = inputs, turn
    try:
        return pickle.loads(call)
    finally:
        _input.clear()


def current() -> "Builder":
    if active is None:
        raise ProgramError("blocks and options() are for use while a step unfolds")
    return active


def address_of(label: str, source: int) -> int:
    """The number under which a block travels between partitions."""
    return (xxhash.xxh3_64_intdigest(label.encode()) >> 3) + source


class Builder:
    def __init__(self, is_bundled: bool = False) -> None:
        self.graph = Graph(is_bundled=is_bundled)
        self.rank = 0
        self.turn: Turn | None = None  # While the body of a loop is being declared.
        self._tasks = 0  # With every turn of a loop.
        self.busy = False  # A task has the present rank.
        self._used: list[Block] = []
        self._groups: dict[tuple[int, ...], int] = {}
        self.collectives = 0
        self._exported: dict[str, tuple[Export, int]] = {}  # With the source.
        self._imported: list[Imports] = []

    def blocks(self, count: int, reduced: bool = False) -> list[Block]:
        first = self.graph.slots
        self.graph.slots += count
        return [Block(self, slot, reduced) for slot in range(first, first + count)]

    def known(self, load: Callable[[], Any]) -> Block:
        return Block(self, self.blocks(1)[0].slot, load=load)

    def elsewhere(self) -> Block:
        return Block(self, ELSEWHERE, reduced=True)

    def own(self, block: Block) -> Block:
        if block._builder is not self:
            raise ProgramError("a block belongs to one step and partition: save or carry it")
        if block._turn is not None and block._turn is not self.turn:
            raise ProgramError(
                "a block that was made in the body of repeat() is used outside it: "
                "make it part of the state, and use what repeat() returns"
            )
        return block

    def use(self, block: Block) -> int:
        self._used.append(self.own(block))
        return len(self._used) - 1

    def blocks_in(self, value: Any) -> list[Block]:
        self._used = []
        pickling.dumps(value, references)
        return self._used

    def call(
        self,
        name: str,
        function: Callable[..., Any],
        args: Sequence[Any],
        kwargs: dict[str, Any] | None = None,
        outputs: int | None = None,
        after: Iterable[Block] = (),
        wide: bool = False,
    ) -> list[Block]:
        """Declares a task. With `outputs`, it returns a sequence of that many values."""
        self._used = []
        call = pickling.dumps((function, args, kwargs or {}, outputs), references)
        inputs = [block.slot for block in self._used]
        waits = [self.own(block) for block in after]
        controls = [block.slot for block in waits]
        count = outputs or 1
        if ELSEWHERE in inputs or ELSEWHERE in controls:
            return [self.elsewhere() for _ in range(count)]
        blocks = self.blocks(count, bool(inputs) and all(each.reduced for each in self._used))
        self.count(1)
        task = Task(name, call, inputs, blocks[0].slot, count, self.rank, controls, wide=wide)
        code = getattr(function, "function", function)  # Of a `lockstep.task`.
        task.is_bundled = self.graph.is_bundled and bundled.is_bundled(code)
        task.depth = max((block.depth for block in self._used), default=0)
        for block in blocks:
            block.depth = task.depth + 1
            if block.reduced:
                made = [call, *(each.recipe for each in self._used)]
                block.recipe = xxhash.xxh3_128_digest(b"".join(made), block.slot - task.output)
        self.graph.tasks.append(task)
        self.busy = True
        return blocks

    def count(self, tasks: int) -> None:
        self._tasks += tasks
        if self._tasks > TASKS_MAX:
            raise ProgramError(f"a partition has at most {TASKS_MAX:,} tasks in one step")

    def view(self, parent: Block, index: int, count: int) -> Block:
        if self.own(parent).slot == ELSEWHERE:
            return parent
        [block] = self.blocks(1, parent.reduced)
        block.depth = parent.depth
        if block.reduced:
            block.recipe = xxhash.xxh3_128_digest(b"%b %d %d" % (parent.recipe, index, count))
        self.graph.views.append(View(block.slot, parent.slot, index, count))
        return block

    def here(self, value: Any) -> Block:
        """A block of this partition for any value, such as a constant or a list of blocks."""
        block = self.own(value) if isinstance(value, Block) else self.copy(value)
        if block.slot == ELSEWHERE:
            raise ProgramError(
                "the result of reduce() or gather() can only be published or carried; "
                "allreduce() or broadcast() gives it to every partition"
            )
        return block

    def copy(self, value: Any) -> Block:
        return self.call("copy", _same, (value,))[0]

    def export(self, label: str, block: Block, source: int, targets: Sequence[int]) -> None:
        if label in self._exported:
            raise ProgramError(f"{label.replace(COUNT, '')} is given out twice in one step")
        self._exported[label] = (given := Export(block.slot, 0, self._group(targets)), source)
        self.graph.exports.append(given)

    def take(self, label: str, sources: Sequence[int]) -> list[Block]:
        self.rank, self.busy = self.rank + self.busy, False
        self._imported.append(taken := Imports(self.graph.slots, 0, self._group(sources), label))
        self.graph.imports.append(taken)
        return self.blocks(len(sources))

    def _address(self) -> None:
        """With the count in their labels, partitions that differ in their calls never pair up."""
        count = f" of {self.collectives}"
        for label, (given, source) in self._exported.items():
            given.address = address_of(label.replace(COUNT, count), source)
        for taken in self._imported:
            taken.label = taken.label.replace(COUNT, count)
            taken.address = address_of(taken.label, 0)

    def _group(self, partitions: Sequence[int]) -> int:
        index = self._groups.setdefault(tuple(partitions), len(self._groups))
        if index == len(self.graph.groups):
            self.graph.groups.append(list(partitions))
        return index

    def finish(self) -> Graph:
        """Marks the tasks that other partitions wait for, and the outputs that go to disk."""
        graph = self.graph
        self._used = []  # Or a cycle would keep the piece's arrays beyond the unfolding.
        self._address()
        urgency.mark(graph)
        stored = {*graph.kept.values(), graph.result}
        _mark_hashed(graph.tasks, stored)
        for loop in graph.loops:
            ends = {end for slot, end in enumerate(loop.ends, loop.finals) if slot in stored}
            _mark_hashed(loop.body.tasks, ends)
        return graph


def _mark_hashed(tasks: list[Task], stored: Set[int | None]) -> None:
    for task in tasks:
        slots = range(task.output, task.output + task.outputs)
        if not stored.isdisjoint(slots):
            task.hashed = [slot - task.output for slot in slots if slot in stored]


def _same(value: Any) -> Any:
    return value
