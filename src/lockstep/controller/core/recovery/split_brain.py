"""Takes in a record that a node has kept, and stops a run that turns out to have two histories."""

from msgspec import structs

from lockstep.protocol import lineage
from lockstep.protocol.record import Phase, RunRecord

_REVISION_LEAP = 1000  # Beyond the revisions that only a forgotten ledger has seen.


def recalled(theirs: RunRecord, ours: RunRecord) -> RunRecord:
    """A node's record in place of the ledger's. Silent nodes may know a later one yet."""
    revision = max(theirs.revision, ours.revision) + _REVISION_LEAP
    return structs.replace(
        theirs,
        revision=revision,
        generation=max(theirs.generation, ours.generation),
        confirmed_in=-1,
        plan=structs.replace(theirs.plan, serial=revision + 1),
    )


def doubt(record: RunRecord) -> RunRecord:
    """An edit, for when a node shows that the ledger has forgotten something of the run."""
    return record if record.confirmed_in < 0 else structs.replace(record, confirmed_in=-1)


def stop(node: str, theirs: RunRecord, ours: RunRecord) -> RunRecord:
    """Neither history is thrown away: the other one's nodes refuse this record until a resume."""
    rivals = lineage.branch(theirs, ours).union(ours.rivals)
    if len(rivals) == len(ours.rivals):
        return ours
    error = (
        f"the run has two histories, since its ledger was lost or restored: {node} has the other, "
        f"which is saved up to step {theirs.saved} and published up to step {theirs.published}\n"
        "Readers may have seen other results for the same steps. The nodes keep both histories "
        "until `lockstep resume` goes on with this one, or the run is deleted."
    )
    return structs.replace(
        ours,
        phase=Phase.FAILED,
        error=ours.error if ours.rivals else error,
        rivals=tuple(sorted(rivals)),
        generation=max(theirs.generation, ours.generation),
    )
