"""The readers, the measurements and the renderer, for a simulation of your own.

docs/guide/own-simulation.md describes these names, and later releases keep them.
"""

import copy
import dataclasses
import itertools
import math
import operator
import os
from collections.abc import Collection, Container, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import Analysis, AnalysisSettings, routing
from lockstep.apps.analysis.custom import CONSTANTS
from lockstep.apps.analysis.halo import Around, check_partitions
from lockstep.apps.analysis.measures.shells import GAP, carry_gap, declare_gap, has_gap
from lockstep.apps.analysis.quantities import TAKEN_NAMES
from lockstep.apps.analysis.view import Moment
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats import read_configuration
from lockstep.apps.atoms.formats.configuration import Configuration
from lockstep.apps.atoms.formats.source import Atoms
from lockstep.apps.atoms.periodic_table import MASSES, by_label, by_mass
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels.kernel import Array
from lockstep.apps.md.config import elements

__all__ = ["make_analysis", "make_system", "read_atoms", "save_atoms"]

Arrays = dict[str, Array]
Value = TypeVar("Value")

_RECALLED = {snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS, snapshot.IMAGES}


class Input:
    """A file's atoms, for a periodic box."""

    def __init__(self, source: Configuration, velocity_units: str | None) -> None:
        self._source, self._has_units = source, bool(velocity_units)
        self.origin, self.lengths = source.origin, source.lengths
        self.count, self.types, self.type_names = source.count, source.types, source.type_names
        self.masses = _masses_in(source)

    def atoms_of(self, system: System, partition: int) -> Atoms:
        """Along each axis, an atom of the cell lies in it, or is wrapped into it from outside."""
        spans = [
            [(-np.inf, system.edges(axis)[0]), own, (system.edges(axis)[-1], np.inf)]
            for axis, own in enumerate(system.bounds(partition).T)
        ]
        if any(system.tilts):  # Only z then says which cells an atom may lie in.
            spans[:2] = [[(-np.inf, np.inf)]] * 2
        source = self._as_in(system)
        parts = [source.atoms_within(np.array(box).T) for box in itertools.product(*spans)]
        found = Atoms(*map(np.concatenate, zip(*parts, strict=True)))
        positions, laps, homes = _wrapped(found.positions, system)
        velocities = found.velocities * (np.nan if source.lacks_velocities else 1)
        if source.momenta:
            masses = dict(enumerate(system.masses, 1)) | _masses_in(source)
            velocities = velocities / np.array([masses[kind] for kind in found.types])[:, None]
        rows = np.flatnonzero(homes == partition)
        rows = rows[np.argsort(found.ids[rows])]
        whole = (found.ids, found.types, positions, velocities, found.images + laps)
        return Atoms._make(each[rows] for each in whole)

    def _as_in(self, system: System) -> Configuration:
        """With the system's order of the types, as `md` would number them."""
        source, masses = copy.deepcopy(self._source), dict(enumerate(system.masses, 1))
        if system.type_names != tuple(map(str, masses)):
            if len(masses) > 1:
                source.name_types(system.type_names)
        else:
            _number_by_masses(source, masses)
        named = {kind: by_label(name) for kind, name in source.type_names.items()}
        named = {kind: named.get(kind) or by_mass(mass) for kind, mass in masses.items()}
        found = {kind: name for kind, name in named.items() if name}
        elements.check_masses("the input", source.masses, found)
        elements.check_masses("make_system()", masses, found)
        if not self._has_units:
            source.name_velocity_units(None, system.units)
        return source


def _number_by_masses(source: Configuration, masses: dict[int, float]) -> None:
    """The system may have elements that the file lacks."""
    ours = {kind: by_label(name) or "" for kind, name in source.type_names.items()}
    ours = {kind: element for kind, element in ours.items() if element}
    labels = {element: source.type_names[kind] for kind, element in ours.items()}
    exact = {kind: name for kind, mass in masses.items() if (name := by_mass(mass))}
    rounded = elements.weigh(masses, ours)
    # Nickel's exact mass is no rounded one of cobalt, if another type has that.
    weighed = {k: name for k, name in rounded.items() if name not in exact.values()} | exact
    names = [labels.get(weighed.get(kind, ""), "") for kind in masses]
    if not source.numbered and {*source.type_names.values()} <= {*names}:
        source.name_types(names)
        return
    for kind, element in ours.items():
        if len(masses) > source.types and weighed.get(kind, element) != element:
            raise ProgramError(
                f"type {kind} is {element} in the input, but make_system() has more types, and "
                f"gives it the mass of {weighed[kind]}; give make_system() the type_names"
            )


