"""What a new run is given: its program, and what it takes over from a checkpoint."""

import os
from pathlib import Path

from msgspec import structs

from lockstep.client import continuing, usage
from lockstep.client.checkpoint import Checkpoint
from lockstep.client.continuing import Verdict
from lockstep.client.leader import Leader, find_run
from lockstep.client.packing import Packed, Source, pack
from lockstep.client.rank_count import Offer
from lockstep.client.steering import check as check_steering
from lockstep.client.steering import require_no_code
from lockstep.errors import LockstepError
from lockstep.net.authority import read_identity
from lockstep.output import folder
from lockstep.protocol.policy import Policy
from lockstep.protocol.record import RunSpec, steps_if_ended_by

Place = str | os.PathLike[str]


def packed_for(
    leader: Leader,
    program: "Source | Packed | None",
    origin: Checkpoint | None,
    policy: Policy,
    nodes_max: int,
) -> Packed:
    """Without a `program`, the checkpoint's own."""
    if program is not None:
        status, user = leader.survey(), read_identity(leader.access.credential.path).name
        offer = Offer.of_cluster(status, policy, nodes_max)._replace(is_remote=True)
        if cap := status.caps.get(user):
            offer = offer._replace(ranks=min(offer.ranks, usage.cores_within(cap, status)))
        return pack(program, origin.program().manifest if origin else None, offer)
    if origin:
        return origin.program() if _is_own(leader, origin) else origin.program().as_foreign()
    raise LockstepError("give a program, a checkpoint, or both")


def going_on(
    origin: Checkpoint, packed: Packed, spec: RunSpec, steering: Place | None, accept: bool
) -> RunSpec:
    """For a run from a checkpoint. Its `steering` may go beyond the checkpoint's."""
    given, spec = len(spec.steering), _after(origin, packed, spec, accept)
    if steering is not None and (rest := spec.steering[given:]):
        raise LockstepError(
            f"{steering} lacks the checkpoint's change from step {rest[0].step} on: "
            "keep it, and add one that takes it back"
        )
    return spec


def check(
    leader: Leader, origin: Checkpoint | None, packed: Packed, spec: RunSpec, steering: Place | None
) -> None:
    """Has the program check the run's steering, unless that would run another user's code."""
    if packed.is_foreign:
        raise LockstepError(
            "to check further steering would load the checkpoint's program on this "
            "machine, and it may be another user's: if you trust it, name its file"
        )
    if origin and steering is None and not _is_own(leader, origin):
        require_no_code(spec.steering, "the checkpoint")
    check_steering(packed, spec.steering, origin.head.origin.step + 1 if origin else 0)


def is_checked(leader: Leader, origin: Checkpoint, spec: RunSpec, steering: Place | None) -> bool:
    """Whether the checkpoint's run has had those changes. A check would load its program."""
    head, status = origin.head, find_run(leader, origin.head.run)
    had = [head.spec.steering, status.record.spec.steering if status else ()]
    beside = folder.read_provenance(Path(steering).parent) if steering else None
    had += [beside.steering or ()] if beside and beside.run == head.run else []
    return any(each[: len(spec.steering)] == spec.steering for each in had)


def _is_own(leader: Leader, origin: Checkpoint) -> bool:
    """Anybody can write a checkpoint, so only the cluster can say whose program it has."""
    if not (status := find_run(leader, origin.head.run)):
        return False
    record, user = status.record, read_identity(leader.access.credential.path).name
    bundles = {record.spec.bundle, *(each.bundle for each in record.programs)}
    return record.user == user and origin.head.spec.bundle in bundles


def _after(origin: Checkpoint, packed: Packed, spec: RunSpec, accept: bool) -> RunSpec:
    old, step = origin.head.spec, origin.head.origin.step
    if old.cut_from and old.steps > steps_if_ended_by(step):  # A later result has asked for that.
        old = structs.replace(old, steps=old.cut_from, cut_from=0)
    made = folder.Version(0, old.bundle.hex(), origin.program().manifest)
    earlier = continuing.after_step(old, step, (made,))
    if continuing.verdict_on(earlier, packed, accept, spec.steering) is Verdict.COMPLETE:
        raise LockstepError(f"all {step + 1:,} steps are published, so the program has none left")
    return structs.replace(spec.after(old), steering=max(old.steering, spec.steering, key=len))
