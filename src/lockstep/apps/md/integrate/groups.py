"""Which atoms are in a region or a group, and what each combination of groups does in a stage."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from lockstep import ProgramError
from lockstep.apps.kernels.kernel import Indices, Reals, inlined, unsigned
from lockstep.apps.md.config.conditions import ALL, Group, Region
from lockstep.apps.md.config.stages import Stage

Flags = NDArray[np.bool_]

# The columns of a role. An atom's force is the potential's times `FELT`, plus `ADDED`.
FELT, ADDED = 0, 3
DRIFTS, BATH, SQUEEZED, FRICTION, COUNTS, PACES, CLASHES, _ROLE = range(6, 14)
_ACTING_MAX = 14


def in_region(region: Region, positions: Reals) -> Flags:
    """A region includes its surface."""
    inside = np.ones(len(positions), bool)
    for axis, interval in enumerate((region.x, region.y, region.z)):
        if interval:
            inside &= (interval[0] <= positions[:, axis]) & (positions[:, axis] <= interval[1])
    if region.centre and region.radius:
        across = [axis for axis, name in enumerate("xyz") if name != region.axis]
        squares = sum((positions[:, axis] - region.centre[axis]) ** 2 for axis in across)
        inside &= squares <= region.radius * region.radius
    return inside ^ region.outside


def members(masks: Any, bit: int) -> Flags:
    found: Flags = masks & bit == bit
    return found


def assign(stage: Stage, masks: Indices, ids: Any, types: Indices, positions: Reals) -> Indices:
    """The masks with the groups that a stage defines, each of which can use those before it."""
    for name, group in (stage.keys.groups or {}).items():
        inside = in_region(group, positions) & _combined(stage, group, masks)
        if group.types is not None:
            inside &= np.isin(types, group.types)
        if group.ids is not None:
            firsts, lasts = np.sort(np.reshape(group.ids, (-1, 2)), axis=0).T
            inside &= np.searchsorted(firsts, ids, "right") > np.searchsorted(lasts, ids)
        masks = np.where(inside, masks | stage.bit(name), masks & ~stage.bit(name))
    return masks


def check(stage: Stage, earlier: tuple[str, ...], types: int) -> None:
    """`earlier` are the groups from before the stage."""
    known = {ALL, *earlier}
    for name, group in (stage.keys.groups or {}).items():
        if missing := [n for n in group.any_of + group.all_of + group.without if n not in known]:
            raise ProgramError(f"the group {name} uses {missing[0]!r}, which is not defined above")
        if (most := max(group.types or [0])) > types:
            raise ProgramError(f"the group {name} names type {most}, but there are {types} types")
        if any(first > last for first, last in group.ids or ()):
            raise ProgramError(f"the ids of the group {name} must be ranges [first, last]")
        known.add(name)
    for each in stage.keys.velocities or ():
        stage.bit(each.group)


def _combined(stage: Stage, group: Group, masks: Indices) -> Flags:
    inside = _union(stage, group.any_of or (ALL,), masks) & ~_union(stage, group.without, masks)
    for name in group.all_of:
        inside &= members(masks, stage.bit(name))
    return inside


def _union(stage: Stage, names: Any, masks: Any) -> Flags:
    inside = np.zeros(len(masks), bool)
    for name in names:
        inside |= members(masks, stage.bit(name))
    return inside


class Roles:
    """A table with a row for each combination of the groups that a stage acts on.

    `BATH` counts from 1 through the thermostats that rescale, and `FRICTION` through the others.
    """

    def __init__(self, stage: Stage) -> None:
        keys = stage.keys
        names = [*(keys.integrate or ()), *(keys.freeze or ()), *(keys.move or ())]
        names += [each.acts_on for each in keys.thermostats]
        names += [
            each.group for each in (*(keys.forces or ()), keys.barostat, keys.adaptive_dt) if each
        ]
        self.bits = np.array(sorted({*map(stage.bit, names)} - {0}), np.int32)
        if len(self.bits) > _ACTING_MAX:
            raise ProgramError(f"{stage} acts on more than {_ACTING_MAX} groups")
        masks = (
            np.arange(1 << len(self.bits))[:, None] >> np.arange(len(self.bits)) & 1
        ) * self.bits
        self._stage, self._masks = stage, masks.sum(axis=1)
        self.table = _table(stage, self._masks)

    def for_pacing(self, forces: int | None) -> Reals:
        """Atoms that nothing moves feel their forces too, as the first of `forces` leave them."""
        table, keys = self.table.copy(), self._stage.keys
        free = ~_union(self._stage, [*(keys.freeze or ()), *(keys.move or ())], self._masks)
        _set_forces(table, self._stage, self._masks, free, forces)
        return table

    def of(self, masks: Indices) -> Reals:
        rows = (masks[:, None] & self.bits != 0) << np.arange(len(self.bits))
        found: Reals = self.table[rows.sum(axis=1)]
        return found


@inlined
def role_of(mask: float, bits: Indices) -> int:
    role = 0
    for place in range(len(bits)):
        role |= (int(mask) & bits[place] != 0) << place
    return role


@inlined
def felt(force: float, roles: Reals, role: int, axis: int) -> float:
    return float(force * roles[unsigned(role), FELT + axis] + roles[unsigned(role), ADDED + axis])


@inlined
def row_of(roles: Reals, role: int) -> int:
    """Among the sums of `couplings`."""
    return int(roles[role, BATH] * 2 + roles[role, SQUEEZED])


def _set_forces(table: Reals, stage: Stage, masks: Any, feeling: Flags, count: int | None) -> None:
    table[:, FELT : FELT + 3], table[:, ADDED : ADDED + 3] = feeling[:, None], 0
    for force in (stage.keys.forces or ())[:count]:
        rows = feeling & members(masks, stage.bit(force.group))
        for axis, value in force.set.given.items() if force.set else ():
            table[rows, FELT + axis], table[rows, ADDED + axis] = 0, value
        for axis, value in force.add.given.items() if force.add else ():
            table[rows, ADDED + axis] += value


def _table(stage: Stage, masks: Any) -> Reals:
    keys, table = stage.keys, np.zeros((len(masks), _ROLE))
    frozen, moved = (_union(stage, names or (), masks) for names in (keys.freeze, keys.move))
    free = ~frozen & ~moved
    integrated = free & _union(stage, (ALL,) if keys.integrate is None else keys.integrate, masks)
    table[:, DRIFTS], table[:, COUNTS] = integrated | moved, ~frozen
    _set_forces(table, stage, masks, integrated, None)
    numbers = {BATH: 0, FRICTION: 0}
    for thermostat in keys.thermostats:
        column = FRICTION if thermostat.kind == "langevin" else BATH
        rows = free & members(masks, stage.bit(thermostat.acts_on))
        numbers[column] += 1
        table[rows, CLASHES] += table[rows, column]
        table[rows, column] = numbers[column]
    if keys.barostat:
        table[:, SQUEEZED] = integrated & members(masks, stage.bit(keys.barostat.group))
    if keys.adaptive_dt:
        table[:, PACES] = members(masks, stage.bit(keys.adaptive_dt.group))
    return table
