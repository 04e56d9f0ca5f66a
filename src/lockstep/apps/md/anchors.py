"""Decides when neighbour lists go stale, for each atom by itself.

Which domains hold an atom, which one owns it, and whose lists it is in all follow from its anchor,
and not from its position. An atom never strays half a skin from its anchor, so lists that reach a
skin beyond the cutoff miss no pair. All copies of an atom renew its anchor in the same timestep,
without a message, since they are equal.

A renewal makes the domains that hold the atom build their lists again, so renewals should come
together. At a timestep that 2^k divides, an atom renews if it would otherwise have to within the
next 2^k. Slow atoms thus all renew at round numbers, and a fast one disturbs only its surroundings.
"""

import math

import numpy as np

from lockstep.apps.md.charts import HIGH, LENGTHS, ORIGIN, owns
from lockstep.apps.md.integrator import BlowUp
from lockstep.apps.md.kernel import In2, Kernel, Out2, Reals
from lockstep.apps.md.layout import ANCHOR, ID, IMAGE, VELOCITY

_HORIZON_MAX = 64
# An anchor ahead of its atom lasts up to twice as long.
_LEAD_MAX, _LEAD_SHARE = 10, 0.95  # In timesteps, and of the limit.
# In half skins. The rest is for the acceleration within one timestep.
_STRAY_MAX = 0.75
_STRAY_STEP = 0.07  # Less for each doubling of the horizon, over which a path is less straight.


def renew(atoms: Reals, chart: Reals, skin: float, timestep: int, dt: float) -> Reals | None:
    """Gets the atoms at `timestep` ready for their next move. None if no anchor had to change.

    Otherwise each owned atom with a new anchor has a row: its old anchor, and its own row's number.
    """
    horizon = math.gcd(timestep, _HORIZON_MAX)
    limit = skin / 2 * (_STRAY_MAX - _STRAY_STEP * (horizon.bit_length() - 1))
    renewed, count, stray = _renew(atoms, chart, dt, horizon, limit * limit, skin * skin / 4)
    _check(atoms, stray, skin, timestep)
    return renewed if count else None


def drop(atoms: Reals, chart: Reals, skin: float = math.inf, timestep: int = 0) -> None:
    """Wraps all atoms into the box, and anchors them where they are."""
    _check(atoms, _renew(atoms, chart, 0.0, 1, -1.0, skin * skin / 4)[2], skin, timestep)


def load() -> None:
    _renew.load()


def _check(atoms: Reals, stray: int, skin: float, timestep: int) -> None:
    if stray >= 0:
        what = f"swerves by more than {skin / 2 * (1 - _STRAY_MAX):.3g} in one timestep"
        raise BlowUp.at(timestep - 1, atoms[stray, ID], what)


@Kernel
def _renew(
    atoms: Out2, chart: In2, dt: float, horizon: int, limit: float, allowed: float
) -> tuple[Reals, int, int]:
    """The limits are squares. The last result is the first atom beyond `allowed`, or -1."""
    renewed, owned, count = np.empty((len(atoms) + 1, 4)), 0, 0
    for i in range(len(atoms)):
        now = soon = later = pace = 0.0
        for axis in range(3):
            off, move = atoms[i, axis] - atoms[i, ANCHOR + axis], atoms[i, VELOCITY + axis] * dt
            now, soon = now + off * off, soon + (off + move) ** 2
            later, pace = later + (off + move * horizon) ** 2, pace + move * move
        if now > allowed:
            return renewed[:0], count, i
        if max(soon, later) <= limit:
            continue
        for axis in range(3):
            renewed[owned, axis] = atoms[i, ANCHOR + axis]
        renewed[owned, 3] = i
        owned, count = owned + owns(chart, atoms, i, ANCHOR), count + 1
        lead = (
            dt * (1 + min(_LEAD_MAX, _LEAD_SHARE * math.sqrt(limit / pace))) if dt * pace else 0.0
        )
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
                atoms[i, axis] = atoms[i, axis] - laps * length if dt else x
                atoms[i, IMAGE + axis] += laps
            atoms[i, ANCHOR + axis] = x
    return renewed[:owned], count, -1
