"""Takes an output folder back to where a new run of its program begins."""

from pathlib import Path

from msgspec import structs

from lockstep.client.checkpoint import Checkpoint
from lockstep.client.claiming import require_unowned
from lockstep.errors import LockstepError
from lockstep.output.aside import Aside
from lockstep.output.folder import NamedGap
from lockstep.output.output import Output
from lockstep.protocol.steering import Steering


def check(out: Path, origin: Checkpoint | None, steering: Steering = ()) -> None:
    """Refuses a folder whose results do not lead up to the checkpoint, or without one any."""
    with Output(out) as output:
        output.require_no_other_steering(steering)
        if output.provenance is None:
            return
        if output.provenance.local:
            raise LockstepError(f"{out} belongs to `lockstep run`: choose another folder")
        if output.last is None:
            require_unowned(out)
            return
        if origin is None:
            raise LockstepError(
                f"{out} holds the results of run {output.provenance.run}: choose another folder, "
                f"or go on with `lockstep fetch {output.provenance.run} --out {out} --follow`"
            )
        step, chain = origin.head.origin.step, origin.head.origin.chain
        if output.hash_at(step) == chain or _gap_at(output, origin):
            return
        if output.last.step < step:
            raise LockstepError(
                f"{out} ends at step {output.last.step}, but {origin.path} goes on from step "
                f"{step}: fetch the rest of run {origin.head.run} first, or use the folder of "
                "results that was made with the checkpoint"
            )
        if output.provenance.first_step != step + 1:
            raise LockstepError(
                f"the results in {out} are not those that led to {origin.path}: "
                "choose another output folder"
            )


def rewind(out: Path, origin: Checkpoint | None) -> Aside | None:
    """Moves the steps after the checkpoint aside, or without one all steps."""
    with Output(out) as output:
        if origin and (gap := _gap_at(output, origin)):
            step, at = origin.head.origin.step, output.gaps.index(gap)
            parts = [structs.replace(gap, last=step, hash=origin.head.origin.chain.hex())]
            parts += [structs.replace(gap, first=step + 1)] if gap.last > step else []
            output.name_gaps([*output.gaps[:at], *parts, *output.gaps[at + 1 :]])
        return output.move_aside(origin.head.origin.step + 1 if origin else 0)


def _gap_at(output: Output, origin: Checkpoint) -> NamedGap | None:
    """The gap with the checkpoint's step, if the folder is of the checkpoint's own run."""
    step, before = origin.head.origin.step, output.provenance
    if before is None or before.run != origin.head.run or output.hash_at(step):
        return None
    return next((gap for gap in output.gaps if gap.first <= step <= gap.last), None)