def _masses_in(source: Configuration) -> dict[int, float]:
    """ASE leaves out the masses by which it has multiplied, if they are the usual ones."""
    named = {kind: by_label(name) for kind, name in source.type_names.items()}
    usual = {kind: MASSES[name] for kind, name in named.items() if name and source.momenta}
    return usual | source.masses


def read_atoms(
    path: str | os.PathLike[str],
    frame: int = -1,
    atom_style: str | None = None,
    velocity_units: str | None = None,
) -> Input:
    """Reads whatever `md` takes as its `input`. Call it while the program loads."""
    source = read_configuration(os.fspath(path), frame, atom_style)
    if velocity_units:
        source.name_velocity_units(velocity_units, "metal")
    return Input(source, velocity_units)


def make_system(
    *,
    lengths: Sequence[float],
    atoms: int,
    grid: Sequence[int],
    cutoff: float,
    origin: Sequence[float] = (0, 0, 0),
    masses: Sequence[float] | Mapping[int, float] = (1,),
    type_names: Sequence[str] | Mapping[int, str] = (),
    units: str = "lj",
    dt: float = 1.0,
    timesteps_per_step: int = 1,
    tilts: Sequence[float] = (0, 0, 0),
    dimensions: int = 3,
) -> System:
    """A periodic box, and its grid of partitions. `cutoff` is the analysis's usual range."""
    if not len(lengths) == len(origin) == len(grid) == len(tilts) == 3:
        raise ProgramError("lengths, origin, tilts and grid each need three numbers")
    if not all(map(math.isfinite, (*origin, *tilts))):
        raise ProgramError("origin and tilts must be finite")
    if dimensions not in (2, 3):
        raise ProgramError(f"dimensions is 2 or 3, not {dimensions!r}")
    if dimensions == 2 and (grid[2] != 1 or any(tilts[1:]) or not 0 <= -origin[2] < lengths[2]):
        raise ProgramError(
            "in two dimensions the box holds z = 0, has one partition along z, and tilts only by xy"
        )
    if not all(0 < each < math.inf for each in (*lengths, *grid, cutoff)):
        raise ProgramError("lengths, grid and cutoff must be positive")
    if units not in UNITS:
        raise ProgramError(f"units is one of {', '.join(UNITS)}, not {units!r}")
    masses, type_names = _by_type("masses", masses), _by_type("type_names", type_names)
    if not masses or not all(0 < each < math.inf for each in masses):
        raise ProgramError(f"masses needs a positive number for each type, not {masses}")
    if type_names and len(type_names) != len(masses):
        raise ProgramError(f"there are {len(type_names)} type_names for {len(masses)} masses")
    (x, y, z), (a, b, c), (xy, xz, yz) = (map(float, each) for each in (origin, lengths, tilts))
    return System(
        origin=(x, y, z),
        lengths=(a, b, c),
        grid=lockstep.Grid(tuple(map(int, grid))),
        atoms=atoms,
        masses=tuple(map(float, masses)),
        type_names=tuple(type_names or (str(kind + 1) for kind in range(len(masses)))),
        units=units,
        cutoff=cutoff,
        dt=dt,
        timesteps_per_step=timesteps_per_step,
        tilts=(xy, xz, yz),
        dimensions=dimensions,
    )


def _by_type(name: str, values: Sequence[Value] | Mapping[int, Value]) -> list[Value]:
    if not isinstance(values, Mapping):
        return list(values)
    if values.keys() != {*(kinds := range(1, len(values) + 1))}:
        raise ProgramError(f"{name} must have every type from 1 on, not only {sorted(values)}")
    return [values[kind] for kind in kinds]


class CheckingAnalysis(Analysis):
    """Does what `save_atoms` would have done, for atoms that were saved without it."""

    is_foreign = True

    def declare_anywhere(
        self, step: lockstep.AnalysisStep, system: System, timestep: int, time: float | None = None
    ) -> None:
        if missing := {snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS} - {*step.names}:
            raise ProgramError(f"declare_anywhere() needs {' and '.join(sorted(missing))}")
        used = {*step.names} & {*_RECALLED, *self.needs} - {*CONSTANTS}
        arrays = {name: step.snapshot(name) for name in sorted(used)}
        met = routing.route(step, check_and_address_ids(arrays, system, step.partitions))
        step.publish_all(step.reduce(operator.or_, check_unique(met)))
        super().declare_anywhere(step, system, timestep, time)

    def declare_first_gap(self, step: lockstep.AnalysisStep, now: Moment, atoms: list[Any]) -> Any:
        if has_gap(step) or now.is_placed or now.system.units != "metal":
            return super().declare_first_gap(step, now, atoms)
        return carry_gap(step, now.system, *atoms)


