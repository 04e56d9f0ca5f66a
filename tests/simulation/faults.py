"""Every fault, as a script that begins it, yields how long it lasts, and ends it.

A victim that is not given is drawn at random.
"""

import contextlib
import dataclasses
import itertools

from lockstep.protocol import client
from lockstep.protocol.record import Kind, Phase
from lockstep.vault.rules import Urgency
from tests.promises.history import Cut, Disturbed, Healed
from tests.simulation.controller import ControllerProcess
from tests.simulation.disk import Disk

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
            world.note(Healed, host.name, running, True, simulated)


def _has_work(world, run):
    """Not if it has been told to stop, or is bound to fail."""
    record = world.audit.records[run]
    doomed = world.programs[run].flaw or world.lost_its_program(run)
    return not (record.phase.stopped or doomed) and record.stop_after is None


def _host(world, host=None):
    """Often the last victim's partner: most ways to lose a step need both holders of a piece."""
    if host is None:
        partners = _partners(world, world.victim) if world.random.random() < 0.5 else []
        host = world.random.choice(partners or world.hosts)
    world.victim = host
    world.log(f"  the victim is {host.name} on {host.machine}")
    return host


def _partners(world, host):
    layouts = (each for record in world.audit.records.values() for each in record.plan.layouts)
    pairs = [pair for each in layouts for pair in each.partner_of.items() if "" not in pair]
    names = (name for pair in pairs if host and host.name in pair for name in pair)
    return [world.host(name) for name in names if name != host.name]


def _hosts_on(world, machines):
    return [host for host in world.hosts if host.machine in machines]


def _everyone(world):
    return [*world.machines, *world.controllers, "ledger", "desk"]


def _pairs(world, these, those, direction="both"):
    outward = [(a, b) for a, b in itertools.product(these, those) if a != b]
    inward = [(b, a) for a, b in outward]
    direction = direction or world.random.choice(["both", "both", "out", "in"])
    world.log(f"  cut ({direction}) between {these[:4]} and {those[:8]}")
    return {"both": outward + inward, "out": outward, "in": inward}[direction]


def _cut(world, lasts_s, pairs):
    world.network.cut(pairs)
    yield lasts_s
    world.network.heal(pairs)


def _pause(lasts_s, processes):
    for process in processes:
        process.pause()
    yield lasts_s
    for process in processes:
        process.resume()


@contextlib.contextmanager
def _changed(target, name, value):
    """Overlapping faults end in any order, so each restores the class's or the first value."""
    normal = target.__dict__.setdefault(f"_normal_{name}", getattr(target, name))
    setattr(target, name, value)
    yield
    setattr(target, name, normal)


# Workers.


def _busy_workers(world):
    pools = [(h.agent, pool) for h in world.hosts if h.agent for pool in h.agent.pools.values()]
    return [(a, pool, w) for a, pool in pools for w in pool.workers.values() if w.effect]


@fault
def kill_worker(world, lasts_s):
    if busy := _busy_workers(world):
        agent, pool, worker = world.random.choice(busy)
        agent.after(0, pool.kill, worker)
        agent.after(0, agent.wake)
    yield 0


@fault
def kill_fork_server(world, lasts_s):
    if busy := _busy_workers(world):
        agent, pool, _ = world.random.choice(busy)
        agent.after(0, pool.kill_server)
    yield 0


@fault
def pause_worker(world, lasts_s):
    if busy := _busy_workers(world):
        world.random.choice(busy)[2].stalled_until = world.clock.now + lasts_s
    yield lasts_s


# Nodes and machines.


@fault
def kill_node(world, lasts_s, host=None):
    """Also stands for workers that outlive their agent: their locks delay its successor."""
    host = _host(world, host)
    host.stop()
    yield lasts_s
    host.restart()


@fault
def pause_node(world, lasts_s, host=None):
    processes = _host(world, host).processes()
    yield from _pause(lasts_s, world.random.choice([processes, processes[:1], processes[1:]]))


@fault
def freeze_machine(world, lasts_s):
    machine = _host(world).machine
    pairs = _pairs(world, [machine], _everyone(world))
    world.network.cut(pairs)
    yield from _pause(lasts_s, [p for h in _hosts_on(world, [machine]) for p in h.processes()])
    world.network.heal(pairs)


