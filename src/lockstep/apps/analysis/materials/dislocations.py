"""Dislocation lines and their Burgers vectors, by OVITO's dislocation extraction on each tile.

Stukowski, Bulatov and Arsenlis describe it in Modelling Simul. Mater. Sci. Eng. 20, 085007 (2012).
"""

import json
import math
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.analysis import routing
from lockstep.apps.analysis.halo import Around
from lockstep.apps.analysis.materials import library, stitching, tiles
from lockstep.apps.analysis.materials.stitching import Line
from lockstep.apps.analysis.materials.tiles import Tile, Tiling
from lockstep.apps.analysis.render.bonds import Sticks
from lockstep.apps.analysis.render.legend import Swatches
from lockstep.apps.analysis.routing import Parcel
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels.kernel import Array

LINES = "lines of dislocations"
"""Their name among a step's values."""

_BLUE, _GREEN, _PINK, _YELLOW, _CYAN = 0x2F55E0, 0x22B83C, 0xE03CD8, 0xE8D820, 0x22D0DC
_ORANGE, _OTHER = 0xF08C1E, 0xC82828
_A, _C = math.sqrt(1 / 2), math.sqrt(4 / 3)  # OVITO's hexagonal cell.
_HEXAGONAL = {
    "1/3<11-20>": ((_A, 0), _GREEN),
    "<0001>": ((0, _C), _BLUE),
    "<-1100>": ((_A * math.sqrt(3), 0), _PINK),
    "1/3<-1100>": ((_A / math.sqrt(3), 0), _ORANGE),
    "1/3<11-23>": ((_A, _C), _YELLOW),
}
_DIAMOND = {
    "1/2<110>": ((0, 1 / 2, 1 / 2), _BLUE),
    "1/6<112>": ((1 / 6, 1 / 6, 1 / 3), _GREEN),
    "1/6<110>": ((0, 1 / 6, 1 / 6), _PINK),
    "1/3<111>": ((1 / 3, 1 / 3, 1 / 3), _CYAN),
}
_FAMILIES: dict[str, dict[str, Any]] = {
    "fcc": _DIAMOND | {"1/3<100>": ((0, 0, 1 / 3), _YELLOW)},
    "bcc": {
        "1/2<111>": ((1 / 2, 1 / 2, 1 / 2), _GREEN),
        "<100>": ((0, 0, 1), _PINK),
        "<110>": ((0, 1, 1), _BLUE),
    },
    "hcp": _HEXAGONAL,
    "cubic_diamond": _DIAMOND,
    "hexagonal_diamond": _HEXAGONAL,
}
"""Each has a colour, and its sorted components or its lengths across and along the c axis."""


def declare(
    step: lockstep.AnalysisStep, tiling: Tiling, mine: dict[int, Any], lattice: str, spacing: float
) -> Any:
    """Publishes the lines. Only partition 0 may use the block of them."""
    pieces = [trace_lines(tile, lattice, spacing) for tile in mine.values()]
    lines = join_lines(step.gather(pieces), tiling, spacing)
    step.publish_all(summarise_lines(lines, lattice, math.prod(tiling.prism.lengths)))
    return lines


def declare_sticks(
    step: lockstep.Step, lines: Any, lattice: str, system: System, longest: float, around: Around
) -> Any:
    """Those in this partition's cell, and those around it, which may hide them or its atoms."""
    parcel = tiles.bundle([]) if step.partition else cut_sticks(lines, lattice, system, longest)
    own = tiles.bundle(routing.route(step, parcel))
    return collect_sticks(own, around.swap(step, own), step.partition)


def family_of(burgers: Array, lattice: str) -> str:
    x, y, z = sizes = np.abs(burgers).tolist()
    form = (math.hypot(x, y), z) if _FAMILIES[lattice] is _HEXAGONAL else sorted(sizes)
    families = _FAMILIES[lattice].items()
    return next((name for name, (each, _) in families if math.dist(each, form) < 1e-3), "other")


def _colour_of(family: str, lattice: str) -> int:
    return _OTHER if family == "other" else int(_FAMILIES[lattice][family][1])


