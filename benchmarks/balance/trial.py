"""Plays a workload on a simulated cluster in which shipping and moving have their prices."""

import functools
from collections import Counter
from types import SimpleNamespace
from typing import NamedTuple
from unittest import mock

from benchmarks.balance.family import Play
from lockstep.node.core.scheduling.costs import SHIP_BYTE_S, SHIP_FIXED_S
from lockstep.protocol import client, peer
from lockstep.protocol.layout import Topology
from tests.simulation.agent import Agent
from tests.simulation.workers import Pool
from tests.simulation.world import World

RUN = "run"
_CROWDED_STEPS = range(4, 14)


class Outcome(NamedTuple):
    efficiency: float
    moved: int
    shipped: int


class _Prices:
    """A parcel takes its turn in both agents, and their CPU time is missing from the next tasks."""

    def __init__(self, world):
        self._world = world
        self._free_at = Counter()
        self._owed_s = Counter()

    def on_parcel(self, agent, end, sender, parcel, real=Agent._on_parcel):
        if not isinstance(parcel, peer.Parcel):
            return real(agent, end, sender, parcel)
        nbytes = sum(blob.nbytes for each in parcel.messages for blob in each.blobs)
        tasks = sum(len(each.tasks) for each in parcel.messages if isinstance(each, peer.Shipment))
        each_s = (nbytes * SHIP_BYTE_S + (tasks + 0.25) * SHIP_FIXED_S) / 2
        ends, now = (sender, agent.host.name), self._world.clock.now
        for name in ends:
            self._free_at[name] = max(now, self._free_at[name]) + each_s
            self._owed_s[name] += each_s
        wait_s = max(self._free_at[name] for name in ends) - now
        return agent.after(wait_s, real, agent, end, sender, parcel)

    def begin(self, pool, *task, real=Pool._begin):
        pool._agent.after(self._owed_s.pop(pool._agent.host.name, 0), real, pool, *task)


def play(load, policy="auto"):
    world = World(load.seed, [load.cores] * load.nodes, controllers=1)
    world.network.delay_s = lambda: load.delay_s * world.random.uniform(0.8, 1.2)
    for node, host in enumerate(world.hosts):
        host.clock = load.clocks.get(node, 1.0)
    prices, program = _Prices(world), Play(load)
    resume = functools.partial(client.Resume, topology=Topology(grid=load.shape))
    requests = vars(client) | {"Resume": resume}
    with (
        mock.patch.object(Agent, "_on_parcel", lambda *each: prices.on_parcel(*each)),
        mock.patch.object(Pool, "_begin", lambda *each: prices.begin(*each)),
        mock.patch("tests.simulation.users.client", SimpleNamespace(**requests)),
    ):
        world.submit(RUN, program, policy, nodes_min=load.nodes)
        offered_s = _run(world, load)
    totals = world.audit.records[RUN].totals
    efficiency = sum(map(sum, program.table)) / offered_s
    return Outcome(efficiency, totals.partitions_moved, totals.tasks_shipped)


def _run(world, load, tick_s=0.01):
    """Returns the core-seconds, at full speed, from the first task to the last result."""
    world.run_until(lambda: any(host.reported for host in world.hosts))
    offered_s = 0.0
    while (published := world.audit.published[RUN]) < load.steps - 1:
        assert world.clock.now < 100 * load.step_s * load.steps, world.story[-10:]
        for node, share in load.crowded.items():
            world.hosts[node].speed = share if published in _CROWDED_STEPS else 1.0
        offered_s += tick_s * load.cores * sum(host.speed * host.clock for host in world.hosts)
        world.clock.run_for(tick_s)
    return offered_s
