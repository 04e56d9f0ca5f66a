"""What acts on many atoms at once: thermostats that rescale, the barostat, and a stretched box.

All they do to an atom is to scale its velocity, so they work on sums alone. Every worker keeps its
own copy of their *variables*, and gets the same factors from the same sums.
"""

import math

import numpy as np

from lockstep import ProgramError
from lockstep.apps.atoms.box import AHEAD, DT, LENGTHS, Box
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Reals, load_all
from lockstep.apps.md.config import conditions
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.integrate import nose_hoover
from lockstep.apps.md.integrate.integrator import (
    LONE_ATOM,
    BlowUp,
    freedoms,
    remaining,
    stochastic_scale,
)
from lockstep.apps.md.integrate.nose_hoover import (
    BAROSTAT,
    BEGIN,
    CHAIN,
    END,
    PADDING,
    RATES,
    SET_UP,
    SIZE,
)

SEEN, FRAME, _FIRST = (
    slice(at, at + 3) for at in (nose_hoover.SEEN, nose_hoover.FRAME, nose_hoover.FIRST)
)
_SHORTEST = 1 / 32  # Of a length that changes, in cutoffs.
_KINETIC_MAX = 5e13  # The usual limbs of `exact_sums` hold twice as much.

VIRIAL, ROW = 3, 4
"""Sums begin with the virial's diagonal. A row follows for each bath and for the atoms in none,
outside and inside the barostat's group: twice the kinetic energy along each axis, and a count."""


class Moment:
    """The variables, and how the velocities have been scaled in the present timestep."""

    def __init__(self, variables: Reals, sums_at: int) -> None:
        self.variables, self.dt, self._sums = variables, float(variables[DT]), variables[sums_at:]
        self.rows = variables[sums_at + VIRIAL :].reshape(-1, ROW)
        self.factors = np.ones((len(self.rows), 3))
        self.lengths, self.seen, self.frame = (variables[at] for at in (LENGTHS, SEEN, FRAME))
        self.middle = self.lengths.copy()
        """The lengths halfway through the drift."""
        self._kinetic_max = 0.0

    def renewed(self, sums: Reals | None) -> "Moment":
        """For the next timestep, from flat `exact_sums`."""
        if sums is not None:
            exact_sums.round_into(sums, self._sums)
            self._kinetic_max = max(self._kinetic_max, sum(self._sums[VIRIAL:].tolist()) / 2)
        self.factors.fill(1.0)
        return self

    def check_sums(self) -> None:
        if self._kinetic_max > _KINETIC_MAX:
            raise ProgramError(
                f"md cannot add up a kinetic energy of {self._kinetic_max:.1e} exactly in every "
                "timestep: give energies and masses in reduced or metal units"
            )


class _Bath:
    def __init__(self, keys: conditions.Thermostat, row: int, stage: Stage, units: str) -> None:
        self.keys, self._row, self._stage = keys, row, stage
        self._boltzmann = UNITS[units].boltzmann
        self.span = slice(at := BAROSTAT + SIZE + (row - 1) * CHAIN, at + CHAIN)
        self.is_chain = keys.kind == "nose-hoover"
        barostat = stage.keys.barostat
        self.is_paired = self.is_chain and barostat is not None and barostat.group == keys.acts_on
        self.rules = (
            keys.chain or 3,
            keys.loops or 1,
            keys.drag or 0,
            keys.damping,
            row,
            self.is_paired,
        )
        """Its row among the keys of `nose_hoover`."""

    def heat(self, timestep: int) -> float:
        return self._boltzmann * self._stage.temperature(self.keys, timestep)

    def count(self, moment: Moment) -> float:
        """Of its atoms."""
        return float(moment.rows[2 * self._row : 2 * self._row + 2, -1].sum())

    def rescale(self, moment: Moment, timestep: int, seed: int) -> None:
        own = slice(2 * self._row, 2 * self._row + 2)
        (a, b, c, outside), (x, y, z, inside) = moment.rows[own].tolist()
        twice, count = a + b + c + x + y + z, freedoms(outside + inside)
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
        moment.factors[own] *= factor
        moment.rows[own, :3] *= factor * factor


def _barostat_rules(keys: conditions.Barostat | None, system: System) -> tuple[list[float], Reals]:
    """Its row among the keys of `nose_hoover`, and the axes."""
    axes, units = np.zeros((3, nose_hoover.AXIS)), UNITS[system.units]
    if keys is None:
        return [0] * nose_hoover.KEYS, axes
    for axis, (first, last, damping) in keys.terms.items():
        inertia = (system.atoms + 1) * damping * damping
        axes[axis] = first / units.pressure, last / units.pressure, inertia, axis in keys.coupled
    damping = min(damping for _, _, damping in keys.terms.values())
    share = keys.mtk / (len(keys.terms) * system.atoms)
    room_heat = 1.0 if system.units == "lj" else 300 * units.boltzmann
    return [keys.chain, keys.loops, keys.drag, damping, share, room_heat], axes


