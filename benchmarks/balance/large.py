"""Three loads on 1,000 simulated nodes: `python -m benchmarks.balance.large drift spot slow`."""

import sys
from dataclasses import replace

from benchmarks.balance import trial
from benchmarks.balance.family import Spot, Workload

EVEN = Workload(1000, 8, (20, 20, 10), 4.0, 0.5, barrier=True, barrier_first=True, steps=12)
LOADS = {
    "drift": replace(EVEN, phases=(1, 3.7, 4.3, 1.7), step_s=6.0),
    "spot": replace(EVEN, spots=(Spot((0.3,), (0.5 / 60,), 1 / 16, 4.3),)),
    "slow": replace(EVEN, clocks=dict.fromkeys(range(7, 1000, 64), 0.25)),
}

if __name__ == "__main__":
    for name in sys.argv[1:]:
        print(name, trial.play(LOADS[name]), flush=True)
