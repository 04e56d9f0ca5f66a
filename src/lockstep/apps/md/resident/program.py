"""Makes a gang whose ranks are the workers of resident domains."""

import os
import sys

import lockstep
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Kernel
from lockstep.apps.md.resident import placement
from lockstep.apps.md.resident.simulation import Job, Simulation


def is_wanted() -> bool:
    """Off until this timestep has every potential and box: see journal/md-resident.md."""
    return os.environ.get("LOCKSTEP_MD_RESIDENT") == "1"


def gang_for(job: Job, ranks_max: int) -> lockstep.Gang:
    return lockstep.Gang(lambda rank: Simulation(job, rank).run(), mpi=False, ranks_max=ranks_max)


def load(job: Job) -> None:
    for name in ("cells", "crew", "pieces", "points", "totals"):
        for each in vars(sys.modules[f"{__package__}.{name}"]).values():
            if isinstance(each, Kernel):
                each.load()
    placement.load()
    job.rounds.load()
    exact_sums.of_columns.load()
    for staging in job.stagings:
        staging.integrator.load()
