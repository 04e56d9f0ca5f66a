"""Decides when the vaults write a running run to the shared folder, and notes what came of it."""

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.checkpoints import Checkpoints, Wanted
from lockstep.protocol.record import RunRecord

_PATIENCE_S = 120.0


def follow(
    before: RunRecord, record: RunRecord, membership: Membership, wall_s: float
) -> RunRecord:
    """`before` is the record without the result that it is about to publish, if any."""
    keeper = membership.up.get(record.keepers[0])
    if keeper is None or (folder := keeper.hello.checkpoints) is None:
        return record
    state = record.checkpoints
    if state.wanted:
        state = _heard(record, state.wanted, membership)
    waited_s = wall_s - state.began_s
    if state.wanted and not state.trouble and waited_s > max(folder.every_s, _PATIENCE_S):
        state = structs.replace(state, trouble=f"{folder.path} is slow")
    elif waited_s >= folder.every_s and not state.wanted and record.published > before.published:
        saved = next(s for s in before.live if s.step == record.published)
        wanted = Wanted(saved.step, saved.generation, saved.digest, record.chain)
        state = structs.replace(state, wanted=wanted, began_s=wall_s)
    return record if state is record.checkpoints else structs.replace(record, checkpoints=state)


def at_rest(record: RunRecord) -> Checkpoints:
    """A run that has stopped holds no step for one."""
    return record.checkpoints if record.phase.active else Checkpoints(record.checkpoints.latest)


def _heard(record: RunRecord, wanted: Wanted, membership: Membership) -> Checkpoints:
    """Only the first keeper ends one. Another node's trouble is the likelier cause, though."""
    said = {
        name: outcome
        for name in (*record.plan.member, record.keepers[0])
        if name in membership.up
        and (outcome := membership.up[name].report.disk.checkpoints.get(record.id))
        and outcome.step == wanted.step
    }
    state, last = record.checkpoints, said.pop(record.keepers[0], None)
    if last is None:
        return state
    name, cause = next(iter(said.items()), (record.keepers[0], last))
    trouble = "" if last.path else f"{name}: {cause.trouble}"
    return Checkpoints(last.path or state.latest, None, state.began_s, trouble)