@lockstep.task
def check_and_address_ids(arrays: Arrays, system: System, partitions: int) -> routing.Parcel:
    """So that equal ids meet."""
    ids = _completed(arrays, system, "declare_anywhere")[snapshot.IDS]
    return routing.Parcel(ids % partitions, {snapshot.IDS: ids})


@lockstep.task
def check_unique(parcels: list[routing.Parcel]) -> dict[str, Any]:
    ids = np.sort(routing.join(parcels).arrays[snapshot.IDS])
    if len(twice := ids[1:][ids[1:] == ids[:-1]]):
        raise ProgramError(f"two atoms have the id {twice[0]}: number them across all partitions")
    return {}


def make_analysis(system: System, arrays: Container[str] = (), **table: Any) -> Analysis:
    """`table` has the keys of `[analysis]`. `arrays` names what else `save_atoms` is given."""
    arrays = [arrays] if isinstance(arrays, str) else arrays
    if taken := [name for name in TAKEN_NAMES if name in arrays]:
        raise ProgramError(
            f"the analysis has a {taken[0]!r} of its own, so give your array another name"
        )
    settings = lockstep.read_settings(table, AnalysisSettings)
    if snapshot.BONDED_TO in arrays:
        system = dataclasses.replace(system, bonded_types=tuple(range(1, len(system.masses) + 1)))
    saved = arrays if isinstance(arrays, Collection) else ()
    return CheckingAnalysis(system, settings, arrays=arrays, saved=saved)


def save_atoms(step: lockstep.SimulationStep, system: System, **arrays: Any) -> None:
    """Saves blocks with a row for each atom, each atom in the partition whose cell it lies in."""
    if missing := {snapshot.IDS, snapshot.POSITIONS} - arrays.keys():
        raise ProgramError(f"save_atoms() needs {' and '.join(sorted(missing))}")
    check_partitions(step, system)
    arrays.pop(GAP, None)  # A caller may hand on all blocks of a snapshot.
    names = sorted({*arrays, snapshot.TYPES, snapshot.IMAGES})
    around, before = Around(system.grid, step.partition), []
    # A caller may keep atoms that the step before has handed to a neighbour. All partitions take
    # part in the exchanges, whichever arrays each of them gives.
    if {*step.names} >= _RECALLED:
        ids = () if {snapshot.TYPES, snapshot.IMAGES} <= arrays.keys() else arrays[snapshot.IDS]
        own = {name: step.previous(name) for name in sorted(_RECALLED)}
        asked = around.swap(step, find_strangers(ids, own[snapshot.IDS]))
        before = [*around.swap(step, look_up(own, asked)), own]
    staying, leaving = sort_out(arrays, before, system, step.partition)
    offers = around.swap(step, leaving)
    blocks = take_in.options(outputs=len(names))(staying, offers, step.partition)
    for name, block in zip(names, blocks, strict=True):
        step.save(name, block)
    atoms = [blocks[names.index(name)] for name in (snapshot.IDS, snapshot.POSITIONS)]
    _save_first_state(step, system, *atoms, blocks[names.index(snapshot.IMAGES)])
    # An earlier release's run goes on as it began: without it, or with it among the names.
    if system.units != "lj" and (has_gap(step) or not before or step.when(lambda n: n == 0)):
        step.save(GAP, declare_gap(step, system, *atoms), listed=GAP in step.names)


def _save_first_state(step: lockstep.SimulationStep, system: System, *atoms: Any) -> None:
    """Shows the atoms of `start` to the analysis of step 0, as its reference."""
    if step.when(lambda n: n < 0):
        table, count = tabulate(*atoms, system)
        box = box_unless_empty(system, step.allreduce(operator.add, count))
        step.save(snapshot.FIRST_ATOMS, table, listed=False)
        step.save(snapshot.FIRST_BOX, box, listed=False)
    elif snapshot.FIRST_BOX in step.unlisted and step.when(bool):
        step._drop_unlisted(snapshot.FIRST_ATOMS, snapshot.FIRST_BOX)


@lockstep.task(outputs=2)
def tabulate(
    ids: Array, positions: Array, images: Array, system: System
) -> tuple[tuple[Array, Array], int]:
    """Not as one array of floats, which could round the ids."""
    return (ids, positions + system.true_box.shifts(images)), len(ids)


@lockstep.task
def box_unless_empty(system: System, atoms: int) -> Array | None:
    return snapshot.first_box(system.true_box, system.imaged, 0, None) if atoms else None


@lockstep.task
def find_strangers(ids: Any, known: Array) -> Array:
    return np.setdiff1d(np.asarray(ids, np.int64), known)


