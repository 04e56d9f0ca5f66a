"""What users and operators do to a run or a node."""

from lockstep.protocol import client
from lockstep.protocol.record import Phase
from tests.simulation.faults.script import fault, pause, victim_of


def _interrupt(world, lasts_s, request):
    owner = world.random.choice(list(world.owners.values()))
    record = world.audit.records.get(owner.run)
    if record and record.phase is not Phase.UPLOADING:
        owner.holds += 1
        yield from world.request(request(owner.run))
        yield lasts_s
        owner.holds -= 1


@fault
def pause_run(world, lasts_s):
    yield from _interrupt(world, lasts_s, client.Pause)


@fault
def cancel_run(world, lasts_s):
    yield from _interrupt(world, lasts_s, client.Cancel)


@fault
def drain_node(world, lasts_s, host=None):
    name = victim_of(world, host).name
    if world.host(name) is not world.retired:
        yield from world.request(client.Drain(name))
        yield lasts_s
        yield from world.request(client.Drain(name, draining=False))


@fault
def retire_node(world, lasts_s):
    """It is drained for good. That counts only if no other fault keeps the nodes from hearing."""
    if world.faults == 1 and not (world.retired or world.gone) and len(world.machines) > 2:
        world.retired, begun = victim_of(world), world.faults_begun
        reply = yield from world.request(client.Drain(world.retired.name))
        yield 1
        world.retired_in_calm = isinstance(reply, client.ClusterStatus) and (
            begun == world.faults_begun and len(reply.nodes) == len(world.hosts)
        )


@fault
def pause_clients(world, lasts_s):
    run = world.random.choice(list(world.owners))
    yield from pause(lasts_s, [world.owners[run], world.readers[run][0]])
