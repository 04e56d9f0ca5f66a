"""LAMMPS's `lj/cut` and `morse`, which often join two materials in a hybrid style."""

import numpy as np

from lockstep.apps.kernels import elementary, simd
from lockstep.apps.kernels.kernel import In2, In3, IndicesIn, Kernel, Out2
from lockstep.apps.md.forces import Cost, lennard_jones
from lockstep.apps.md.forces.by_type import look_up
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import KEPT


class PlainPairs:
    cost = Cost(3e-8, 1e-8)

    def __init__(self, part: Part) -> None:
        self.cutoffs, is_morse = np.sqrt(part.mixed(None)), part.name == "morse"
        if is_morse:
            depth, rate, rest = map(part.mixed, ("d0", "alpha", "r0"))
            fall = np.vectorize(elementary.exp)(rate * (rest - self.cutoffs))
            table = np.stack([depth, rate, rest, depth * fall * (fall - 2) * part.is_shifted], -1)
        else:
            given = part.mixed("epsilon"), part.mixed("sigma")
            table = lennard_jones.table_of(*given, self.cutoffs, part.is_shifted)
        self.kernel, self.tables = _add, (table, int(is_morse))


@Kernel
def _add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    parameters: In3, is_morse: int,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, 1, parameters)
    kept = lanes.room_for(heads, KEPT, parameters)
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, KEPT)
        first, own = kind * len(parameters) * 4, simd.like(kept, 0.0)
        for j in range(0, end, KEPT):
            r, per_r, types = lanes.get_three(kept, j + lanes.R)
            row = look_up(parameters, first, types, 4)
            if is_morse:
                depth, rate, rest, _ = row
                fall = lanes.exp(rate * (rest - r))
                energy, push = depth * fall * (fall - 2), 2 * rate * depth * fall * (fall - 1)
            else:
                energy, work = lennard_jones.pair(row[0], row[1], per_r * per_r)
                push = work * per_r
            own = own + lanes.add_pair(kept, j, energy - row[3], push)
        lanes.end(heads, table, batch, kept, KEPT, own, out, rounder)
