"""OVITO's Python module, on one thread and one tile."""

import functools
import importlib
import locale
import math
import os
from typing import Any

import numpy as np

from lockstep import ProgramError
from lockstep.apps.analysis.materials.tiles import Tile, Tiling
from lockstep.apps.atoms.snapshot import POSITIONS


@functools.cache
def load() -> Any:
    os.environ["OVITO_THREAD_COUNT"] = "1"  # A task has one core, and threads would reorder lines.
    language, variables = locale.setlocale(locale.LC_ALL), {*os.environ}
    try:
        for part in ("data", "modifiers"):
            importlib.import_module(f"ovito.{part}")
    except ImportError as error:
        raise ProgramError(
            "templates, grains, surfaces and dislocations need OVITO's Python module on every "
            f"node: install Lockstep with its extra [ovito] ({error})"
        ) from None
    finally:  # Qt starts with the import, and its settings must not become the program's.
        locale.setlocale(locale.LC_ALL, language)
        for name in {"QT_PLUGIN_PATH", "QT_QPA_PLATFORM"} - variables:
            os.environ.pop(name, None)
    return importlib.import_module("ovito")


def scale_of(tiling: Tiling) -> float:
    """OVITO's lengths over ours. Its tolerances are fixed, and do not suit metres or microns."""
    return 1.0 if 1 <= tiling.depth <= 256 else math.ldexp(16, -math.frexp(tiling.depth)[1])


def collection_of(tile: Tile) -> Any:
    """Its cell has the box's edges along the closed axes, and holds all atoms along the others."""
    tiling, positions = tile.tiling, tile.arrays[POSITIONS]
    prism, upright = tiling.prism, tiling.prism.upright(positions)
    low, high = upright.min(axis=0) - tiling.depth, upright.max(axis=0) + tiling.depth
    edges = prism.vectors.T * np.where(tiling.closed, 1, (high - low) / prism.lengths)
    corner = prism.tilted(np.where(tiling.closed, prism.origin, low))
    data, scale = load().data.DataCollection(), scale_of(tiling)
    data.create_cell(np.column_stack([edges, corner]) * scale, pbc=tiling.closed)
    data.create_particles(count=len(positions)).create_property("Position", data=positions * scale)
    return data
