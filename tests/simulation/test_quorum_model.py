"""A model check of the quorums: whoever lets an attempt begin meets whoever rules one out.

It tries every set of a run's voters, with the real placement and the real rules.
"""

import itertools

import pytest
from msgspec import structs

from lockstep.controller.core.placement.replicas import choose_arbiter
from lockstep.controller.core.recovery import freshness
from lockstep.controller.core.recovery.freshness import Freshness
from lockstep.controller.core.recovery.inventories import Inventories
from lockstep.protocol.control import Holding, Inventory
from lockstep.protocol.graph import START
from lockstep.protocol.layout import Layout, pack_indices
from lockstep.protocol.racks import Place, Racks
from lockstep.protocol.record import Copy, Key, Kind, Plan
from tests.simulation.test_move_model import DIGEST, Ledger, member, record_of

RACKS = ("ab", "cd", "ef", "gh")
PLACES = {name: Place(name, rack) for rack in RACKS for name in rack}
CREWS = ("a", "ab", "ae", "abe", "ac", "cd", "abc")
MOVED_AT = 3


def layout_of(crew, first_step):
    racks = Racks(PLACES, PLACES)
    partners = tuple(map(racks.partner, crew))
    arbiter = choose_arbiter(list(zip(crew, partners, strict=True)), (), racks)
    owners = pack_indices(at % len(crew) for at in range(3))
    return Layout(first_step, tuple(crew), owners, partners, arbiter=arbiter)


def record_with(saved, *layouts):
    record = record_of(Ledger(saved, 0))
    plan = Plan(1, tuple(map(member, PLACES)), layouts=layouts)
    return structs.replace(record, spec=structs.replace(record.spec, partitions=3), plan=plan)


def answers_of(record, names, copies=()):
    answers = {name: Inventory("run", 2, Holding.of(copies), False) for name in names}
    return Inventories(record, answers, {name: member(name) for name in names}, set())


def may_begin(record, names):
    pairs = record.plan.layout(record.saved).partner_of.items()
    lacking = freshness.lacking_for_quorum(record, answers_of(record, names), set())
    return not (lacking or any(map(names.isdisjoint, pairs)))


def rules_out(record, names, copies=()):
    held = answers_of(record, names, copies)
    return not freshness.may_know_more(record, held, Freshness.INHERITED, set())


def overlooked(before, after):
    """The ledger is a backup from before a move, which may have taken effect since."""
    layouts = layout_of(before, START), layout_of(after, MOVED_AT)
    backup, later = record_with(0, *layouts), record_with(MOVED_AT, *layouts)
    voters = backup.plan.voters
    for count in range(len(voters)):
        for names in map(set, itertools.combinations(voters, count)):
            begins = may_begin(backup, names) or may_begin(later, names)
            if begins and rules_out(backup, voters - names):
                yield names


@pytest.mark.parametrize("before", CREWS)
def test_no_attempt_can_be_overlooked(before):
    assert {after: found for after in CREWS if (found := next(overlooked(before, after), 0))} == {}


def test_it_would_be_if_any_holder_of_every_piece_could_begin_one(monkeypatch):
    monkeypatch.setattr(freshness, "lacking_for_quorum", lambda *_: [])
    assert {"a", "b"} in overlooked("ab", "ab")


@pytest.mark.parametrize("crew", CREWS)
def test_no_rack_is_needed_for_either(crew):
    record = record_with(0, layout_of(crew, START))
    for names in (record.plan.voters - set(rack) for rack in RACKS):
        assert rules_out(record, names) and may_begin(record, names)


def test_partners_do_not_vouch_for_a_record_that_their_copies_have_outrun():
    record = record_with(0, layout_of("ab", START))
    for step, is_believed in ((3, True), (4, False)):
        copies = [Copy(Key("run", step, Kind.PIECE, 0, 1), DIGEST, 1)]
        assert rules_out(record, record.plan.voters - set("ab"), copies) == is_believed
