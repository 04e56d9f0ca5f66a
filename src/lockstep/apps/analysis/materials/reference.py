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
from lockstep.apps.analysis.materials import following, tiles, witnesses
from lockstep.apps.analysis.materials.bearings import Given, take_bearing
from lockstep.apps.analysis.materials.following import GONE
from lockstep.apps.analysis.materials.tiles import Tiling
from lockstep.apps.analysis.quantities import Values
from lockstep.apps.atoms.snapshot import (
    FIRST_ATOMS,
    FIRST_BOX,
    FIRST_IDS_NOW,
    IDS,
    IMAGES,
    POSITIONS,
    STARTS,
    System,
    first_box,
    prism_in,
)
from lockstep.apps.kernels.kernel import Array

PRESENT_IDS = "reference's present ids"
"""Carried: what each atom is called now. The reference's own ids name the sites."""
_BOX = "reference's box"
CARRIED = (
    *("reference's ids", "reference's positions", PRESENT_IDS, _BOX),
    *("witnesses of flips", "box without flips", "flips to undo", "moves since the reference"),
)
"""The order is stored. Before 0.10.0 the last two were absent, and positions may be wrapped."""

RENEWED = {_BOX: ()}
"""In place of what was carried, this makes the next snapshot the reference."""


class Reference(NamedTuple):
    """Blocks. Before its step has come, each snapshot is its own reference."""

    tiling: Any
    tile: Any
    bearing: Any


def declare(
    step: lockstep.AnalysisStep,
    given: Given,
    values: Values,
    wanted: int | None,
    depth: float,
    follows_atoms: bool,
) -> Reference:
    """If it `follows_atoms`, the tile has the arrays of `following` too."""
    system, before = given.system, [*map(step.carried, CARRIED)]
    images = values[IMAGES] if given.has_images else None
    atoms = [values[IDS], unwrap(values[POSITIONS], images, system)]
    saved = values | {name: step.snapshot(name) for name in step.unlisted}
    first = [saved.get(FIRST_ATOMS, saved.get(STARTS)), *map(saved.get, (FIRST_BOX, FIRST_IDS_NOW))]
    clock = values["step"], values["timestep"]
    *kept, latest, flips, moves, seen, published = choose_reference(
        before, atoms, first, system, clock, wanted
    )
    ids, positions, present_ids, box, _ = kept
    seen = step.allreduce(witnesses.merge, seen)
    bearing, latest, flips = take_bearing(given, box, latest, flips, seen)
    arrays = {IDS: ids, POSITIONS: positions}
    if follows_atoms:
        then = positions, present_ids, box, moves
        found, moves = following.declare(step, system, then, atoms, bearing)
        arrays |= found
    for name, block in zip(CARRIED, [*kept, latest, flips, moves], strict=True):
        step.carry(name, block)
    step.publish_all(step.reduce(operator.or_, published))
    tiling = tile_reference(box, system.imaged, system.grid.shape, depth)
    parcels = routing.route(step, tiles.address(arrays, tiling, step.partition, step.partitions))
    return Reference(tiling, tiles.assemble(parcels, tiling, step.partition), bearing)


def keep(step: lockstep.AnalysisStep) -> None:
    """Through a step that has no atoms to analyse. If it was to be the reference, the next is."""
    for name in CARRIED:
        block = step.carried(name)
        step.carry(name, _or_renewed(block) if name == _BOX else block)


@lockstep.task
def _or_renewed(box: Any) -> Any:
    return RENEWED[_BOX] if box is None else box


@lockstep.task
def unwrap(positions: Array, images: Array | None, system: System) -> Array:
    shifts = 0 if images is None else system.true_box.shifts(images.reshape(-1, 3))
    return np.asarray(positions.reshape(-1, 3) + shifts)


@lockstep.task(outputs=len(CARRIED) + 2)
def choose_reference(
    before: list[Any],
    atoms: list[Array],
    first: list[Any],
    system: System,
    clock: tuple[int, int],
    wanted: int | None,
) -> tuple[Any, ...]:
    """Returns what to carry, the witnesses for `take_bearing`, and what to publish.

    The box is a `first_box`. Its fourth row has the step, and whether that only stands in.
    Unless a step is `wanted`, it takes the `first` atoms and box, if the snapshot has them.
    """
    (number, timestep), (ids, positions, present, box, earlier, *since) = clock, before
    is_renewed = box is not None and (not len(box) or box[3, 2])
    if is_renewed or box is None or wanted not in (None, box[3, 0]):
        if wanted is not None and wanted < number:
            if not is_renewed:
                raise ProgramError(
                    f"analysis.reference is step {wanted}, whose atoms were not kept as one; "
                    f"name step {number} or a later one"
                )
            number = wanted
        (ids, positions), (table, saved_box, ids_now) = atoms, first
        present, box = ids, first_box(system.true_box, system.imaged, timestep, system.history)
        box[3] = number, timestep, number < (wanted or 0)
        if wanted is None and saved_box is not None:
            ids, positions = table if isinstance(table, tuple) else (table[:, 0], table[:, 1:])
            box = saved_box.copy()
            present = ids if ids_now is None else ids_now
            box[3, 0] = -1  # No step's snapshot.
        ids, positions, present = ids.astype(np.int64), positions.copy(), present.astype(np.int64)
        earlier, since = None, [box[:3], None, None]
    is_left = present != GONE
    then = witnesses.chosen(present[is_left], positions[is_left])
    if isinstance(earlier, np.ndarray):  # Of a release before 0.10.0.
        earlier = witnesses.chosen(earlier[:, 0], earlier[:, 1:])
    seen = [then, earlier or then, witnesses.chosen(*atoms)]
    since[0] = box[:3] if since[0] is None else since[0]
    published = {"reference_timestep": int(box[3, 1])}
    return ids, positions, present, box, seen[2], *since, seen, published


@lockstep.task
def tile_reference(
    box: Array, periodic: tuple[bool, ...], shape: tuple[int, ...], depth: float
) -> Tiling:
    return Tiling(prism_in(box), periodic, shape, depth)
