"""A drain also moves what queued runs keep on the node."""

import pytest

from lockstep.protocol import client
from lockstep.protocol.graph import Side
from lockstep.protocol.record import Phase
from tests.simulation import faults, resting
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.test_draining_after_losses import ask, drain
from tests.simulation.verdict import judge
from tests.simulation.world import World


def _attempt(host):
    return host.agent.node.runs[RUN].attempt


def test_the_program_of_a_queued_run_leaves_its_drained_keepers():
    world, states = World(0, cores=[2] * 4), {}
    world.submit("run", Program(4, 5, lambda *_: 0.1), nodes_min=5)
    world.clock.run_for(10)
    keepers = world.audit.records["run"].keepers

    def drain():
        for name in keepers:
            yield from world.request(client.Drain(name))
        while {states.get(name) for name in keepers} != {"drained"}:
            status = yield from world.request(client.Survey())
            states.update((node.member.name, node.state) for node in status.nodes)
        for name in keepers:
            world.spawn(faults.destroy_machine(world, 0, world.host(name)))
            yield from world.request(client.Drain(name, draining=False))

    world.spawn(drain())
    world.clock.run_for(10)
    assert [states[name] for name in keepers] == ["drained", "drained"]
    assert world.audit.records["run"].phase is Phase.QUEUED
    world.add_node("machine-4", 2)
    assert judge(world) == []
    assert world.audit.records["run"].phase is Phase.FINISHED


@pytest.mark.parametrize("stop", [faults.pause_run, faults.cancel_run])
def test_the_snapshots_of_a_queued_run_leave_its_drained_holders(stop):
    story, states = Story(nodes=5).reach(4), {}
    story.begin(stop, 10)
    story.run_until(lambda: story.record.phase.stopped)
    holders = story.holders()
    spare = next(host for host in story.hosts if host not in holders)
    story.spawn(story.request(client.Drain(spare.name)))  # The run asks for all five nodes.
    story.run_until(lambda: story.record.phase is Phase.QUEUED)

    def drain(host):
        yield from story.request(client.Drain(host.name))
        while states.get(host.name) != "drained":
            status = yield from story.request(client.Survey())
            states.update((node.member.name, node.state) for node in status.nodes)
        story.begin(faults.destroy_machine, 0, host)

    for host in holders:
        story.spawn(drain(host))
    story.wait(20)
    assert all(states[host.name] in ("drained", "silent") for host in holders)
    assert story.record.phase is Phase.QUEUED
    for host in (spare, *holders):
        story.spawn(story.request(client.Drain(host.name, draining=False)))
    faults.replace_destroyed_machines(story)
    story.reach(29).finish()


def test_a_newcomer_that_leaves_again_is_sent_no_task():
    story = Story(nodes=3, policy="auto", partitions=3, costs_s=(10, 10), tasks=1, steps=1000)
    *owners, visitor = story.reach(0).hosts

    def drain(draining):
        story.spawn(story.request(client.Drain(visitor.name, draining=draining)))

    drain(True)
    story.run_until(lambda: visitor.name not in story.record.plan.workers, limit_s=300)
    drain(False)
    story.run_until(lambda: any(_attempt(host).homecoming.volunteers for host in owners))
    drain(True)
    story.run_until(lambda: visitor.name not in story.record.plan.workers)
    for _ in range(3000):
        story.wait(0.01)
        away = [each for host in owners for each in _attempt(host).shipping.away.values()]
        assert visitor.name not in {each.thief for each in away}


def test_a_node_that_has_left_a_run_gives_a_shipped_task_back():
    """It would run when the node next joins, long after its step was saved."""
    story = Story(nodes=0, policy="auto", partitions=4, costs_s=(10, 10), steps=1000)
    owner, store = story.add_node("machine-0", 1), story.add_node("machine-1", 0)
    lane = _attempt(story.reach(0).host(owner.name)).lanes[Side.SIMULATION]
    story.run_until(lambda: lane.shippable and lane.head().ship_s < 1, limit_s=300)
    shipping = _attempt(owner).shipping
    shipping.ship(store.name, [lane.pop()], owner.agent.now)
    story.wait(0.5)
    assert not shipping.away and not any(each.waiting for each in _attempt(store).lanes)
    story.reach(story.record.published + 1)


def test_a_node_without_partitions_finishes_its_tasks_before_it_is_drained():
    story = Story(nodes=5, policy="auto", partitions=1, costs_s=(48, 0.1), tasks=16, steps=9)
    record = story.reach(0).record
    guest = next(h for h in story.hosts if h.name not in {*record.plan.holders, *record.keepers})
    story.run_until(lambda: _attempt(guest).shipping.guests)
    story.wait(0.5)
    assert resting.drain(story, guest) == []
    story.wait(1)
    assert guest.interrupted == 0 and guest.name not in story.record.plan.workers


def test_a_run_that_is_losing_a_node_says_so_and_does_not_blame_its_program():
    story = Story(policy="auto", partitions=8, costs_s=(3, 1), steps=99).reach(5)
    leaving = story.hosts[3].name
    story.spawn(story.request(client.Drain(leaving)))
    story.wait(2)
    assert story.reason.startswith(f"handing {leaving} over")
    story.run_until(lambda: "efficiency" in story.reason, limit_s=300, every_s=0.5)
    assert leaving not in story.record.plan.owners and leaving not in story.reason


@pytest.mark.parametrize("fills_first", [True, False])
def test_a_drain_frees_a_run_from_a_full_disk(fills_first):
    story = Story(policy="auto", steps=20).reach(2)
    host = story.holders()[0]
    if not fills_first:
        ask(story, host)
        story.run_until(lambda: host.name not in story.record.plan.crew)
    story.begin(faults.fill_disk, 1000, host, -1)
    story.wait(25 * fills_first)
    drain(story, host)
    story.reach(19)
    assert story.record.totals.recoveries == 1


def test_but_costs_no_recovery_if_the_copies_have_nowhere_to_go():
    story = Story(nodes=2, policy="auto", steps=20).reach(2)
    story.begin(faults.fill_disk, 30, story.hosts[0], -1)
    ask(story, story.hosts[0])
    story.finish()
    assert story.record.totals.recoveries == 0
