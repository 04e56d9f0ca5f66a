"""How pictures show the uses of a run's core-seconds: in a few groups, each with one colour."""

from collections.abc import Sequence
from typing import NamedTuple

from lockstep.protocol.record import Totals
from lockstep.protocol.uses import SERVICES, Use


class Group(NamedTuple):
    label: str
    colour: str
    uses: tuple[Use, ...]

    def sum(self, core_s: Sequence[float]) -> float:
        return max(0.0, sum(core_s[use] for use in self.uses if use < len(core_s)))


GROUPS = (
    Group("simulation", "#2f7fd1", (Use.SIMULATION,)),
    Group("analysis", "#e8923a", (Use.ANALYSIS,)),
    Group(
        "runtime",
        "#6b7280",
        (Use.WORKER_OVERHEAD, Use.UNFOLDING, *SERVICES, Use.WAIT_DISPATCH, Use.WAIT_UNFOLDING),
    ),
    Group("other processes or runs", "#b0695a", (Use.OTHER_PROCESSES, Use.WAIT_OTHER_RUN)),
    Group("unused inside a task", "#c9b8e8", (Use.BLOCKED, Use.WIDE_TASK, Use.WAIT_RANKS)),
    Group("waiting for a local task", "#b5d3f0", (Use.WAIT_TASK,)),
    Group("waiting for another node", "#8fd0c2", (Use.WAIT_HALO,)),
    Group("waiting for the network", "#d9609b", (Use.WAIT_NETWORK,)),
    Group("waiting for the analysis", "#f7d9b0", (Use.WAIT_ANALYSIS, Use.WAIT_MEMORY)),
    Group("waiting for saving", "#7e62b8", (Use.WAIT_DISK, Use.WAIT_COPY)),
    Group("waiting for a result", "#c4cf7a", (Use.WAIT_COMMIT,)),
    Group("given no work", "#cfd4db", (Use.WAIT_POLICY, Use.NO_PARTITION)),
    Group("starting or recovering", "#d2332d", (Use.RECOVERY,)),
    Group("repeated work", "#8c1d40", ()),
)


def shares(core_s: Sequence[float], repeated_s: float = 0.0) -> list[float]:
    """By group. They add up to 1, unless nothing was spent.

    Nodes count a task before a fault makes it worthless, so `repeated_s` is taken out of the two
    programs' time, in proportion.
    """
    simulation_s, analysis_s, *others, _ = (group.sum(core_s) for group in GROUPS)
    programs_s = simulation_s + analysis_s
    repeated_s = min(max(repeated_s, 0.0), programs_s)
    kept = 1 - repeated_s / (programs_s or 1.0)
    sums = [simulation_s * kept, analysis_s * kept, *others, repeated_s]
    whole = sum(sums) or 1.0
    return [each / whole for each in sums]


def held_s(totals: Totals) -> float:
    """The core-seconds that a run has held. In a failover or a recovery only the nodes count."""
    return max(totals.core_s, sum(totals.spent))