@fault
def join_node(world, lasts_s):
    machine = world.random.choice([f"machine-{len(world.hosts)}", world.machines[0]])
    if not world.network.is_cut:  # Cuts that are in effect would not cover it.
        world.add_node(machine, 2)
    yield 0


@fault
def slow_node(world, lasts_s):
    with _changed(_host(world), "speed", world.random.choice([0.1, 0.25])):
        yield lasts_s


def _power_off(world, machines):
    pairs = _pairs(world, machines, _everyone(world))
    world.network.cut(pairs)
    for host in _hosts_on(world, machines):
        host.stop()
        host.disk.lose_power()
    return pairs


def _power_on(world, machines, pairs):
    world.network.heal(pairs)
    for host in _hosts_on(world, machines):
        host.restart()


@fault
def lose_power(world, lasts_s, host=None):
    machines = [_host(world, host).machine]
    pairs = _power_off(world, machines)
    yield lasts_s
    _power_on(world, machines, pairs)


@fault
def lose_all_power(world, lasts_s):
    """Machines come back one by one, some of them well after the controllers."""
    for machine in world.machines:
        host = _hosts_on(world, [machine])[0]
        world.spawn(lose_power(world, lasts_s + 6 * world.random.random() ** 3, host))
    world.spawn(stop_ledger(world, lasts_s))
    yield from _kill_controllers(world, lasts_s, list(world.controllers.values()))


@fault
def take_turns(world, lasts_s):
    """About one machine of each pair is off while the rest go on. Then the two halves swap."""
    first = set()
    for host in world.random.sample(world.hosts, len(world.hosts)):
        spared = any(partner.machine in first for partner in _partners(world, host))
        if world.random.random() < (0.1 if spared else 0.9):
            first.add(host.machine)
    machines, count = sorted(world.machines, key=lambda each: each not in first), len(first)
    ledger = world.random.choice([None, {}, dict(world.ledger.keys), dict(world.ledger.keys)])
    pairs = _power_off(world, machines[:count])
    yield world.random.uniform(3, 10)
    later_pairs = _power_off(world, machines[count:])
    if ledger is not None:
        yield from _rewind_ledger(world, 0.1, ledger)
    _power_on(world, machines[:count], pairs)
    yield lasts_s
    _power_on(world, machines[count:], later_pairs)


@fault
def destroy_machine(world, lasts_s, host=None):
    """It never returns, unless the run cannot go on without word from it."""
    machine = _host(world, host).machine
    if len(world.machines) - len(world.gone) > 2 and all(machine != m for m, _ in world.gone):
        world.gone.append((machine, _power_off(world, [machine])))
        for each in _hosts_on(world, [machine]):
            _replace_disk(world, each, Disk())
        world.destructions += 1
    yield 0


def give_up_destroyed_machines(world):
    for host in _hosts_on(world, [machine for machine, _ in world.gone]):
        if host not in world.given_up:
            world.log(f"{host.name} is given up")
            world.given_up.append(host)
            world.spawn(world.request(client.Drain(host.name)))


def replace_destroyed_machines(world):
    while world.given_up:
        world.spawn(world.request(client.Drain(world.given_up.pop().name, draining=False)))
    while world.gone:
        machine, pairs = world.gone.pop()
        world.log(f"{machine} is replaced")
        _power_on(world, [machine], pairs)


@fault
def jump_clock(world, lasts_s):
    """Only forwards: that is all a monotonic clock can do, and the cores read no other."""
    agents = [host.agent for host in world.hosts if host.agent]
    process = world.random.choice(
        world.random.choice([agents, []]) or [*world.controllers.values()]
    )
    world.log(f"  the victim is {process.machine}")
    process.offset_s += world.random.choice([1, 3, 60, 3600])
    yield 0


# Disks.


def _replace_disk(world, host, disk):
    old, host.disk = host.disk, disk
    kept = {key for key, file in (disk.files | disk.results).items() if not file.corrupt}
    world.audit.destroyed(host, [key for key in old.files | old.results if key not in kept])


