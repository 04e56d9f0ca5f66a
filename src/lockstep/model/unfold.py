"""Calls a program's function for one step and partition, and returns the graph it declared."""

import operator
from typing import Any

from lockstep.errors import ProgramError
from lockstep.model import builder, bundled, changed_files, look_ahead, storing, tally
from lockstep.model.builder import Builder
from lockstep.model.program import Program
from lockstep.model.publishing import pack_result
from lockstep.model.step import AnalysisStep, Piece, SimulationStep, Step
from lockstep.protocol.graph import COUNTER, DIGEST, START, WRITTEN, Graph, Side
from lockstep.protocol.result import Receipt
from lockstep.protocol.steering import settings_of
from lockstep.words import few

_CHAIN = "lockstep receipt"
_HAS_CARRIED = "lockstep has carried"


def unfold(
    program: Program,
    side: Side,
    step: int,
    partition: int,
    piece: Piece,
    cores: int = 1,
    steering: str = "",
) -> Graph:
    """`piece` is the previous piece for the simulation, and this step's for the analysis."""
    builder.active = recorder = Builder(side in bundled_sides(program))
    around = program.neighbours_of(partition)
    arguments = (recorder, step, partition, program.partitions, around, piece, cores, program.steps)
    try:
        if side is Side.SIMULATION:
            declared: Step = (simulation := SimulationStep(*arguments))
            assert callable(program.simulate), "a gang declares no tasks"
            (program.start if step == START else program.simulate)(simulation)
            simulation._hand_on_unlisted()
        else:
            declared = analysis = AnalysisStep(*arguments)
            analysis.steering = settings_of(steering)
            program.analyse(analysis)
            changed_files.declare(recorder, analysis, piece)
            _add_name_check(recorder, analysis)
            _add_result(recorder, analysis, program.keep_on_request > 0)
        _copy_borrowed(recorder)
        look_ahead.limit(recorder.graph, look_ahead.rounds_for(cores, program.partitions))
        if step != START:
            recorder.graph.validity = declared._validity()
        return recorder.finish()
    finally:
        builder.active = None


def bundled_sides(program: Program) -> list[Side]:
    """Those whose tasks Lockstep's own functions declare. A gang's ranks never count as such."""
    is_own = bundled.is_bundled
    simulates = is_own(program.start) and is_own(program.simulate)
    return [Side.SIMULATION] * simulates + [Side.ANALYSIS] * is_own(program.analyse)


def _add_name_check(recorder: Builder, step: AnalysisStep) -> None:
    """A name that is only read, beside one that is only carried, may be a misspelling of it.

    Steps may also take turns with their names. Only what the step before did carry can tell.
    """
    only_read = sorted(step._carried.keys() - step._carrying)
    only_carried = sorted(step._carrying - step._carried.keys())
    if only_read and only_carried:
        blocks = [{name: step.carried(name) for name in each} for each in (only_read, only_carried)]
        recorder.call("carried", _check_names, blocks)
        recorder.graph.tasks[-1].builtin = True


def _check_names(read: dict[str, object], unread: dict[str, object]) -> None:
    missing = [name for name, value in read.items() if value is None]
    dropped = [name for name, value in unread.items() if value is not None]
    if missing and dropped:
        raise ProgramError(
            f"carried({missing[0]!r}) names nothing that the step before carried. "
            f"It carried {few([*map(repr, dropped)])}, which this step does not read"
        )


def _add_result(recorder: Builder, step: AnalysisStep, may_keep: bool) -> None:
    """Ties the result to the snapshot that it saw, and to the result before."""
    first = len(recorder.graph.tasks)
    said = (step._from_node(DIGEST), sorted(step._carried), bool(step._carrying), step._to_compare)
    [own] = recorder.call("tally", tally.of_partition, (*said, _add_written(recorder, step)))
    total = step._reduce(step._next_label("the end of analyse()"), tally.add, own)
    if step.partition == 0:
        before = (step.carried(_HAS_CARRIED), step.carried(_CHAIN))
        arguments = (step.counter, total, *before, step._published, may_keep)
        packed, has_carried, receipt = recorder.call("publish", _conclude, arguments, outputs=3)
        recorder.graph.result = packed.slot
        step.carry(_CHAIN, receipt)
        step.carry(_HAS_CARRIED, has_carried)
    for task in recorder.graph.tasks[first:]:
        task.builtin = True


def _add_written(recorder: Builder, step: AnalysisStep) -> Any:
    """Makes a written copy of what was stored. If all of that is small, it returns it instead."""
    if (blocks := step._stored) is None:
        return {}
    [own] = recorder.call("store", storing.count_bytes, (blocks,))
    total = step._allreduce(step._next_label("store"), operator.add, own)
    arguments = (total, step.partition, blocks)
    is_large, small = recorder.call("store", storing.choose, arguments, outputs=2)
    for name, block in {"": is_large, **blocks}.items():
        recorder.graph.kept[WRITTEN + name] = block.slot
    return small if blocks else {}  # Then its tally need not wait for the total.


def _conclude(
    step: int,
    total: tally.Tally,
    had_carried: bool | None,
    before: Receipt | None,
    published: list[tuple[str | None, Any]],
    may_keep: bool,
) -> tuple[bytes, bool, Receipt]:
    """Stored state of an earlier release may lack `had_carried`, and may have carried."""
    has_carried = total.carries or (step > 0 and had_carried is not False)
    if step > 0 and total.reads and not has_carried:
        name = min(total.reads)
        raise ProgramError(
            f"carried({name!r}) is read, but no step has carried anything: "
            f"call step.carry({name!r}, ...), with None until there is a value"
        )
    packed, receipt = pack_result(step, total.snapshot, before, published, total.stored)
    if receipt.keeps and not may_keep:
        raise ProgramError("the result has keep_snapshots, so the run needs `keep_on_request`")
    return packed, has_carried, receipt  # The node looks for a receipt in a task's last output.


def _copy_borrowed(recorder: Builder) -> None:
    """Passes kept blocks that have no checksum yet (views, others' blocks) through a task."""
    graph = recorder.graph
    checksummed = {*graph.given.values(), *_outputs(graph)} - {graph.given.get(COUNTER)}
    for loop in graph.loops:
        made = _outputs(loop.body)
        checksummed.update(slot for slot, end in enumerate(loop.ends, loop.finals) if end in made)
    for name, slot in graph.kept.items():
        if slot not in checksummed:
            graph.kept[name] = recorder.copy(builder.Block(recorder, slot)).slot


def _outputs(graph: Graph) -> set[int]:
    return {task.output + index for task in graph.tasks for index in range(task.outputs)}
