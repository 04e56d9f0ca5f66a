"""Every fault is a script that begins it, yields how long it lasts, and ends it.

A victim that is not given is drawn at random.
"""

import contextlib
import itertools

from tests.promises.history import Disturbed, Healed

FAULTS = {}


def fault(script):
    def recorded(world, lasts_s, *victims):
        world.log(f"FAULT {script.__name__} for {lasts_s:.1f} s")
        world.note(Disturbed)
        world.faults += 1
        world.faults_begun += 1
        world.audit.searches.clear()
        yield from script(world, lasts_s, *victims)
        world.faults -= 1
        world.audit.searches.clear()
        world.log(f"END of {script.__name__}")
        if not world.faults and not world.may_wait_for_the_dead:
            _expect_work(world)

    FAULTS[script.__name__] = recorded
    return recorded


def _expect_work(world):
    """All faults are over, so every node that has not worked since its cut has 30 s to."""
    records = world.audit.records
    running = [run for run in records if _has_work(world, run)]
    simulated = [run for run in running if records[run].saved == records[run].spec.steps - 1]
    gone = [machine for machine, _ in world.gone]
    for host, runs in world.stranded.items():
        if len({side for _, side in host.reported}) == 2:
            runs.clear()
        if host.machine not in gone and host is not world.retired and runs.intersection(running):
            world.network.kernel.after(1e-6, host.reported.clear)  # Only later work counts.
            shared = len(world.programs) > 1 or not world.is_random  # Stories set their own.
            world.note(Healed, host.name, running, shared, simulated)
            world.owed_by.append((world.history[-1], runs.intersection(running)))


def _has_work(world, run):
    """Not if it has been told to stop, or is bound to fail."""
    record = world.audit.records[run]
    doomed = world.programs[run].flaw or world.lost_its_program(run)
    return not (record.phase.stopped or doomed) and record.stop_after is None


def victim_of(world, host=None):
    """Often the last victim's partner: most ways to lose a step need both holders of a piece."""
    if host is None:
        partners = partners_of(world, world.victim) if world.random.random() < 0.5 else []
        host = world.random.choice(partners or world.hosts)
    world.victim = host
    world.log(f"  the victim is {host.name} on {host.machine}")
    return host


def partners_of(world, host):
    layouts = (each for record in world.audit.records.values() for each in record.plan.layouts)
    pairs = [pair for each in layouts for pair in each.partner_of.items() if "" not in pair]
    names = (name for pair in pairs if host and host.name in pair for name in pair)
    return [world.host(name) for name in names if name != host.name]


def hosts_on(world, machines):
    return [host for host in world.hosts if host.machine in machines]


def everyone_in(world):
    return [*world.machines, *world.controllers, "ledger", "desk"]


def links_between(world, these, those, direction="both"):
    outward = [(a, b) for a, b in itertools.product(these, those) if a != b]
    inward = [(b, a) for a, b in outward]
    direction = direction or world.random.choice(["both", "both", "out", "in"])
    world.log(f"  cut ({direction}) between {these[:4]} and {those[:8]}")
    return {"both": outward + inward, "out": outward, "in": inward}[direction]


def cut_links(world, lasts_s, pairs):
    world.network.cut(pairs)
    yield lasts_s
    world.network.heal(pairs)


def pause(lasts_s, processes):
    for process in processes:
        process.pause()
    yield lasts_s
    for process in processes:
        process.resume()


@contextlib.contextmanager
def changed(target, name, value):
    """Overlapping faults end in any order, so each restores the class's or the first value."""
    normal = target.__dict__.setdefault(f"_normal_{name}", getattr(target, name))
    setattr(target, name, value)
    yield
    setattr(target, name, normal)