def _return_with(world, lasts_s, host, disk):
    host.stop()
    _replace_disk(world, host, disk)
    world.destructions += 1
    yield lasts_s
    host.restart()


@fault
def empty_disk(world, lasts_s, host=None):
    yield from _return_with(world, lasts_s, _host(world, host), Disk())


@fault
def old_disk(world, lasts_s, host=None, image=None):
    host = _host(world, host)
    if image is None:
        image = host.disk.image()
        yield world.random.uniform(0.1, 4)
    world.note(Disturbed)
    if all(host.machine != machine for machine, _ in world.gone):
        yield from _return_with(world, lasts_s, host, image)


@fault
def lose_pair(world, lasts_s):
    """While no leader listens, one holder goes off, and its partner restarts with any disk."""
    silent = _host(world)
    partner = world.random.choice(_partners(world, silent) or world.hosts)
    image = world.random.choice([None, Disk(), partner.disk.image(), partner.disk.image()])
    world.spawn(kill_controllers(world, 3))
    yield world.random.uniform(0, 3)
    world.spawn(old_disk(world, 1, partner, image) if image else kill_node(world, 1, partner))
    yield from lose_power(world, lasts_s, silent)


@fault
def corrupt_copies(world, lasts_s, host=None):
    host, share = _host(world, host), world.random.choice([0.1, 1])
    keys = [key for key in host.disk.files if world.random.random() <= share]
    _corrupt(world, host, keys)
    yield 0


@fault
def ruin_piece(world, lasts_s, key=None):
    """Every copy of one piece goes bad, and its holders notice it by restarting."""
    pieces = [key for host in world.hosts for key in host.disk.files if key.kind is Kind.PIECE]
    if key := key or (pieces and world.random.choice(pieces)):
        for host in [each for each in world.hosts if key in each.disk.files]:
            _corrupt(world, _host(world, host), [key])
            host.stop()
            host.restart()
    yield 0


def _corrupt(world, host, keys):
    for key in keys:
        host.disk.files[key] = dataclasses.replace(host.disk.files[key], corrupt=True)
    world.audit.destroyed(host, keys)
    world.destructions += 1


@fault
def fill_disk(world, lasts_s, host=None, room=None):
    if room is None:
        room = world.random.choice([-1, Urgency.ESSENTIAL, Urgency.OLDEST])
    with _changed(_host(world, host).drive, "room", room):
        yield lasts_s


@fault
def fail_disk(world, lasts_s):
    with _changed(_host(world).drive, "failing", True):
        yield lasts_s


@fault
def slow_disk(world, lasts_s):
    with _changed(_host(world).drive, "write_s", 0.7):
        yield lasts_s


# The network.


def _cut_off(world, lasts_s, host, others, direction):
    hosts = _hosts_on(world, [host.machine])
    for each in hosts:
        world.note(Cut, each.name)
    records = [each for each in world.audit.records.values() if each.phase.active]
    for each in hosts:
        served = (record.id for record in records if each.name in record.plan.crew)
        world.stranded.setdefault(each, set()).update(served)
    yield from _cut(world, lasts_s, _pairs(world, [host.machine], others, direction))
    for each in hosts:
        world.note(Healed, each.name, [])
        each.reported.clear()


@fault
def cut_from_controllers(world, lasts_s, host=None, direction=None):
    yield from _cut_off(world, lasts_s, _host(world, host), list(world.controllers), direction)


@fault
def cut_from_all(world, lasts_s, host=None, direction=None):
    yield from _cut_off(world, lasts_s, _host(world, host), _everyone(world), direction)


@fault
def cut_from_peer(world, lasts_s, *machines):
    one, other = machines or world.random.sample(world.machines, 2)
    yield from _cut(world, lasts_s, _pairs(world, [one], [other], None))


@fault
def split_cluster(world, lasts_s):
    everyone = _everyone(world)
    side = [each for each in everyone if world.random.random() < 0.5]
    others = [each for each in everyone if each not in side]
    yield from _cut(world, lasts_s, _pairs(world, side, others, None))


