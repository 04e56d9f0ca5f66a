"""Workers, nodes and whole machines that die, freeze or slow down."""

from lockstep.protocol import client
from tests.simulation.disk import Disk
from tests.simulation.faults.disks import replace_disk
from tests.simulation.faults.script import (
    changed,
    everyone_in,
    fault,
    hosts_on,
    links_between,
    pause,
    victim_of,
)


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


@fault
def kill_node(world, lasts_s, host=None):
    """Also stands for workers that outlive their agent: their locks delay its successor."""
    host = victim_of(world, host)
    host.stop()
    yield lasts_s
    host.restart()


@fault
def pause_node(world, lasts_s, host=None):
    processes = victim_of(world, host).processes()
    yield from pause(lasts_s, world.random.choice([processes, processes[:1], processes[1:]]))


@fault
def freeze_machine(world, lasts_s):
    machine = victim_of(world).machine
    pairs = links_between(world, [machine], everyone_in(world))
    world.network.cut(pairs)
    yield from pause(lasts_s, [p for h in hosts_on(world, [machine]) for p in h.processes()])
    world.network.heal(pairs)


@fault
def join_node(world, lasts_s):
    machine = world.random.choice([f"machine-{len(world.hosts)}", world.machines[0]])
    if not world.network.is_cut:  # Cuts that are in effect would not cover it.
        world.add_node(machine, 2)
    yield 0


@fault
def slow_node(world, lasts_s):
    with changed(victim_of(world), "speed", world.random.choice([0.1, 0.25])):
        yield lasts_s


def power_off(world, machines):
    pairs = links_between(world, machines, everyone_in(world))
    world.network.cut(pairs)
    for host in hosts_on(world, machines):
        host.stop()
        host.disk.lose_power(world.random)
    return pairs


def power_on(world, machines, pairs):
    world.network.heal(pairs)
    for host in hosts_on(world, machines):
        host.restart()


@fault
def lose_power(world, lasts_s, host=None):
    machines = [victim_of(world, host).machine]
    pairs = power_off(world, machines)
    yield lasts_s
    power_on(world, machines, pairs)


@fault
def tear_write(world, lasts_s, host=None):
    """The power fails during an fsync, or soon after the process was killed in one."""
    host = victim_of(world, host)
    for _ in range(1000):
        if host.agent and host.agent.vault.fs.syncing and world.random.random() < 0.2:
            break
        yield 0.002
    if world.random.random() < 0.3:
        host.stop()
        host.restart()
        yield world.random.random() ** 3
    pairs = power_off(world, [host.machine])
    yield lasts_s
    power_on(world, [host.machine], pairs)


@fault
def destroy_machine(world, lasts_s, host=None):
    """It never returns, unless the run cannot go on without word from it."""
    machine = victim_of(world, host).machine
    if len(world.machines) - len(world.gone) > 2 and all(machine != m for m, _ in world.gone):
        world.gone.append((machine, power_off(world, [machine])))
        for each in hosts_on(world, [machine]):
            replace_disk(world, each, Disk())
        world.destructions += 1
    yield 0


def give_up_destroyed_machines(world):
    for host in hosts_on(world, [machine for machine, _ in world.gone]):
        if host not in world.given_up:
            world.log(f"{host.name} is given up")
            world.given_up.append(host)
            world.spawn(world.request(client.Drain(host.name, give_up=True)))


def replace_destroyed_machines(world):
    while world.given_up:
        world.spawn(world.request(client.Drain(world.given_up.pop().name, draining=False)))
    while world.gone:
        machine, pairs = world.gone.pop()
        world.log(f"{machine} is replaced")
        power_on(world, [machine], pairs)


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
