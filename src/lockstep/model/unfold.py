"""Calls a program's function for one step and partition, and returns the graph it declared."""

from lockstep.errors import ProgramError
from lockstep.model import builder, look_ahead
from lockstep.model.builder import Builder
from lockstep.model.program import Program
from lockstep.model.publishing import pack_result
from lockstep.model.step import AnalysisStep, Piece, SimulationStep, Step
from lockstep.protocol.graph import COUNTER, DIGEST, START, Graph, Side, add_digests
from lockstep.words import few

_CHAIN = "lockstep receipt"
_HAS_CARRIED = "lockstep has carried"


def unfold(
    program: Program, side: Side, step: int, partition: int, piece: Piece, cores: int = 1
) -> Graph:
    """`piece` is the previous piece for the simulation, and this step's for the analysis."""
    builder.active = recorder = Builder()
    around = program.neighbours_of(partition)
    arguments = (recorder, step, partition, program.partitions, around, piece, cores, program.steps)
    try:
        if side is Side.SIMULATION:
            declared: Step = (simulation := SimulationStep(*arguments))
            (program.start if step == START else program.simulate)(simulation)
        else:
            declared = analysis = AnalysisStep(*arguments)
            program.analyse(analysis)
            _add_name_check(recorder, analysis)
            _add_carry_check(recorder, analysis)
            _add_result(recorder, analysis)
        _copy_borrowed(recorder)
        look_ahead.limit(recorder.graph, look_ahead.rounds_for(cores, program.partitions))
        if step != START:
            recorder.graph.validity = declared._validity()
        return recorder.finish()
    finally:
        builder.active = None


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


def _add_carry_check(recorder: Builder, step: AnalysisStep) -> None:
    """A step that only reads is sound if an earlier one carried. A mark remembers that.

    Partition 0 alone can tell, since only it keeps what comes from a `reduce`.
    """
    if step.partition == 0 and step._carried and not step._carrying and step.when(bool):
        arguments = (dict(step._carried), step.carried(_HAS_CARRIED))
        [mark] = recorder.call("carried", _check_carried, arguments)
        recorder.graph.tasks[-1].builtin = True
        step.carry(_HAS_CARRIED, mark)


def _check_carried(read: dict[str, object], has_carried: bool | None) -> bool:
    if not has_carried and all(value is None for value in read.values()):
        name = min(read)
        raise ProgramError(
            f"carried({name!r}) is read, but no step has carried anything: "
            f"call step.carry({name!r}, ...), with None until there is a value"
        )
    return True


def _add_result(recorder: Builder, step: AnalysisStep) -> None:
    """Ties the result to the snapshot that it saw, and to the result before."""
    first = len(recorder.graph.tasks)
    # With the count in the label, partitions whose calls pair up wrongly never publish.
    label = f"the end of an analyse() with as many collective calls ({step._collectives})"
    snapshot = step._reduce(label, add_digests, step._from_node(DIGEST))
    if step.partition == 0:
        arguments = (step.counter, snapshot, step.carried(_CHAIN), step._published)
        packed, receipt = recorder.call("publish", pack_result, arguments, outputs=2)
        recorder.graph.result = packed.slot
        step.carry(_CHAIN, receipt)
    for task in recorder.graph.tasks[first:]:
        task.builtin = True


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
