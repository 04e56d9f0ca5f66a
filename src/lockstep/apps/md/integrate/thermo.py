"""The thermodynamic values of a step, defined as LAMMPS defines them. Energies are totals."""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.box import DT, Box
from lockstep.apps.atoms.snapshot import TENSOR, Sum, System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import exact_sums
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.integrate import groups
from lockstep.apps.md.integrate.integrator import BlowUp, freedoms
from lockstep.apps.md.integrate.minimizer import force_norm
from lockstep.apps.md.timestep.peers import Peers

_MOVING = (snapshot.TYPES, snapshot.VELOCITIES)
_OF_GROUPS = (*_MOVING, snapshot.POSITIONS, snapshot.IMAGES, snapshot.FORCES, snapshot.ENERGIES)


def declare(
    step: lockstep.Step | Peers,
    system: System,
    stage: Stage,
    timestep: Any,
    piece: dict[str, Any],
    time: Any = None,
) -> Any:
    """A block of all the values, on partition 0. If the timestep is a block, so is its `time`."""
    time = stage.time(timestep) if time is None else time
    sums = step.reduce(np.add, piece[snapshot.SUMS])
    values = thermo(system, time, timestep, sums, piece.get(snapshot.BOX))
    if snapshot.GRADES in piece:
        values = _with_grade(values, step.reduce(np.maximum, _largest(piece[snapshot.GRADES])))
    if snapshot.BOX not in piece:
        return values
    box, of_groups = piece[snapshot.BOX], None
    works = step.reduce(np.add, _works(system, *map(piece.get, (*_MOVING, snapshot.VIRIAL))))
    if stage.groups:
        blocks = map(piece.get, (snapshot.GROUPS, *_OF_GROUPS))
        of_groups = step.reduce(np.add, _group_sums(system, box, len(stage.groups), *blocks))
    name = stage.keys.name or stage.number
    values = _with_more(values, system, box, works, name, stage.groups, of_groups)
    if stage.keys.adaptive_dt or stage.keys.minimize:
        values = _with_progress(values, piece[snapshot.VARIABLES], bool(stage.keys.minimize))
    return values


@lockstep.task
def thermo(
    system: System, time: float, timestep: int, sums: Reals, box: Reals | None
) -> dict[str, float]:
    units, found = UNITS[system.units], Box.read(box, system)
    if sums[Sum.ATOMS] != system.atoms:
        raise BlowUp(f"timestep {timestep} has {sums[Sum.ATOMS]:.0f} atoms, not {system.atoms}")
    potential, kinetic = float(sums[Sum.POTENTIAL]), float(sums[Sum.KINETIC])
    volume = math.prod(found.reported(system)[1])
    return {
        "timestep": timestep,
        "time": time + found.ahead,
        "atoms": system.atoms,
        "potential_energy": potential,
        "kinetic_energy": kinetic,
        "total_energy": potential + kinetic,
        "temperature": 2 * kinetic / (freedoms(system.atoms) * units.boltzmann),
        "pressure": (2 * kinetic + float(sums[Sum.VIRIAL])) / (3 * volume) * units.pressure,
    }


@lockstep.task
def _largest(grades: Reals) -> float:
    return float(grades.max(initial=0))


@lockstep.task
def _with_grade(values: dict[str, Any], grade: float) -> dict[str, Any]:
    return values | {"max_extrapolation_grade": float(grade)}


@lockstep.task
def _works(system: System, types: Any, velocities: Reals, virial: Reals) -> Reals:
    """The pressure tensor times the volume, as `exact_sums`."""
    inertia = np.take(system.masses, types - 1) * UNITS[system.units].kinetic
    kinetic = [inertia * velocities[:, a] * velocities[:, b] for a, b in TENSOR.values()]
    return np.vstack([virial, exact_sums.of_columns(np.column_stack(kinetic))])


@lockstep.task
def _group_sums(
    system: System,
    box: Reals,
    count: int,
    masks: Any,
    types: Any,
    velocities: Reals,
    positions: Reals,
    images: Any,
    forces: Reals,
    energies: Reals,
) -> Reals:
    masses = np.take(system.masses, types - 1)[:, None]
    kinetic = (masses * velocities * velocities).sum(axis=1) * (UNITS[system.units].kinetic / 2)
    moments = masses * (positions + images * Box.read(box, system).lengths)
    columns = [np.ones(len(types)), kinetic, energies, masses, moments, masses * velocities, forces]
    table = np.column_stack(columns)
    rows = (np.flatnonzero(groups.members(masks, 1 << at)) for at in range(count))
    return np.array([exact_sums.of_columns(table.take(each, axis=0)) for each in rows])


@lockstep.task
def _with_more(
    values: dict[str, Any],
    system: System,
    block: Reals,
    works: Reals,
    stage: str | int,
    names: tuple[str, ...],
    of_groups: Reals | None,
) -> dict[str, Any]:
    box, units = Box.read(block, system), UNITS[system.units]
    origin, lengths = box.reported(system)
    volume = math.prod(lengths)
    values = values | {
        "stage": stage,
        "pressure_tensor": _named(TENSOR, exact_sums.total(works) / volume * units.pressure),
        "volume": volume,
        "origin": _named("xyz", origin),
        "lengths": _named("xyz", lengths),
        "strain": _named("xyz", box.lengths / box.first - 1),
    }
    if of_groups is not None:
        described = (_of_group(exact_sums.total(row), units.boltzmann) for row in of_groups)
        values["groups"] = dict(zip(names, described, strict=True))
    return values


@lockstep.task
def _with_progress(values: dict[str, Any], variables: Reals, minimizes: bool) -> dict[str, Any]:
    if minimizes:
        return values | {"force_norm": force_norm(variables)}
    return values | {"dt": float(variables[DT])}


def _of_group(sums: Reals, boltzmann: float) -> dict[str, Any]:
    atoms, kinetic, potential, mass = sums[:4].tolist()
    moment, momentum, force = sums[4:].reshape(3, 3)
    return {
        "atoms": round(atoms),
        "temperature": 2 * kinetic / (freedoms(atoms) * boltzmann) * (atoms > 1),
        "kinetic_energy": kinetic,
        "potential_energy": potential,
        "centre": _named("xyz", moment / (mass or 1)),
        "velocity": _named("xyz", momentum / (mass or 1)),
        "force": _named("xyz", force),
    }


def _named(names: Iterable[str], values: Iterable[float]) -> dict[str, float]:
    return dict(zip(names, map(float, values), strict=True))
