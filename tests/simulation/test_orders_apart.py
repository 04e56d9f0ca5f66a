"""Orders that a restored ledger and a whole group of machines know nothing of."""

import pytest
from msgspec import structs

from lockstep.cli.views import cluster_text
from lockstep.controller.core.runs.orders import LOST_CHANGE
from lockstep.protocol import client, control
from lockstep.protocol.layout import Topology
from lockstep.protocol.record import LAG_STEPS_MAX, Phase
from tests.simulation import faults
from tests.simulation.ordering import (
    StoryWithRightClocks,
    call,
    give_orders_apart,
    give_orders_with_wrong_dates,
)
from tests.simulation.stories import RUN, Story
from tests.simulation.test_backups import restore, status_of
from tests.simulation.test_orders import draining, held
from tests.simulation.test_steering import steer


def leave_on(story, hosts):
    for host in story.hosts:
        if bool(host.agent) != (host in hosts):
            host.stop() if host.agent else host.restart()


def fail_over_often(story):
    for _ in range(4):
        story.begin(faults.kill_leader, 1)
        story.wait(6)


def two_groups_disagree(story, first, second, drains_first=True):
    """The first drains node-0. The second, on a ledger that has forgotten that, takes it back."""
    backup = dict(story.ledger.keys)
    for group in (first, second):
        leave_on(story, group)
        restore(story, dict(backup))
        fail_over_often(story) if group is first else story.wait(10)
        for host in story.hosts if 2 * len(group) < len(story.hosts) else ():
            assert host in group or call(story, client.Drain(host.name, give_up=True), 10)
        assert call(story, client.Drain("node-0", draining=(group is first) == drains_first))
    leave_on(story, story.hosts)
    story.wait(20)


@pytest.mark.parametrize("first", [3, 2], ids=["given up after its order", "before it"])
def test_a_machine_that_was_given_up_brings_back_no_older_order(first):
    story = StoryWithRightClocks(nodes=5, nodes_min=6)
    story.wait(10)
    two_groups_disagree(story, story.hosts[:first], story.hosts[first:])
    assert "node-0" not in draining(story)


@pytest.mark.parametrize("drains_first", [True, False])
@pytest.mark.parametrize("last", [True, False], ids=["drain", "undo"])
def test_opposite_drains_are_named_and_change_nothing_until_the_next_one(drains_first, last):
    story = Story(nodes=5, nodes_min=6, seed=2 * drains_first + last)
    story.wait(10)
    two_groups_disagree(story, story.hosts[:3], story.hosts[3:], drains_first)
    for _ in range(2):
        assert call(story, client.Survey(), 10).disputed == ["node-0"]
        assert ("node-0" in draining(story)) != drains_first
        story.begin(faults.kill_leader, 1)
    assert "node-0 got opposite orders" in cluster_text(call(story, client.Survey(), 10))
    assert call(story, client.Drain("node-0", last), 10).disputed == []
    restore(story, {})
    story.wait(10)
    assert not call(story, client.Survey()).disputed and ("node-0" in draining(story)) == last


def test_an_order_outranks_one_that_a_returned_machine_has_from_a_clock_in_the_future():
    story = StoryWithRightClocks(nodes=5, nodes_min=6)
    story.wait(10)
    backup, gone = dict(story.ledger.keys), story.hosts[2:]
    leave_on(story, gone)
    for each in story.controllers.values():
        each.core._unix_offset_s += 1e12
    story.begin(faults.kill_leader, 5)
    assert call(story, client.Drain("node-0"), 10)
    leave_on(story, story.hosts[:2])
    restore(story, backup)
    fail_over_often(story)
    for host in gone:
        assert call(story, client.Drain(host.name, give_up=True), 10)
    gone[0].restart()
    story.wait(5)
    assert call(story, client.Drain("node-0", draining=False))
    assert "node-0" not in draining(story)


@pytest.mark.parametrize("is_steered", [False, True], ids=["another program", "steered"])
def test_a_plain_resume_hides_no_change_that_only_given_up_machines_know(is_steered):
    story = StoryWithRightClocks(nodes=5, nodes_min=6)
    story.wait(10)
    story.owners[RUN].holds, backup, spec = 1, dict(story.ledger.keys), story.record.spec
    longer = client.Resume(RUN, structs.replace(spec, steps=99), Topology())
    change = steer(spec, 1) if is_steered else longer
    for group, order in (story.hosts[1::2], change), (story.hosts[::2], client.Resume(RUN)):
        leave_on(story, group)
        restore(story, dict(backup))
        story.wait(10)
        for host in story.hosts:
            assert host in group or call(story, client.Drain(host.name, give_up=True), 10)
        story.wait(10)
        assert call(story, client.Cancel(RUN)).record and call(story, order).record
    leave_on(story, story.hosts)
    story.wait(20)
    record = status_of(story).record
    assert record.spec != spec or LOST_CHANGE in record.error
    assert call(story, client.Cancel(RUN)) and call(story, longer)
    story.wait(10)
    assert status_of(story).record.phase is Phase.QUEUED


