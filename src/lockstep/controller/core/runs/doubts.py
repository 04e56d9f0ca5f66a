"""Keeps a run's list of the steps that a node which computes wrong numbers may have spoilt."""

from collections.abc import Mapping

from msgspec import structs

from lockstep.controller.core.membership.health import Symptom
from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.control import Disagreement, Meter
from lockstep.protocol.doubts import Doubt, OpenVote
from lockstep.protocol.record import RunRecord

_UNREPEATABLE_MAX = _VOTES_MAX = 32  # They travel with each record.
_TERM_S = 24 * 3600.0  # Such a fault does not heal, and each new try puts steps in doubt.


def bar(found: Disagreement, record: RunRecord, membership: Membership) -> None:
    symptom = Symptom("it computes other numbers than its peers", term_s=_TERM_S, is_grave=True)
    for name in found.nodes:
        membership.charge(name, symptom, record.id)
        membership.health.confirm(name, record.id, record.user)


def noted(found: Disagreement, record: RunRecord) -> RunRecord:
    return _with(_doubt_of(found, record), record)


def _doubt_of(found: Disagreement, record: RunRecord) -> Doubt:
    """A fault that comes and goes may have passed every earlier comparison."""
    compared = record.compared if found.agreed_before is None else found.agreed_before
    vouched = compared * found.is_steady
    first = max(found.worked_from, record.first_result, vouched)
    return Doubt(found.nodes, found.task[:200], found.outvoted, first)


def _with(doubt: Doubt, record: RunRecord) -> RunRecord:
    if any(each.nodes == doubt.nodes and each.last is None for each in record.doubts):
        return record
    return structs.replace(record, doubts=(*record.doubts, doubt))


def with_votes(record: RunRecord, meters: Mapping[str, Meter]) -> RunRecord:
    """One for each group of suspects. A node that has yet to report keeps its own."""
    reported = (
        OpenVote(name, each.step, _doubt_of(each.found, record))
        for name, meter in meters.items()
        for each in meter.suspicions
    )
    unheard = (each for each in record.votes if each.asker not in meters)
    held = (each for each in (*unheard, *reported) if max(each.step, 0) > record.published)
    worst_last = sorted(held, key=lambda each: (-each.doubt.first, each.step, each.asker))
    votes = tuple({each.doubt.nodes: each for each in worst_last}.values())[-_VOTES_MAX:]
    return record if votes == record.votes else structs.replace(record, votes=votes)


def unsettled(old: RunRecord, record: RunRecord, meters: Mapping[str, Meter]) -> RunRecord:
    """Machines that differ when their attempt ends may never meet again, so that opens a doubt."""
    if record.phase.active and record.generation == old.generation:
        return record
    for each in with_votes(record, meters if old.phase.active else {}).votes:
        record = _with(each.doubt, record)
    return structs.replace(record, votes=())


def closed(record: RunRecord) -> RunRecord:
    """As a recovery ends: the outvoted nodes have no part in any later step."""
    ended = (
        structs.replace(each, last=record.reach) if each.outvoted and each.last is None else each
        for each in record.doubts
    )
    return structs.replace(record, doubts=tuple(ended))


def with_compared(record: RunRecord, meters: Mapping[str, Meter]) -> RunRecord:
    steps = (meters[name].compared if name in meters else 0 for name in record.plan.owners)
    found = {name for meter in meters.values() for name in meter.unrepeatable}
    random = (*record.unrepeatable, *sorted(found.difference(record.unrepeatable)))
    compared = max(record.compared, min(steps))
    return structs.replace(record, compared=compared, unrepeatable=random[:_UNREPEATABLE_MAX])
