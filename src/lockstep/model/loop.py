"""Records a loop body once, as a small graph of its own that the board replays."""

from collections.abc import Callable
from typing import Any

from lockstep.errors import ProgramError
from lockstep.model.builder import Block, Builder, Turn
from lockstep.protocol.graph import Graph, Loop


def repeat(builder: Builder, times: int, body: Callable[[Any, Any], Any], state: Any) -> Any:
    if times < 0:
        raise ProgramError(f"repeat() needs a count of 0 or more, not {times}")
    if times == 0:
        return state
    graph = builder.graph
    initial = [builder.here(each) for each in _members(state)]
    base, rank = graph.slots, builder.rank
    builder.busy = True  # In later turns, the turn before has tasks.
    marks = [len(each) for each in (graph.tasks, graph.views, graph.imports, graph.exports)]

    # The body sees stand-ins for its state, so that they differ from blocks that it closes over.
    builder.turn = Turn()
    stand_ins = builder.blocks(len(initial))
    returned = body(_shaped(state, stand_ins), builder.turn)
    if returned is None and state is not None:
        raise ProgramError("the body of repeat() must return the next state, not None")
    ends = [builder.here(each) for each in _members(returned)]
    if len(ends) != len(initial):
        raise ProgramError(f"the body of repeat() took {len(initial)} blocks and gave {len(ends)}")

    if len(graph.tasks) == marks[0] or _gives_old_blocks(graph, marks, stand_ins, ends, base):
        builder.copy(None)  # The end of a task is what posts the next turn.
    builder.turn = None

    tasks, views = _cut(graph.tasks, marks[0]), _cut(graph.views, marks[1])
    imports, exports = _cut(graph.imports, marks[2]), _cut(graph.exports, marks[3])
    inner = Graph(graph.slots - base, tasks, views, imports, exports)
    builder.count((times - 1) * len(inner.tasks))
    last = [block.slot for block in ends]
    outer = _make_local(inner, base, last)
    graph.slots, ranks = base, builder.rank - rank
    builder.rank += (times - 1) * ranks
    # Blocks that the body closes over are state that never changes.
    firsts, constants = outer + [block.slot for block in initial], [*range(len(outer))]
    graph.loops.append(Loop(times, inner, firsts, constants + last, base, ranks, len(graph.tasks)))
    finals = builder.blocks(len(firsts))[len(outer) :]
    for index, (final, end) in enumerate(zip(finals, ends, strict=True)):
        final.reduced, final.recipe = end.reduced, end.recipe
        if end is stand_ins[index]:
            finals[index] = initial[index]  # It may have a checksum already.
    return _shaped(state, finals)


def _gives_old_blocks(
    graph: Graph, marks: list[int], stand_ins: list[Block], ends: list[Block], base: int
) -> bool:
    """Whether others can get a later turn's block although no task of the body has run."""
    made = {
        task.output + index for task in graph.tasks[marks[0] :] for index in range(task.outputs)
    }
    old = {one.slot for one, end in zip(stand_ins, ends, strict=True) if end.slot not in made}
    parents = {view.slot: view.parent for view in graph.views[marks[1] :]}
    given = (parents.get(each.slot, each.slot) for each in graph.exports[marks[3] :])
    return any(slot < base or slot in old for slot in given)


def _make_local(body: Graph, base: int, ends: list[int]) -> list[int]:
    """Numbers the body's slots from 0, also in `ends`. Returns the outer ones, which come first."""
    used = {*ends, *(view.parent for view in body.views), *(each.slot for each in body.exports)}
    used.update(slot for task in body.tasks for slot in task.inputs + task.after)
    outer = {slot: index for index, slot in enumerate(sorted(s for s in used if s < base))}

    def local(slot: int) -> int:
        return outer[slot] if slot < base else slot - base + len(outer)

    for task in body.tasks:
        task.inputs, task.after = [*map(local, task.inputs)], [*map(local, task.after)]
        task.output = local(task.output)
    for view in body.views:
        view.slot, view.parent = local(view.slot), local(view.parent)
    for taken in body.imports:
        taken.slot = local(taken.slot)
    for given in body.exports:
        given.slot = local(given.slot)
    body.slots += len(outer)
    ends[:] = map(local, ends)
    return list(outer)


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
