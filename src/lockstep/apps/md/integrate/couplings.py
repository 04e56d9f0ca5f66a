"""What acts on many atoms at once: thermostats that rescale, the barostat, and a stretched box.

All they do to an atom is to scale its velocity, so they work on sums alone. Every worker keeps its
own copy of their *variables*, and gets the same factors from the same sums.
"""

import math
from typing import Annotated, NamedTuple

import numpy as np

from lockstep import ProgramError
from lockstep.apps.atoms.box import AHEAD, DT, LENGTHS, Box
from lockstep.apps.atoms.formats.held import UNTOLD, Held, Piston
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import elementary, exact_sums
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Kernel,
    Out1,
    Out2,
    Reals,
    also_compiled,
    load_all,
)
from lockstep.apps.md.config import conditions
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.integrate import nose_hoover
from lockstep.apps.md.integrate.integrator import (
    LONE_ATOM,
    BlowUp,
    freedoms,
    stochastic_scale,
)
from lockstep.apps.md.integrate.nose_hoover import (
    BAROSTAT,
    BEGIN,
    CHAIN,
    END,
    OWN_HEAT,
    PADDING,
    RATES,
    REFERENCE,
    SET_UP,
    SIZE,
    VOLUME,
)
from lockstep.apps.md.timestep.crew import fields_of

SEEN, FRAME, _FIRST = (
    slice(at, at + 3) for at in (nose_hoover.SEEN, nose_hoover.FRAME, nose_hoover.FIRST)
)
_SHORTEST = 1 / 32  # Of a length that changes, in cutoffs.
_KINETIC_MAX = 5e13  # The usual limbs of `exact_sums` hold twice as much.

VIRIAL, ROW = 3, 4
"""Sums begin with the virial's diagonal. A row follows for each bath and for the atoms in none,
outside and inside the barostat's group: twice the kinetic energy along each axis, and a count."""


_BATH, _KIND, _DAMPING, _EVERY, _OFFSET, _WINDOW, _FRACTION, _BOLTZMANN, _RESCALER = range(9)
_KINDS = ("csvr", "rescale", "berendsen")

_STRETCHED, _HEATS = 2, 5
"""An `outlook` begins with how much of the stage is done, at a timestep and at the next. The heats
are the chains' at its end, theirs at the beginning of the next, and the other baths'."""


class Coupling(NamedTuple):
    """A `Moment` and its rules, for compiled code."""

    variables: Out1
    sums: Out1
    rows: Out2
    factors: Out2
    middle: Out1
    keys: Out2
    axes: Out2
    rescalers: Out2
    shortest: Out1
    """For each axis."""


CouplingIn = Annotated[Coupling, fields_of(Coupling)]


class Moment:
    """The variables, and how the velocities have been scaled in the present timestep."""

    def __init__(self, variables: Reals, sums_at: int) -> None:
        self.variables, self.dt, self.sums = variables, float(variables[DT]), variables[sums_at:]
        self.rows = variables[sums_at + VIRIAL :].reshape(-1, ROW)
        self.factors = np.ones((len(self.rows), 3))
        self.lengths, self.seen, self.frame = (variables[at] for at in (LENGTHS, SEEN, FRAME))
        self.middle = self.lengths.copy()
        """The lengths halfway through the drift."""
        self._kinetic_max = 0.0

    def renewed(self, sums: Reals | None) -> "Moment":
        """For the next timestep, from flat `exact_sums`."""
        if sums is not None:
            exact_sums.round_into(sums, self.sums)
            self._kinetic_max = max(self._kinetic_max, sum(self.sums[VIRIAL:].tolist()) / 2)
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

    def rescaler(self) -> list[float]:
        """If it is no chain."""
        keys = self.keys
        rhythm = keys.every or 1, keys.offset or 0, keys.window or 0, keys.fraction or 1
        return [self._row, _KINDS.index(keys.kind), keys.damping, *rhythm, self._boltzmann]


