"""Replays a loop body that was declared once, by renumbering its slots."""

from collections.abc import Callable
from typing import Any

from msgspec import structs

from lockstep.errors import ProgramError
from lockstep.model.builder import Block, Builder, Turn
from lockstep.protocol.graph import Export, Imports, View

_TURN_STRIDE = 0x1E3779B97F4A7C15  # Spreads the turns' addresses far apart.
_SALT_MASK = (1 << 61) - 1


def repeat(builder: Builder, times: int, body: Callable[[Any, Any], Any], state: Any) -> Any:
    if times < 0:
        raise ProgramError(f"repeat() needs a count of 0 or more, not {times}")
    if times == 0:
        return state
    graph = builder.graph
    initial = [builder.here(each) for each in _members(state)]
    base, rank = graph.slots, builder.rank
    marks = [len(each) for each in (graph.tasks, graph.views, graph.imports, graph.exports)]

    # The body sees stand-ins for its state, so that they differ from blocks that it closes over.
    stand_ins = builder.blocks(len(initial))
    returned = body(_shaped(state, stand_ins), Turn())
    if returned is None and state is not None:
        raise ProgramError("the body of repeat() must return the next state, not None")
    ends = [builder.here(each) for each in _members(returned)]
    if len(ends) != len(initial):
        raise ProgramError(f"the body of repeat() took {len(initial)} blocks and gave {len(ends)}")

    tasks, views = _cut(graph.tasks, marks[0]), _cut(graph.views, marks[1])
    imports, exports = _cut(graph.imports, marks[2]), _cut(graph.exports, marks[3])
    width, ranks = graph.slots - base, builder.rank - rank
    now = list(range(graph.slots))  # Where each slot of the template lies in this turn.
    carried = [block.slot for block in initial]
    for turn in range(times):
        shift, salt = turn * width, turn * _TURN_STRIDE & _SALT_MASK
        now[base:] = [*carried, *range(base + shift + len(carried), base + shift + width)]
        for task in tasks:
            builder.add(
                structs.replace(
                    task,
                    inputs=[now[slot] for slot in task.inputs],
                    after=[now[slot] for slot in task.after],
                    output=task.output + shift,
                    rank=task.rank + turn * ranks,
                    turn=turn,
                )
            )
        graph.views += [View(v.slot + shift, now[v.parent], v.index, v.count) for v in views]
        graph.exports += [Export(now[e.slot], e.address + salt, e.targets) for e in exports]
        graph.imports += [
            Imports(i.slot + shift, i.address + salt, i.sources, i.label) for i in imports
        ]
        carried = [now[block.slot] for block in ends]
    graph.slots, builder.rank = base + times * width, rank + times * ranks
    finals = [Block(builder, slot, end.reduced) for slot, end in zip(carried, ends, strict=True)]
    return _shaped(state, finals)


def _members(state: Any) -> list[Any]:
    return list(state) if isinstance(state, tuple | list) else [state]


def _shaped(like: Any, blocks: list[Block]) -> Any:
    if isinstance(like, tuple):
        return tuple(blocks)
    return blocks if isinstance(like, list) else blocks[0]


def _cut(items: list[Any], start: int) -> list[Any]:
    tail = items[start:]
    del items[start:]
    return tail
