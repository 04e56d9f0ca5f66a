"""The program of spots.c, with mpi4py: `lockstep run spots_mpi4py.py --out out/spots`."""

import numpy as np
from picture import analyse

import lockstep

SIZE, TIMESTEPS = 192, 100


def seeded(rows):
    y, x = np.meshgrid(rows, range(SIZE), indexing="ij")
    is_seed = (abs(y - SIZE // 2) < 8) & (abs(x - SIZE // 2) < 8)
    return np.where(is_seed[..., None], [0.5, 0.25], [1.0, 0.0])


def advance(field, world):
    up, down = (world.rank - 1) % world.size, (world.rank + 1) % world.size
    wide = np.pad(field, [(1, 1), (0, 0), (0, 0)])
    world.Sendrecv(wide[1], up, recvbuf=wide[-1], source=down)
    world.Sendrecv(wide[-2], down, recvbuf=wide[0], source=up)
    flow = wide[:-2] + wide[2:] + np.roll(field, 1, 1) + np.roll(field, -1, 1) - 4 * field
    u, v = field[..., 0], field[..., 1]
    new_u = u + 0.16 * flow[..., 0] - u * v * v + 0.035 * (1 - u)
    return np.stack([new_u, v + 0.08 * flow[..., 1] + u * v * v - 0.095 * v], axis=-1)


def main(rank):
    from mpi4py import MPI  # The import initialises MPI, so it belongs in the rank.

    rows = range(SIZE * rank.number // rank.count, SIZE * (rank.number + 1) // rank.count)
    field = rank.restored["field"] if rank.first_step else seeded(rows)
    for step in rank.steps():
        for _ in range(TIMESTEPS):
            field = advance(field, MPI.COMM_WORLD)
        step.save("field", field)


program = lockstep.Program(
    simulate=lockstep.Gang(main),
    analyse=analyse,
    partitions=lockstep.rank_count(at_most=48),
    steps=60,
)
