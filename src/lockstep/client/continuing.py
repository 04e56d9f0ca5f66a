"""Decides whether a program begins a new run, continues one, has nothing to add, or is refused.

Every command asks `decide`, before it gives an order or changes a folder.
"""

import sys
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from enum import Enum, auto
from pathlib import Path

from lockstep.bundle import parameters
from lockstep.bundle.manifest import Input, Manifest
from lockstep.client.packing import NAMELESS, Captured, Packed, differences, pack
from lockstep.client.rank_count import Offer
from lockstep.errors import LockstepError, ProgramError
from lockstep.output import folder
from lockstep.output import steering as steering_file
from lockstep.output.folder import Version
from lockstep.protocol.gang import RANKS
from lockstep.protocol.identity import asks_for_more_steps
from lockstep.protocol.record import Phase, RunRecord, RunSpec
from lockstep.protocol.steering import Steering
from lockstep.words import few

HOW_TO_ACCEPT = "--accept-changed-inputs (in Python, accept_changed_inputs=True)"


class Verdict(Enum):
    NEW = auto()  # The folder has no result, and goes to another program than it had.
    CONTINUE = auto()
    COMPLETE = auto()  # This very program has made all the steps.


class Refusal(str):
    """Says why, to the user."""


@dataclass(frozen=True, kw_only=True)
class Earlier:
    """What is known of the run to go on with."""

    name: str
    partitions: int
    identity: Mapping[str, str]
    steps: int  # Fewer than its program's, if it has ended early.
    cut_from: int = 0  # As in its spec.
    published: int  # This and `saved` count steps.
    saved: int
    has_failed: bool = False
    versions: tuple[Version, ...]
    steering: Steering
    steerable: range  # The steps from which a further change may hold.
    out: Path | None = None  # The folder by which it was found. None if the user has named the run.

    @property
    def planned(self) -> int:
        """The steps that a program must exceed to undo an early end."""
        return self.cut_from or (self.manifest.steps if self.manifest else self.steps)

    @property
    def manifest(self) -> Manifest | None:
        return self.versions[-1].manifest if self.versions else None

    @property
    def maker(self) -> Version | None:
        """The version that made the last published step."""
        return next((v for v in reversed(self.versions) if v.from_step < self.published), None)


@dataclass(frozen=True)
class Request:
    spec: RunSpec  # With the steering that the user gives.
    manifest: Manifest
    is_version: Callable[[Version], bool]
    accept_changed_inputs: bool = False


def decide(earlier: Earlier, request: Request) -> Verdict | Refusal:
    """A refusal is a value, so that a caller can try another program."""
    spec, before = request.spec, earlier.manifest
    inputs = changed_inputs(before, request.manifest) if before else []
    if request.accept_changed_inputs:
        inputs = []
    problem = _other_trajectory(earlier, request)
    if (problem or inputs) and earlier.out and not earlier.published:
        return Verdict.NEW
    has_steps_left = _has_steps_left(earlier, request)
    if not (problem or has_steps_left):
        problem = _other_maker(earlier, request)
    if problem and earlier.out:
        return Refusal(f"{earlier.out} holds {problem}: choose another output folder")
    if problem:
        return Refusal(f"the program cannot continue that run, which has {problem}")
    if inputs:
        return _refusal_of_inputs(inputs)
    steerable = earlier.steerable if has_steps_left else range(0)
    if refusal := _refusal_of_steering(earlier.steering, spec.steering, steerable):
        return refusal
    return Verdict.CONTINUE if has_steps_left else Verdict.COMPLETE


def _other_trajectory(earlier: Earlier, request: Request) -> str:
    """What the run has that this program's steps would not belong with, if anything."""
    spec, before = request.spec, earlier.manifest
    if different := differences(spec, earlier.partitions, earlier.identity, earlier.saved):
        if earlier.out is None:
            return f"other settings: they differ in {different}"
        return f"the results of a program with other settings ({different})"
    swept = before.parameters if before else {}
    if different := few(parameters.changed(swept, request.manifest.parameters)):
        return f"the results of a program with other parameters ({different})"
    if earlier.name != spec.name and not _may_be_renamed(earlier, request):
        return f"the results of another program ({earlier.name})"
    if earlier.saved > spec.steps:
        return f"{earlier.saved:,} steps, more than this program's {spec.steps:,}"
    return ""


def _may_be_renamed(earlier: Earlier, request: Request) -> bool:
    """Without an identity, only its name shows that a program was meant for a folder."""
    has_identity = bool(earlier.identity.keys() - {RANKS})  # Every gang has that one.
    is_mended = earlier.has_failed and earlier.published > 0
    # Until 0.4.0, all `Program` objects had one name.
    had_no_name = earlier.name == NAMELESS and earlier.manifest and not earlier.manifest.other_files
    return bool(not earlier.out or has_identity or is_mended or had_no_name)


def _has_steps_left(earlier: Earlier, request: Request) -> bool:
    spec = request.spec
    if earlier.published >= spec.steps:
        return False
    if earlier.published < earlier.steps or spec.steps > earlier.planned:
        return True
    # A simulation that has ended by itself may go on if what is yet to come has changed.
    is_edited = earlier.identity != spec.identity and not _is_latest(earlier, request)
    return is_edited and (
        not earlier.cut_from or asks_for_more_steps(earlier.identity, spec.identity)
    )


