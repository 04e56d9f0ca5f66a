"""Chooses the partitions and the domains from the input alone, because the digits depend on them.

Partitions are what nodes hold, save and analyse. Each costs some milliseconds a step, so there are
just enough to share among the nodes that the system can use. Domains are what cores compute.
"""

import itertools
import json
import math
from dataclasses import dataclass, replace

import lockstep
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.snapshot import System, Vector, periodic_axes
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.md.config.settings import Settings
from lockstep.apps.md.domains import shapes
from lockstep.apps.md.domains.charts import Margins
from lockstep.apps.md.domains.domains import Division
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.integrate.integrator import MOVE_MAX

WIDTH_MIN = 1.5
"""The least width of a cell, in cutoffs, along an axis that is divided, in the first box."""

_IMAGES_MAX = 8
_SKIN, _SKIN_RANGE = 0.4, (0.1, 0.35)  # In spacings, and in cutoffs.
_SKIN_MOVES = 25  # Half of it holds an atom of six times the thermal speed that turns right round.

_FEW_PARTITIONS, _PARTITIONS_MAX = 8, 4096
# Up to so many, with these core-seconds a step and these atoms, or more.
_PARTITIONS = ((64, 0.3, 2_400), (256, 0.7, 2_400), (math.inf, 0.7, 6_000))
_PARTITION_ATOMS = (250, 20_000)  # The least among few, and the most.

# Small systems buy parallelism with overhead: up to so many domains, of this cost and size or more.
_Rule = tuple[float, float, float]
_SMALL: list[_Rule] = [(32, 0.0002, 150), (64, 0.0015, 500), (64, 0.004, 60)]
_LARGE: list[_Rule] = [(math.inf, 0.0012, 1_200), (1024, 0.02, 60), (math.inf, 0.08, 60)]
_PAIR_DOMAIN_ATOMS, _DOMAIN_ATOMS_MIN = 10_000, 500
_DOMAIN_S, _DOMAIN_S_MIN = 0.004, 0.0002
_DOMAINS_A_PARTITION_MAX = 128


def choose_grid(
    source: Source, potential: Potential, units: str, settings: Settings
) -> lockstep.Grid:
    """No stage has a say, since one may be added or extended when the grid is long fixed."""
    atoms, lengths, cutoff = source.count, source.lengths, potential.cutoff
    period = min(itertools.compress(lengths, periodic_axes(source.boundary)), default=math.inf)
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
    job = _Job(atoms, lengths, potential, units, settings.timesteps_per_step, settings.domains)
    tiny, large = (atoms / each for each in _PARTITION_ATOMS)
    step_s = job.timestep_s * settings.timesteps_per_step
    by_cost = min(
        max(min(limit, step_s / s, atoms / size) for limit, s, size in _PARTITIONS), job.domains
    )
    wanted = min(max(min(tiny, _FEW_PARTITIONS), by_cost, large), _PARTITIONS_MAX)
    finest = shapes.best(job.borders, lengths, (1, 1, 1), max(job.domains, _power_of_two(wanted)))
    return lockstep.Grid(_halve(lengths, finest, most, wanted))


def divide(
    system: System, potential: Potential, settings: Settings, dt: float = 0.0, hottest: float = 0.0
) -> Division:
    """Hot, light atoms and a long timestep need a thicker skin."""
    timesteps, given, units = system.timesteps_per_step, settings.domains, UNITS[system.units]
    move = dt * math.sqrt(units.boltzmann * hottest / (units.kinetic * min(system.masses)))
    job = _Job(system.atoms, system.lengths, potential, system.units, timesteps, given, move)
    count = max(round(job.domains / system.grid.size), 1)
    if given is None:
        count = min(_power_of_two(count), _DOMAINS_A_PARTITION_MAX)
    return Division(system, count, job.skin, job.margins, job.borders, given is not None)