def test_the_last_order_holds_whoever_is_given_up():
    outcomes = {seed: give_orders_apart(seed)[1] for seed in range(6)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


@pytest.mark.parametrize("stop", [client.Pause, client.Cancel])
@pytest.mark.parametrize("off", [1, 2, 3])
def test_a_stop_names_the_nodes_that_could_compute_on_and_otherwise_the_run_rests(stop, off):
    story = held(nodes=7, partitions=1)
    backup, plan = dict(story.ledger.keys), story.record.plan
    names = [plan.layouts[-1].arbiter, *plan.layouts[-1].holders(0)][:off]
    missing = [*map(story.host, names)]
    leave_on(story, [host for host in story.hosts if host not in missing])
    unaware = call(story, stop(RUN), 10).unaware
    begun = story.audit.published[RUN] + LAG_STEPS_MAX + 1
    leave_on(story, missing)
    restore(story, backup)
    story.wait(15)
    assert unaware == (sorted(names) if off > 1 else [])
    assert unaware or story.audit.published[RUN] <= begun
    next(host for host in story.hosts if not host.agent).restart()
    story.wait(10)
    record = status_of(story).record
    assert record.phase.stopped or record.stop_after is not None


def test_nodes_that_missed_a_stop_see_just_what_they_see_after_a_power_cut():
    """A run must go on once all its machines are back, so they cannot wait for the others."""

    def life_after(is_cancelled):
        story, said = held(nodes=7, partitions=1), {}
        own = [*map(story.host, sorted(story.record.plan.holders))]
        backup = dict(story.ledger.keys)
        leave_on(story, [host for host in story.hosts if host not in own])
        assert not is_cancelled or call(story, client.Cancel(RUN), 10).unaware

        def overhear(host, message):
            if isinstance(message, control.Hello):
                said.setdefault(host.name, (message.marks, message.orders, message.deletions))
            return message

        story.on_upstream = overhear
        stored = [(h.disk.records.copy(), {*h.disk.files, *h.disk.results}) for h in own]
        leave_on(story, own)
        restore(story, dict(backup))
        story.wait(15)
        assert status_of(story).record.phase is Phase.RUNNING and len(said) == len(own)
        return backup, stored, said

    assert life_after(False) == life_after(True)


@pytest.mark.parametrize("seed", range(4))
def test_wrong_dates_decide_nothing(seed):
    assert give_orders_with_wrong_dates(seed)[1] == []


def test_a_drain_from_a_clock_in_the_future_does_not_outrank_another_group_s_later_order():
    story = StoryWithRightClocks(nodes=5, nodes_min=6)
    story.wait(10)
    backup, gone = dict(story.ledger.keys), story.hosts[2:]
    leave_on(story, gone)
    for each in story.controllers.values():
        each.core._unix_offset_s += 1e6
    story.begin(faults.kill_leader, 5)
    call(story, client.Drain("node-0"), 10)
    leave_on(story, story.hosts[:2])
    restore(story, backup)
    fail_over_often(story)
    for host in gone:
        call(story, client.Drain(host.name, give_up=True), 10)
    call(story, client.Drain("node-0", draining=False))
    leave_on(story, story.hosts)
    story.wait(20)
    assert "node-0" not in draining(story)


@pytest.mark.parametrize("was_given_up", [False, True])
def test_a_stop_that_no_quorum_confirmed_does_not_halt_a_run_that_was_resumed_since(was_given_up):
    story = StoryWithRightClocks(nodes=5, nodes_min=6)
    story.wait(10)
    if was_given_up:
        leave_on(story, story.hosts[:4])
        story.wait(5)
        call(story, client.Drain("node-4", give_up=True), 10)
        leave_on(story, story.hosts)
        story.wait(5)
        call(story, client.Drain("node-4", draining=False))
    story.owners[RUN].holds, backup = 1, dict(story.ledger.keys)
    leave_on(story, story.hosts[:1])
    call(story, client.Cancel(RUN))
    leave_on(story, story.hosts[1:])
    restore(story, backup)
    story.wait(10)
    call(story, client.Resume(RUN))
    leave_on(story, story.hosts)
    story.wait(20)
    assert status_of(story).record.phase is Phase.QUEUED
