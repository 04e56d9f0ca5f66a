"""Decides who wins a core when both of a run's programs have work for it."""

from collections.abc import Mapping, Sequence

from lockstep.node.core.lane import GuestTask, Lane, Tenant
from lockstep.protocol.policy import Policy


def arrange(
    lanes: Sequence[Lane], policy: Policy, behind: int, owned: Mapping[Tenant, int], helped: bool
) -> None:
    """`behind` counts the steps that this node has simulated and not yet analysed.

    `helped` says that other nodes are running some of its tasks.
    """
    simulation, analysis = lanes
    if policy.name == "turns":
        # A guest runs in the turn of its owner.
        simulation.open = behind <= 0 or _has_guest(simulation)
        analysis.open = behind > 0 or _has_guest(analysis)
        return
    if policy.name != "auto" or not policy.lends:
        return
    if behind <= 0:
        # The oldest step goes first, and its simulation before its analysis.
        simulation.loan = owned[analysis.tenant]
    else:
        # Analysis goes first, unless others run it while this node feeds its neighbours.
        simulation.loan = 0 if helped else -owned[simulation.tenant]
    analysis.loan = -simulation.loan


def _has_guest(lane: Lane) -> bool:
    return bool(lane.heap) and isinstance(lane.heap[0][2], GuestTask)
