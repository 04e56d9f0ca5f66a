"""The combinations of fixes that `md` does otherwise than LAMMPS, however rarely that shows."""

from lockstep.apps.lammps.spread.fixes import (
    BAROSTATS,
    INTEGRATORS,
    WITHOUT_EFFECT,
    Fix,
    Stage,
    Unfit,
)
from lockstep.apps.lammps.spread.membership import Groups
from lockstep.apps.lammps.spread.plan import Obstacle

_RESCALING = ("nvt", "npt", "temp/berendsen", "temp/rescale")


def check(fixes: list[Fix], stage: Stage, groups: Groups, boundary: str) -> None:
    acting = [each for each in fixes if each.style not in WITHOUT_EFFECT]
    for at, fix in enumerate(acting):
        try:
            if fix.style in BAROSTATS and not groups.cover([fix.group], "all"):
                raise Unfit("md needs a barostat to move all atoms")
            if fix.style in BAROSTATS and "s" in boundary:
                raise Unfit("md has no barostat in a box with an `s` face")
            if fix.style == "deform" and any(
                boundary["xyz".index(axis)] != "p" for axis in stage["deform"]
            ):
                raise Unfit("md stretches only periodic axes")
            for place, other in enumerate(acting):
                if fix.style == "deform" and other.style in ("move", "dt/reset"):
                    raise Unfit(f"md cannot combine it with `fix {other.style}`")
                why = place != at and _clash(fix, other, place > at)
                if why and groups.may_overlap(fix.group, other.group):
                    raise Unfit(f"it may share atoms with `fix {other.style}`, and {why}")
        except Unfit as error:
            raise Obstacle.at(fix.line, str(error)) from None


def _clash(fix: Fix, other: Fix, is_later: bool) -> str | None:
    """Why two fixes must not act on one atom. `is_later` is of the other."""
    if fix.style in INTEGRATORS and other.style in INTEGRATORS and not is_later:
        return "md moves each atom once"
    if fix.style in _RESCALING and other.style in _RESCALING and not is_later:
        return "md gives each atom one such thermostat"
    if fix.style in _RESCALING and other.style == "move":
        return "md's thermostats leave those out"
    return None
