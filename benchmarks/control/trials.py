"""Stale reports and one slow node, on a simulated cluster that runs the real cores."""

import contextlib
import statistics
from collections import defaultdict
from dataclasses import dataclass

from msgspec import structs

from benchmarks.control import naive
from lockstep.protocol.control import Report
from lockstep.protocol.graph import Side
from lockstep.protocol.record import Kind
from tests.simulation.program import Program
from tests.simulation.world import World

RUN = "run"
STEP_S = 3.0
STEP_BYTES_PER_NODE = 1.5e9
ANALYSIS_SHARE = 0.4
WARM_UP_S = 3 * STEP_S  # The first grants follow guesses, until tasks have been measured.
_NOISE = 0.15
_STALE_S = (0.2, 2.0)
_SAMPLE_S = 0.5


@dataclass(frozen=True)
class Sample:
    at_s: float
    cores_moved: int  # So far.
    analysis_cores: float  # The mean over healthy nodes.
    snapshot_bytes: float  # On the fullest node.
    snapshot_steps: int  # The most that any node has pieces of.
    published: int


@dataclass(frozen=True)
class Trial:
    cores: int  # In all.
    samples: list[Sample]
    interrupted: int

    @property
    def settled(self):
        return [each for each in self.samples if each.at_s >= WARM_UP_S]

    @property
    def moved_per_s(self):
        """The share of all cores that change owner in a second."""
        first, *_, last = self.settled
        return (last.cores_moved - first.cores_moved) / (last.at_s - first.at_s) / self.cores

    @property
    def analysis_cores(self):
        return statistics.fmean(each.analysis_cores for each in self.settled)


class _Cluster(World):
    def __init__(self, seed, nodes, cores, stale):
        self._gauges = defaultdict(list) if stale else None
        super().__init__(seed, [cores] * nodes, controllers=1)

    def on_upstream(self, host, message):
        """Old figures in a fresh report: a report that is itself late gets no grant at all."""
        if self._gauges is None or not isinstance(message, Report) or not message.meters:
            return message
        [meter], past, now = message.meters, self._gauges[host.name], self.clock.now
        past[:] = [*past[-6:], (now, meter.gauges)]
        taken_at = now - self.random.uniform(*_STALE_S)
        gauges = min(past[:-1] or past, key=lambda each: abs(each[0] - taken_at))[1]
        return structs.replace(message, meters=[structs.replace(meter, gauges=gauges)])


def run(failure, is_naive, nodes, cores, seconds, seed=0):
    """`failure` is "stale" or "slow". Time counts from when the run starts."""
    with naive.installed() if is_naive else contextlib.nullcontext():
        world = _Cluster(seed, nodes, cores, stale=failure == "stale")

        def cost_s(side, step, partition):
            share = ANALYSIS_SHARE if side is Side.ANALYSIS else 1 - ANALYSIS_SHARE
            return share * STEP_S * cores * world.random.uniform(1 - _NOISE, 1 + _NOISE)

        size = int(STEP_BYTES_PER_NODE)
        program = Program(nodes, 10_000, cost_s, tasks=2 * cores, piece_bytes=size)
        world.submit(RUN, program, naive.POLICY if is_naive else "auto", nodes_min=nodes)
        if failure == "slow":
            world.hosts[nodes // 2].speed = 0.1
        records = world.audit.records
        world.run_until(lambda: RUN in records and records[RUN].attempt, every_s=0.1)
        samples = []
        for index in range(1, round(seconds / _SAMPLE_S) + 1):
            world.clock.run_for(_SAMPLE_S)
            samples.append(_sample(world, index * _SAMPLE_S))
    return Trial(nodes * cores, samples, sum(host.interrupted for host in world.hosts))


def _sample(world, at_s):
    healthy = [host.agent.node.table for host in world.hosts if host.speed == 1]
    held = [[key for key in host.disk.files if key.kind is Kind.PIECE] for host in world.hosts]
    return Sample(
        at_s,
        sum(host.cores_moved for host in world.hosts),
        statistics.fmean(table.owned[RUN, Side.ANALYSIS] for table in healthy),
        max(map(len, held)) * world.programs[RUN].piece_bytes,
        max(len({key.step for key in keys}) for keys in held),
        world.audit.published[RUN],
    )