class Couplings:
    def __init__(
        self, system: System, stage: Stage, seed: int, earlier: "Couplings | None"
    ) -> None:
        """`earlier` are those of the stage before."""
        self._stage, self._seed, self._stretches = stage, seed, stage.keys.stretches
        self._system = system
        self._changing, self._shortest = stage.keys.changing_axes, _SHORTEST * system.cutoff
        rescaling = [each for each in stage.keys.thermostats if each.kind != "langevin"]
        self._baths = [_Bath(keys, at, stage, system.units) for at, keys in enumerate(rescaling, 1)]
        self._chains = [each for each in self._baths if each.is_chain]
        self._paired = next((each for each in self._baths if each.is_paired), None)
        self._barostat = stage.keys.barostat
        rules, self._axes = _barostat_rules(self._barostat, system)
        self._keys = np.array([rules, *(each.rules for each in self._chains)], float)
        self._heats, self._has_chains = (
            np.zeros(len(self._keys)),
            bool(self._chains or self._barostat),
        )
        self._sums_at = BAROSTAT + SIZE + len(self._baths) * CHAIN
        self.sums = VIRIAL + (len(self._baths) + 1) * 2 * ROW
        """How many there are."""
        self.needs_sums = bool(self._baths or self._barostat or stage.keys.adaptive_dt)
        self._kept: list[tuple[slice, slice]] = []
        if earlier is not None:
            spans = {each.keys.acts_on: each.span for each in earlier._chains}
            for each in self._chains:
                if each.keys.keep_state and each.keys.acts_on in spans:
                    self._kept.append((each.span, spans[each.keys.acts_on]))
            if self._barostat and self._barostat.keep_state and earlier._barostat:
                self._kept.append((span := slice(BAROSTAT, BAROSTAT + SIZE), span))

    def load(self) -> None:
        load_all(exact_sums.round_into, *[nose_hoover.act] * self._has_chains)

    def resume(self, saved: Reals | None, box: Box, is_new: bool) -> Reals:
        """The variables for a step. If the stage `is_new`, the `saved` ones are another's."""
        variables = np.zeros(self._sums_at + self.sums)
        if saved is not None:  # Until 0.3.0, a stage with only `csvr` had none.
            for span, source in self._kept if is_new else [(slice(None), slice(None))]:
                variables[span] = saved[source]
        if is_new or saved is None:
            variables[DT] = self._stage.dt
            for axis in {0, 1, 2} - {*(self._barostat.terms if self._barostat else ())}:
                variables[BAROSTAT + RATES + axis] = 0
        variables[LENGTHS] = variables[SEEN] = variables[FRAME] = box.lengths
        variables[_FIRST], variables[AHEAD] = box.first, box.ahead
        self.take_volume(variables, box)
        return variables

    def take_volume(self, variables: Reals, box: Box) -> None:
        """Gives the barostat the volume within faces that follow the atoms."""
        variables[PADDING] = math.prod(box.reported(self._system)[1]) / math.prod(box.lengths)

    def moment(self, variables: Reals) -> Moment:
        return Moment(variables, self._sums_at)

    def set_up(self, moment: Moment) -> None:
        if self._system.atoms > 1 and any(each.count(moment) == 1 for each in self._baths):
            raise ProgramError(LONE_ATOM)
        self._act(SET_UP, moment, self._stage.first_timestep)

    def begin(self, moment: Moment, timestep: int) -> None:
        """All that comes before the first kick of the timestep that leads to `timestep`."""
        if not self._has_chains:
            moment.middle[:] = moment.seen[:] = moment.lengths
        self._act(BEGIN, moment, timestep)
        self._check(moment)
        if moment.dt != self._stage.dt:
            moment.variables[AHEAD] += moment.dt - self._stage.dt

    def end(self, moment: Moment, timestep: int) -> None:
        """All that comes after its second kick."""
        self._act(END, moment, timestep)

    def rescale(self, moment: Moment, timestep: int) -> None:
        """The velocities and the box, once the timestep is complete."""
        for bath in self._baths:
            if not bath.is_chain:
                bath.rescale(moment, timestep, self._seed)
        for axis in self._stretches:
            moment.variables[axis] = self._stretched(moment.variables[_FIRST][axis], axis, timestep)
            self._check(moment)

    def _check(self, moment: Moment) -> None:
        for axis in self._changing:
            if not self._shortest < (length := moment.lengths.item(axis)) < math.inf:
                moment.seen[:] = moment.frame  # The news goes round with one more evaluation.
                what = "collapsed" if length < math.inf else "burst"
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

    def _act(self, when: int, moment: Moment, timestep: int) -> None:
        if not self._has_chains:
            return
        stage, heats = self._stage, self._heats
        if self._paired:
            heats[0] = self._paired.heat(timestep - (when == BEGIN))
        for at, chain in enumerate(self._chains, 1):
            heats[at] = chain.heat(timestep)
        done = (timestep - stage.first_timestep) / stage.timesteps
        state = (moment.variables, moment.rows, moment.factors)
        nose_hoover.act(when, *state, self._keys, self._axes, heats, done, moment.middle)
