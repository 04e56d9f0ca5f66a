"""Controllers and the ledger."""

from tests.simulation.controller import ControllerProcess
from tests.simulation.faults.script import changed, cut_links, fault, links_between, pause


def _leaders(world):
    return [world.leader] if world.leader else []


def kill_these_controllers(world, lasts_s, controllers):
    controllers = [each for each in controllers if each.alive]
    for controller in controllers:
        controller.alive = False
        world.network.bury(controller)
    yield lasts_s
    for controller in controllers:
        world.controllers[controller.machine] = ControllerProcess(world, controller.machine)


@fault
def kill_leader(world, lasts_s):
    yield from kill_these_controllers(world, lasts_s, _leaders(world))


@fault
def stop_leader(world, lasts_s):
    """As by SIGTERM: it gives up its lease first."""
    for leader in _leaders(world):
        leader.after(0, leader.core.election.resign, leader.now)
        leader.after(0, leader.settle)
    leaders = _leaders(world)
    yield 0.0001
    yield from kill_these_controllers(world, lasts_s, leaders)


@fault
def kill_controllers(world, lasts_s):
    yield from kill_these_controllers(world, lasts_s, list(world.controllers.values()))


@fault
def pause_leader(world, lasts_s):
    yield from pause(lasts_s, _leaders(world))


@fault
def pause_controllers(world, lasts_s):
    yield from pause(lasts_s, list(world.controllers.values()))


@fault
def cut_leader(world, lasts_s, others=None):
    """From the ledger, from every node, or from some."""
    machines = world.machines
    some = world.random.sample(machines, len(machines) // 2)
    others = others or world.random.choice([["ledger"], machines, some])
    leaders = [each.machine for each in _leaders(world)]
    yield from cut_links(world, lasts_s, links_between(world, leaders, others))


@fault
def lose_ledger_member(world, lasts_s):
    """Killed, paused or wiped: the others go on, and some calls time out."""
    with changed(world.ledger, "doubt", world.random.choice([0.1, 0.4])):
        yield lasts_s


@fault
def stop_ledger(world, lasts_s):
    world.ledger.outages += 1
    yield lasts_s
    world.ledger.outages -= 1


def rewind_ledger(world, lasts_s, keys):
    world.ledger.outages += 1
    yield lasts_s
    world.log("  the ledger is replaced")
    world.audit.ledger_replaced(keys)
    world.ledger.keys = keys
    world.ledger.outages -= 1


@fault
def lose_ledger(world, lasts_s):
    yield from rewind_ledger(world, lasts_s, {})


@fault
def restore_ledger(world, lasts_s, backup=None):
    """The ledger may have been lost since the backup, which is then of an abandoned history."""
    if backup is None:
        backup = dict(world.ledger.keys)
        yield world.random.uniform(0.1, 6)
    yield from rewind_ledger(world, lasts_s, backup)
