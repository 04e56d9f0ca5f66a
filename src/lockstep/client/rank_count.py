"""How many ranks a gang gets."""

from lockstep.bundle.loading import earlier_identity
from lockstep.errors import ProgramError, whole_number
from lockstep.node.cpus import usable_cpus
from lockstep.protocol.gang import RANKS

offered: int | None = None
"""The cores of the run whose program is being packed."""


def rank_count(at_most: int | None = None) -> int:
    """For a gang's `partitions`: one rank for each of the run's cores. Call it while loading.

    The count is recorded, so the nodes get the same, and so does a resume on other cores.
    """
    if at_most is not None and whole_number("at_most", at_most) < 1:
        raise ProgramError(f"a gang needs at least one rank, not {at_most}")
    if recorded := earlier_identity().get(RANKS):
        return int(recorded)
    cores = offered or len(usable_cpus())
    return min(cores, int(at_most or cores))
