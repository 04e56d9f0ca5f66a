"""Keeps a user's defaults for Slurm's commands away from the commands that Lockstep runs.

Nearly every option of `srun`, `sinfo`, `squeue`, `scontrol` and `scancel` has a variable, and each
release adds some. So a command gets only those that say where Slurm is, and which job asks.
"""

import os
import re

_OF_SLURM = re.compile(r"S(LURM|RUN|INFO|QUEUE|CONTROL|CANCEL)_|SLURMD_DEBUG$")
_OF_THE_SITE = ("CONF", "CONF_SERVER", "JWT", "SACK_.*", "SPANK_.*", "NETWORK", "TMPDIR")
_OF_THE_JOB = (
    *("JOB_.*", "JOBID", "ARRAY_.*", "RESTART_COUNT", "SUBMIT_.*", "HET_SIZE", "STEPMGR"),
    *("CLUSTER_NAME", "WORKING_CLUSTER", "CONTAINER", "CONTAINER_ID", "RUNTIME"),
)
_NEEDED = re.compile(f"SLURM_({'|'.join((*_OF_THE_SITE, *_OF_THE_JOB))})")


def without_defaults(command: list[str]) -> list[str]:
    """The same command line of Slurm, for which no variable sets an option."""
    return ["env", *(f"--unset={name}" for name in os.environ if _is_default(name)), *command]


def _is_default(name: str) -> bool:
    if name == "SLURM_CLUSTERS":  # After `salloc --clusters`, only it leads to the job's cluster.
        return os.environ[name] != os.environ.get("SLURM_CLUSTER_NAME")
    return bool(_OF_SLURM.match(name)) and not _NEEDED.fullmatch(name)
