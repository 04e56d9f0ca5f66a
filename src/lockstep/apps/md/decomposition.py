"""Chooses the grid of partitions from the input alone, because the digits depend on it."""

import math

import numpy as np

import lockstep
from lockstep.apps.md.forces import ManyBody, Potential
from lockstep.apps.md.halo import WIDTH_MIN
from lockstep.apps.md.inputs.source import Source
from lockstep.apps.md.settings import Settings
from lockstep.apps.md.snapshot import Vector
from lockstep.apps.md.units import UNITS

# Small systems buy parallelism with overhead: (atoms per partition, up to this many partitions).
_SIZES = ((500, 8), (4_000, 64), (20_000, 32_768))
_IMAGES_MAX = 8

# A many-body potential is sized by its cost. A partition takes 10 to 25 ms a step by itself, so
# chunks fill the cores, and partitions only the nodes. The costliest steps are for 512 nodes.
_STEP_CORE_S = (0, 0.16, 6.4, 200, 1_600, 24_000)
_PARTITIONS = (0, 8, 8, 250, 4_096, 60_000)
_TIMESTEP_S_MIN = 0.008
_COSTLY_ATOM_S = 2e-5  # Cutting such atoms into chunks takes under a hundredth of their work.

# With this few partitions in a cube, each neighbours most others, and every timestep is a barrier.
# In a flat grid each has 8 neighbours, so there is work to do while borders travel.
_FLAT = range(16, 128)
_FLAT_WIDTH_MIN = 4  # In cutoffs. Narrower cells have too many ghosts.


def choose_grid(
    source: Source, potential: Potential, units: str, settings: Settings
) -> lockstep.Grid:
    """A run resumes only on its own grid, so what a release has chosen must never change."""
    atoms, lengths, cutoff, given = source.count, source.lengths, potential.cutoff, settings.grid
    if min(lengths) * _IMAGES_MAX < cutoff:
        raise lockstep.ProgramError(
            f"the cutoff {cutoff:g} is over {_IMAGES_MAX} times the box's side {min(lengths):g}"
        )
    most = [max(int(length / (WIDTH_MIN * cutoff)), 1) for length in lengths]
    if given is not None:
        if any(count > limit for count, limit in zip(given, most, strict=True)):
            raise lockstep.ProgramError(
                f"grid is {list(given)}, but a partition must be {WIDTH_MIN} cutoffs wide, "
                f"which allows at most {most}"
            )
        return lockstep.Grid(given)
    wanted = max(min(atoms / size, limit) for size, limit in _SIZES)
    if isinstance(potential, ManyBody):
        # Sparse atoms may be in clusters, or condense, so they count as those of a solid.
        spacing = UNITS[units].spacing
        density = max(atoms / math.prod(lengths), 1 / (spacing * spacing * spacing))
        pairs = 2 * math.pi / 3 * cutoff * cutoff * cutoff * density
        timestep_s = atoms * potential.cost.of(1, pairs)
        step_s = timestep_s * settings.timesteps_per_step
        by_cost = float(np.interp(step_s, _STEP_CORE_S, _PARTITIONS))
        by_cost = min(by_cost, timestep_s / _TIMESTEP_S_MIN)
        wanted = by_cost if timestep_s > atoms * _COSTLY_ATOM_S else max(wanted, by_cost)
    flat = _divide(lengths, [*most[:2], 1], wanted)
    is_wide = all(lengths[axis] / flat[axis] >= _FLAT_WIDTH_MIN * cutoff for axis in range(2))
    if int(wanted) in _FLAT and is_wide and lengths[2] <= 1.5 * max(lengths[:2]):
        return lockstep.Grid(flat)
    return lockstep.Grid(_divide(lengths, most, wanted))


def _divide(lengths: Vector, most: list[int], wanted: float) -> tuple[int, ...]:
    shape = [1, 1, 1]
    while divisible := [axis for axis in range(3) if shape[axis] < most[axis]]:
        axis = max(divisible, key=lambda axis: lengths[axis] / shape[axis])
        if math.prod(shape) * (1 + 0.5 / shape[axis]) > wanted:
            break
        shape[axis] += 1
    return tuple(shape)
