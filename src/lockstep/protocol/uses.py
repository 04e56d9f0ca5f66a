"""What a run's core-seconds go to. Each has exactly one use. See journal/idle-time.md."""

import itertools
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
    SERVICES = 4  # The agent, its links or the vault had the CPU.
    OTHER_PROCESSES = 5
    BLOCKED = 6  # It waited for something of its own.
    WIDE_TASK = 7  # It is wide, and left the core unused or waited for its other cores.
    # The core was idle though a task was ready.
    WAIT_DISPATCH = 8
    WAIT_POLICY = 9
    WAIT_OTHER_RUN = 10
    # The core was idle, and the simulation's next task waited for this.
    WAIT_TASK = 11  # One of this node's.
    WAIT_HALO = 12  # Until another node had made it.
    WAIT_NETWORK = 13  # A block on its way.
    WAIT_UNFOLDING = 14
    # The core was idle at the lag limit, and the next result waited for this.
    WAIT_ANALYSIS = 15
    WAIT_DISK = 16
    WAIT_COPY = 17  # The second one: the network, and then the other node's disk.
    WAIT_COMMIT = 18  # Other nodes, and then the leader.
    WAIT_MEMORY = 19
    # The node had nothing to do for the run.
    NO_PARTITION = 20
    RECOVERY = 21


SERVICES = ("agent", "links", "vault")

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


def add(one: Sequence[float], other: Sequence[float]) -> Amounts:
    return tuple(map(sum, itertools.zip_longest(one, other, fillvalue=0.0)))


def rounded(amounts: Iterable[float]) -> Amounts:
    return tuple(round(each, 4) for each in amounts)


def by_name(core_s: Sequence[float]) -> dict[str, float]:
    return {use.name.lower(): core_s[use] if use < len(core_s) else 0.0 for use in Use}
