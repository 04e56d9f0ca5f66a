"""A partition moves within one step, from memory, and no fault in the middle of that loses one."""

import pytest

from lockstep.node.core.replication.copies import Copies
from lockstep.protocol import client, peer
from lockstep.protocol.graph import Side
from lockstep.protocol.record import Kind
from lockstep.vault.rules import Urgency
from tests.simulation import faults
from tests.simulation.halos import HaloLinks
from tests.simulation.network import End
from tests.simulation.program import Program
from tests.simulation.scenario import shuffle
from tests.simulation.stories import RUN, Story
from tests.simulation.verdict import judge
from tests.simulation.world import World

_BATCH = 10


@pytest.mark.parametrize("first", range(0, 60, _BATCH))
def test_the_promises_hold_when_partitions_move_in_every_step(first):
    outcomes = {seed: shuffle(seed)[1] for seed in range(first, first + _BATCH)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


def test_a_jump_in_cost_is_answered_in_the_step_after_the_next():
    def cost_s(side, step, partition):
        return 0.1 if side is Side.ANALYSIS else 6.0 if step >= 6 and partition < 2 else 1.5

    world = World(0, [2] * 4, controllers=1)
    world.submit(RUN, Program(16, 12, cost_s), "auto:no-ship", nodes_min=4)
    world.run_until(lambda: world.audit.published[RUN] == 7)
    plan = world.audit.records[RUN].plan
    assert plan.placement(7).owner(0) == plan.placement(7).owner(1)
    assert plan.placement(8).owner(0) != plan.placement(8).owner(1)
    assert judge(world) == []


@pytest.mark.parametrize(("delay_s", "moves"), [(0.001, True), (3.0, False)])
def test_partitions_stay_while_their_nodes_mostly_wait_for_the_network(delay_s, moves, monkeypatch):
    def cost_s(side, step, partition):
        return 0.25 * (1.5 if partition < 8 else 1) * world.random.uniform(0.9, 1.1)

    def flush(links, real=HaloLinks.flush):
        for end in (link.connection for link in links._sending):
            end._arrives_at = max(end._arrives_at, world.clock.now + 2 * delay_s)
        real(links)

    monkeypatch.setattr(HaloLinks, "flush", flush)
    world = World(0, [2] * 4, controllers=1)
    world.submit(RUN, Program(32, 14, cost_s), "auto:no-ship", nodes_min=4)
    world.run_until(lambda: world.audit.published[RUN] == 13, limit_s=300)
    assert bool(world.audit.records[RUN].totals.partitions_moved) == moves


def test_short_and_even_steps_keep_the_whole_lag_limit():
    record = Story(policy="auto", costs_s=(0.01, 0.01)).reach(10).record
    assert record.may_start(record.published + 4)


def about_to_move():
    """Returns once the only partition has a new owner, and the step in which that takes over."""
    story = Story(costs_s=(8, 0.5), partitions=1, policy="auto:no-ship", steps=14).reach(3)
    holders = story.holders()
    for host in holders:
        story.spawn(story.request(client.Drain(host.name)))
    story.run_until(lambda: story.holders()[0] not in holders)
    layout = story.record.plan.layouts[-1]
    return story, holders, layout.first_step - layout.early_steps, layout.first_step


def computed_by(host):
    return host.agent.node.runs[RUN].attempt.simulation.computed_through()


def stored_on(host):
    return {key.step for key in host.disk.files if key.kind is Kind.PIECE}


def test_the_new_owner_waits_for_no_disk_and_sends_its_copies_to_the_old_holders():
    story, (first, second), moved, rehoused = about_to_move()
    assert moved == story.record.saved + 2 < rehoused
    second.drive.room = Urgency.ESSENTIAL
    story.wait(12)
    heir = story.holders()[0]
    assert story.record.saved == moved - 2
    assert computed_by(heir) == moved and moved in stored_on(first) and not stored_on(heir)
    second.drive.room = Urgency.LATER
    story.finish()


@pytest.mark.parametrize("in_order", [True, False])
def test_a_second_copy_waits_for_the_piece_that_was_handed_over(in_order, monkeypatch):
    story, (first, second), moved, _ = about_to_move()
    if not in_order:
        monkeypatch.setattr(Copies, "saving_elsewhere", lambda *_: None)
    story.network.cut(pairs := [(first.machine, second.machine)])
    monkeypatch.setattr(story.network, "_time_out", lambda end: None)
    monkeypatch.setattr(first.agent.node.runs[RUN], "on_copied", lambda *_: None)
    story.wait(12)
    assert moved - 1 not in stored_on(second) and moved in stored_on(first)
    assert (moved in stored_on(second)) != in_order
    story.network.heal(pairs)


@pytest.mark.parametrize("victim", ["first", "second", "heir"])
@pytest.mark.parametrize("after_s", [1, 5, 9, 13])
def test_a_machine_is_destroyed_in_the_middle_of_a_move(victim, after_s):
    story, (first, second), *_ = about_to_move()
    hosts = {"first": first, "second": second, "heir": story.holders()[0]}
    story.wait(after_s)
    story.begin(faults.destroy_machine, 0, hosts[victim])
    for host in first, second:
        story.spawn(story.request(client.Drain(host.name, False)))
    story.finish()


def test_a_handover_on_a_slow_link_is_no_stall(monkeypatch):
    def transmit(end, message, real=End._transmit):
        if any(isinstance(each, peer.Handover) for each in getattr(message, "messages", ())):
            end._arrives_at = story.clock.now + 10
        real(end, message)

    story, *_ = about_to_move()
    monkeypatch.setattr(End, "_transmit", transmit)
    generation = story.record.generation
    story.finish()
    assert story.record.generation == generation
