"""What acts on many atoms at once: thermostats that rescale, the barostat, and a stretched box.

The equations and their order are those of LAMMPS's `nvt`, `npt`, `nph`, `temp/berendsen` and
`deform`: Nose-Hoover chains and the barostat of Martyna, Tobias and Klein, in the form of Shinoda,
Shiga and Mikami. All they do to an atom is to scale its velocity, so they work on sums alone. Every
worker keeps its own copy of their *variables*, and gets the same factors from the same sums.
"""

import math

import numpy as np

from lockstep.apps.atoms.box import AHEAD, BOX_VARIABLES, DT, LENGTHS, Box
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import elementary
from lockstep.apps.kernels.kernel import Kernel, Out1, Reals, load_all
from lockstep.apps.md.config import conditions
from lockstep.apps.md.config.conditions import CHAIN_MAX
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.integrate.integrator import BlowUp, freedoms, remaining, stochastic_scale

# The variables begin with those that `box` reads. The lengths follow as the forces last saw them,
# as they were when the step began, and when the stage began.
SEEN, FRAME, _FIRST = (slice(at, at + 3) for at in range(BOX_VARIABLES, BOX_VARIABLES + 9, 3))
_PADDING = (
    _FIRST.stop
)  # The volume for each unit of the lengths' product: 1 unless the box is open.
_BAROSTAT = _PADDING + 1

# A chain has its links' velocities, a zero, their accelerations, and twice the energy it feels.
_PULLS, _FELT, _CHAIN = CHAIN_MAX + 1, 2 * CHAIN_MAX + 1, 2 * CHAIN_MAX + 2
# The barostat has a chain, the strain rates, its reference box, and the two energies of its masses.
_RATES, _REFERENCE, _VOLUME, _OWN_HEAT, _HEAT, _SIZE = (_CHAIN + at for at in (0, 3, 6, 7, 8, 9))

_SHORTEST = 1 / 32  # Of a length that changes, in cutoffs.

VIRIAL, ROW = 3, 4
"""Sums begin with the virial's diagonal. A row follows for each bath and for the atoms in none,
outside and inside the barostat's group: twice the kinetic energy along each axis, and a count."""


class Moment:
    """The variables during one timestep, and how the velocities have been scaled in it."""

    def __init__(self, variables: Reals, sums_at: int) -> None:
        self.variables, self.dt = variables, float(variables[DT])
        self.virial = variables[sums_at : sums_at + VIRIAL]
        rows = variables[sums_at + VIRIAL :].reshape(-1, 2, ROW)
        self.twice, self.counts = rows[..., :3], rows[..., 3]
        self.factors = np.ones(self.twice.shape)

    def renewed(self, sums: Reals | None) -> "Moment":
        """For the next timestep."""
        if sums is not None:
            self.variables[-len(sums) :] = sums
        self.factors.fill(1.0)
        return self

    def scale(self, rows: int | tuple[slice, int], factor: float | Reals) -> None:
        self.factors[rows] *= factor
        self.twice[rows] *= factor * factor


