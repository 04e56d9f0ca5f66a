"""The readers, the measurements and the renderer, for a simulation of your own.

docs/own-simulation.md describes these names, and later releases keep them.
"""

import math
from collections.abc import Container, Sequence
from typing import Any

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.md import snapshot
from lockstep.apps.md.analysis import Analysis, AnalysisSettings
from lockstep.apps.md.analysis.halo import swap
from lockstep.apps.md.inputs import read_configuration
from lockstep.apps.md.inputs.source import Source
from lockstep.apps.md.kernel import Array
from lockstep.apps.md.snapshot import System

__all__ = ["make_analysis", "make_system", "read_atoms", "save_atoms"]

Arrays = dict[str, Array]


def read_atoms(
    path: str, frame: int = -1, atom_style: str | None = None, velocity_units: str | None = None
) -> Source:
    """Reads whatever `md` takes as its `input`. Call it while the program loads."""
    source = read_configuration(path, frame, atom_style)
    if velocity_units:
        source.name_velocity_units(velocity_units, "metal")
    return source


def make_system(
    *,
    lengths: Sequence[float],
    atoms: int,
    grid: Sequence[int],
    cutoff: float,
    origin: Sequence[float] = (0, 0, 0),
    masses: Sequence[float] = (1,),
    type_names: Sequence[str] = (),
    units: str = "lj",
    dt: float = 1.0,
    timesteps_per_step: int = 1,
) -> System:
    """A periodic box, and its grid of partitions. `cutoff` is the analysis's usual range."""
    if not len(lengths) == len(origin) == len(grid) == 3:
        raise ProgramError("lengths, origin and grid each need three numbers")
    if not all(0 < each < math.inf for each in (*lengths, *grid, cutoff)):
        raise ProgramError("lengths, grid and cutoff must be positive")
    if type_names and len(type_names) != len(masses):
        raise ProgramError(f"there are {len(type_names)} type_names for {len(masses)} masses")
    (x, y, z), (a, b, c) = map(float, origin), map(float, lengths)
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
    )


def make_analysis(system: System, arrays: Container[str] = (), **table: Any) -> Analysis:
    """`table` has the keys of `[analysis]`. `arrays` names what else `save_atoms` is given."""
    return Analysis(system, lockstep.read_settings(table, AnalysisSettings), arrays=arrays)


def save_atoms(step: lockstep.SimulationStep, system: System, **arrays: Any) -> None:
    """Saves blocks with a row for each atom, each atom in the partition whose cell it lies in."""
    if missing := {snapshot.IDS, snapshot.POSITIONS} - arrays.keys():
        raise ProgramError(f"save_atoms() needs {' and '.join(sorted(missing))}")
    names = sorted({*arrays, snapshot.TYPES, snapshot.IMAGES})
    staying, leaving = sort_out(arrays, system, step.partition)
    blocks = take_in.options(outputs=len(names))(staying, swap(step, leaving), step.partition)
    for name, block in zip(names, blocks, strict=True):
        step.save(name, block)


@lockstep.task(outputs=2)
def sort_out(given: Arrays, system: System, partition: int) -> tuple[Arrays, tuple[Array, Arrays]]:
    """The atoms that stay, and those that leave together with their new partitions."""
    arrays = _completed(given, system)
    laps = np.floor((arrays[snapshot.POSITIONS] - system.origin) / system.lengths)
    positions = arrays[snapshot.POSITIONS] - laps * system.lengths
    cells = []
    for axis in range(3):
        edges = system.edges(axis)
        positions[:, axis] = positions[:, axis].clip(edges[0], np.nextafter(edges[-1], -np.inf))
        cells.append(edges.searchsorted(positions[:, axis], "right") - 1)
    arrays[snapshot.POSITIONS] = positions
    arrays[snapshot.IMAGES] = arrays[snapshot.IMAGES] + laps.astype(np.int32)

    homes = np.asarray(np.ravel_multi_index(cells, system.grid.shape))
    is_far = ~np.isin(homes, [partition, *system.grid(partition, system.grid.size)])
    if is_far.any():
        raise ProgramError(
            f"partition {partition} saves atom {arrays[snapshot.IDS][is_far][0]}, which lies "
            "neither in its cell nor in a neighbour's; use fewer partitions, or shorter steps"
        )
    stays = homes == partition
    staying, leaving = ({name: each[m] for name, each in arrays.items()} for m in (stays, ~stays))
    return staying, (homes[~stays], leaving)


def _completed(given: Arrays, system: System) -> Arrays:
    count = len(given[snapshot.IDS])
    arrays = {snapshot.TYPES: np.ones(count), snapshot.IMAGES: np.zeros((count, 3))} | given
    kinds = {snapshot.IDS: np.int64, snapshot.TYPES: np.int32, snapshot.IMAGES: np.int32}
    vectors = (snapshot.POSITIONS, snapshot.VELOCITIES, snapshot.FORCES, snapshot.IMAGES)
    for name, values in arrays.items():
        array = arrays[name] = np.asarray(values, kinds.get(name, np.float64))
        if array.shape[:1] != (count,) or (name in vectors and array.shape[1:] != (3,)):
            raise ProgramError(f"save_atoms() has {count} ids, and {name} of shape {array.shape}")
    if not np.isfinite(arrays[snapshot.POSITIONS]).all():
        raise ProgramError("the simulation has blown up: some positions are not finite")
    if not np.isin(arrays[snapshot.TYPES], range(1, len(system.masses) + 1)).all():
        raise ProgramError(f"types count from 1 to {len(system.masses)}, the number of masses")
    return arrays


@lockstep.task
def take_in(staying: Arrays, offers: list[tuple[Array, Arrays]], partition: int) -> list[Array]:
    return [
        np.concatenate([staying[name], *(each[name][homes == partition] for homes, each in offers)])
        for name in sorted(staying)
    ]
