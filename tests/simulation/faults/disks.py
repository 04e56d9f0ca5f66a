"""Disks that are emptied, put back, corrupted, full, failing or slow."""

from lockstep.protocol.record import Kind
from lockstep.vault.rules import Urgency
from tests.promises.history import Disturbed
from tests.simulation.disk import Disk
from tests.simulation.faults.script import changed, fault, victim_of


def replace_disk(world, host, disk):
    old = host.disk
    host.mount(disk)
    world.replaced_disks.add(host.name)
    kept = disk.files | disk.results
    world.audit.destroyed(host, [key for key in old.files | old.results if key not in kept])


def _return_with(world, lasts_s, host, disk):
    host.stop()
    replace_disk(world, host, disk)
    world.destructions += 1
    yield lasts_s
    host.restart()


@fault
def empty_disk(world, lasts_s, host=None):
    yield from _return_with(world, lasts_s, victim_of(world, host), Disk())


@fault
def old_disk(world, lasts_s, host=None, image=None):
    host = victim_of(world, host)
    if image is None:
        image = host.disk.image()
        yield world.random.uniform(0.1, 4)
    world.note(Disturbed)
    if all(host.machine != machine for machine, _ in world.gone):
        yield from _return_with(world, lasts_s, host, image)


@fault
def corrupt_copies(world, lasts_s, host=None):
    host, share = victim_of(world, host), world.random.choice([0.1, 1])
    keys = [key for key in host.disk.files if world.random.random() <= share]
    _corrupt(world, host, keys)
    yield 0


@fault
def ruin_piece(world, lasts_s, key=None):
    """Every copy of one piece goes bad, and its holders notice it by restarting."""
    pieces = [key for host in world.hosts for key in host.disk.files if key.kind is Kind.PIECE]
    if key := key or (pieces and world.random.choice(pieces)):
        for host in [each for each in world.hosts if key in each.disk.files]:
            _corrupt(world, victim_of(world, host), [key])
            host.stop()
            host.restart()
    yield 0


@fault
def rot_segments(world, lasts_s, host=None):
    host = victim_of(world, host)
    host.stop()
    for _ in range(world.random.choice([1, 3, 10])):
        world.audit.destroyed(host, host.disk.rot(world.random))
    world.destructions += 1
    yield lasts_s
    host.restart()


def _corrupt(world, host, keys):
    host.disk.corrupt(keys)
    world.damaged.add(host.name)
    world.audit.destroyed(host, keys)
    world.destructions += 1


@fault
def fill_disk(world, lasts_s, host=None, room=None):
    if room is None:
        room = world.random.choice([-1, Urgency.ESSENTIAL, Urgency.OLDEST])
    with changed(victim_of(world, host).drive, "room", room):
        yield lasts_s


@fault
def fail_disk(world, lasts_s):
    with changed(victim_of(world).drive, "failing", True):
        yield lasts_s


@fault
def slow_disk(world, lasts_s):
    with changed(victim_of(world).drive, "write_s", 0.7):
        yield lasts_s


@fault
def hang_disk(world, lasts_s, host=None):
    with changed(victim_of(world, host).drive, "hung", True):
        yield lasts_s