@lockstep.task
def trace_lines(tile: Tile, lattice: str, spacing: float) -> list[Line]:
    if not tile.is_own.any():
        return []
    data, extraction = library.collection_of(tile), library.load().modifiers
    lattices = extraction.DislocationAnalysisModifier.Lattice
    name = lattice.title().replace("_", "") if "_" in lattice else lattice.upper()
    data.apply(
        extraction.DislocationAnalysisModifier(input_crystal_structure=getattr(lattices, name))
    )
    # A tile that meets itself through a periodic face is cut there exactly.
    overlap = stitching.OVERLAP * spacing * (np.array(tile.tiling.shape) > 1)
    pieces, scale = [], library.scale_of(tile.tiling)
    for found in data.dislocations.lines:
        vectors = (
            np.array(found.true_burgers_vector),
            np.array(found.spatial_burgers_vector) / scale,
        )
        line = Line(np.array(found.points) / scale, *vectors, tile.number, (found.is_loop,) * 2)
        line = stitching.cut_at_faces(line, tile.tiling).divided(stitching.SEGMENT * spacing)
        middles = stitching.middles_of(line.points)
        pieces += line.stretches(stitching.is_within(tile.tiling, tile.number, middles, overlap))
    return pieces


@lockstep.task
def join_lines(found: list[list[list[Line]]], tiling: Tiling, spacing: float) -> list[Line]:
    pieces = [piece for partition in found for tile in partition for piece in tile]
    return stitching.stitch(sorted(pieces, key=lambda piece: piece.tile), tiling, spacing)


@lockstep.task
def summarise_lines(lines: list[Line], lattice: str, volume: float) -> dict[str, Any]:
    lengths, listed = dict.fromkeys([*_FAMILIES[lattice], "other"], 0.0), []
    for line in lines:
        family, length = family_of(line.burgers, lattice), line.length
        lengths[family] += length
        listed.append(
            {
                "family": family,
                "burgers_vector": (line.burgers.round(6) + 0.0).tolist(),
                "burgers_vector_in_box": line.in_box.tolist(),
                "length": length,
                "points": line.points.tolist(),
            }
        )
    total = math.fsum(lengths.values())
    return {
        "dislocation_length": total,
        "dislocation_density": total / volume,
        "dislocation_lengths": lengths,
        "dislocation_lines": lockstep.File(json.dumps(listed).encode(), ".json"),
    }


@lockstep.task
def cut_sticks(lines: list[Line], lattice: str, system: System, longest: float) -> Parcel:
    points = [line.divided(longest).points for line in lines]
    colours = np.array([_colour_of(family_of(e.burgers, lattice), lattice) for e in lines], int)
    none = np.empty((0, 3))
    vectors = np.vstack([none, *(np.diff(each, axis=0) for each in points)])
    middles = np.vstack([none, *map(stitching.middles_of, points)])
    middles = system.prism.wrap(middles, system.periodic)[0]
    counts = np.array([len(each) - 1 for each in points], int)
    sticks = Sticks(middles - vectors / 2, vectors, colours.repeat(counts))
    return Parcel(system.partitions_of(middles), sticks._asdict())


@lockstep.task
def collect_sticks(own: Parcel, near: list[Parcel], partition: int) -> tuple[Sticks, ...] | None:
    homes, arrays = routing.join([own, *(each for each in near if partition not in each.homes)])
    parts = map(np.flatnonzero, (homes == partition, homes != partition))
    return tuple(Sticks(**routing.take(arrays, rows)) for rows in parts) if len(homes) else None


@lockstep.task
def add_to_key(key: Any, lines: list[Line], lattice: str, shown: int | None) -> Any:
    """The legend also names the families that occur, unless it has a colour bar to show."""
    if shown == 0:
        key = Swatches((), ())
    if not isinstance(key, Swatches):
        return key
    found = {family_of(line.burgers, lattice) for line in lines}
    names = [name for name in [*_FAMILIES[lattice], "other"] if name in found]
    labels = (*key[0], *(name.replace("other", "other lines") for name in names))
    return Swatches(labels, (*key[1], *(_colour_of(e, lattice) for e in names))) if labels else ""
