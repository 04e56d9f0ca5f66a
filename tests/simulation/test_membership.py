"""A dead node stays on the list, whoever leads, until an administrator forgets it."""

from lockstep.controller.core.api.requests import User
from lockstep.protocol import client
from lockstep.protocol.record import RunSpec
from tests.simulation import faults
from tests.simulation.stories import Story
from tests.simulation.world import World


def ask(world, request):
    replies = []

    def script():
        replies.append((yield from world.request(request)))

    world.spawn(script())
    world.run_until(lambda: replies)
    return {node.member.name: (node.state, node.cores) for node in replies[0].nodes}


def fail_over(world):
    world.spawn(faults.kill_leader(world, 5))
    world.clock.run_for(10)


def test_a_dead_node_is_listed_through_failovers_until_it_is_forgotten():
    world = World(0, cores=[2, 2, 3])
    world.clock.run_for(5)
    world.spawn(faults.destroy_machine(world, 0, world.host("node-2")))
    up = {"node-0": ("up", 2), "node-1": ("up", 2)}
    for _ in range(2):
        fail_over(world)
        assert ask(world, client.Survey()) == up | {"node-2": ("silent", 3)}
    assert ask(world, client.Unlist(["node-1", "node-2"])) == up
    fail_over(world)
    assert ask(world, client.Survey()) == up


def test_a_run_has_keepers_although_every_node_is_evicted_in_the_turn_of_its_submission():
    world = World(0, cores=[2, 2, 2])
    world.clock.run_for(5)
    shell, spec = world.leader, RunSpec(name="run", bundle=bytes(16), partitions=1, steps=1)
    shell.core.on_request(-1, User("ann", "0A", False), client.Submit("run", spec), shell.now)
    for node in shell.core.leader.membership.nodes.values():
        shell.core.leader.membership._evict(node)
    shell.settle()
    world.clock.run_for(1)
    assert len(world.audit.records["run"].keepers) == 2


def test_owners_that_come_back_without_cores_do_not_load_the_program():
    """As when a local run resumes on fewer nodes. A real node could start no worker."""
    story = Story(nodes_min=2).reach(3)
    for host in story.hosts:
        host.stop()
    for host in story.hosts[2:]:
        host.cores, host.load_error = 0, "it has no core"
    for host in story.hosts:
        host.restart()
    story.finish()
