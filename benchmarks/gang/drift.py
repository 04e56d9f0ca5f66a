"""A gang that burns CPU time in rounds, with a sum over all ranks after each."""

import json
import time

import numpy as np

import lockstep

SETTINGS = json.loads(lockstep.input_file("settings.json").read_text())
ROUNDS, TASK_S = 20, 0.03


@lockstep.task
def burn(seconds, *inputs):
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass
    return seconds


def main(rank):
    from mpi4py import MPI

    atoms, state = (np.ones(SETTINGS[name], np.uint8) for name in ("piece_bytes", "state_bytes"))
    for step in rank.steps():
        shares = np.random.default_rng(step.number).normal(
            1, SETTINGS["uneven"], (ROUNDS, rank.count)
        )
        for share in shares[:, rank.number] / shares.sum():
            burn(share * SETTINGS["costs"][step.number][0])
            MPI.COMM_WORLD.allreduce(1.0)
        atoms[0] = state[:1] = step.number % 256
        step.save("atoms", atoms)
        step.save_state("state", state)


def analyse(step):
    cost_s = SETTINGS["costs"][step.number][1] / step.partitions
    tasks = max(1, round(cost_s / TASK_S))
    parts = [burn(cost_s / tasks, step.snapshot("atoms")) for _ in range(tasks)]
    step.publish("seconds", burn(0.01, step.gather(parts)))


program = lockstep.Program(
    simulate=lockstep.Gang(main, replay=SETTINGS["replay"]),
    analyse=analyse,
    partitions=lockstep.rank_count(),
    steps=len(SETTINGS["costs"]),
)
