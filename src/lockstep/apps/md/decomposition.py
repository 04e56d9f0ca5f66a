"""Chooses the partitions and the domains from the input alone, because the digits depend on them.

Partitions are what nodes hold, save and analyse. Each costs some milliseconds a step, so there are
just enough to share among the nodes that the system can use. Domains are what cores compute.
"""

import json
import math

import lockstep
from lockstep.apps.md.charts import Margins
from lockstep.apps.md.domains import Division
from lockstep.apps.md.forces import ManyBody, Potential
from lockstep.apps.md.inputs.source import Source
from lockstep.apps.md.settings import Settings
from lockstep.apps.md.snapshot import System, Vector
from lockstep.apps.md.units import UNITS

WIDTH_MIN = 1.5
"""The least width of a cell, in cutoffs, along an axis that is divided."""

_IMAGES_MAX = 8
_SKIN, _SKIN_RANGE = 0.4, (0.1, 0.35)  # In spacings, and in cutoffs.

_FEW_PARTITIONS, _PARTITIONS_MAX = 8, 4096
_PARTITION_STEP_S = 0.3
_PARTITION_ATOMS = (250, 2_400, 20_000)  # The least among few, the least among more, the most.

# Small systems buy parallelism with overhead: up to so many domains, of this cost and size or more.
_SIZES = ((32, 0.0002, 150), (64, 0.0015, 60), (math.inf, 0.002, 1_200), (math.inf, 0.02, 60))
_PAIR_DOMAIN_ATOMS = 8_000
_DOMAINS_A_PARTITION_MAX = 128


def choose_grid(
    source: Source, potential: Potential, units: str, settings: Settings
) -> lockstep.Grid:
    atoms, lengths, cutoff = source.count, source.lengths, potential.cutoff
    if min(lengths) * _IMAGES_MAX < cutoff:
        raise lockstep.ProgramError(
            f"the cutoff {cutoff:g} is over {_IMAGES_MAX} times the box's side {min(lengths):g}"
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
    timestep_s = _timestep_s(atoms, lengths, potential, units)
    tiny, small, large = (atoms / each for each in _PARTITION_ATOMS)
    by_cost = min(timestep_s * settings.timesteps_per_step / _PARTITION_STEP_S, small)
    wanted = min(max(min(tiny, _FEW_PARTITIONS), by_cost, large), _PARTITIONS_MAX)
    return lockstep.Grid(_halve(lengths, most, wanted))


def divide(system: System, potential: Potential, settings: Settings) -> Division:
    skin = 0.0  # A single timestep has no use for a list.
    if system.timesteps_per_step > 1:
        low, high = (share * system.cutoff for share in _SKIN_RANGE)
        skin = min(max(_SKIN * UNITS[system.units].spacing, low), high)
    partitions = system.grid.size
    if settings.domains is not None:
        count = max(round(settings.domains / partitions), 1)
    else:
        wanted = _domains_for(system, potential) / partitions
        count = min(2 ** round(math.log2(max(wanted, 1))), _DOMAINS_A_PARTITION_MAX)
    return Division(system, count, skin, margins_for(potential, potential.cutoff + skin))


def margins_for(potential: Potential, reach: float) -> Margins:
    reach *= 1 + 1e-9  # Rounding must never hide a pair.
    return Margins(0.0 if potential.is_pairwise else reach, reach)


def _domains_for(system: System, potential: Potential) -> float:
    atoms = system.atoms
    timestep_s = _timestep_s(atoms, system.lengths, potential, system.units)
    sizes = [min(most, timestep_s / cost_s, atoms / size) for most, cost_s, size in _SIZES]
    if not isinstance(potential, ManyBody):
        return max(*sizes[:2], atoms / _PAIR_DOMAIN_ATOMS)
    return sizes[0] if potential.ghost_work else max(sizes)


def _timestep_s(atoms: int, lengths: Vector, potential: Potential, units: str) -> float:
    """Sparse atoms may be in clusters, or condense, so they count as those of a solid."""
    spacing, cutoff = UNITS[units].spacing, potential.cutoff
    density = max(atoms / math.prod(lengths), 1 / (spacing * spacing * spacing))
    pairs = 2 * math.pi / 3 * cutoff * cutoff * cutoff * density
    return float(atoms * potential.cost.of(1, pairs))


def _halve(lengths: Vector, most: list[int], wanted: float) -> tuple[int, ...]:
    """Powers of two share out evenly among the usual numbers of nodes."""
    shape = [1, 1, 1]
    while divisible := [axis for axis in range(3) if 2 * shape[axis] <= most[axis]]:
        if math.prod(shape) * math.sqrt(2) > wanted:
            break
        shape[max(divisible, key=lambda axis: lengths[axis] / shape[axis])] *= 2
    return tuple(shape)