class _Bath:
    def __init__(self, keys: conditions.Thermostat, row: int, stage: Stage, units: str) -> None:
        self.keys, self._row, self._stage = keys, row, stage
        self._boltzmann = UNITS[units].boltzmann
        self.span = slice(at := _BAROSTAT + _SIZE + (row - 1) * _CHAIN, at + _CHAIN)
        self.is_chain = keys.kind == "nose-hoover"
        barostat = stage.keys.barostat
        self.is_paired = self.is_chain and barostat is not None and barostat.group == keys.acts_on
        self._felt = slice(None) if self.is_paired else row  # `fix npt` measures all atoms.
        self._links, self._loops = keys.chain or 3, keys.loops or 1
        self._drag = (keys.drag or 0.0) / keys.damping / self._loops

    def heat(self, timestep: int) -> float:
        return self._boltzmann * self._stage.temperature(self.keys, timestep)

    def set_up(self, moment: Moment) -> None:
        self.measure(moment)
        heat, chain = self.heat(self._stage.first_timestep), moment.variables[self.span]
        if self.is_chain:
            mass = heat * self.keys.damping**2
            _set_up_chain(chain, self._links, self._freedoms(moment) * mass, mass, heat)

    def measure(self, moment: Moment) -> None:
        moment.variables[self.span.start + _FELT] = moment.twice[self._felt].sum()

    def half_step(self, moment: Moment, timestep: int) -> None:
        if not moment.counts[self._row].any():  # With no atom to warm, a chain would run away.
            return
        heat, count = self.heat(timestep), self._freedoms(moment)
        chain, mass = moment.variables[self.span], heat * self.keys.damping**2
        terms = (chain[_FELT], count * heat, count * mass, mass, heat, 1 - moment.dt * self._drag)
        factor = _pull(chain, self._links, self._loops, moment.dt, *terms)
        chain[_FELT] *= factor * factor
        moment.scale(self._row, factor)

    def rescale(self, moment: Moment, timestep: int, seed: int) -> None:
        twice, count = float(moment.twice[self._row].sum()), self._freedoms(moment)
        if not twice:
            return
        if self.keys.kind == "csvr":
            stream, heat = seed ^ self._row - 1, self.heat(timestep)
            memory = remaining(moment.dt, self.keys.damping)
            factor = stochastic_scale(stream, timestep, count, memory, heat, twice / 2)
        elif self.keys.kind == "rescale":
            keys, excess = self.keys, count * self.heat(timestep) - twice
            is_due = (timestep + (keys.offset or 0)) % (keys.every or 1) == 0
            is_off = abs(excess) > (keys.window or 0) * count * self._boltzmann
            factor = math.sqrt(1 + (keys.fraction or 1) * excess / twice * (is_due and is_off))
        else:
            excess = count * self.heat(timestep) / twice - 1
            factor = math.sqrt(max(1 + moment.dt / self.keys.damping * excess, 0.0))
        moment.scale(self._row, factor)

    def _freedoms(self, moment: Moment) -> float:
        return freedoms(moment.counts[self._felt].sum())


class _Barostat:
    span = slice(_BAROSTAT, _BAROSTAT + _SIZE)

    def __init__(self, keys: conditions.Barostat, stage: Stage, system: System) -> None:
        self.keys, self._stage, self._atoms = keys, stage, system.atoms
        self._units, self._terms, self._coupled = UNITS[system.units], keys.terms, keys.coupled
        self._is_isotropic = len(self._coupled) == 3
        self._damping = min(damping for _, _, damping in self._terms.values())
        self._drag = keys.drag / self._damping / keys.loops
        self._share = keys.mtk / (len(self._terms) * system.atoms)
        self._room_heat = 1.0 if system.units == "lj" else 300 * self._units.boltzmann

    def set_up(self, moment: Moment, heat: float | None) -> None:
        """Without a thermostat's `heat`, it takes the temperature at which it first began."""
        own = moment.variables[self.span]
        own[_FELT] = moment.twice.sum()
        if not own[_VOLUME]:
            own[_REFERENCE:_VOLUME], own[_VOLUME] = moment.variables[LENGTHS], _volume(moment)
            own[_OWN_HEAT] = own[_FELT] / freedoms(moment.counts.sum()) or self._room_heat
        own[_HEAT] = heat = heat or own[_OWN_HEAT]
        mass = heat * self._damping**2
        _set_up_chain(own, self.keys.chain, mass, mass, heat)

    def cool(self, moment: Moment, heat: float | None) -> None:
        """Half a timestep of the chain that holds the box's own motion at the temperature."""
        if not self.keys.chain:
            return
        own, keys = moment.variables[self.span], self.keys
        heat, mass = heat or own[_HEAT], own[_HEAT] * self._damping**2
        twice = sum(self._mass(own, axis) * own[_RATES + axis] ** 2 for axis in self._terms)
        wanted = heat * (1 if self._is_isotropic else len(self._terms))
        lengths = (keys.chain, keys.loops, moment.dt)
        own[_RATES:_REFERENCE] *= _pull(
            own, *lengths, twice, wanted, mass, mass, heat, self._kept(moment)
        )

    def push(self, moment: Moment, timestep: int) -> None:
        """Half a timestep of the pressure's effect on the strain rates."""
        own, stage, volume = moment.variables[self.span], self._stage, _volume(moment)
        twice = moment.twice.sum(axis=(0, 1))
        works, lengths = (twice + moment.virial).tolist(), moment.variables[LENGTHS].tolist()
        mean = sum(works[axis] for axis in self._coupled) / max(len(self._coupled), 1)
        done = (timestep - stage.first_timestep) / stage.timesteps
        targets = {
            axis: (first + done * (last - first)) / self._units.pressure
            for axis, (first, last, _) in self._terms.items()
        }
        hydrostatic = sum(targets.values()) / len(targets)
        felt = own[_FELT] if self._is_isotropic else sum(twice[axis] for axis in targets)
        for axis, target in targets.items():
            force = (mean if axis in self._coupled else works[axis]) - hydrostatic * volume
            stretch = lengths[axis] / own[_REFERENCE + axis]
            force += felt * self._share - (target - hydrostatic) * own[_VOLUME] * stretch * stretch
            rate = own[_RATES + axis] + force / self._mass(own, axis) * moment.dt / 2
            own[_RATES + axis] = rate * self._kept(moment)

    def squeeze(self, moment: Moment) -> None:
        """Half a timestep of the strain rates' effect on the velocities."""
        rates = moment.variables[self.span][_RATES:_REFERENCE]
        exponents = (rates + rates.sum() * self._share) * (-moment.dt / 2)
        moment.scale((slice(None), 1), _exponentials(exponents))

    def growth(self, moment: Moment) -> Reals:
        """Of the lengths, in half a timestep."""
        return _exponentials(moment.variables[self.span][_RATES:_REFERENCE] * (moment.dt / 2))

    def _kept(self, moment: Moment) -> float:
        return 1 - moment.dt * self._drag

    def _mass(self, own: Reals, axis: int) -> float:
        return float((self._atoms + 1) * own[_HEAT] * self._terms[axis][2] ** 2)


