"""Decides when neighbour lists go stale, for each atom by itself.

Which domains hold an atom, which one owns it, and whose lists it is in all follow from its anchor,
and not from its position. While no atom strays half a skin from its anchor, lists that reach a
skin beyond the cutoff miss no pair; otherwise see `second_try`. All copies of an atom renew its
anchor in the same timestep, without a message, since they are equal.

A renewal makes the domains that hold the atom build their lists again, so renewals should come
together. At a timestep that 2^k divides, an atom renews if it would stray too far within the next
2^k. Slow atoms thus all renew at round numbers, and a fast one disturbs only its surroundings.
"""

import math

import numpy as np

from lockstep.apps.kernels.kernel import In1, In2, Kernel, Out2, Reals, inlined, load_all
from lockstep.apps.md.domains.charts import HIGH, LENGTHS, ORIGIN, owns
from lockstep.apps.md.timestep.former.integrator import SWERVE_GROWTH
from lockstep.apps.md.timestep.layout import ANCHOR, IMAGE, VELOCITY

# How far an atom may be about to stray, in half skins, for each horizon in timesteps. The rest is
# for its acceleration. These and the lead are from a scan: see journal/md-neighbour-lists.md.
_LIMITS = {1: 0.8, 2: 0.78, 4: 0.7, 8: 0.5, 16: 0.2, 32: 0.0}
_LEAD_TIMESTEPS, _LEAD_MAX = 4, 0.4  # An anchor a little ahead of its atom lasts longer.


def renew(
    atoms: Reals, swerves: Reals, chart: Reals, skin: float, timestep: int, dt: float
) -> Reals | None:
    """Gets the atoms at `timestep` ready for their next move. None if no anchor had to change.

    Otherwise each owned atom with a new anchor has a row: its old anchor, and its own row's number.
    `swerves` are from `Integrator.advance`, or empty.
    """
    horizon = math.gcd(timestep, max(_LIMITS))
    renewed, count = _renew(atoms, swerves, chart, dt, horizon, _LIMITS[horizon], skin / 2)
    return renewed if count else None


def has_strayed(atoms: Reals, skin: float) -> bool:
    """Whether lists with that skin may miss a pair."""
    return not skin >= 0 or _has_strayed(atoms, skin / 2)


def load() -> None:
    load_all(_renew, drop, _has_strayed)


@inlined
def _square_off(atoms: Reals, i: int, time: float) -> float:
    """The square of how far an atom would be from its anchor after flying on for that long."""
    square = 0.0
    for axis in range(3):
        square += (atoms[i, axis] - atoms[i, ANCHOR + axis] + atoms[i, VELOCITY + axis] * time) ** 2
    return square


@inlined
def _anchor(atoms: Reals, i: int, lead: float, chart: Reals) -> None:
    """Where the atom would be after the time `lead`. Both move to the anchor's image in the box."""
    for axis in range(3):
        x = atoms[i, axis] + atoms[i, VELOCITY + axis] * lead
        origin, end = chart[ORIGIN, axis], chart[ORIGIN, HIGH + axis]
        if not origin <= x < end:
            length = chart[LENGTHS, axis]
            laps = math.floor((x - origin) / length)
            x -= laps * length
            if x >= end:  # Rounding put it on the far face.
                laps, x = laps + 1, origin
            x = max(x, origin)
            atoms[i, axis] = atoms[i, axis] - laps * length if lead else x
            atoms[i, IMAGE + axis] += laps
        atoms[i, ANCHOR + axis] = x


@Kernel
def _renew(
    atoms: Out2, swerves: In1, chart: In2, dt: float, horizon: int, limit: float, half: float
) -> tuple[Reals, int]:
    renewed, owned, count = np.empty((len(atoms) + 1, 4)), 0, 0
    for i in range(len(atoms)):
        room = half - SWERVE_GROWTH * swerves[i] if len(swerves) else half
        soon, later = _square_off(atoms, i, dt), _square_off(atoms, i, dt * horizon)
        if (max(soon, later) <= (limit * half) ** 2) & (soon <= room * abs(room)):
            continue
        speed = 0.0
        for axis in range(3):
            renewed[owned, axis] = atoms[i, ANCHOR + axis]
            speed += atoms[i, VELOCITY + axis] ** 2
        renewed[owned, 3] = i
        owned, count = owned + owns(chart, atoms, i, ANCHOR), count + 1
        ahead = min(_LEAD_MAX * half, max(room, 0.0)) / math.sqrt(speed) if speed else 0.0
        _anchor(atoms, i, dt + min(_LEAD_TIMESTEPS * dt, ahead), chart)
    return renewed[:owned], count


@Kernel
def drop(atoms: Out2, chart: In2) -> None:
    """Wraps all atoms into the box, and anchors them where they are."""
    for i in range(len(atoms)):
        _anchor(atoms, i, 0.0, chart)


@Kernel
def _has_strayed(atoms: In2, half: float) -> bool:
    found = False
    for i in range(len(atoms)):
        found |= _square_off(atoms, i, 0.0) > half * half
    return found
