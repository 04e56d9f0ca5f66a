"""What is true of every record that a leader commits, whichever faults came before."""

import itertools

from lockstep.protocol.record import Phase, RunRecord


def check(record: RunRecord) -> None:
    if record.phase is not Phase.DELETED:
        _check_steps(record)
        _check_holders(record)


def _check_steps(record: RunRecord) -> None:
    assert record.published <= record.saved <= record.reach < record.spec.steps
    assert record.released <= max(min(record.published, record.saved - 1), -1)
    first = max(min(record.published + 1, record.saved), 0)
    live = [each.step for each in record.live if each.step >= first]
    assert live == list(range(first, record.reach + 1)), "a step that is needed is not live"
    assert all(each.generation <= record.attempt for each in record.live)
    assert (record.era(record.published) is None) == (record.published < 0)
    assert all(one < other for one, other in itertools.pairwise(record.eras))
    assert record.attempt <= record.generation
    if record.phase is Phase.RUNNING:
        assert record.attempt == record.generation
        assert not record.saving or record.reach == record.saved, "steps are saved out of order"


def _check_holders(record: RunRecord) -> None:
    plan = record.plan
    assert {*record.keepers} <= {*record.archives}
    assert plan.layouts or record.phase is not Phase.RUNNING
    assert plan.holders <= plan.member.keys(), "a holder has no address"
    pairs = (pair for each in plan.layouts for pair in each.partner_of.items() if pair[1])
    for owner, partner in pairs if record.phase is Phase.RUNNING else ():
        assert plan.member[owner].machine != plan.member[partner].machine
