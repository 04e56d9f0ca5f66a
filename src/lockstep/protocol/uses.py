"""What a run's core-seconds go to. Each has exactly one use. See journal/idle-time.md."""

import math
import operator
from collections.abc import Iterable, Sequence
from enum import IntEnum

from msgspec import Struct

from lockstep.protocol.graph import Side


class Use(IntEnum):
    """Records store amounts in this order, so a new one goes last."""

    # In the program's own code, by `Side`.
    SIMULATION = 0
    ANALYSIS = 1
    # A task held the core, and did not compute.
    WORKER_OVERHEAD = 2  # Passing its arguments and outputs, and the runtime's own tasks.
    UNFOLDING = 3
    AGENT = 4  # This and the next two had the CPU.
    LINKS = 5
    VAULT = 6
    OTHER_PROCESSES = 7
    BLOCKED = 8  # It waited for something of its own.
    WIDE_TASK = 9  # It is wide, and left the core unused or waited for its other cores.
    # The core was idle though a task was ready.
    WAIT_DISPATCH = 10
    WAIT_POLICY = 11
    WAIT_OTHER_RUN = 12
    # The core was idle, and the simulation's next task waited for this.
    WAIT_TASK = 13  # One of this node's.
    WAIT_HALO = 14  # Until another node had made it.
    WAIT_NETWORK = 15  # A block on its way.
    WAIT_UNFOLDING = 16
    # The core was idle at the lag limit, and the next result waited for this.
    WAIT_ANALYSIS = 17
    WAIT_DISK = 18
    WAIT_COPY = 19  # The second one: the network, and then the other node's disk.
    WAIT_COMMIT = 20  # Other nodes, and then the leader.
    WAIT_MEMORY = 21
    # The node had nothing to do for the run.
    NO_PARTITION = 22
    RECOVERY = 23  # Or the program was loading there.
    # A gang's turn held the core, and its rank waited for other ranks.
    WAIT_RANKS = 24


SERVICES = (Use.AGENT, Use.LINKS, Use.VAULT)

Amounts = tuple[float, ...]
"""Seconds by `Use`, or by one of `SERVICES`. Those that are missing at the end are 0."""


class Awaited(Struct, frozen=True, array_like=True):
    """One partition's tasks of one name, for whose ends cores have waited."""

    side: Side
    name: str
    partition: int
    wide: bool
    serial: bool  # The node has other partitions, and none of them has such a task.


class Spent(Struct, frozen=True, array_like=True):
    """A run's time on one node since its last report."""

    core_s: Amounts  # A task's end corrects what was assumed while it ran, so some may be below 0.
    services_cpu_s: Amounts  # Also what they took from idle cores.
    tasks: list[tuple[Awaited, float]]  # The few that cores waited for longest.
    senders: list[tuple[str, float]]  # The same for the nodes that blocks came from.
    purposes: list[tuple[str, float]] = []  # Of the analysis's tasks: those that took the most.


def name_for(task: str, purpose: str) -> str:
    return task if purpose in ("", task) else f"{task} for {purpose}"


def purpose_of(name: str) -> str:
    return name.partition(" for ")[2] or name


def add(one: Sequence[float], other: Sequence[float]) -> Amounts:
    return (*map(operator.add, one, other), *one[len(other) :], *other[len(one) :])


def rounded(amounts: Iterable[float]) -> Amounts:
    """They go into records, and a stray write to a board must not put a NaN there."""
    return tuple(round(each, 4) if math.isfinite(each) else 0.0 for each in amounts)


def held_s(core_s: Sequence[float]) -> float:
    return sum(core_s[: Use.WAIT_DISPATCH]) + sum(core_s[Use.WAIT_RANKS :][:1])


def by_name(amounts: Sequence[float], uses: Iterable[Use] = Use) -> dict[str, float]:
    rest = iter(amounts)
    return {use.name.lower(): next(rest, 0.0) for use in uses}
