"""Seeds for what runs leave behind: spread results, kept snapshots and deleted runs.

Stripes are so short that results move all through a run's faults. More faults follow when the
runs have stopped, and again while one of them is deleted.
"""

import functools
import traceback
from collections import Counter
from random import Random
from unittest import mock

from lockstep.controller.core.api.tombstones import DELETIONS_KEY
from lockstep.controller.core.placement import home_pairs
from lockstep.controller.core.runs.stored import PLANS_PREFIX, RUNS_PREFIX
from lockstep.protocol import client, homes, written
from lockstep.protocol.graph import add_digests
from lockstep.protocol.record import Kind, Phase, RunSpec
from tests.simulation import faults as scripts
from tests.simulation import scenario
from tests.simulation.program import receipt_of
from tests.simulation.verdict import STANDSTILL_S, await_calm, judge

_RHYTHMS = [
    lambda step: True,
    lambda step: step % 3 == 1,
    lambda step: step >= 5,
    lambda step: Random(step).random() < 0.5,
]
_AT_REST = [
    *("kill_node", "lose_power", "lose_all_power", "destroy_machine", "empty_disk", "old_disk"),
    *("join_node", "drain_node", "cut_from_all", "cut_from_peer", "pause_node", "fill_disk"),
    *("kill_leader", "lose_ledger", "restore_ledger", "tear_write", "fail_disk"),
]


def store(seed, nodes=None, faults=None):
    """Returns the world as it ended, and what was wrong."""
    choose = Random(seed).choice
    with (
        keeping_every(choose([0, 1, 2, 5])),
        mock.patch.object(home_pairs, "STRIPE_STEPS", choose([1, 1, 2, 3])),
    ):
        world = scenario.build(seed, nodes, faults)
        watch_deletions(world)
        try:
            return world, judge(world) or _rest(world, faults) or _delete(world, faults)
        except Exception:
            return world, [traceback.format_exc(limit=-4)]


def write(seed, nodes=None, faults=None, like=store):
    """The same with written copies. An unsteady program soon has them in every step."""
    rhythm = _RHYTHMS[seed % len(_RHYTHMS)]
    with (
        mock.patch.object(scenario, "Program", functools.partial(scenario.Program, writes=rhythm)),
        mock.patch.object(written, "STRETCHES_MAX", 3),
    ):
        return like(seed, nodes, faults)


def keeping_every(steps):
    """For the runs that are submitted meanwhile."""
    spec = functools.partial(RunSpec, keep_every=steps)
    return mock.patch("tests.simulation.world.RunSpec", spec)


def watch_deletions(world):
    """A node that lets go of a copy leaves two, less those that faults have destroyed."""
    audit, destroyed = world.audit, Counter()
    note_destroyed, note_deleted = audit.destroyed, audit.deleted

    def on_destroyed(host, keys):
        destroyed.update(keys)
        note_destroyed(host, keys)

    def on_deleted(host, key):
        note_deleted(host, key)
        if key.run not in audit.tombstones and key in stored(audit.records[key.run]):
            left = len(audit.holders(key))
            assert left >= 2 - destroyed[key], f"{host.name} deleted {key}, and left {left}"
            if not left:  # Both homes had vouched, and were destroyed in the moment since.
                note_destroyed(host, [key])

    audit.destroyed, audit.deleted = on_destroyed, on_deleted


def stored(record):
    """The keys of all that must stay until the run is deleted."""
    steps = range(record.published + 1) if record.phase is not Phase.DELETED else ()
    pieces = [(n, p) for n in steps if record.keeps(n) for p in range(record.spec.partitions)]
    results = [record.key(Kind.RESULT, step, 0) for step in steps]
    for step in (step for step in steps if step in record.written):
        results += [record.key(Kind.WRITTEN, step, p) for p in range(record.spec.partitions)]
    return results + [record.key(Kind.KEPT, *each) for each in pieces]


