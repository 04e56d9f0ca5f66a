"""Two groups of machines give each other up, around a restore. No order is lost in silence."""

import pytest
from msgspec import structs

from lockstep.protocol import client
from lockstep.protocol.layout import Topology
from lockstep.protocol.record import Phase
from lockstep.protocol.steering import Change
from tests.simulation.ordering import StoryWithRightClocks, call, give_orders_apart
from tests.simulation.stories import RUN, Story
from tests.simulation.test_backups import restore, status_of
from tests.simulation.test_orders import draining
from tests.simulation.test_orders_apart import fail_over_often, leave_on

COLOUR, WIDTH = Change(20, '{"colour": 1}'), Change(20, '{"width": 2}')


def paused(kind=StoryWithRightClocks, seed=0):
    story = kind(nodes=4, steps=10_000, deterministic=True, seed=seed).reach(3)
    story.owners[RUN].holds = 1
    assert call(story, client.Pause(RUN)).record
    story.run_until(lambda: story.record.phase is Phase.PAUSED)
    story.wait(3)
    return story


def steer(story, change):
    return client.Steer(RUN, change, story.record.spec.bundle, 0)


def order_apart(story, first, second, wins=1):
    """Each half confirms its orders, on the same backup. That which `wins` has the later epoch."""
    backup = dict(story.ledger.keys)
    for index, orders in enumerate((first, second)):
        leave_on(story, group := story.hosts[index::2])
        restore(story, dict(backup))
        fail_over_often(story) if index == wins else story.wait(10)
        for host in story.hosts:
            assert host in group or call(story, client.Drain(host.name, give_up=True), 10)
        story.wait(10)
        for order in orders:
            assert call(story, order).record
    leave_on(story, [])
    leave_on(story, story.hosts)
    story.wait(20)
    for host in story.hosts:
        assert call(story, client.Drain(host.name, draining=False))
    return status_of(story).record


@pytest.mark.parametrize("wins", [0, 1])
def test_a_steer_holds_whichever_half_has_the_later_record(wins):
    story = paused()
    record = order_apart(story, [steer(story, COLOUR)], [], wins)
    assert (record.phase, record.error, record.spec.steering) == (Phase.PAUSED, "", (COLOUR,))
    assert call(story, client.Resume(RUN)).record
    story.reach(record.published + 3)


@pytest.mark.parametrize("wins", [0, 1])
def test_so_does_a_resume_with_another_spec(wins):
    story = paused()
    spec = structs.replace(story.record.spec, steps=20_000, nodes_min=99)
    record = order_apart(story, [client.Resume(RUN, spec, Topology())], [], wins)
    assert (record.phase, record.spec) == (Phase.QUEUED, spec)


@pytest.mark.parametrize("wins", [0, 1])
def test_a_run_that_both_halves_have_steered_stops_and_names_what_it_lacks(wins):
    story = paused()
    record = order_apart(story, [steer(story, COLOUR)], [steer(story, WIDTH)], wins)
    [lacking] = {COLOUR, WIDTH}.difference(record.spec.steering)
    assert record.phase is Phase.FAILED and lacking.settings in record.error
    assert isinstance(call(story, client.Resume(RUN)), client.Refused)
    assert call(story, client.Resume(RUN, record.spec, Topology())).record
    story.reach(record.published + 3)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("last", [client.Resume, client.Cancel])
def test_wrong_dates_do_not_choose_between_a_stop_and_a_resume(last, seed):
    story = paused(Story, seed)
    goes_on, stops = [client.Resume(RUN)], [client.Resume(RUN), client.Cancel(RUN)]
    record = order_apart(story, *((goes_on, stops) if seed % 2 else (stops, goes_on)))
    assert record.phase is Phase.FAILED and "both stopped and resumed" in record.error
    assert call(story, last(RUN)).record
    story.wait(10)
    record = status_of(story).record
    assert not record.error and record.phase.stopped == (last is client.Cancel)


def test_a_machine_that_returns_to_a_ledger_that_has_given_it_up_brings_back_no_drain():
    story = StoryWithRightClocks(nodes=5, nodes_min=6)
    story.wait(10)
    first, second = story.hosts[:3], story.hosts[3:]
    leave_on(story, first)
    story.wait(5)
    assert call(story, client.Drain("node-4", give_up=True))
    backup = dict(story.ledger.keys)
    assert call(story, client.Drain("node-4", draining=False))
    leave_on(story, [])
    restore(story, backup)
    leave_on(story, second)
    story.wait(10)
    for host in first:
        assert call(story, client.Drain(host.name, give_up=True), 10)
    story.wait(5)
    leave_on(story, story.hosts)
    story.wait(20)
    assert "node-4" not in draining(story)


@pytest.mark.parametrize("seed", [62, 88, 900904])
def test_the_seeds_that_first_showed_such_faults(seed):
    assert give_orders_apart(seed)[1] == []
