"""Votes on the lists, and stretches the points that the potential sees.

Atoms stay in the *frame*, which is the box as it was when the step began. Where the box changes,
an image's point is that of its atom plus whole box lengths, so that no digit depends on the image.
"""

import math

import numpy as np

from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In1, In2, Kernel, Out2, Reals, also_compiled, inlined
from lockstep.apps.md.timestep.layout import ANCHOR, POINT, VELOCITY

HOLD, EXPIRE, MUSTER, BROKEN, BLOWN_UP = range(5)
"""Votes: the lists will hold in the next timestep, may not, or have not held in this one.

New lists follow a muster too. The highest counts. One below `HOLD` is the negative of a `forecast`.
"""

_CAUTION = 0.98  # Of the skin. The rest is for what the next kick adds to a move.
FORECAST_MAX = 64
_CUTOFF_STEPS = 512  # In the frame it grows by such shares, since each new one costs a `Layout`.
SCALE_MIN = 0.5
"""Of the box in its frame, where the lists reach so much farther along all axes."""


@also_compiled
def have_broken(now: float, leeway: float) -> bool:
    return not math.sqrt(now) < leeway * (1 - 1e-9)


@also_compiled
def in_frame(cutoff: float, scales: Reals) -> float:
    """How far it reaches there, if the box has shrunk."""
    least = min(1.0, scales[0], scales[1], scales[2])
    return cutoff * (math.ceil(_CUTOFF_STEPS / least) / _CUTOFF_STEPS)


@also_compiled
def suits(leeway: float, skin: float) -> bool:
    """Whether new lists may reach as far as the last. The least is still more than any lead."""
    return 0.475 * skin <= leeway <= 0.6 * skin


def vote(now: float, soon: float, leeway: float) -> int:
    """From the first two of the `Strays`, and how far an atom may be from its anchor."""
    if have_broken(now, leeway):
        return BROKEN
    return HOLD if math.sqrt(soon) < _CAUTION * leeway else EXPIRE


@Kernel
def forecast(atoms: In2, dt: float, leeway: float) -> int:
    """For how many more timesteps the lists would hold if the atoms flew straight on."""
    return timesteps_left(atoms, dt, leeway)


@inlined
def timesteps_left(atoms: Reals, dt: float, leeway: float) -> int:
    time, limit = FORECAST_MAX * dt, (_CAUTION * leeway) ** 2
    for i in range(len(atoms)):
        then = 0.0
        for axis in range(3):
            away = atoms[i, axis] - atoms[i, ANCHOR + axis]
            then += (away + atoms[i, VELOCITY + axis] * time) ** 2
        if then > limit:
            speed = along = now = 0.0
            for axis in range(3):
                away, velocity = atoms[i, axis] - atoms[i, ANCHOR + axis], atoms[i, VELOCITY + axis]
                speed, along, now = speed + velocity**2, along + away * velocity, now + away**2
            left = (math.sqrt(along * along + speed * (limit - now)) - along) / speed
            time = left if left > 0 else 0.0
    return int(time / dt)


@also_compiled
def compiled_stretch(points: Out2, frame: In2, scales: In1, cutoff: float) -> Reals:
    """The `frame` has the rows of a `Scene`. Returns those of the stretched box.

    It takes whole vectors, so an odd number of points needs a spare row after them.
    That stays as it is, or it would grow with each timestep until it spoiled the virial.
    """
    box, rules = frame.copy(), np.zeros((7, simd.DOUBLES))
    for lane in range(simd.DOUBLES):
        axis, rules[0, lane], rules[1, lane] = lane % POINT, 1.0, np.inf  # That changes nothing.
        rules[6, lane] = lane
        if axis < 3 and scales[axis] != 1:
            origin, length, scale = frame[2, axis], frame[3, axis], scales[axis]
            rounder = math.ldexp(1.5, math.frexp(2 * (length + 4 * cutoff) * scale)[1])
            longer, more = length * scale + rounder - rounder, length * (scale - 1) / 2
            box[0, axis], box[1, axis] = frame[0, axis] - more, frame[1, axis] + more
            box[2, axis], box[3, axis] = rounder, longer
            for row, value in enumerate((scale, length, origin, length, rounder, longer)):
                rules[row, lane] = value
    factor, period = simd.load_at(rules, 0, 0), simd.load_at(rules, 1, 0)
    low, lap = simd.load_at(rules, 2, 0), simd.load_at(rules, 3, 0)
    new_low, new_lap = simd.load_at(rules, 4, 0), simd.load_at(rules, 5, 0)
    lanes = simd.load_at(rules, 6, 0)
    for at in range(0, points.size, simd.DOUBLES):
        before = simd.load(points, at)
        laps = simd.floor((before - low) / period)
        after = (before - low - laps * lap) * factor + new_low + laps * new_lap
        simd.store(points, at, simd.if_less(lanes, points.size - at, after, before))
    return box


stretch = Kernel(compiled_stretch)


def frame_of(origin: Reals, lengths: Reals, *in_space: Reals) -> Reals:
    return np.array([origin, origin + lengths, *in_space])
