"""Decides when the vaults write a running run to the shared folder, and notes what came of it."""

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.checkpoints import Checkpoints, Outcome, Wanted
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

    def word_of(name: str) -> Outcome | None:
        node = membership.up.get(name)
        outcome = node.report.disk.checkpoints.get(record.id) if node else None
        return outcome if outcome and outcome.step == wanted.step else None

    state, keeper = record.checkpoints, record.keepers[0]
    if (last := word_of(keeper)) is None:
        return state
    others = ((name, word_of(name)) for name in record.plan.member if name != keeper)
    name, cause = next(((name, each) for name, each in others if each), (keeper, last))
    trouble = "" if last.path else f"{name}: {cause.trouble}"
    return Checkpoints(last.path or state.latest, None, state.began_s, trouble)
