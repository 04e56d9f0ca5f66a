"""Nose-Hoover chains, and the barostat of Martyna, Tobias and Klein, as one compiled call.

The equations and their order are those of LAMMPS's `nvt`, `npt` and `nph`, in the form of Shinoda,
Shiga and Mikami.
"""

from lockstep.apps.atoms.box import BOX_VARIABLES, DT
from lockstep.apps.kernels import elementary
from lockstep.apps.kernels.kernel import In1, In2, Kernel, Out1, Out2, Reals, also_compiled, called
from lockstep.apps.md.config.conditions import CHAIN_MAX
from lockstep.apps.md.integrate.integrator import freedoms

# The variables begin with those that `box` reads. The lengths follow as the forces last saw them,
# as they were when the step began, and when the stage began. Then comes the volume for each unit of
# the lengths' product, which is 1 unless the box is open.
SEEN, FRAME, FIRST, PADDING = range(BOX_VARIABLES, BOX_VARIABLES + 12, 3)
BAROSTAT = PADDING + 1

# A chain has its links' velocities, a zero, their accelerations, and twice the energy it feels.
_PULLS, _FELT, CHAIN = CHAIN_MAX + 1, 2 * CHAIN_MAX + 1, 2 * CHAIN_MAX + 2
# The barostat has a chain, the strain rates, its reference box, and the two energies of its masses.
RATES, REFERENCE, VOLUME, OWN_HEAT, _HEAT, SIZE = (CHAIN + at for at in (0, 3, 6, 7, 8, 9))

SET_UP, BEGIN, END = range(3)
"""Before a stage, before a timestep's first kick, and after its second."""

# The `keys` have a row for the barostat, and then one for each chain. The barostat has the share of
# the kinetic energy in each strain rate, and a heat for atoms at rest. A chain has its bath's
# number, and whether it is the barostat's own.
LINKS, LOOPS, DRAG, DAMPING, SHARE, ROOM_HEAT, KEYS = range(7)
BATH, IS_PAIRED = SHARE, ROOM_HEAT
# The `axes` have the first and the last pressure, the mass for each unit of heat or 0, and
# whether they are coupled.
_FROM, _TO, _INERTIA, _IS_COUPLED, AXIS = range(5)
_COUNT = 3


