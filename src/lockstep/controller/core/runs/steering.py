"""Enters a change of a run's analysis in its record, for steps that no node can have begun."""

from msgspec import structs

from lockstep.protocol import steering
from lockstep.protocol.client import Steer
from lockstep.protocol.record import Phase, RunRecord


def with_change(request: Steer, record: RunRecord) -> RunRecord | str:
    """A string says why it is refused."""
    spec, wanted, first = record.spec, request.change, record.first_steerable
    for made in spec.steering[request.after :][:1]:
        if made.settings == wanted.settings and (request.or_later or made.step == wanted.step):
            return record  # The reply to the same request was lost.
    step = max(wanted.step, first) if request.or_later else wanted.step
    overtakes = any(wanted.step < each.step <= step for each in spec.steering)
    if (len(spec.steering), spec.bundle) != (request.after, request.bundle) or overtakes:
        return f"run {record.id} has changed while the settings were checked: steer it again"
    if record.phase is Phase.UPLOADING:
        return f"run {record.id} cannot be steered until it is uploaded"
    if first >= spec.steps:
        return f"run {record.id} has no step left whose analysis has yet to begin"
    if not first <= step < spec.steps:
        return f"run {record.id} can be steered from steps {first} to {spec.steps - 1}, not {step}"
    if step <= record.last_credited and not record.is_outdated(record.attempt, step):
        record = structs.replace(record, outdated=(record.attempt, step))
    change = structs.replace(wanted, step=step)
    change = steering.at_once(change, spec.steering) if request.or_later else change
    changes = (*spec.steering, change)
    return steering.flaw(changes) or structs.replace(
        record, spec=structs.replace(spec, steering=changes)
    )
