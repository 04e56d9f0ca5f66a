"""Decides how the present box and atoms go on from those of the reference, or that none can say.

An engine's `History` decides where there is one. See journal/following-the-reference.md.
"""

from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis.materials.witnesses import Moves, Table, unflipping
from lockstep.apps.atoms.history import NO_FLIPS, History, chained, flipped, undone
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System, history_in, periodic_in, prism_in
from lockstep.apps.kernels.kernel import Array

LATER = "Set `reference` to a later step"
_REBOXED = "{} has changed the periodic box without all atoms. " + LATER
_OPENED = f"other axes are periodic than in the reference. {LATER}"
_FLIP = (
    "the frames do not tell whether the box has flipped or sheared. Write them more often, or "
    "with `flip no`"
)
LEFT = f"the atoms have not gone along with a change of the periodic box. {LATER}"

_SHORTEST = "where image flags are missing or were reset, each atom has taken the shortest way"
_WHOLE = "no slip by a whole side on the box's face lies between two frames"


class Bearing(NamedTuple):
    box: Prism
    """The present one, as it would be if it had not flipped since the reference."""
    has_images: bool
    """Whether the image flags tell how far each atom has come since then."""
    tolerance: float
    """Within this distance, an atom has stayed where it was."""
    no_strain: str = ""
    no_vacancies: str = ""
    """Why that cannot be measured."""
    gaps: tuple[float, ...] = (0, 0, 0)
    """Along each axis, by how much the box has grown or shrunk without the atoms."""
    reimagings: int | None = None
    """Of the `History`, if the atoms have image flags."""
    assumption: str = ""
    """What the strain takes for granted, since the snapshots would be the same without it."""


class Given(NamedTuple):
    """What is known of a step beside its atoms."""

    system: System
    has_images: bool
    tolerance: float


@lockstep.task(outputs=3)
def take_bearing(
    given: Given, reference: Array, latest: Array, flips: Any, seen: list[Table]
) -> tuple[Bearing, Array, Any]:
    """Also returns the next step's `latest` and `flips`.

    Those are the box without its flips, and either what undoes them or why that is not known.
    `seen` are the witnesses in the reference, in the step before, and now.
    """
    system, tolerance = given.system, given.tolerance
    now, periodic, history = system.true_box, system.imaged, system.history
    then, was = prism_in(reference), history_in(reference)
    has_images = given.has_images and periodic_in(reference) is not None
    has_images &= not (history and was and history.reimagings != was.reimagings)
    assumption = _SHORTEST if any(periodic) and not has_images else ""
    if history and history.reboxings != (was or History()).reboxings:
        flips = _REBOXED.format(history.reboxed_by)
    elif periodic_in(reference) not in (None, periodic):
        flips = _OPENED
    elif history and was:
        flips = chained(undone(history.flips), was.flips)
    elif not isinstance(flips, str):
        flips = flips or NO_FLIPS
        if system.is_triclinic or any(now.tilts) or latest[2].any():
            moves = Moves.between(prism_in(latest), periodic, seen[1:], has_images)
            flips = unflipping(now, flips, moves) or _FLIP
            assumption = assumption or _WHOLE * any(periodic)
    if isinstance(flips, str):
        return Bearing(now, has_images, tolerance, flips, flips), latest, flips

    reimagings = history.reimagings if history and given.has_images else None
    box = flipped(now, flips)
    bearing = Bearing(box, has_images, tolerance, reimagings=reimagings, assumption=assumption)
    moves = Moves.between(then, periodic, seen[::2], has_images)
    is_loose = bool(history and was and history.loose_changes != was.loose_changes)
    is_remapped = bool(history and was and not is_loose)
    # Even atoms that were taken along spring back, where there is vacuum beside them.
    are_left, is_parted = moves.are_left_behind(box, tolerance, by_tilts=not is_remapped)
    has_gap = moves.keep_their_width(box, tolerance)
    if (are_left | has_gap).any() or (is_loose and moves.are_astray(box, tolerance).any()):
        bearing = bearing._replace(no_vacancies=LEFT)
    if not is_remapped:
        is_parted |= has_gap & is_loose  # In a dump that may be a crack, whose strain is true.
        gaps = np.abs(np.subtract(box.lengths, then.lengths)) * is_parted
        bearing = bearing._replace(gaps=tuple(gaps.tolist()))
    return bearing, np.array(box, float), flips
