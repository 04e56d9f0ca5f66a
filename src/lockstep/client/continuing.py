"""Keeps a run from going on with another program, or other input files, than it began with."""

from contextlib import suppress
from pathlib import Path

from lockstep.bundle.manifest import Input, Manifest
from lockstep.client.packing import NAMELESS, Packed, differences
from lockstep.errors import LockstepError
from lockstep.output import folder
from lockstep.output.folder import Provenance, Version
from lockstep.protocol.record import Phase
from lockstep.words import few

HOW_TO_ACCEPT = "--accept-changed-inputs (in Python, accept_changed_inputs=True)"


def manifest_of(out: Path) -> Manifest | None:
    """Of the program that last wrote to an output folder, if that holds a step."""
    before = folder.read_provenance(out) if folder.last_step(out) >= 0 else None
    return before.versions[-1].manifest if before and before.versions else None


def steps_of(out: Path, packed: Packed) -> int:
    """The program's, or fewer if the folder has seen it raise `Ended`."""
    before, steps = folder.read_provenance(out), packed.manifest.steps
    if before and _has_ended_early(before) and _is_same(out, before.versions[-1], packed):
        return min(before.steps, steps)
    return steps


def _has_ended_early(before: Provenance) -> bool:
    return before.steps < _steps_planned(before)


def _steps_planned(before: Provenance) -> int:
    manifest = before.versions[-1].manifest if before.versions else None
    return manifest.steps if manifest else before.steps


def require_same_run(
    out: Path, before: Provenance, packed: Packed, any_name: bool = False, published: int = -1
) -> None:
    """Refuses a program whose steps would not belong with those in the output folder.

    The run may have `published` later steps than the folder has.
    """
    spec, written = packed.spec(), max(folder.last_step(out), published) + 1
    failed = folder.read_summary(out).get("phase") == Phase.FAILED
    maker = next((each for each in reversed(before.versions) if each.from_step < written), None)
    earlier = maker.manifest if maker else None
    # Until 0.4.0, all `Program` objects had one name.
    any_name |= before.name == NAMELESS and bool(earlier and not earlier.other_files)
    if different := differences(spec, before.partitions, before.identity, written):
        problem = f"the results of a program with other settings ({different})"
    elif before.name != spec.name and not (before.identity or failed or any_name):
        problem = f"the results of another program ({before.name})"
    elif written > spec.steps:
        problem = f"{written:,} steps, more than this program's {spec.steps:,}"
    elif written < (before.steps if _has_ended_early(before) else spec.steps):
        return
    elif _has_ended_early(before) and spec.steps > _steps_planned(before):
        return  # That undoes an end for which a result has asked.
    elif _has_ended_early(before) and _is_same(out, before.versions[-1], packed):
        return  # It may have had no step to add.
    elif written < spec.steps and before.identity != spec.identity:
        return  # What is yet to come has changed, so it may no longer end there.
    elif earlier and (inputs := changed_inputs(earlier, packed.manifest)):
        problem = f"all the steps, made with another version of {few(inputs)}"
    elif maker and not _is_same(out, maker, packed):
        problem = "all the steps of another version of this program"
    else:
        return
    raise LockstepError(f"{out} holds {problem}: choose another output folder")


def _is_same(out: Path, version: Version, packed: Packed) -> bool:
    if packed.is_same_program(version.bundle, version.manifest):
        return True
    before, now = version.manifest, packed.manifest
    if packed.from_file or before is None or before.library_settings != now.library_settings:
        return False
    if before.other_files and before.lockstep == now.lockstep:
        return False
    # Releases digest a `Program` object differently, but the nodes keep its pickle.
    from lockstep.bundle.objects import other_files_of  # It imports NumPy.

    for bundle in (out / folder.HIDDEN).glob(f"*/nodes/*/runs/*/bundles/{version.bundle}.zip"):
        with suppress(Exception):  # A pickle that no longer loads is another program.
            return other_files_of(bundle) == packed.manifest.other_files
    return False


def changed_inputs(before: Manifest, after: Manifest) -> list[str]:
    """The files whose contents differ, and those that seem to have taken another's place.

    A file that is only added, dropped or renamed is a change of code, which a run may have.
    """
    old, new = before.inputs, after.inputs
    fixed = {name: each.xxh3_128 for name, each in new.items() if not each.may_change}
    changed = [name for name in fixed if name in old and fixed[name] != old[name].xxh3_128]
    gone = [each for name, each in old.items() if _has_only(each, new.get(name))]
    if not before.meaning:  # Before 0.6.0, every input seems to be mentioned.
        gone = [each for name, each in old.items() if name not in new]
    dropped = {each.xxh3_128 for each in gone if not each.may_change}
    added = {name: digest for name, digest in fixed.items() if _has_only(new[name], old.get(name))}
    if dropped.difference(added.values()):
        changed += [name for name, digest in added.items() if digest not in dropped]
    return sorted({*changed})


def _has_only(ours: Input, theirs: Input | None) -> bool:
    """A `Program` object also carries the inputs of those that its process has made before."""
    return theirs is None or (theirs.unmentioned and not ours.unmentioned)


def require_same_inputs(before: Manifest, after: Manifest) -> None:
    refuse(changed_inputs(before, after))


def refuse(changed: list[str]) -> None:
    if changed:
        what = f"file {changed[0]} is" if len(changed) == 1 else f"files {few(changed)} are"
        raise LockstepError(
            f"the input {what} not what the saved steps were made with: start a new run, "
            f"or mix the two on purpose with {HOW_TO_ACCEPT}"
        )
