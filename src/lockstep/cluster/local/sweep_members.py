"""Keeps each member of a sweep to its own run, and to the values with which that began."""

import logging
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from lockstep.bundle.parameters import as_json, without_tuples
from lockstep.client.leader import Leader
from lockstep.errors import LockstepError
from lockstep.output import folder, ownership
from lockstep.output import sweep as stored
from lockstep.output.output import Output
from lockstep.output.sweep import Parameters

_PLAIN_JSON = "0.8.0"  # This release gave each member what JSON had left of its values.

log = logging.getLogger(__name__)


def as_begun(out: Path, wanted: Mapping[str, Parameters]) -> dict[str, Parameters]:
    """A member's name does not tell a list from an array, but its program may."""
    listed, members = stored.read_members(out), dict(wanted)
    for name in filter(listed.__contains__, wanted):
        if wanted[name] == listed[name] == as_json(listed[name]):
            continue
        made = _provenance(out / name) if folder.last_step(out / name) >= 0 else None
        if not (manifests := [v.manifest for v in (made.versions if made else ()) if v.manifest]):
            continue
        had = as_json(listed[name]) if manifests[-1].lockstep == _PLAIN_JSON else listed[name]
        members[name] = had = manifests[-1].parameters or had
        got_lists = manifests[0].lockstep == _PLAIN_JSON and had == without_tuples(wanted[name])
        if had != wanted[name] and not got_lists:
            raise LockstepError(
                f"{out / name} began with another kind of value, such as a list for an array: "
                "give it that, or remove this folder to compute the member from its start"
            )
    if members != wanted:
        log.warning("The members that Lockstep %s began keep its lists for tuples.", _PLAIN_JSON)
    return members


def require_own(member: Output) -> None:
    if member.provenance and member.provenance.local:
        raise LockstepError(f"{member.path} belongs to `lockstep run`: move it out of the sweep")
    if original := ownership.original_of(member.path):
        moved = f", or delete its {ownership.MEMBER} if it is the original, as on another disk"
        raise LockstepError(
            f"{member.path} holds the run of {original}, and cannot go on with it: "
            "remove this folder to compute the member from its start"
            + ("" if ownership.is_renamed(member.path) or original.exists() else moved)
        )


def mark(out: Path, wanted: Iterable[str], shared: Leader | None) -> None:
    """For the members of 0.8.0. A copy names another's run, or is younger than its run."""
    runs = shared.survey().runs if shared and stored.has_no_marks(out) else ()
    submitted_at = {each.record.id: each.record.submitted_at for each in runs}
    unmarked: dict[str, Path] = {}
    for member in (out / name for name in dict.fromkeys([*stored.read_members(out), *wanted])):
        if ownership.is_marked(member) or not (before := _provenance(member)):
            continue
        if before.run in submitted_at and ownership.is_younger(member, submitted_at[before.run]):
            ownership.mark_copy(member)
        else:
            ownership.mark_member(member, unmarked.setdefault(before.run, member))


def _provenance(member: Path) -> folder.Provenance | None:
    with suppress(LockstepError):  # A damaged member fails by itself.
        return folder.read_provenance(member)
    return None
