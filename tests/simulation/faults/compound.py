"""Faults of several parts at once, which would seldom meet by chance."""

from lockstep.protocol import client
from tests.simulation.disk import Disk
from tests.simulation.faults.control import (
    kill_controllers,
    kill_these_controllers,
    rewind_ledger,
    stop_ledger,
)
from tests.simulation.faults.disks import empty_disk, old_disk
from tests.simulation.faults.nodes import kill_node, lose_power, power_off, power_on
from tests.simulation.faults.script import (
    cut_links,
    everyone_in,
    fault,
    hosts_on,
    links_between,
    partners_of,
    victim_of,
)


@fault
def lose_all_power(world, lasts_s):
    """Machines come back one by one, some of them well after the controllers."""
    for machine in world.machines:
        host = hosts_on(world, [machine])[0]
        world.spawn(lose_power(world, lasts_s + 6 * world.random.random() ** 3, host))
    world.spawn(stop_ledger(world, lasts_s))
    yield from kill_these_controllers(world, lasts_s, list(world.controllers.values()))


@fault
def stop_cluster(world, lasts_s):
    """As by an operator, who may be too impatient to let every run come to rest."""
    yield from world.request(client.Suspend())
    yield world.random.choice([0.005, 0.05, 1])
    yield from lose_all_power(world, lasts_s)


@fault
def take_turns(world, lasts_s):
    """About one machine of each pair is off while the rest go on. Then the two halves swap."""
    first = set()
    for host in world.random.sample(world.hosts, len(world.hosts)):
        spared = any(partner.machine in first for partner in partners_of(world, host))
        if world.random.random() < (0.1 if spared else 0.9):
            first.add(host.machine)
    machines, count = sorted(world.machines, key=lambda each: each not in first), len(first)
    ledger = world.random.choice([None, {}, dict(world.ledger.keys), dict(world.ledger.keys)])
    pairs = power_off(world, machines[:count])
    yield world.random.uniform(3, 10)
    later_pairs = power_off(world, machines[count:])
    if ledger is not None:
        yield from rewind_ledger(world, 0.1, ledger)
    power_on(world, machines[:count], pairs)
    yield lasts_s
    power_on(world, machines[count:], later_pairs)


@fault
def lose_pair(world, lasts_s):
    """While no leader listens, one holder goes off, and its partner restarts with any disk."""
    silent = victim_of(world)
    partner = world.random.choice(partners_of(world, silent) or world.hosts)
    image = world.random.choice([None, Disk(), partner.disk.image(), partner.disk.image()])
    world.spawn(kill_controllers(world, 3))
    yield world.random.uniform(0, 3)
    world.spawn(old_disk(world, 1, partner, image) if image else kill_node(world, 1, partner))
    yield from lose_power(world, lasts_s, silent)


def _rack_of(world, host):
    """Its machines. One without a name is a quarter of the cluster."""
    host, machines = victim_of(world, host), world.machines
    named = list(dict.fromkeys(each.machine for each in world.hosts if each.rack == host.rack))
    near = machines[machines.index(host.machine) :][: -(-len(machines) // 4)]
    return named if host.rack else near


def _leader_in_it(world, has_leader):
    has_leader = world.random.random() < 0.5 if has_leader is None else has_leader
    return [world.leader] if has_leader and world.leader else []


@fault
def lose_rack(world, lasts_s, host=None, has_leader=None):
    pairs = power_off(world, machines := _rack_of(world, host))
    yield from kill_these_controllers(world, lasts_s, _leader_in_it(world, has_leader))
    power_on(world, machines, pairs)


@fault
def cut_rack(world, lasts_s, host=None, has_leader=None):
    """Its uplink fails, so those inside still reach each other."""
    inside = _rack_of(world, host) + [each.machine for each in _leader_in_it(world, has_leader)]
    outside = [each for each in everyone_in(world) if each not in inside]
    yield from cut_links(world, lasts_s, links_between(world, inside, outside))


@fault
def lose_last_machine(world, lasts_s):
    """One machine goes on alone for a while. It loses its disks as the others return."""
    last = victim_of(world).machine
    others = [each for each in world.machines if each != last]
    pairs = power_off(world, others)
    yield lasts_s
    for host in hosts_on(world, [last]):
        world.spawn(empty_disk(world, world.random.uniform(0, 3), host))
    power_on(world, others, pairs)
