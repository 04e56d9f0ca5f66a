"""Takes an output folder back to where a new run of its program begins."""

from pathlib import Path

from lockstep.client.checkpoint import Checkpoint
from lockstep.errors import LockstepError
from lockstep.output.aside import Aside
from lockstep.output.output import Output


def check(out: Path, origin: Checkpoint | None) -> None:
    """Refuses a folder whose results do not lead up to the checkpoint, or without one any."""
    with Output(out) as output:
        if output.last is None or output.provenance is None:
            return
        if output.provenance.local:
            raise LockstepError(f"{out} belongs to `lockstep run`: choose another folder")
        if origin is None:
            raise LockstepError(
                f"{out} holds the results of run {output.provenance.run}: choose another folder, "
                f"or go on with `lockstep fetch {output.provenance.run} --out {out} --follow`"
            )
        step, chain = origin.head.origin.step, origin.head.origin.chain
        if output.last.step < step:
            raise LockstepError(
                f"{out} ends at step {output.last.step}, but {origin.path} goes on from step "
                f"{step}: fetch the rest of run {origin.head.run} first, or use the folder of "
                "results that was made with the checkpoint"
            )
        if output.hash_at(step) != chain and output.provenance.first_step != step + 1:
            raise LockstepError(
                f"the results in {out} are not those that led to {origin.path}: "
                "choose another output folder"
            )


def rewind(out: Path, origin: Checkpoint | None) -> Aside | None:
    """Moves the steps after the checkpoint aside, or without one all steps."""
    with Output(out) as output:
        return output.move_aside(origin.head.origin.step + 1 if origin else 0)
