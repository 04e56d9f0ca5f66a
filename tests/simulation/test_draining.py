"""A drain also moves what queued runs keep on the node."""

import pytest

from lockstep.protocol import client
from lockstep.protocol.record import Phase
from tests.simulation import faults
from tests.simulation.program import Program
from tests.simulation.stories import Story
from tests.simulation.verdict import judge
from tests.simulation.world import World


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