def settle(world, amiss):
    """Waits for the faults to end, and then for `amiss` to yield nothing."""
    await_calm(world)
    calm_at = world.clock.now
    while (problems := list(amiss())) and world.clock.now < calm_at + STANDSTILL_S:
        if world.clock.now > calm_at + STANDSTILL_S / 2 and world.may_wait_for_the_dead:
            scripts.replace_destroyed_machines(world)
        world.clock.run_for(1)
    return problems


def misplaced(world, run):
    # The audit's record may be a write that a backup undid before any node had heard of it.
    leader = world.leader and world.leader.core.leader
    known = leader and leader.registry.runs.get(run)
    record = known.record if known else world.audit.records[run]
    for key in stored(record):
        if not (machines := world.audit.holders(key)):
            if key not in world.audit.lost:
                yield f"{key} is nowhere, although no fault destroyed it"
        elif len(machines) < 2:
            yield f"{key} has only one copy"
        for host in world.hosts:
            hears = host.name in record.plan.member and key in host.disk.results
            if hears and homes.is_surplus(record, host.name, key):
                yield f"{host.name} still has {key}, and is not its home"
    files = {key: file for host in world.hosts for key, file in host.disk.results.items()}
    for step in filter(record.keeps, range(record.published + 1)):
        keys = [record.key(Kind.KEPT, step, each) for each in range(record.spec.partitions)]
        if files.keys() >= {*keys, (result := record.key(Kind.RESULT, step, 0))}:
            digest = add_digests(*(files[key].copy.digest for key in keys))
            if digest != receipt_of(files[result].blobs["result"]).snapshot:
                yield f"the kept snapshot of {run}'s step {step} is not the one that was analysed"


def traces(world, run):
    if {RUNS_PREFIX + run, PLANS_PREFIX + run} & world.ledger.keys.keys():
        yield f"the ledger still has {run}"
    for host in world.hosts:
        disk, node = host.disk, host.agent and host.agent.node
        files = any(key.run == run for key in (*disk.files, *disk.results))
        if run in disk.records or files or (node and run in node.runs):
            yield f"{host.name} still knows {run}"


def _disturb(world, names):
    for _ in range(world.random.randint(1, 3)):
        name = world.random.choice(names or _AT_REST)
        world.spawn(scripts.FAULTS[name](world, world.random.choice([0.3, 3, 8, 15])))
        world.clock.run_for(0.01 + 8 * world.random.random() ** 3)


def _amiss(world, runs):
    """A run that no disk knows any more has been destroyed by faults."""
    known = (run for run in runs if any(run in host.disk.records for host in world.hosts))
    return (problem for run in known for problem in misplaced(world, run))


def _rest(world, faults):
    amiss = functools.partial(_amiss, world, world.audit.records)
    if problems := settle(world, amiss):
        return problems
    for each in (*world.owners.values(), *(r for rs in world.readers.values() for r in rs)):
        each.alive = False
    _disturb(world, faults)
    return settle(world, amiss)


def _delete(world, faults):
    run, *others = world.audit.records
    serial, replies = world.audit.records[run].serial, []

    def delete():
        yield from world.request(client.Cancel(run))
        replies.append((yield from world.request(client.Delete(run))))

    def amiss():
        knowing = (serial in host.disk.deletions for host in world.hosts)
        if any(knowing) or (DELETIONS_KEY in world.ledger.keys):
            yield from traces(world, run)
        elif not (replies and world.audit.ledgers):  # Or faults destroyed all that knew of it.
            yield f"{run} was not deleted: {replies}"
        yield from _amiss(world, others)

    world.spawn(delete(), world.random.uniform(0, 6))
    _disturb(world, faults)
    world.clock.run_for(6)
    world.run_until(lambda: not world.faults, limit_s=1000, every_s=0.25)
    # A leader does not read the ledger again, so only the next one sees what a backup brought back.
    world.spawn(scripts.kill_leader(world, 1))
    world.clock.run_for(5)
    return settle(world, amiss)
