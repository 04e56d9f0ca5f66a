"""Seeds for disks that cannot answer: full, read-only, dead, damaged, or unreadable for a while.

In each round some disks ail, and meanwhile a disk is lost, the power fails, or an operator drains
nodes and replaces every disk that is called drained. A round begins only once the status reports no
shortage, so nothing at all may be lost. In the end, all that is stored must be on two machines,
with the bytes of an unbroken run. These faults are not in `FAULTS`, so its seeds stay as they are.
"""

import contextlib
import traceback
from random import Random
from unittest import mock

from lockstep.controller.core.placement import home_pairs
from lockstep.protocol import client
from lockstep.protocol.record import Phase
from lockstep.vault.rules import Urgency
from lockstep.vault.store import archive
from tests.promises.history import Disturbed
from tests.simulation import faults, resting, storage
from tests.simulation.stories import RUN, Story
from tests.simulation.verdict import judge

AILMENTS = {
    "full": {"room": -1},
    "nearly full": {"room": Urgency.ESSENTIAL},
    "without inodes": {"without_inodes": True},
    "read-only": {"read_only": True},
    "unreadable": {"unreadable": 1.0},
    "flaky": {"unreadable": 0.2},
    "dead": {"unreadable": 1.0, "failing": True},
}
_ROUNDS = 3


@contextlib.contextmanager
def ailing(world, host, ailment):
    world.log(f"FAULT the disk of {host.name} is {ailment}")
    world.note(Disturbed)
    world.faults_begun += 1
    with contextlib.ExitStack() as stack:
        for name, value in AILMENTS[ailment].items():
            stack.enter_context(faults.changed(host.drive, name, value))
        yield
    world.log(f"END the disk of {host.name} is no longer {ailment}")


def damage_databases(host):
    for path, inode in host.disk.inodes.items():
        inode.has_bad_index |= path.endswith(".db")


def needed(world):
    """The keys of all that the run must have."""
    return storage.stored(world.record) + resting.needed(world.record)


def short_of_copies(world, without=None):
    """What is not on two machines. `without` a host, only what that one has is judged."""
    hosts = [host for host in world.hosts if host is not without]

    def has(host, key):
        return RUN in host.disk.bundles if key == "the program" else key in _copies(host)

    keys = [*needed(world), *["the program"] * (not world.record.phase.active)]
    keys = [key for key in keys if without is None or has(without, key)]
    return [key for key in keys if len({host.machine for host in hosts if has(host, key)}) < 2]


def state_of(world, host):
    """Of a node, and why."""
    is_led = world.leader and world.leader.core.leader
    nodes = resting.cluster_status(world).nodes if is_led else ()
    return next(((n.state, n.reason) for n in nodes if n.member.name == host.name), ("", ""))


def reason_of(world):
    return next(each.reason for each in resting.cluster_status(world).runs)


def ail(seed, nodes=None, faults=None):
    """Returns the world as it ended, and what was wrong."""
    draw = Random(seed)
    every = draw.choice([1, 2, 3])
    shape = {
        "nodes": nodes or draw.randint(3, 6),
        "costs_s": draw.choice([(0.05, 0.05), (0.1, 0.4), (0.5, 0.1)]),
        "partitions": draw.randint(1, 5),
        "steps": draw.choice([6, 14, 24]),
        "writes": lambda step: step % every == 0,
    }
    with (
        storage.keeping_every(draw.choice([0, 2, 5])),
        mock.patch.object(home_pairs, "STRIPE_STEPS", draw.choice([1, 3, 16])),
        mock.patch.object(archive, "ROW_BYTES_MAX", draw.choice([600, archive.ROW_BYTES_MAX])),
    ):
        unbroken = Story(deterministic=True, nodes_min=2, **shape)
        unbroken.finish()
        world = Story(deterministic=True, nodes_min=2, seed=seed, **shape)
        try:
            return world, _play(world, draw) or _differences(world, unbroken)
        except Exception:
            return world, [traceback.format_exc(limit=-4)]


def _copies(host):
    return host.disk.files.keys() | host.disk.results.keys()


def _play(world, draw):
    storage.watch_deletions(world)
    world.reach(draw.randrange(world.programs[RUN].steps))
    for _ in range(_ROUNDS):
        if problems := _round(world, draw) or _await_no_shortage(world):
            return problems
    return judge(world) + [each.error for each in world.audit.failures[RUN]]


def _round(world, draw):
    if draw.random() < 0.3:
        world.begin(faults.pause_run, draw.choice([5, 40]))
        world.wait(draw.uniform(0, 4))
    pair = [*map(world.host, draw.choice([world.record.keepers, *world.record.plan.homes.pairs]))]
    victims = draw.sample([*dict.fromkeys((*pair, draw.choice(world.hosts)))], 2)
    with contextlib.ExitStack() as ailments:
        for host in victims[: draw.randint(1, 2)]:
            ailments.enter_context(ailing(world, host, draw.choice([*AILMENTS])))
            if draw.random() < 0.25:
                damage_databases(host)
        if (luck := draw.random()) < 0.5:
            world.begin(faults.empty_disk, draw.choice([1, 12]), victims[1])
        elif luck < 0.7:
            world.begin(faults.lose_all_power, 1)
        world.wait(draw.uniform(4, 8))  # Until the leader can know.
        drained = victims[: draw.randint(0, 2)]
        for host in drained:
            world.spawn(world.request(client.Drain(host.name)))
        return _replace_drained_disks(world, drained, draw.choice([5, 15, 35]))


def _replace_drained_disks(world, hosts, for_s):
    hosts, until = [*hosts], world.clock.now + for_s
    while world.clock.now < until:
        world.wait(0.25)
        world.audit.searches.clear()  # A flaky disk comes and goes, and each time is a fault.
        for host in [
            each for each in hosts if each.agent and state_of(world, each)[0] == "drained"
        ]:
            if short := short_of_copies(world, without=host):
                return [f"{host.name} is called drained, and {short[0]} lacks two other copies"]
            hosts.remove(host)
            world.begin(faults.empty_disk, 1, host)
            world.wait(4)  # Until the leader can know.
    return []


def _await_no_shortage(world):
    def is_well():
        states = {host.name: state_of(world, host)[0] for host in world.hosts}
        for name in (name for name, state in states.items() if state.startswith("drain")):
            world.spawn(world.request(client.Drain(name, draining=False)))
        is_up = {*states.values()} == {"up"}
        is_settled = world.record.phase is not Phase.RECOVERING and not world.faults
        return is_up and is_settled and "copies" not in reason_of(world)

    world.wait(4)
    world.run_until(is_well, limit_s=200, every_s=0.5)
    return [f"{key} has one copy, and the status is silent" for key in short_of_copies(world)]


def _differences(world, unbroken):
    def contents(story):
        files = {key: file for host in story.hosts for key, file in host.disk.results.items()}
        files |= {key: file for host in story.hosts for key, file in host.disk.files.items()}
        found = ((key, files[key].blobs) for key in needed(story) if key in files)
        return {
            (key.kind, key.step, key.partition): {name: each.digest for name, each in blobs.items()}
            for key, blobs in found
        }

    ours, theirs = contents(world), contents(unbroken)
    differing = [
        f"{at} is not as in an unbroken run" for at in theirs if ours.get(at) != theirs[at]
    ]
    return differing or _await_no_shortage(world)
