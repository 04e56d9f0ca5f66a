"""Cuts, resets and delays."""

from tests.promises.history import Cut, Healed
from tests.simulation.faults.script import (
    changed,
    cut_links,
    everyone_in,
    fault,
    hosts_on,
    links_between,
    victim_of,
)


def _cut_off(world, lasts_s, host, others, direction):
    hosts = hosts_on(world, [host.machine])
    for each in hosts:
        world.note(Cut, each.name)
    records = [each for each in world.audit.records.values() if each.phase.active]
    for each in hosts:
        served = (record.id for record in records if each.name in record.plan.crew)
        world.stranded.setdefault(each, set()).update(served)
    yield from cut_links(world, lasts_s, links_between(world, [host.machine], others, direction))
    for each in hosts:
        world.note(Healed, each.name, [])
        each.reported.clear()


@fault
def cut_from_controllers(world, lasts_s, host=None, direction=None):
    yield from _cut_off(world, lasts_s, victim_of(world, host), list(world.controllers), direction)


@fault
def cut_from_all(world, lasts_s, host=None, direction=None):
    yield from _cut_off(world, lasts_s, victim_of(world, host), everyone_in(world), direction)


@fault
def cut_from_peer(world, lasts_s, *machines):
    one, other = machines or world.random.sample(world.machines, 2)
    yield from cut_links(world, lasts_s, links_between(world, [one], [other], None))


@fault
def split_cluster(world, lasts_s):
    everyone = everyone_in(world)
    side = [each for each in everyone if world.random.random() < 0.5]
    others = [each for each in everyone if each not in side]
    yield from cut_links(world, lasts_s, links_between(world, side, others, None))


@fault
def reset_links(world, lasts_s):
    machine = world.random.choice([*world.machines, *world.controllers])
    ends = [end for end in world.network.ends if end.process.machine == machine]
    world.network.reset(end for end in ends if world.random.random() < 0.5)
    yield 0


@fault
def keep_resetting_links(world, lasts_s):
    for _ in range(10):
        yield from reset_links(world, 0)
        yield min(lasts_s, 10) * world.random.random() / 5


@fault
def lose_messages(world, lasts_s):
    """Something between two machines acknowledges a connection's bytes, and passes none on."""
    ends = [end for end in world.network.ends if hasattr(end.process, "node") and not end.closed]
    for end in world.random.sample(ends, min(len(ends), 3)):
        if end.other and hasattr(end.other.process, "node"):
            end.to_lose = world.random.choice([1, 10**9]) * end.has_sent
    yield 0


@fault
def delay_packets(world, lasts_s):
    with changed(world.network, "jitter_s", world.random.choice([0.05, 0.3, 1.5])):
        yield lasts_s


@fault
def scramble_grants(world, lasts_s):
    world.scrambling += 1
    yield lasts_s
    world.scrambling -= 1
