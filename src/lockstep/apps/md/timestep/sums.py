"""Adds up an array of all workers of all domains, in one compiled call."""

import numpy as np

from lockstep.apps.kernels import atomics
from lockstep.apps.kernels.kernel import In1, Kernel, Reals, also_compiled
from lockstep.apps.md.timestep import tree
from lockstep.apps.md.timestep.crew import MEETING, SIZE, WAITED, WORKER, Longs, Longs2, Out3, meet
from lockstep.apps.md.timestep.tree import RelayIn


@also_compiled
def compiled_add_up(
    own: In1, shown: Out3, arrivals: Longs2, standing: Longs, relay: RelayIn, domains: int
) -> tuple[Reals, int]:
    """`shown` is that of the `Crew`. The second result is 0, or `CUT_OFF`."""
    worker, side, sums, left = standing[WORKER], standing[MEETING] & 1, np.zeros(len(own)), 0
    for at in range(len(own)):
        shown[side, worker, at] = own[at]
    meet(arrivals, standing)
    for other in range(standing[SIZE] * (domains == 1 or not worker)):
        for at in range(len(own)):
            sums[at] += shown[side, other, at]
    if domains == 1:
        return sums, left
    if not worker:
        for at in range(len(own)):
            relay.values[-1, at] = sums[at]
        tree.begin(relay)
        left, began = tree.advance(relay), atomics.now_ns()
        while left > 0:
            atomics.give_way()
            left = tree.advance(relay)
        if left:
            return sums, left
        standing[WAITED] += atomics.now_ns() - began
        for at in range(len(own)):
            shown[1 - side, 0, at] = relay.values[-1, at]
    meet(arrivals, standing)
    for at in range(len(own)):
        sums[at] = shown[1 - side, 0, at]
    return sums, left


add_up = Kernel(compiled_add_up)
