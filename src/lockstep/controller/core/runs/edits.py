"""The changes to a run's record that users and nodes ask for. A string says why one is refused."""

import math

from msgspec import structs

from lockstep.controller.core.commit import TO_REPLACE, has_failed_at_end
from lockstep.controller.core.runs.steering import with_change
from lockstep.protocol import client, lineage, remedies, steering
from lockstep.protocol.control import Fatal
from lockstep.protocol.doubts import through
from lockstep.protocol.identity import changed_names
from lockstep.protocol.layout import Topology, unpack_indices
from lockstep.protocol.orders import RunOrders
from lockstep.protocol.record import (
    LAG_STEPS_MAX,
    PARTITIONS_MAX,
    Phase,
    RunRecord,
    RunSpec,
    SavedStep,
)

_STEPS_MAX = 1 << 47  # A vault takes no copy of a step much beyond that.
_IDENTITY_CHARS_MAX = 16_384
_HOLDS_MAX = 4  # A client that is killed leaves its hold behind.


class NotYet(str):
    """A refusal that holds only for a while, as until the nodes' disks have been searched."""


def new_record(request: client.Submit, user: str, submitted_at: float) -> RunRecord:
    record = RunRecord(
        id=request.run,
        user=user,
        submitted_at=submitted_at,
        spec=request.spec,
        phase=Phase.UPLOADING,
    )
    if (origin := request.origin) is None:
        return structs.replace(record, doubts=request.doubts)
    return structs.replace(
        record,
        saved=origin.step,
        published=origin.step,
        released=origin.step - 1,
        live=(SavedStep(origin.step, 0, origin.digest),),
        chain=origin.chain,
        eras=((origin.step, 0),),
        first_result=origin.step + 1,
        doubts=through(request.doubts, origin.step),
    )


def check(spec: RunSpec, origin: client.Origin | None = None) -> str:
    if spec.steps > _STEPS_MAX:
        return f"a run has at most {_STEPS_MAX:,} steps"
    if origin and not (
        0 <= origin.step < spec.steps and len(origin.digest) == len(origin.chain) == 16
    ):
        return "a checkpoint must be of one of the run's steps, and have its two digests"
    if not (1 <= spec.partitions <= PARTITIONS_MAX and spec.steps >= 1):
        return f"a run needs 1 to {PARTITIONS_MAX:,} partitions, and at least one step"
    if len(spec.name) > 200 or len(spec.bundle) != 16:
        return "a run needs a name of at most 200 characters, and its program's digest"
    if len(str(spec.identity)) > _IDENTITY_CHARS_MAX:
        return f"a program's identity has at most {_IDENTITY_CHARS_MAX:,} characters"
    if min(spec.snapshot_bytes, spec.nodes_min, spec.nodes_max, spec.policy.simulation_cores) < 0:
        return "a run's sizes cannot be negative"
    return remedies.flaw(spec.remedies) or steering.flaw(spec.steering)


def apply(request: client.Request, record: RunRecord) -> RunRecord | str:
    """Resumes, steers, pauses, cancels or deletes."""
    phase = record.phase
    if phase is Phase.DELETED:
        return record if isinstance(request, client.Delete) else f"run {record.id} was deleted"
    match request:
        case client.Resume() if _is_outdated(request, record.spec):
            return f"run {record.id} got another program or policy meanwhile, and keeps that"
        case client.Resume(undoes=int(version)) if _was_stopped_besides(version, record.obeyed):
            return f"run {record.id} was stopped by another order"
        case client.Resume():
            resumed = _resume(record, (request.spec or record.spec).after(record.spec))
            if isinstance(resumed, str) or resumed is record:
                return resumed
            if request.doubts and not any(each.made_of for each in resumed.doubts):
                resumed = structs.replace(resumed, doubts=(*resumed.doubts, *request.doubts))
            if request.to_publish:  # The recovery adds the steps that only the disks know of.
                resumed = structs.replace(resumed, stop_after=resumed.reach)
            if request.topology is None:
                return resumed
            return _with_topology(resumed, request.topology)
        case client.Steer():
            return with_change(request, record)
        case client.Pause() if phase.active:
            # Any step with a credit may reach two disks, and must then never be simulated again.
            begun = record.saved if record.degraded else record.published + LAG_STEPS_MAX + 1
            return structs.replace(record, stop_after=min(record.last_step, begun))
        case client.Pause() if phase is Phase.QUEUED:
            return structs.replace(record, phase=Phase.PAUSED)
        case client.Pause() if phase is Phase.UPLOADING:
            return NotYet(f"run {record.id} cannot be paused until it is uploaded")
        case client.Cancel() if not phase.stopped:
            return structs.replace(record, phase=Phase.CANCELLED)
        case client.Hold():
            saved = next((each for each in record.live if each.step == record.saved), None)
            holds = [each for each in record.holds.items() if each[0] != request.by]
            holds += [(request.by, saved)] if saved and request.holding else []
            return structs.replace(record, holds=dict(holds[-_HOLDS_MAX:]))
        case client.Delete() if phase.active or phase is Phase.QUEUED:
            return f"run {record.id} is {phase}: cancel it first"
        case client.Delete():
            return record.tombstone()
    return record


