"""`crowd` or `bursts` on the simulated cluster, which no load disturbs: give it CASE SEED..."""

import random
import sys

from benchmarks.sharing.crowd import Sample, arrivals, bursts, figures
from benchmarks.sharing.lab import ROUNDS, Job
from lockstep.protocol.graph import Side
from tests.simulation.program import Program
from tests.simulation.world import World

NODES, CORES = 32, 16


def _program(job: Job) -> Program:
    def cost_s(side: Side, step: int, partition: int) -> float:
        noise = random.Random(hash((job.seed, side, step, partition))).lognormvariate(0, job.noise)
        return job.tasks * job.task_s * ROUNDS * noise * (job.analysis if side else 1)

    return Program(job.partitions, job.steps, cost_s, job.tasks)


def play(case: str, seed: int) -> dict:
    crowd = {"crowd": arrivals, "bursts": bursts}[case](random.Random(seed))
    world, samples = World(seed, [CORES] * NODES), []
    world.run_until(lambda: world.leader)
    world.clock.run_for(5)
    began = world.clock.now
    while not (samples and samples[-1].ended == len(crowd)):
        for user, (at_s, job) in crowd.items():
            if user not in world.programs and began + at_s <= world.clock.now:
                world.submit(user, _program(job))
        world.clock.run_for(0.5)
        samples.append(Sample(world.clock.now - began, list(world.audit.records.values())))
    return figures(crowd, samples, NODES * CORES)


if __name__ == "__main__":
    for each in sys.argv[2:]:
        print(each, play(sys.argv[1], int(each)), flush=True)