class Couplings:
    def __init__(
        self, system: System, stage: Stage, seed: int, earlier: "Couplings | None"
    ) -> None:
        """`earlier` are those of the stage before."""
        self._stage, self._seed, self._stretches = stage, seed, stage.keys.stretches
        self._changing, self._shortest = stage.keys.changing_axes, _SHORTEST * system.cutoff
        rescaling = [each for each in stage.keys.thermostats if each.kind != "langevin"]
        self._baths = [_Bath(keys, at, stage, system.units) for at, keys in enumerate(rescaling, 1)]
        self._chains = [each for each in self._baths if each.is_chain]
        self._paired = next((each for each in self._baths if each.is_paired), None)
        self._barostat = stage.keys.barostat and _Barostat(stage.keys.barostat, stage, system)
        self._sums_at = _BAROSTAT + _SIZE + len(self._baths) * _CHAIN
        self.sums = VIRIAL + (len(self._baths) + 1) * 2 * ROW
        """How many there are."""
        self.needs_sums = bool(self._baths or self._barostat or stage.keys.adaptive_dt)
        self._kept: list[tuple[slice, slice]] = []
        if earlier is not None:
            spans = {each.keys.acts_on: each.span for each in earlier._chains}
            for each in self._chains:
                if each.keys.keep_state and each.keys.acts_on in spans:
                    self._kept.append((each.span, spans[each.keys.acts_on]))
            if self._barostat and self._barostat.keys.keep_state and earlier._barostat:
                self._kept.append((_Barostat.span, _Barostat.span))

    def load(self) -> None:
        load_all(_pull, _set_up_chain, _exponentials)

    def resume(self, saved: Reals | None, box: Box, volume: float, is_new: bool) -> Reals:
        """The variables for a step. If the stage `is_new`, the `saved` ones are another's."""
        variables = np.zeros(self._sums_at + self.sums)
        if saved is not None:  # Until 0.3.0, a stage with only `csvr` had none.
            for span, source in self._kept if is_new else [(slice(None), slice(None))]:
                variables[span] = saved[source]
        if is_new or saved is None:
            variables[DT] = self._stage.dt
            for axis in {0, 1, 2} - {*(self._barostat.keys.terms if self._barostat else ())}:
                variables[_BAROSTAT + _RATES + axis] = 0
        variables[LENGTHS] = variables[SEEN] = variables[FRAME] = box.lengths
        variables[_FIRST], variables[_PADDING] = box.first, volume / math.prod(box.lengths)
        variables[AHEAD] = box.ahead
        return variables

    def moment(self, variables: Reals) -> Moment:
        return Moment(variables, self._sums_at)

    def set_up(self, moment: Moment) -> None:
        for bath in self._baths:
            bath.set_up(moment)
        if self._barostat:
            self._barostat.set_up(moment, self._heat(self._stage.first_timestep))

    def begin(self, moment: Moment, timestep: int) -> Reals:
        """All that comes before the first kick of the timestep that leads to `timestep`.

        The result is the lengths of the box in the middle of the drift.
        """
        barostat, lengths = self._barostat, moment.variables[LENGTHS]
        if barostat:
            barostat.cool(moment, self._heat(timestep - 1))
        self._half_step(moment, timestep)
        middle = lengths
        if barostat:
            barostat.push(moment, timestep)
            barostat.squeeze(moment)
            middle = lengths * (growth := barostat.growth(moment))
            lengths[:] = middle * growth
            self._check(lengths)
        moment.variables[SEEN] = lengths
        moment.variables[AHEAD] += moment.dt - self._stage.dt
        return middle

    def end(self, moment: Moment, timestep: int) -> None:
        """All that comes after its second kick."""
        if barostat := self._barostat:
            barostat.squeeze(moment)
            moment.variables[_BAROSTAT + _FELT] = moment.twice.sum()
            barostat.push(moment, timestep)
        for bath in self._chains:
            bath.measure(moment)
        self._half_step(moment, timestep)
        if barostat:
            barostat.cool(moment, self._heat(timestep))

    def rescale(self, moment: Moment, timestep: int) -> None:
        """The velocities and the box, once the timestep is complete."""
        for bath in self._baths:
            if not bath.is_chain:
                bath.rescale(moment, timestep, self._seed)
        for axis in self._stretches:
            moment.variables[axis] = self._stretched(moment.variables[_FIRST][axis], axis, timestep)
            self._check(moment.variables[LENGTHS])

    def _check(self, lengths: Reals) -> None:
        for axis in self._changing:
            if not self._shortest < lengths[axis] < math.inf:
                what = "collapsed" if lengths[axis] < math.inf else "burst"
                raise BlowUp(f"the box has {what}; check the barostat, or deform")

    def _stretched(self, first: float, axis: int, timestep: int) -> float:
        """The length of a deformed axis, which began the stage with the `first`."""
        stage, keys = self._stage, self._stretches[axis]
        length = keys.length_after(
            first, timestep - stage.first_timestep, stage.timesteps, stage.dt
        )
        if not length > 0:
            raise BlowUp(f"deform leaves the box no length at timestep {timestep}")
        return length

    def _half_step(self, moment: Moment, timestep: int) -> None:
        for bath in self._chains:
            bath.half_step(moment, timestep)
        if self._paired:
            moment.variables[_BAROSTAT + _FELT] = moment.variables[self._paired.span.start + _FELT]

    def _heat(self, timestep: int) -> float | None:
        return self._paired.heat(timestep) if self._paired else None