@also_compiled
def compiled_act(
    when: int,
    variables: Out1,
    sums: Out2,
    factors: Out2,
    keys: In2,
    axes: In2,
    heats: In1,
    done: float,
    middle: Out1,
) -> None:
    """`sums` and `factors` have two rows for each bath. `heats` has one entry for each of the keys.

    So much of the stage is `done`. At `BEGIN`, `middle` gets the lengths halfway through the drift.
    """
    own, dt, presses = variables[BAROSTAT:], variables[DT], keys[0, LOOPS] > 0
    if presses and when == SET_UP:
        _set_up_barostat(variables, sums, keys[0], heats[0])
    elif presses and when == BEGIN:
        _cool(own, keys[0], axes, heats[0], dt)
    elif presses:
        _squeeze(own, sums, factors, keys[0, SHARE], dt)
        own[_FELT] = _felt(sums)[0]
        _push(variables, sums, keys[0], axes, done)
    for at in range(1, len(keys)):
        bath, rules = int(keys[at, BATH]), keys[at]
        chain, first = own[SIZE + (bath - 1) * CHAIN :], 2 * bath
        twice, count = _felt(sums if rules[IS_PAIRED] else sums[first : first + 2])
        if when != BEGIN:
            chain[_FELT] = twice
        if when == SET_UP:
            _set_up_chain(chain, rules, count, heats[at])
        elif sums[first, _COUNT] + sums[first + 1, _COUNT]:  # Or the chain would run away.
            factor = _pull(chain, rules, dt, chain[_FELT], count, count, heats[at], heats[at])
            chain[_FELT] *= factor * factor
            for entry in range(6):
                _scale(sums, factors, first + entry // 3, entry % 3, factor)
        if rules[IS_PAIRED]:
            own[_FELT] = chain[_FELT]
    if presses and when == END:
        _cool(own, keys[0], axes, heats[0], dt)
    elif presses and when == BEGIN:
        _push(variables, sums, keys[0], axes, done)
        _squeeze(own, sums, factors, keys[0, SHARE], dt)
    for axis in range(3 * (when == BEGIN)):
        growth = _exp(own[RATES + axis] * (dt / 2)) if presses else 1.0
        middle[axis] = variables[axis] * growth
        variables[SEEN + axis] = variables[axis] = middle[axis] * growth


act = Kernel(compiled_act)


@called
def _exp(x: float) -> float:
    return float(elementary.exp(x))


@called
def _felt(sums: Reals) -> tuple[float, float]:
    """Twice the kinetic energy of those rows, and their degrees of freedom."""
    twice = atoms = 0.0
    for row in range(len(sums)):
        twice += sums[row, 0] + sums[row, 1] + sums[row, 2]
        atoms += sums[row, _COUNT]
    return twice, freedoms(atoms)


@called
def _scale(sums: Reals, factors: Reals, row: int, axis: int, factor: float) -> None:
    factors[row, axis] *= factor
    sums[row, axis] *= factor * factor


@called
def _volume(variables: Reals) -> float:
    return float(variables[0] * variables[1] * variables[2] * variables[PADDING])


@called
def _set_up_barostat(variables: Reals, sums: Reals, rules: Reals, heat: float) -> None:
    """Without a thermostat's `heat`, it takes the temperature at which it first began."""
    own = variables[BAROSTAT:]
    own[_FELT], count = _felt(sums)
    if not own[VOLUME]:
        for axis in range(3):
            own[REFERENCE + axis] = variables[axis]
        own[VOLUME], own[OWN_HEAT] = _volume(variables), own[_FELT] / count or rules[ROOM_HEAT]
    own[_HEAT] = heat or own[OWN_HEAT]
    _set_up_chain(own, rules, 1.0, own[_HEAT])


@called
def _cool(own: Reals, rules: Reals, axes: Reals, heat: float, dt: float) -> None:
    """Half a timestep of the chain that holds the box's own motion at the temperature."""
    if not rules[LINKS]:
        return
    twice = count = coupled = 0.0
    for axis in range(3):
        twice += own[_HEAT] * axes[axis, _INERTIA] * own[RATES + axis] ** 2
        count, coupled = count + (axes[axis, _INERTIA] > 0), coupled + axes[axis, _IS_COUPLED]
    count = 1.0 if coupled == 3 else count
    factor = _pull(own, rules, dt, twice, count, 1.0, heat or own[_HEAT], own[_HEAT])
    for axis in range(3):
        own[RATES + axis] *= factor


@called
def _push(variables: Reals, sums: Reals, rules: Reals, axes: Reals, done: float) -> None:
    """Half a timestep of the pressure's effect on the strain rates."""
    own, dt, virial = variables[BAROSTAT:], variables[DT], variables[-sums.size - 3 :]
    together = coupled = felt = hydrostatic = count = 0.0
    for axis in range(3):
        if axes[axis, _INERTIA]:
            felt, count = felt + _along(sums, axis), count + 1
            hydrostatic += _target(axes, axis, done)
            together += (_along(sums, axis) + virial[axis]) * axes[axis, _IS_COUPLED]
            coupled += axes[axis, _IS_COUPLED]
    felt, hydrostatic = own[_FELT] if coupled == 3 else felt, hydrostatic / count
    for axis in range(3):
        if axes[axis, _INERTIA]:
            alone, stretch = (
                _along(sums, axis) + virial[axis],
                variables[axis] / own[REFERENCE + axis],
            )
            force = together / coupled if axes[axis, _IS_COUPLED] else alone
            force += felt * rules[SHARE] - hydrostatic * _volume(variables)
            force -= (_target(axes, axis, done) - hydrostatic) * own[VOLUME] * stretch * stretch
            rate = own[RATES + axis] + force / (own[_HEAT] * axes[axis, _INERTIA]) * dt / 2
            own[RATES + axis] = rate * _kept(rules, dt)


@called
def _along(sums: Reals, axis: int) -> float:
    twice = 0.0
    for row in range(len(sums)):
        twice += sums[row, axis]
    return twice


@called
def _target(axes: Reals, axis: int, done: float) -> float:
    return float(axes[axis, _FROM] + done * (axes[axis, _TO] - axes[axis, _FROM]))


@called
def _kept(rules: Reals, dt: float) -> float:
    return float(1 - dt * rules[DRAG] / rules[DAMPING] / rules[LOOPS])


@called
def _squeeze(own: Reals, sums: Reals, factors: Reals, share: float, dt: float) -> None:
    """Half a timestep of the strain rates' effect on the velocities."""
    mean = (own[RATES] + own[RATES + 1] + own[RATES + 2]) * share
    for axis in range(3):
        factor = _exp((own[RATES + axis] + mean) * (-dt / 2))
        for row in range(1, len(sums), 2):
            _scale(sums, factors, row, axis, factor)


@called
def _set_up_chain(chain: Reals, rules: Reals, weight: float, heat: float) -> None:
    """The first link has `weight` times the mass of the others."""
    links, mass = int(rules[LINKS]), heat * rules[DAMPING] ** 2
    for link in range(links, _PULLS):
        chain[link] = 0
    for link in range(1, links):
        twice = (weight if link == 1 else 1.0) * mass * chain[link - 1] ** 2
        chain[_PULLS + link] = (twice - heat) / mass


@called
def _pull(
    chain: Reals,
    rules: Reals,
    dt: float,
    twice: float,
    count: float,
    weight: float,
    heat: float,
    heat_of_masses: float,
) -> float:
    """Half a timestep of a chain. Returns the factor for the `count` velocities that it acts on."""
    links, mass, wanted = int(rules[LINKS]), heat_of_masses * rules[DAMPING] ** 2, count * heat
    factor, part, drag = 1.0, dt / rules[LOOPS], _kept(rules, dt)
    for _ in range(int(rules[LOOPS])):
        chain[_PULLS] = (twice - wanted) / (weight * mass)
        for link in range(links - 1, -1, -1):
            brake = _exp(-part / 8 * chain[link + 1])
            chain[link] = (chain[link] * brake + chain[_PULLS + link] * part / 4) * drag * brake
        scale = _exp(-part / 2 * chain[0])
        factor, twice = factor * scale, twice * scale * scale
        excess = twice - wanted
        for link in range(links):
            own = mass if link else weight * mass
            brake, chain[_PULLS + link] = _exp(-part / 8 * chain[link + 1]), excess / own
            chain[link] = (chain[link] * brake + chain[_PULLS + link] * part / 4) * brake
            excess = own * chain[link] ** 2 - heat
    return factor