def for_cores(division: Division, potential: Potential, cores: int) -> Division:
    """As many domains as cores, or a multiple. Only for runs whose digits do not depend on them."""
    system = division.system
    job = _Job(system.atoms, system.lengths, potential, system.units, 1, None)
    each = math.ceil(max(system.atoms / _PAIR_DOMAIN_ATOMS, job.timestep_s / _DOMAIN_S) / cores)
    most = max(system.atoms / _DOMAIN_ATOMS_MIN, job.timestep_s / _DOMAIN_S_MIN)
    wanted = min(cores * each, most)
    count = min(max(round(wanted / division.system.grid.size), 1), _DOMAINS_A_PARTITION_MAX)
    return replace(division, count=count)


def force_max(division: Division, dt: float) -> float:
    """A greater force would throw any atom out of the lists' skin, and so need a second try."""
    system = division.system
    inertia = max(system.masses) * UNITS[system.units].kinetic
    return division.skin * inertia / dt / dt if division.skin else math.inf


@dataclass(frozen=True)
class _Job:
    atoms: int
    lengths: Vector
    potential: Potential
    units: str
    timesteps_per_step: int
    given_domains: int | None
    thermal_move: float = 0.0
    """Along one axis in one timestep, at the root mean square speed."""

    @property
    def timestep_s(self) -> float:
        """Sparse atoms may be in clusters, or condense, so they count as those of a solid."""
        spacing, cutoff = UNITS[self.units].spacing, self.potential.cutoff
        density = max(self.atoms / math.prod(self.lengths), 1 / (spacing * spacing * spacing))
        pairs = 2 * math.pi / 3 * cutoff * cutoff * cutoff * density
        return float(self.atoms * self.potential.cost.of(1, pairs))

    @property
    def skin(self) -> float:
        if self.timesteps_per_step == 1:
            return 0.0  # A list would serve only once.
        low, high = (share * self.potential.cutoff for share in _SKIN_RANGE)
        usual = min(max(_SKIN * UNITS[self.units].spacing, low), high)
        return max(usual, min(_SKIN_MOVES * self.thermal_move, self.potential.cutoff))

    @property
    def margins(self) -> Margins:
        return Margins.of(self.potential.cutoff + self.skin, self.potential.is_pairwise)

    @property
    def borders(self) -> shapes.Borders:
        potential, overlap = self.potential, sum(self.margins)
        span = overlap + self.skin + MOVE_MAX * potential.cutoff
        hops = potential.rounds + (self.timesteps_per_step > 1)
        repeated_s = self.timestep_s * potential.ghost_work * potential.cutoff
        return shapes.Borders(self.atoms, overlap, span, hops, repeated_s)

    @property
    def domains(self) -> int:
        if self.given_domains is not None:
            return self.given_domains
        rules = _SMALL[:1] if self.potential.is_pairwise else _SMALL + _LARGE
        if self.potential.ghost_work:
            rules = [_SMALL[0], (math.inf, 0.003, 1_200 * max(self.potential.ghost_work, 1) ** 3)]
        wanted = (min(most, self.timestep_s / s, self.atoms / size) for most, s, size in rules)
        return _power_of_two(max(*wanted, self.atoms / _PAIR_DOMAIN_ATOMS))


def _power_of_two(wanted: float) -> int:
    """Those share out evenly among the usual numbers of nodes and cores."""
    return 1 << max(math.frexp(wanted * math.sqrt(0.5))[1], 0)


def _halve(lengths: Vector, finest: shapes.Shape, most: list[int], wanted: float) -> shapes.Shape:
    """A grid of about `wanted` cells, each of which is made of whole boxes of the `finest`."""
    shape = [1, 1, 1]
    while math.prod(shape) < _power_of_two(wanted):
        halved = [
            n for n in range(3) if 2 * shape[n] <= most[n] and finest[n] % (2 * shape[n]) == 0
        ]
        if not halved:
            break
        shape[max(halved, key=lambda axis: lengths[axis] / shape[axis])] *= 2
    return tuple(shape)
