"""The doubt about results beyond an inherited record, which a forgotten ledger may have published.

A commit reaches readers without waiting for any node. So the nodes that answer can agree with a
backup, while one that is silent has heard of more. The doubt stays in the record until all who may
know have been heard, the run has published that far, or a search has looked for them.
"""

from msgspec import structs

from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.record import LAG_STEPS_MAX, Phase, RunRecord, Unheard


def inherited(record: RunRecord) -> RunRecord:
    """A run that is stopped or suspended publishes no more before its nodes have a later record."""
    if not record.phase.active or (record.phase is Phase.RUNNING and record.quiescent):
        return record
    # No later step is saved unless its owners have a later record, which they would show.
    last = min(record.published + LAG_STEPS_MAX, record.last_step)
    nodes = tuple(sorted(record.plan.holders.union(record.keepers)))
    if record.phase is Phase.RECOVERING:  # Its attempt has ended, so only the next adds a doubt.
        nodes = record.unheard.nodes
    return structs.replace(record, unheard=Unheard(last, nodes))


def remaining(record: RunRecord, new: RunRecord, membership: Membership) -> Unheard:
    """For the record that follows. Only a process that has been up all along can end the doubt."""

    def agrees(name: str) -> bool:
        node = membership.up.get(name)
        if node is None or node.member != record.plan.member.get(name):
            return False
        mark = node.hello.marks.get(record.id)
        return record.restarts.get(name, 0) <= record.attempt and not (mark and mark > record.mark)

    is_over = not new.may_have_shown_more or all(map(agrees, record.informed))
    return Unheard() if is_over else new.unheard


def may_be_known_to(record: RunRecord, membership: Membership) -> list[str]:
    """Those that this leader has never heard."""
    names = {*record.unheard.nodes} if record.may_have_shown_more else set()
    return sorted(names - membership.nodes.keys() - membership.given_up)