@also_compiled
def _rescale_rows(
    rows: Out2, factors: Out2, rescalers: In2, heats: In1, dt: float, seed: int, timestep: int
) -> None:
    for at in range(len(rescalers)):
        keys, heat, bath = rescalers[at], heats[at], int(rescalers[at, _BATH])
        (a, b, c, outside), (x, y, z, inside) = rows[2 * bath], rows[2 * bath + 1]
        twice, count = a + b + c + x + y + z, freedoms(outside + inside)
        if not twice:
            continue
        if keys[_KIND] == 0:
            memory = elementary.exp(-dt / keys[_DAMPING])
            factor = stochastic_scale(seed ^ bath - 1, timestep, count, memory, heat, twice / 2)
        elif keys[_KIND] == 1:
            excess = count * heat - twice
            is_due = (timestep + int(keys[_OFFSET])) % int(keys[_EVERY]) == 0
            is_off = abs(excess) > keys[_WINDOW] * count * keys[_BOLTZMANN]
            factor = math.sqrt(1 + keys[_FRACTION] * excess / twice * (is_due and is_off))
        else:
            factor = math.sqrt(max(1 + dt / keys[_DAMPING] * (count * heat / twice - 1), 0.0))
        for row in range(2 * bath, 2 * bath + 2):
            for axis in range(3):
                factors[row, axis] *= factor
                rows[row, axis] *= factor * factor


_rescale = Kernel(_rescale_rows)


