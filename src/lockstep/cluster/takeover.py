"""Writes the last checkpoint that a killed job did not get to write, from the disks that it left.

A cluster is started on those disks, and its ordinary recovery finds the saved steps. The job then
goes on from a checkpoint like any other, with a new run. So a disk that has missed some jobs holds
a run that has ended, and can never give the current one a second history.
"""

import time
from collections.abc import Callable
from pathlib import Path

from lockstep.client import access, folder
from lockstep.client.leader import Leader
from lockstep.client.packing import Packed
from lockstep.client.remote import Cluster
from lockstep.cluster import admin
from lockstep.errors import LockstepError
from lockstep.protocol.identity import changed_names

_LOOK_EVERY_S = 0.5


def unfinished_run(out: Path, packed: Packed) -> str:
    """The run that last wrote to `out`, if this job may go on with it."""
    before = folder.read_provenance(out)
    if before is None or before.local:
        return ""
    if folder.last_step(out) < 0:  # A folder without results may go to another program.
        same = all(packed.is_same_program(v.bundle, v.manifest) for v in before.versions[-1:])
        if not same or changed_names(before.identity, packed.spec().identity):
            return ""
    return before.run


def checkpoint_run(
    access_file: Path, id: str, out: Path, checkpoints: Path, check: Callable[[str], None]
) -> Path:
    """Raises if the disks lack too much. `check` is told why the run waits, and may raise too."""
    operator = access.find(access_file)
    cluster, given_up = Cluster(Leader(operator)), set[str]()
    run = cluster.run(id)
    run.pause(wait=False)
    while True:
        status = run.status()
        record = status.record
        # The job was not given these hosts, so waiting would not bring them back.
        present = {node.member.name for node in cluster.status().nodes if node.state != "silent"}
        for name in sorted({*record.plan.member, *record.plan.away} - present - given_up):
            admin.give_up(operator, name)
            given_up.add(name)
        if record.phase.stopped:
            break
        check(status.reason)
        time.sleep(_LOOK_EVERY_S)
        run.pause(wait=False)  # A node may since have brought a later record.
    if record.rivals or record.published < folder.last_step(out):
        raise LockstepError(record.error.partition("\n")[0] or "the copies are out of date")
    return run.checkpoint(checkpoints, out)