def _other_maker(earlier: Earlier, request: Request) -> str:
    """For a run to which the program adds nothing: what else has made its results, if anything."""
    maker = earlier.maker
    if earlier.steps < earlier.planned and _is_latest(earlier, request):
        return ""  # The run has had this program, which found no step to add.
    if maker and maker.manifest and (inputs := changed_inputs(maker.manifest, request.manifest)):
        return f"all the steps, made with another version of {few(inputs)}"
    if maker and not request.is_version(maker):
        return "all the steps of another version of this program"
    return ""


def _is_latest(earlier: Earlier, request: Request) -> bool:
    return any(map(request.is_version, earlier.versions[-1:]))


def _refusal_of_inputs(changed: list[str]) -> Refusal:
    what = f"file {changed[0]} is" if len(changed) == 1 else f"files {few(changed)} are"
    return Refusal(
        f"the input {what} not what the saved steps were made with: start a new run, "
        f"or mix the two on purpose with {HOW_TO_ACCEPT}"
    )


def _refusal_of_steering(known: Steering, wanted: Steering, steerable: range) -> Refusal | None:
    """The changes that a run has are orders, so a request can only add to them."""
    if wanted[: len(known)] != known[: len(wanted)]:
        return Refusal("the run was steered otherwise: add to its own steering.json")
    for change in wanted[len(known) :]:
        if not steerable:
            return Refusal("the run was steered otherwise, and has no step left to steer")
        if change.step not in steerable:
            end = "on" if steerable.stop == sys.maxsize else f"to {steerable[-1]}"
            return Refusal(
                f"the run can be steered from steps {steerable[0]} {end}, not {change.step}"
            )
    return None


def verdict_on(
    earlier: Earlier,
    packed: Packed,
    accept_changed_inputs: bool,
    steering: Steering = (),
) -> Verdict:
    """Asks `decide` about a packed program, and raises its refusal."""

    def is_version(version: Version) -> bool:
        return is_same(earlier.out, version, packed)

    spec = packed.spec(steering=steering)
    request = Request(spec, packed.manifest, is_version, accept_changed_inputs)
    if isinstance(verdict := decide(earlier, request), Refusal):
        raise LockstepError(str(verdict))
    return verdict


def in_folder(out: Path) -> Earlier | None:
    """As far as its output folder knows the run. The nodes may have got further."""
    before, written = folder.read_provenance(out), folder.last_step(out) + 1
    if before is None:
        return None
    return Earlier(
        name=before.name,
        partitions=before.partitions,
        identity=before.identity,
        steps=before.steps,
        published=written,
        saved=written,
        has_failed=folder.read_summary(out).get("phase") == Phase.FAILED,
        versions=before.versions,
        steering=steering_file.in_folder(out) if before.steering is None else before.steering,
        steerable=range(written, sys.maxsize),
        out=out,
    )


def after_step(spec: RunSpec, step: int, versions: tuple[Version, ...]) -> Earlier:
    """A run that has published `step`, and saved no later one, as a checkpoint's has."""
    return Earlier(
        name=spec.name,
        partitions=spec.partitions,
        identity=spec.identity,
        steps=spec.steps,
        cut_from=spec.cut_from,
        published=step + 1,
        saved=step + 1,
        versions=versions,
        steering=spec.steering,
        steerable=range(step + 1, sys.maxsize),
    )


def in_record(record: RunRecord, versions: tuple[Version, ...], out: Path | None = None) -> Earlier:
    """The run as it will be once it is stopped for the change."""
    first_open = max([record.published, *record.pledged]) + 1
    return replace(
        after_step(record.spec, record.published, versions),
        saved=max(record.reach, record.published) + 1,
        has_failed=record.phase is Phase.FAILED,
        steerable=range(first_open, record.spec.steps),
        out=out,
    )


def with_ranks_of(earlier: Earlier, packed: Packed, source: Captured, accept: bool) -> Packed:
    """A gang that has saved steps keeps its ranks, also before its folder has a result."""
    is_at_stake = earlier.saved > 0 and not earlier.published
    if not is_at_stake or verdict_on(earlier, packed, accept) is not Verdict.NEW:
        return packed
    with suppress(ProgramError):  # Another program may not even load with those ranks.
        offer = Offer(earlier.partitions, is_final=True)
        kept = pack(source, None, offer, packed.manifest.parameters)
        if verdict_on(earlier, kept, accept) is Verdict.CONTINUE:
            return kept
    return packed


def manifest_of(out: Path) -> Manifest | None:
    """Of the program that last wrote to an output folder, if that holds a step."""
    before = folder.read_provenance(out) if folder.last_step(out) >= 0 else None
    return before.versions[-1].manifest if before and before.versions else None


def is_same(out: Path | None, version: Version, packed: Packed) -> bool:
    if packed.is_same_program(version.bundle, version.manifest):
        return True
    before, now = version.manifest, packed.manifest
    if packed.from_file or before is None or not packed.is_set_as(before):
        return False
    if out is None or (before.other_files and before.lockstep == now.lockstep):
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
    if before.meaning != after.meaning:  # Or a factory holds nothing new of what its script read.
        old, new = before.read_by_script | old, after.read_by_script | new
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
