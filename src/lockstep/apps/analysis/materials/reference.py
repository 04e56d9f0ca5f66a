"""The earlier snapshot against which strain and vacancies are measured.

Each partition carries the atoms that it had then. Both measurements are exact however the box is
cut, so they take one tile of the reference for each partition.
"""

import operator
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import routing
from lockstep.apps.analysis.materials import flips, tiles
from lockstep.apps.analysis.materials.tiles import Tiling
from lockstep.apps.analysis.quantities import Values
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import (
    FIRST_ATOMS,
    FIRST_BOX,
    FIRST_IDS_NOW,
    IDS,
    POSITIONS,
    STARTS,
    System,
)
from lockstep.apps.kernels.kernel import Array

PRESENT_IDS = "reference's present ids"
"""Carried, and an array of a tile: what each atom is called now. Its `IDS` name its site."""
GONE = np.iinfo(np.int64).min
_BOX, _LATEST, _WITNESSES = "reference's box", "box without flips", "witnesses of flips"
CARRIED = ("reference's ids", "reference's positions", PRESENT_IDS, _BOX, _WITNESSES, _LATEST)

RENEWED = {_BOX: ()}
"""In place of what was carried, this makes the next snapshot the reference."""


class Reference(NamedTuple):
    """Blocks. Before its step has come, each snapshot is its own reference."""

    tiling: Any
    tile: Any
    box_now: Any  # As it would be if it had not flipped since.


def declare(
    step: lockstep.AnalysisStep, system: System, values: Values, wanted: int | None, depth: float
) -> Reference:
    before, atoms = [*map(step.carried, CARRIED)], [values[IDS], values[POSITIONS]]
    clock, box = (values["step"], values["timestep"]), (system.true_box, system.imaged)
    saved = values | {name: step.snapshot(name) for name in step.unlisted}
    first = [saved.get(FIRST_ATOMS, saved.get(STARTS)), *map(saved.get, (FIRST_BOX, FIRST_IDS_NOW))]
    *kept, box_then, seen, published = choose_reference(before, atoms, first, box[0], clock, wanted)
    box_now, latest = undo_flips(*box, box_then, step.allreduce(flips.merge, seen))
    for name, block in zip(CARRIED, [*kept, latest], strict=True):
        step.carry(name, block)
    step.publish_all(step.reduce(operator.or_, published))
    tiling = tile_reference(kept[3], system.imaged, system.grid.shape, depth)
    arrays = dict(zip((IDS, POSITIONS, PRESENT_IDS), kept, strict=False))
    parcels = routing.route(step, tiles.address(arrays, tiling, step.partition, step.partitions))
    return Reference(tiling, tiles.assemble(parcels, tiling, step.partition), box_now)


def keep(step: lockstep.AnalysisStep) -> None:
    """Through a step that has no atoms to analyse. If it was to be the reference, the next is."""
    for name in CARRIED:
        block = step.carried(name)
        step.carry(name, _or_renewed(block) if name == _BOX else block)


@lockstep.task
def _or_renewed(box: Any) -> Any:
    return RENEWED[_BOX] if box is None else box


@lockstep.task(outputs=len(CARRIED) + 2)
def choose_reference(
    before: list[Any],
    atoms: list[Array],
    first: list[Any],
    prism: Prism,
    clock: tuple[int, int],
    wanted: int | None,
) -> tuple[Any, ...]:
    """A box's rows are its origin, lengths and tilts.

    The reference's has a fourth, with its step and timestep, and whether it only stands in.
    Unless a step is `wanted`, it takes the `first` atoms and box, if the snapshot has them.
    """
    (number, timestep), (*sites, box, earlier, latest) = clock, before
    is_renewed = box is not None and (not len(box) or box[3, 2])
    if is_renewed or box is None or wanted not in (None, box[3, 0]):
        if wanted is not None and wanted < number:
            if not is_renewed:
                raise ProgramError(
                    f"analysis.reference is step {wanted}, whose atoms were not kept as one; "
                    f"name step {number} or a later one"
                )
            number = wanted
        (ids, positions), (table, first_box, ids_now) = atoms, first
        present = ids
        box = np.array([*prism, (number, timestep, number < (wanted or 0))], float)
        if wanted is None and first_box is not None:
            ids, positions = table if isinstance(table, tuple) else (table[:, 0], table[:, 1:])
            box = first_box.copy()
            present = ids if ids_now is None else ids_now
            box[3, 0] = -1  # No step's snapshot.
        sites, latest = [ids.astype(np.int64), positions.copy(), present.astype(np.int64)], box
        earlier = flips.witnesses(present, positions)
    seen = flips.NOBODY if earlier is None else earlier, flips.witnesses(*atoms)
    return *sites, box, seen[1], _prism_of(latest), seen, {"reference_timestep": int(box[3, 1])}


@lockstep.task(outputs=2)
def undo_flips(
    prism: Prism, periodic: tuple[bool, ...], then: Prism, seen: flips.Witnesses
) -> tuple[Prism, Array]:
    now = flips.unflipped(prism, then, periodic, seen)
    return now, np.array(now, float)


def _prism_of(box: Array) -> Prism:
    return Prism._make(map(tuple, box[:3].tolist()))


@lockstep.task
def tile_reference(
    box: Array, periodic: tuple[bool, ...], shape: tuple[int, ...], depth: float
) -> Tiling:
    return Tiling(_prism_of(box), periodic, shape, depth)


def follow_box(points: Array, old: Prism, new: Prism, periodic: tuple[bool, ...]) -> Array:
    """Moves them as the periodic edges have moved. An open face does not drag atoms along."""
    shares = ((old.upright(points) - old.origin) / old.lengths) * periodic
    moved = np.subtract(new.origin, old.origin) * periodic
    return np.asarray(points + (new.shifts(shares) - old.shifts(shares) + moved))
