"""Cuts the power of a simulated cluster at a random moment, and sees whether the run goes on."""

import multiprocessing
import os

from lockstep.protocol import client
from lockstep.protocol.record import Phase
from tests.simulation import faults
from tests.simulation.stories import Story

_CASES = {
    "all return": (False, False),
    "one stays off": (False, True),
    "one stays off after a clean stop": (True, True),
}
_COSTS_S = [(1.0, 0.2), (0.2, 1.0)]  # Every other run sits at the lag limit.


def count(nodes: int, trials: int) -> dict[str, int]:
    """By case: in how many trials the run waited for an operator."""
    row = {"machines": nodes, "trials": trials}
    with multiprocessing.Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
        for name, case in _CASES.items():
            row[name] = sum(pool.starmap(_waits, [(nodes, n, *case) for n in range(trials)], 1))
    return row


def _waits(nodes: int, seed: int, clean: bool, one_stays_off: bool) -> bool:
    story = Story(nodes, _COSTS_S[seed % 2], seed=seed, steps=1000).reach(0)
    story.wait(story.random.uniform(0, 2))
    if clean:
        story.spawn(story.request(client.Suspend()))
        story.run_until(lambda: story.record.at_rest)
    off, attempt = one_stays_off and story.random.choice(story.hosts), story.record.attempt
    for host in story.hosts:
        story.begin(faults.lose_power, 1000 if host is off else 1, host)
    story.begin(faults.kill_controllers, 1)

    def goes_on() -> bool:
        return story.record.attempt > attempt and story.record.phase is Phase.RUNNING

    story.run_until(lambda: goes_on() or "--give-up" in story.reason, every_s=0.1)
    story.wait(0 if goes_on() else 3)  # A machine may just have been late.
    return not goes_on()