@lockstep.task
def look_up(own: Arrays, asked: list[Array]) -> Arrays:
    rows = np.isin(own[snapshot.IDS], np.concatenate([np.zeros(0, np.int64), *asked]))
    return {name: each[rows] for name, each in own.items()}


@lockstep.task(outputs=2)
def sort_out(
    given: Arrays, before: list[Arrays], system: System, partition: int
) -> tuple[Arrays, tuple[Array, Arrays]]:
    """The atoms that stay, and those that leave together with their new partitions."""
    arrays = _completed(given, system, "save_atoms")
    for known in before:
        if len(known[snapshot.IDS]) and not {snapshot.TYPES, snapshot.IMAGES} <= given.keys():
            _recall(arrays, given.keys(), known, system)
    arrays[snapshot.POSITIONS], laps, homes = _wrapped(arrays[snapshot.POSITIONS], system)
    arrays[snapshot.IMAGES] = arrays[snapshot.IMAGES] + laps
    is_far = ~np.isin(homes, [partition, *system.grid(partition, system.grid.size)])
    if is_far.any():
        raise ProgramError(
            f"partition {partition} saves atom {arrays[snapshot.IDS][is_far][0]}, which lies "
            "neither in its cell nor in a neighbour's; use fewer partitions, or shorter steps"
        )
    stays = homes == partition
    staying, leaving = ({name: each[m] for name, each in arrays.items()} for m in (stays, ~stays))
    return staying, (homes[~stays], leaving)


def _recall(arrays: Arrays, given: Container[str], before: Arrays, system: System) -> None:
    """Fills in what was not given from the step before. An atom has come the shortest way."""
    _, rows, old = np.intersect1d(arrays[snapshot.IDS], before[snapshot.IDS], return_indices=True)
    if snapshot.TYPES not in given:
        arrays[snapshot.TYPES][rows] = before[snapshot.TYPES][old]
    if snapshot.IMAGES not in given:
        now, was = arrays[snapshot.POSITIONS][rows], before[snapshot.POSITIONS][old]
        moves = system.prism.upright(now) - system.prism.upright(was)
        arrays[snapshot.IMAGES][rows] = before[snapshot.IMAGES][old] - np.round(
            moves / system.lengths
        )


def _wrapped(positions: Array, system: System) -> tuple[Array, Array, Array]:
    """The positions inside the box, how often each has crossed it, and its partition."""
    positions, laps = system.prism.wrap(positions, system.periodic)
    for axis in () if any(system.tilts) else range(3):  # Or rounding could leave one outside.
        edges = system.edges(axis)
        positions[:, axis] = positions[:, axis].clip(edges[0], np.nextafter(edges[-1], -np.inf))
    return positions, laps, system.partitions_of(positions)


def _completed(given: Arrays, system: System, caller: str) -> Arrays:
    count = len(given[snapshot.IDS])
    arrays = {snapshot.TYPES: np.ones(count), snapshot.IMAGES: np.zeros((count, 3))} | given
    vectors = (snapshot.POSITIONS, snapshot.VELOCITIES, snapshot.FORCES, snapshot.IMAGES)
    kinds: dict[str, type] = dict.fromkeys((*vectors, snapshot.ENERGIES), np.float64)
    kinds |= {snapshot.IDS: np.int64, snapshot.TYPES: np.int32, snapshot.IMAGES: np.int32}
    kinds[snapshot.BONDED_TO] = np.int64
    for name, values in arrays.items():
        array = arrays[name] = np.asarray(values, kinds.get(name))
        if array.shape[:1] != (count,) or (name in vectors and array.shape[1:] != (3,)):
            raise ProgramError(f"{caller}() has {count} ids, and {name} of shape {array.shape}")
    if not np.isfinite(arrays[snapshot.POSITIONS]).all():
        raise ProgramError("the simulation has blown up: some positions are not finite")
    if arrays[snapshot.POSITIONS][:, system.dimensions :].any():
        raise ProgramError("in two dimensions, all atoms lie at z = 0")
    if not np.isin(arrays[snapshot.TYPES], range(1, len(system.masses) + 1)).all():
        raise ProgramError(f"types count from 1 to {len(system.masses)}, the number of masses")
    return arrays


@lockstep.task
def take_in(staying: Arrays, offers: list[tuple[Array, Arrays]], partition: int) -> list[Array]:
    joined = []
    for name in sorted(staying):
        parts = [staying[name], *(each[name][homes == partition] for homes, each in offers)]
        # An empty list has become an array of floats, which must not change the others' type.
        joined.append(np.concatenate([each for each in parts if len(each)] or parts[:1]))
    return joined
