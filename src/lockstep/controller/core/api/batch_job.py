"""What a batch job's cluster confirms to users: only what the next job will honour.

The cluster and its disks end with the job, which knows only of its own run and program.
"""

from lockstep.protocol import client


def refusal(request: client.Request) -> str:
    """For a request that the job has not sent itself."""
    if isinstance(request, client.Submit):
        return (
            "this cluster is a Slurm job's, and is erased when that ends: submit another job, "
            "or start a cluster for several runs with `lockstep cluster start --slurm`"
        )
    prepares = isinstance(request, client.Cancel) and request.to_change
    if prepares or isinstance(request, client.Prepare | client.Resume):
        return (
            "only its Slurm job resumes this run, since the cluster ends with that job: "
            "let the job end, and submit it again"
        )
    return ""


def unnoted(trouble: str) -> client.NotNow:
    why = f"it has taken effect, but may end with the Slurm job, as {trouble}"
    return client.NotNow(f"{why}: see whether the folder's steering.json gets it", leads=True)
