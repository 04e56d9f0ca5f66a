"""Works out which version of its program, and which release, made which steps of a folder."""

from collections.abc import Callable, Sequence

from msgspec import structs

from lockstep.bundle.manifest import Manifest
from lockstep.output.folder import Release, Version
from lockstep.protocol.record import RunRecord

UNKNOWN = ""
"""The bundle of steps that a run made before its record listed its programs."""


def updated(
    written: Sequence[Version],
    next_step: int,
    record: RunRecord,
    manifest_of: Callable[[str], Manifest | None],
) -> tuple[Version, ...]:
    """The folder answers for the steps that it has, and the record for those to come.

    The run's newest program comes last, even if it has yet to make a step.
    """
    uses, newest = record.programs, record.spec.bundle.hex()
    unlisted = uses[0].analysed_from if uses else record.published + 1
    found = [each for each in written if each.from_step < max(next_step, unlisted)]

    def add(bundle: str, analysed: int, simulated: int = 0) -> None:
        if not found or found[-1].bundle != bundle:
            first = max(analysed, next_step)
            later = simulated if simulated > first else None
            found.append(Version(first, bundle, simulated_from_step=later))

    if next_step < unlisted and not uses:
        add(newest, next_step)
    elif next_step < unlisted and not found:
        add(UNKNOWN, next_step)
    for use, following in zip(uses, [*uses[1:], None], strict=False):
        if not following or use.analysed_from >= next_step or following.analysed_from > next_step:
            add(use.bundle.hex(), use.analysed_from, use.simulated_from)
    add(newest, record.published + 1, record.reach + 1)
    known = {each.bundle: each.manifest for each in written if each.manifest}
    return tuple(
        structs.replace(each, manifest=known.get(each.bundle) or manifest_of(each.bundle))
        for each in found
    )


def releases(written: Sequence[Release], next_step: int, record: RunRecord) -> tuple[Release, ...]:
    """As `updated` does for versions."""
    found = [each for each in written if each.from_step < next_step]
    for use, following in zip(record.releases, [*record.releases[1:], None], strict=False):
        first = max(use.analysed_from, next_step)
        is_past = following and use.analysed_from < next_step >= following.analysed_from
        if not (is_past or (found and found[-1].lockstep == use.release)):
            later = use.simulated_from if use.simulated_from > first else None
            found.append(Release(first, use.release, later))
    return tuple(found)
