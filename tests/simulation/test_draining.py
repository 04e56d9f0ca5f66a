"""A drain also waits for what runs that have not started keep on the node."""

from lockstep.protocol import client
from lockstep.protocol.record import Phase
from tests.simulation import faults
from tests.simulation.program import Program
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