def fail(fatal: Fatal, record: RunRecord) -> RunRecord:
    """Stops the run after the last step that can still be published."""
    stop_after = fatal.step - 1
    if not record.phase.active or stop_after >= record.last_step:
        return record
    return structs.replace(record, error=fatal.error, stop_after=stop_after)


def end(steps: int | None, record: RunRecord) -> RunRecord:
    """The program has only so many steps, once the last is saved: a repeat of it might go on."""
    if steps != record.saved + 1 or steps != record.reach + 1 or steps >= record.spec.steps:
        return record
    stop_after = None if record.stop_after is None else min(record.stop_after, steps - 1)
    spec = structs.replace(record.spec, steps=steps)
    return structs.replace(record, spec=spec, stop_after=stop_after)


def give_up(error: str, record: RunRecord) -> RunRecord:
    """An earlier error is the likelier cause, unless results that it let through are lost."""
    first = record.error if record.published + 1 not in record.pledged else ""
    return structs.replace(record, phase=Phase.FAILED, error=first or error)


def _was_stopped_besides(cancel: int, obeyed: RunOrders) -> bool:
    return obeyed.cancelled > cancel or obeyed.paused > obeyed.resumed


def _is_outdated(resume: client.Resume, now: RunSpec) -> bool:
    if resume.spec is None or resume.replaces is None:
        return False
    own = resume.spec.bundle, resume.spec.policy  # A repeat finds that.
    return (now.bundle, now.policy) not in (resume.replaces, own)


def _resume(record: RunRecord, spec: RunSpec) -> RunRecord | str:
    old = record.spec
    if problem := check(spec):
        return problem
    if spec.partitions != old.partitions:
        return f"the run has {old.partitions} partitions, and cannot go on with {spec.partitions}"
    for name in changed_names(old.identity, spec.identity, record.reach + 1):
        was, now = old.identity.get(name), spec.identity.get(name)
        return f"the run cannot go on with another {name}: it was {was}, and is now {now}"
    if record.phase.active or record.phase is Phase.QUEUED:
        return record if spec == old else f"run {record.id} is {record.phase}: stop it first"
    if spec.steps <= record.reach:
        return f"the run has saved {record.reach + 1} steps, and cannot be cut to {spec.steps}"
    if not record.settled and (
        spec.steps < old.steps or changed_names(old.identity, spec.identity)
    ):
        return NotYet(f"the run cannot be changed yet, since step {record.reach + 1} may be saved")
    done = record.published == spec.steps - 1
    if done and has_failed_at_end(record):
        return record
    phase = Phase.FINISHED if done else Phase.QUEUED
    record = structs.replace(
        lineage.without_rivals(_without_pledges(record)), quiescent=record.settled, holds={}
    )
    if spec.bundle != old.bundle:
        record = structs.replace(record, unrepeatable=())
    return structs.replace(record, spec=spec, phase=phase, error="", stop_after=None)


def _with_topology(record: RunRecord, topology: Topology) -> RunRecord | str:
    grid, order, count = topology.grid, topology.order, record.spec.partitions
    if grid and (order or min(grid) < 1 or math.prod(grid) != count):
        return f"a {grid} grid does not have the run's {count} partitions"
    if order and (len(order) % 2 or sorted(unpack_indices(order)) != list(range(count))):
        return "the order of a run's partitions must name each of them once"
    if len(topology.weights) not in (0, count):
        return f"the run has {count} partitions, and {len(topology.weights)} weights"
    if topology == record.plan.topology:
        return record
    plan = structs.replace(record.plan, serial=record.revision + 1, topology=topology)
    return structs.replace(record, plan=plan)


def _without_pledges(record: RunRecord) -> RunRecord:
    """To resume a run that could not repeat a lost result is to accept another in its place."""
    step = record.published + 1
    if TO_REPLACE not in record.error or step not in record.pledged:
        return record
    return structs.replace(
        record,
        pledged={earlier: each for earlier, each in record.pledged.items() if earlier < step},
        replaced=(*record.replaced, *sorted(at for at in record.pledged.items() if at[0] >= step)),
    )
