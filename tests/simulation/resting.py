"""Seeds for runs that are not running: paused, cancelled, half resumed, or queued for good.

Nobody resumes them to the end, so no recovery makes up for a copy that was not restored. After
each burst of faults, all that is left of what a run needs must come to be on two machines, and
a node that is called drained must hold nothing that lacks two copies elsewhere.
"""

import pickle
import traceback

from lockstep.protocol import client
from lockstep.protocol.bulk import Manifest
from lockstep.protocol.graph import Blob
from lockstep.protocol.record import Key, Kind, Phase, RunSpec
from lockstep.protocol.result import hash_of
from tests.simulation import faults as scripts
from tests.simulation.storage import settle
from tests.simulation.stories import RUN, Story
from tests.simulation.users import BUNDLE_DIGEST, Client
from tests.simulation.verdict import await_calm

QUEUED = "queued"
_FAULTS = [
    *("empty_disk", "empty_disk", "empty_disk", "old_disk", "destroy_machine", "kill_node"),
    *("pause_node", "freeze_machine", "lose_power", "cut_from_peer", "cut_from_all", "fill_disk"),
    *("kill_leader", "kill_controllers", "kill_controllers", "join_node", "drain_node"),
]


def rest(seed, nodes=None, faults=None):
    """Returns the world as it ended, and what was wrong."""
    world = Story(nodes or 4 + seed % 3, (0.05, 0.1), seed=seed, partitions=3 + seed % 5, steps=999)
    try:
        return world, _play(world, faults or _FAULTS)
    except Exception:
        return world, [traceback.format_exc(limit=-4)]


def queue_checkpoint(world, partitions=3, step=7):
    """Submits a run from a checkpoint that waits for more nodes than there are."""
    user = Client(world, "ada")
    spec = RunSpec(name=QUEUED, bundle=BUNDLE_DIGEST, partitions=partitions, steps=99, nodes_min=99)
    world.programs[QUEUED], world.readers[QUEUED] = world.programs[RUN], []
    origin = client.Origin(step, bytes(16), bytes(16))
    status = yield from user.ask(client.Submit(QUEUED, spec, origin=origin))
    data = world.programs[RUN].content(form := pickle.dumps(0))
    blobs = {"state": Blob(form, -1, 0, len(data), hash_of(data))}
    copies = [(Manifest(key, blobs), data) for key in needed(status.record)]
    assert (yield from user.upload(status, copies))
    yield from user.ask(client.Resume(QUEUED))


def needed(record):
    """What a run cannot go on without, written apart from `protocol.replicas`."""
    parts = range(record.spec.partitions)
    steps = [
        s
        for s in record.live
        if record.published < s.step <= record.saved or s.step == record.saved
    ]
    keys = [Key(record.id, s.step, Kind.PIECE, each, s.generation) for s in steps for each in parts]
    carried = parts if record.published >= 0 else ()
    return keys + [record.key(Kind.CARRY, record.published, each) for each in carried]


def cluster_status(world):
    return world.leader.core.leader.desk._cluster_status(world.leader.now)


def single_copies(world):
    """Unless the run waits for an operator, or is lost, and its status says that it is short."""
    if world.leader is None or world.leader.core.leader is None:
        yield "there is no leader"
        return
    for status in cluster_status(world).runs:
        record, holders = world.audit.records[status.record.id], world.audit.holders
        lost = any(not holders(key) for key in needed(record))
        stuck = world.gone and (lost or "lockstep drain" in status.reason)
        if stuck and "short of copies" in status.reason:
            continue
        for key in needed(record):
            if len(holders(key)) == 1:
                yield f"{key} has only one copy, and the status says {status.reason!r}"
            elif not holders(key) and key not in world.audit.lost:
                yield f"{key} is nowhere, although no fault destroyed it"


def drain(world, host):
    """Returns what is wrong at the moment when the node is called drained."""

    def is_drained():
        nodes = cluster_status(world).nodes
        return any(each.member.name == host.name and each.state == "drained" for each in nodes)

    world.audit.searches.clear()
    world.spawn(world.request(client.Drain(host.name)))
    world.run_until(is_drained, limit_s=60, every_s=0.05)
    others = [each for each in world.hosts if each is not host]
    keys = (key for record in world.audit.records.values() for key in needed(record))
    return [
        f"{host.name} is called drained, and {key} has not two copies elsewhere"
        for key in keys
        if key in host.disk.files
        and len({each.machine for each in others if key in each.disk.files}) < 2
    ]


def _play(world, names):
    random = world.random
    world.reach(random.choice([1, 4, 18]))
    world.spawn(queue_checkpoint(world))
    world.wait(random.uniform(1, 2))
    world.owners[RUN].alive = False
    if random.random() < 0.3:
        _disturb(world, names)
    world.spawn(world.request(random.choice([client.Pause, client.Cancel])(RUN)))
    for host in world.hosts:
        host.load_s = 1000  # So a resume gets no further than the loading of the program.
    for _ in range(3):
        if random.random() < 0.3:
            world.spawn(_resume_and_cancel(world), random.uniform(0, 2))
        _disturb(world, names)
        await_calm(world)
        world.spawn(world.request(client.Cancel(RUN)), 10)
        world.wait(15)
        if problems := settle(world, lambda: single_copies(world)):
            return problems
        if not world.gone and random.random() < 0.5:
            host = random.choice(world.hosts)
            if problems := drain(world, host):
                return problems
            world.begin(scripts.empty_disk, 1, host)
            world.spawn(world.request(client.Drain(host.name, draining=False)))
    return []


def _resume_and_cancel(world):
    if world.record.phase is not Phase.FAILED:
        yield from world.request(client.Resume(RUN))
        yield world.random.uniform(0, 8)
        yield from world.request(client.Cancel(RUN))


def _disturb(world, names):
    for _ in range(world.random.randint(1, 4)):
        name = world.random.choice(names)
        world.spawn(scripts.FAULTS[name](world, world.random.choice([0.3, 1, 3, 8])))
        world.wait(0.01 + 5 * world.random.random() ** 2)