@also_compiled
def go_on(own: Coupling, sums: Reals, outlook: Reals, seed: int, timestep: int) -> bool:
    """`Moment.renewed`, `end`, `rescale` and `begin`. Returns whether none would complain."""
    variables, chains, twice = own.variables, len(own.keys), 0.0
    has_chains = chains > 1 or own.keys[0, nose_hoover.LOOPS] > 0
    if len(sums):
        exact_sums.compiled_round_into(sums, own.sums)
    for each in own.sums[VIRIAL:]:
        twice += each
    own.factors[:], is_sound = 1.0, twice <= _KINETIC_MAX
    for turn in range(2):
        if has_chains:
            heats = outlook[_HEATS + turn * chains :]
            state, rules = (variables, own.rows, own.factors), (own.keys, own.axes, heats)
            nose_hoover.compiled_act(
                BEGIN if turn else END, *state, *rules, outlook[turn], own.middle
            )
        if not turn:
            heats = outlook[_HEATS + 2 * chains :]
            _rescale_rows(
                own.rows, own.factors, own.rescalers, heats, variables[DT], seed, timestep
            )
        for axis in range(3):
            if not turn and outlook[_STRETCHED + axis]:
                variables[axis] = outlook[_STRETCHED + axis]
            if not has_chains:
                own.middle[axis] = variables[nose_hoover.SEEN + axis] = variables[axis]
            is_sound &= own.shortest[axis] < variables[axis] < np.inf
    return bool(is_sound)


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
        self,
        system: System,
        stage: Stage,
        seed: int,
        earlier: "Couplings | None",
        held: Held | None = None,
    ) -> None:
        """`earlier` are those of the stage before, and a branch's parent has `held` others."""
        self._held = held
        self._stage, self._seed, self._stretches = stage, seed, stage.keys.stretches
        self._system = system
        self._changing, self._shortest = stage.keys.changing_axes, _SHORTEST * system.cutoff
        rescaling = [each for each in stage.keys.thermostats if each.kind != "langevin"]
        self._baths = [_Bath(keys, at, stage, system.units) for at, keys in enumerate(rescaling, 1)]
        self._chains = [each for each in self._baths if each.is_chain]
        self._others = [each for each in self._baths if not each.is_chain]
        self._rescalers = np.array([each.rescaler() for each in self._others], float).reshape(
            -1, _RESCALER
        )
        self._paired = next((each for each in self._baths if each.is_paired), None)
        self._barostat = stage.keys.barostat
        rules, self._axes = _barostat_rules(self._barostat, system)
        self._keys = np.array([rules, *(each.rules for each in self._chains)], float)
        self._has_chains = bool(self._chains or self._barostat)
        self._sums_at = BAROSTAT + SIZE + len(self._baths) * CHAIN
        self.sums = VIRIAL + (len(self._baths) + 1) * 2 * ROW
        """How many there are."""
        self.needs_sums = bool(self._baths or self._barostat or stage.keys.adaptive_dt)
        keeps = any(each.keys.keep_state for each in self._chains)
        if held and held.is_untold and (keeps or (self._barostat and self._barostat.keep_state)):
            raise ProgramError(f"keep_state has nothing to go on from, since the input {UNTOLD}")
        self._kept: list[tuple[slice, slice]] = []
        if earlier is not None:
            spans = {each.keys.acts_on: each.span for each in earlier._chains}
            for each in self._chains:
                if each.keys.keep_state and each.keys.acts_on in spans:
                    self._kept.append((each.span, spans[each.keys.acts_on]))
            if self._barostat and self._barostat.keep_state and earlier._barostat:
                self._kept.append((span := slice(BAROSTAT, BAROSTAT + SIZE), span))

    def load(self) -> None:
        load_all(exact_sums.round_into, _rescale, *[nose_hoover.act] * self._has_chains)

    def resume(self, saved: Reals | None, box: Box, is_new: bool) -> Reals:
        """The variables for a step. If the stage `is_new`, the `saved` ones are another's."""
        variables = np.zeros(self._sums_at + self.sums)
        if saved is not None:  # Until 0.3.0, a stage with only `csvr` had none.
            for span, source in self._kept if is_new else [(slice(None), slice(None))]:
                variables[span] = saved[source]
        elif self._held:
            self._inherit(variables, self._held)
        if is_new or saved is None:
            variables[DT] = self._stage.dt
            for axis in {0, 1, 2} - {*(self._barostat.terms if self._barostat else ())}:
                variables[BAROSTAT + RATES + axis] = 0
        variables[LENGTHS] = variables[SEEN] = variables[FRAME] = box.lengths
        variables[_FIRST], variables[AHEAD] = box.first, box.ahead
        self.take_volume(variables, box)
        return variables

    def held(self, variables: Reals, fixes: dict[str, str]) -> Held:
        chains = {e.keys.acts_on: variables[e.span][: e.rules[0]].tolist() for e in self._chains}
        own, keys = variables[BAROSTAT:].tolist(), self._barostat
        rates, reference = (tuple(own[at : at + 3]) for at in (RATES, REFERENCE))
        piston = None
        if keys:
            piston = Piston(keys.group, own[: keys.chain], rates, reference, *own[VOLUME:][:2])
        return Held(float(variables[DT]), self._stage.groups, chains, piston, fixes)

    def _inherit(self, variables: Reals, held: Held) -> None:
        for each in self._chains:
            if each.keys.keep_state and (chain := held.chains.get(each.keys.acts_on)):
                variables[each.span][: len(chain)] = chain
        if self._barostat and self._barostat.keep_state and (piston := held.barostat):
            (own := variables[BAROSTAT:])[: len(piston.chain)] = piston.chain
            own[RATES : OWN_HEAT + 1] = *piston.rates, *piston.reference, piston.volume, piston.heat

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
        if self._others:
            heats = np.array([each.heat(timestep) for each in self._others])
            _rescale(
                moment.rows, moment.factors, self._rescalers, heats, moment.dt, self._seed, timestep
            )
        for axis in self._stretches:
            moment.variables[axis] = self._stretched(moment.variables[_FIRST][axis], axis, timestep)
            self._check(moment)

    def compiled(self, moment: Moment) -> Coupling:
        shortest = np.array([self._shortest if n in self._changing else -np.inf for n in range(3)])
        arrays = moment.variables, moment.sums, moment.rows, moment.factors, moment.middle
        return Coupling(*arrays, self._keys, self._axes, self._rescalers, shortest)

    def outlook(self, moment: Moment, timestep: int) -> list[float]:
        """What `go_on` needs to know of that timestep."""
        lengths = [0.0] * 3
        for axis in self._stretches:
            try:
                lengths[axis] = self._stretched(moment.variables[_FIRST][axis], axis, timestep)
            except BlowUp:
                lengths[axis] = math.inf
        heats = self._heats(END, timestep) + self._heats(BEGIN, timestep + 1)
        heats += [each.heat(timestep) for each in self._others]
        return [self._done(timestep), self._done(timestep + 1), *lengths, *heats]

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
        state = moment.variables, moment.rows, moment.factors
        heats, done = np.array(self._heats(when, timestep)), self._done(timestep)
        nose_hoover.act(when, *state, self._keys, self._axes, heats, done, moment.middle)

    def _heats(self, when: int, timestep: int) -> list[float]:
        own = self._paired.heat(timestep - (when == BEGIN)) if self._paired else 0.0
        return [own, *(each.heat(timestep) for each in self._chains)]

    def _done(self, timestep: int) -> float:
        return (timestep - self._stage.first_timestep) / max(self._stage.timesteps, 1)
