"""Chooses from the input how many partitions a run has, how many cores help, and the first skin."""

import itertools
import json
import math

import lockstep
from lockstep.apps.analysis.settings import settings_of_views
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.snapshot import System, periodic_axes
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.md.config.settings import Settings
from lockstep.apps.md.forces import Potential

WIDTH_MIN = 1.5
"""The least width of a cell, in cutoffs, along an axis that is divided, in the first box."""

_IMAGES_MAX = 8
_CUTOFF_MIN = 1e-4  # Less means SI or CGS numbers, whose energies `exact_sums` would round to 0.
_SKIN, _SKIN_RANGE = 0.4, (0.1, 0.35)  # In spacings, and in cutoffs.
_SKIN_MOVES = 25  # Half of it holds an atom of six times the thermal speed that turns right round.

_FEW_PARTITIONS, _PARTITIONS_MAX = 8, 4096
# Up to so many, with these core-seconds a step and these atoms, or more.
_PARTITIONS = ((64, 0.3, 2_400), (256, 0.7, 2_400), (math.inf, 0.7, 6_000))
_PARTITION_ATOMS = (250, 20_000)  # The least among few, and the most.

_CORE_S, _CORE_ATOMS = 5e-5, 16  # A core with less in a timestep would mostly wait for the others.
_NODE_S = 8 * _CORE_S  # A node with less would cost more in links than it adds.
_NODE_CORES = 32
_LINKED_S, _LINKED_STEP_S = 1.5e-4, 5e-3  # So would any further one, or with less in a whole step.
_ANALYSIS_S = 2e-6  # For an atom, with saving it.
_PIXEL_S = (3e-7, 3e-6)  # With the usual shadows, and with those of a given reach.
_RENEWALS = 0.25  # Exchanges in a timestep, for votes and new lists.


def timestep_s(source: Source, potential: Potential, units: str) -> float:
    """In core-seconds. Sparse atoms may be in clusters, or condense, so they count as a solid's."""
    spacing, cutoff = UNITS[units].spacing, potential.cutoff
    density = max(source.count / math.prod(source.lengths), 1 / (spacing * spacing * spacing))
    pairs = 2 * math.pi / 3 * cutoff * cutoff * cutoff * density
    return float(source.count * potential.cost.of(1, pairs))


def choose_grid(source: Source, cutoff: float, cost_s: float, settings: Settings) -> lockstep.Grid:
    """Each partition costs some milliseconds a step, so there are just enough for the nodes.

    No stage has a say, since one may be added or extended when the grid is long fixed.
    """
    atoms, lengths = source.count, source.lengths
    period = min(itertools.compress(lengths, periodic_axes(source.boundary)), default=math.inf)
    if cutoff < _CUTOFF_MIN:
        raise lockstep.ProgramError(
            f"the cutoff {cutoff:g} is under {_CUTOFF_MIN:g}: give lengths, energies and masses in "
            "reduced or metal units"
        )
    if period * _IMAGES_MAX < cutoff:
        raise lockstep.ProgramError(
            f"the cutoff {cutoff:g} is over {_IMAGES_MAX} times the box's side {period:g}"
        )
    most = [max(int(length / (WIDTH_MIN * cutoff)), 1) for length in lengths]
    if (given := settings.grid) is not None:
        if any(count > limit for count, limit in zip(given, most, strict=True)):
            raise lockstep.ProgramError(
                f"grid is {list(given)}, but a partition must be {WIDTH_MIN} cutoffs wide, "
                f"which allows at most {most}"
            )
        return lockstep.Grid(given)
    if earlier := lockstep.earlier_identity().get("grid"):  # Perhaps by another release's rule.
        return lockstep.Grid(tuple(json.loads(earlier)))
    tiny, large = (atoms / each for each in _PARTITION_ATOMS)
    step_s, shape = cost_s * settings.timesteps_per_step, [1, 1, 1]
    by_cost = max(min(limit, step_s / s, atoms / size) for limit, s, size in _PARTITIONS)
    wanted = min(max(min(tiny, cost_s / _NODE_S, _FEW_PARTITIONS), by_cost, large), _PARTITIONS_MAX)
    while math.prod(shape) * math.sqrt(2) <= wanted:  # Powers of two suit most clusters.
        if not (halved := [axis for axis in range(3) if 2 * shape[axis] <= most[axis]]):
            break
        shape[max(halved, key=lambda axis: lengths[axis] / shape[axis])] *= 2
    return lockstep.Grid(tuple(shape))


def cores_max(system: System, cost_s: float, timesteps_per_step: int, settings: Settings) -> int:
    if settings.domains:
        return max(settings.domains, system.grid.size)
    step_s = step_core_s(system, cost_s, timesteps_per_step)
    linked = max(min(cost_s / _LINKED_S, step_s / _LINKED_STEP_S), _NODE_CORES)
    return max(int(min(cost_s / _CORE_S, system.atoms / _CORE_ATOMS, linked)), 1)


def step_core_s(system: System, cost_s: float, timesteps_per_step: int) -> float:
    return cost_s * timesteps_per_step + system.atoms * _ANALYSIS_S


def frames_core_s(settings: Settings) -> float:
    """In a step. They can outweigh a small system's timesteps."""
    views = (each for each in settings_of_views(settings.analysis).values() if each.frame_every)
    return sum(
        e.width * e.height * _PIXEL_S[e.occlusion_distance is not None] / e.frame_every
        for e in views
    )


def exchanges(potential: Potential, has_sums: bool, timesteps_per_step: int) -> float:
    """Between nodes, in a step."""
    return (potential.rounds + has_sums + _RENEWALS) * timesteps_per_step


def first_skin(system: System, dt: float, hottest: float) -> float:
    """Hot, light atoms and a long timestep need a thicker one."""
    units, (low, high) = UNITS[system.units], (share * system.cutoff for share in _SKIN_RANGE)
    move = dt * math.sqrt(units.boltzmann * hottest / (units.kinetic * min(system.masses)))
    return max(min(max(_SKIN * units.spacing, low), high), min(_SKIN_MOVES * move, system.cutoff))