def _volume(moment: Moment) -> float:
    x, y, z = moment.variables[LENGTHS].tolist()
    return float(x * y * z * moment.variables[_PADDING])


@Kernel
def _exponentials(exponents: Out1) -> Reals:
    for at in range(len(exponents)):
        exponents[at] = elementary.exp(exponents[at])
    return exponents


@Kernel
def _set_up_chain(chain: Out1, links: int, first_mass: float, mass: float, heat: float) -> None:
    chain[links:_PULLS] = 0
    for link in range(1, links):
        twice = (first_mass if link == 1 else mass) * chain[link - 1] ** 2
        chain[_PULLS + link] = (twice - heat) / mass


@Kernel
def _pull(
    chain: Out1,
    links: int,
    loops: int,
    dt: float,
    twice: float,
    wanted: float,
    first_mass: float,
    mass: float,
    heat: float,
    drag: float,
) -> float:
    """Half a timestep of a chain. Returns the factor for the velocities that it acts on."""
    factor, part = 1.0, dt / loops
    for _ in range(loops):
        chain[_PULLS] = (twice - wanted) / first_mass
        for link in range(links - 1, -1, -1):
            brake = elementary.exp(-part / 8 * chain[link + 1])
            chain[link] = (chain[link] * brake + chain[_PULLS + link] * part / 4) * drag * brake
        scale = elementary.exp(-part / 2 * chain[0])
        factor, twice = factor * scale, twice * scale * scale
        excess = twice - wanted
        for link in range(links):
            own = mass if link else first_mass
            brake, chain[_PULLS + link] = elementary.exp(-part / 8 * chain[link + 1]), excess / own
            chain[link] = (chain[link] * brake + chain[_PULLS + link] * part / 4) * brake
            excess = own * chain[link] ** 2 - heat
    return factor
