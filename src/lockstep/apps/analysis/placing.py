"""Brings each atom to the partition whose cell it lies in, as the analysis needs it."""

import operator
from collections.abc import Mapping
from typing import Any

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import routing
from lockstep.apps.analysis.routing import Arrays, Parcel
from lockstep.apps.atoms.snapshot import IDS, IMAGES, POSITIONS, System
from lockstep.apps.kernels.kernel import Array


def declare(step: lockstep.Step, system: System, blocks: Mapping[str, Any]) -> dict[str, Any]:
    """Those blocks for the cell's atoms, inside the box and in the order of their ids."""
    parcels = routing.route(step, address_atoms(dict(blocks), system))
    placed = sort_atoms.options(outputs=len(blocks))(parcels, [*blocks])
    return dict(zip(blocks, placed, strict=True))


def declare_check(step: lockstep.AnalysisStep, system: System) -> None:
    """Stops a run whose atoms are not in place. Its result would lack some of their pairs."""
    checked = check_cell(step.snapshot(POSITIONS), system, step.partition)
    step.publish_all(step.reduce(operator.or_, checked))


@lockstep.task
def address_atoms(arrays: Arrays, system: System) -> Parcel:
    positions = arrays[POSITIONS].reshape(-1, 3)
    if not np.isfinite(positions).all():
        raise ProgramError("the simulation has blown up: some positions are not finite")
    positions, laps = system.prism.wrap(positions, system.periodic)
    arrays = arrays | {POSITIONS: positions}
    if IMAGES in arrays:
        arrays[IMAGES] = arrays[IMAGES].reshape(-1, 3) + laps
    return Parcel(system.partitions_of(positions).astype(np.int32), arrays)


@lockstep.task
def sort_atoms(parcels: list[Parcel], names: list[str]) -> list[Array]:
    """So that no sum and no dump depends on who had an atom."""
    arrays = routing.join(parcels).arrays
    arrays = routing.take(arrays, np.argsort(arrays[IDS]))
    return [arrays[name] for name in names]


@lockstep.task
def check_cell(positions: Array, system: System, partition: int) -> dict[str, Any]:
    upright, (low, high) = system.prism.upright(positions.reshape(-1, 3)), system.bounds(partition)
    rounding = 1e-3 * system.cutoff
    if (upright < low - rounding).any() or (upright > high + rounding).any():
        raise ProgramError(
            f"partition {partition} has saved atoms that lie outside its cell: save them with "
            "save_atoms(), or analyse them with declare_anywhere()"
        )
    return {}
