"""How many ranks a gang gets."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

from lockstep.errors import ProgramError, whole_number
from lockstep.linux.cpus import usable_cpus
from lockstep.protocol.client import ClusterStatus
from lockstep.protocol.gang import RANK_COUNT, RANKS, spares_among
from lockstep.protocol.policy import Policy

if TYPE_CHECKING:
    from lockstep.model.program import Program


class Offer(NamedTuple):
    """What the run whose program is being packed has for a gang."""

    ranks: int = 0
    is_final: bool = False  # The run exists, with so many.
    is_remote: bool = False  # Its nodes may not see this machine's caches.

    @classmethod
    def of_nodes(cls, cores: Sequence[int], policy: Policy) -> "Offer":
        rooms = sorted(min(each, policy.simulation_cores or each) for each in cores if each)
        return cls(sum(rooms[: len(rooms) - spares_among(len(rooms))]))

    @classmethod
    def of_cluster(cls, status: ClusterStatus, policy: Policy, nodes_max: int) -> "Offer":
        """An even share beside the runs that are there, unless the run names its nodes."""
        cores = sorted((each.cores for each in status.nodes if each.state == "up"), reverse=True)
        if nodes_max:
            return cls.of_nodes(cores[:nodes_max], policy)
        runs = 1 + sum(each.record.phase.active for each in status.runs)
        if len(cores) >= runs:
            return cls.of_nodes(cores[: len(cores) // runs], policy)
        return cls(max(1, cls.of_nodes(cores, policy).ranks // runs))


offer = Offer()


def inline(program: "Program") -> int:
    """The ranks of an inline run, if it has a gang."""
    return min(program.ranks_max, offer.ranks or 1) or int(program.identity.get(RANKS, 0))


def rank_count(at_most: int | None = None, *, inline: int | None = None) -> int:
    """For a gang's `partitions`: one rank for each of the run's cores. Call it while loading.

    The count is recorded, so the nodes get the same, and so does a resume on other cores.
    It is `inline`, or else this machine's cores, where no cluster is known, as in an inline run.
    """
    from lockstep.bundle import loading  # It imports NumPy.

    if at_most is not None and whole_number("at_most", at_most) < 1:
        raise ProgramError(f"a gang needs at least one rank, not {at_most}")
    earlier = loading.earlier_identity()
    if RANKS in earlier and RANK_COUNT not in earlier:
        return int(earlier[RANKS])
    ranks = int(earlier.get(RANK_COUNT, 0)) or offer.ranks or inline or len(usable_cpus())
    if RANK_COUNT in earlier or not offer.is_final:
        ranks = min(ranks, int(at_most or ranks))
    loading.origin.rank_counts.add(ranks)
    return ranks