@fault
def reset_links(world, lasts_s):
    machine = world.random.choice([*world.machines, *world.controllers])
    ends = [end for end in world.network.ends if end.process.machine == machine]
    world.network.reset(end for end in ends if world.random.random() < 0.5)
    yield 0


@fault
def delay_packets(world, lasts_s):
    with _changed(world.network, "jitter_s", world.random.choice([0.05, 0.3, 1.5])):
        yield lasts_s


@fault
def scramble_grants(world, lasts_s):
    world.scrambling += 1
    yield lasts_s
    world.scrambling -= 1


# Controllers and the ledger.


def _leaders(world):
    return [world.leader] if world.leader else []


def _kill_controllers(world, lasts_s, controllers):
    controllers = [each for each in controllers if each.alive]
    for controller in controllers:
        controller.alive = False
        world.network.bury(controller)
    yield lasts_s
    for controller in controllers:
        world.controllers[controller.machine] = ControllerProcess(world, controller.machine)


@fault
def kill_leader(world, lasts_s):
    yield from _kill_controllers(world, lasts_s, _leaders(world))


@fault
def stop_leader(world, lasts_s):
    """As by SIGTERM: it gives up its lease first."""
    for leader in _leaders(world):
        leader.after(0, leader.core.election.resign, leader.now)
        leader.after(0, leader.settle)
    leaders = _leaders(world)
    yield 0.0001
    yield from _kill_controllers(world, lasts_s, leaders)


@fault
def kill_controllers(world, lasts_s):
    yield from _kill_controllers(world, lasts_s, list(world.controllers.values()))


@fault
def pause_leader(world, lasts_s):
    yield from _pause(lasts_s, _leaders(world))


@fault
def pause_controllers(world, lasts_s):
    yield from _pause(lasts_s, list(world.controllers.values()))


@fault
def cut_leader(world, lasts_s, others=None):
    """From the ledger, from every node, or from some."""
    machines = world.machines
    some = world.random.sample(machines, len(machines) // 2)
    others = others or world.random.choice([["ledger"], machines, some])
    leaders = [each.machine for each in _leaders(world)]
    yield from _cut(world, lasts_s, _pairs(world, leaders, others))


@fault
def lose_ledger_member(world, lasts_s):
    """Killed, paused or wiped: the others go on, and some calls time out."""
    with _changed(world.ledger, "doubt", world.random.choice([0.1, 0.4])):
        yield lasts_s


@fault
def stop_ledger(world, lasts_s):
    world.ledger.outages += 1
    yield lasts_s
    world.ledger.outages -= 1


def _rewind_ledger(world, lasts_s, keys):
    world.ledger.outages += 1
    yield lasts_s
    world.log("  the ledger is replaced")
    world.audit.ledger_replaced(keys)
    world.ledger.keys = keys
    world.ledger.outages -= 1


@fault
def lose_ledger(world, lasts_s):
    yield from _rewind_ledger(world, lasts_s, {})


@fault
def restore_ledger(world, lasts_s, backup=None):
    """The ledger may have been lost since the backup, which is then of an abandoned history."""
    if backup is None:
        backup = dict(world.ledger.keys)
        yield world.random.uniform(0.1, 6)
    yield from _rewind_ledger(world, lasts_s, backup)


# People.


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
def drain_node(world, lasts_s):
    name = _host(world).name
    if world.host(name) is not world.retired:
        yield from world.request(client.Drain(name))
        yield lasts_s
        yield from world.request(client.Drain(name, draining=False))


@fault
def retire_node(world, lasts_s):
    """It is drained for good. That counts only if no other fault keeps the nodes from hearing."""
    if world.faults == 1 and not (world.retired or world.gone) and len(world.machines) > 2:
        world.retired, begun = _host(world), world.faults_begun
        reply = yield from world.request(client.Drain(world.retired.name))
        yield 1
        world.retired_in_calm = isinstance(reply, client.ClusterStatus) and (
            begun == world.faults_begun and len(reply.nodes) == len(world.hosts)
        )


@fault
def pause_clients(world, lasts_s):
    run = world.random.choice(list(world.owners))
    yield from _pause(lasts_s, [world.owners[run], world.readers[run][0]])
