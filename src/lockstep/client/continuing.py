"""Keeps a run from going on with other input files than those that made its saved steps."""

from pathlib import Path

from lockstep.client import folder
from lockstep.errors import LockstepError
from lockstep.model.manifest import Manifest
from lockstep.words import few

HOW_TO_ACCEPT = "--accept-changed-inputs (in Python, accept_changed_inputs=True)"


def manifest_of(out: Path) -> Manifest | None:
    """Of the program that last wrote to an output folder, if that holds a step."""
    before = folder.read_provenance(out) if folder.last_step(out) >= 0 else None
    return before.versions[-1].manifest if before and before.versions else None


def changed_inputs(before: Manifest, after: Manifest) -> list[str]:
    """The files whose contents differ, and those that seem to have taken another's place.

    A file that is only added, dropped or renamed is a change of code, which a run may have.
    """
    old, new = before.inputs, after.inputs
    fixed = {name: each.xxh3_128 for name, each in new.items() if not each.may_change}
    changed = [name for name in fixed if name in old and fixed[name] != old[name].xxh3_128]
    dropped = {each.xxh3_128 for name, each in old.items() if not (name in new or each.may_change)}
    added = {name: digest for name, digest in fixed.items() if name not in old}
    if dropped.difference(added.values()):
        changed += [name for name, digest in added.items() if digest not in dropped]
    return sorted(changed)


def require_same_inputs(before: Manifest, after: Manifest) -> None:
    refuse(changed_inputs(before, after))


def refuse(changed: list[str]) -> None:
    if changed:
        what = f"file {changed[0]} is" if len(changed) == 1 else f"files {few(changed)} are"
        raise LockstepError(
            f"the input {what} not what the saved steps were made with: start a new run, "
            f"or mix the two on purpose with {HOW_TO_ACCEPT}"
        )
