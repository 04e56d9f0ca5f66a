"""Gives each atom a colour: by its type, its cluster, or any number."""

import difflib
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from PIL import ImageColor

import lockstep
from lockstep import ProgramError
from lockstep.apps.md import snapshot
from lockstep.apps.md.analysis.custom import UserFunction
from lockstep.apps.md.analysis.settings import AnalysisSettings
from lockstep.apps.md.kernel import Array
from lockstep.apps.md.snapshot import System

_DISTINCT = (
    *("#4f8fdb", "#f2913d", "#55b86a", "#e2565a", "#a07fd6", "#f0cf45"),
    *("#45c2c9", "#ec8cc0", "#a9784f", "#a6c94a", "#5a63c4", "#d9a0ff"),
)
_PALE_TO_DEEP = ("#bcd4ee", "#7db6e6", "#ffd98a", "#fb9a3c", "#e8552d", "#b3203f")
"""Vapour recedes into a white page, and what is dense stands out."""
_LONE = "#c4c8d0"
_CLUSTER_ATOMS_MIN = 5

_SOURCES = {
    "type": snapshot.TYPES,
    "cluster": "cluster",
    "cluster_size": "cluster_size",
    "coordination": "coordination",
    "energy": snapshot.ENERGIES,
    "speed": snapshot.VELOCITIES,
    "displacement": "displacement",
    **dict.fromkeys("xyz", snapshot.POSITIONS),
}


def parse_colour(key: str, name: str) -> int:
    """As 0xRRGGBB."""
    try:
        return int.from_bytes(bytes(ImageColor.getrgb(name)[:3]))
    except ValueError:
        raise ProgramError(
            f'analysis.{key} has {name!r}, which is no colour; write "#336699" or "steelblue"'
        ) from None


class Colouring:
    def __init__(
        self, system: System, settings: AnalysisSettings, files: dict[str, dict[str, Any]]
    ) -> None:
        self._by = settings.colour or ("type" if len(system.masses) > 1 else "coordination")
        self._function = UserFunction("colour", self._by, files) if ":" in self._by else None
        if not self._function and self._by not in _SOURCES:
            raise ProgramError(
                f"analysis.colour is {self._by!r}; it can be {', '.join(_SOURCES)}, "
                'or "file.py:function"'
            )
        self.needs = self._function.parameters if self._function else [_SOURCES[self._by]]
        self._range = settings.colour_range or ((0, 14) if self._by == "coordination" else None)
        if self._range and self._range[0] == self._range[1]:
            raise ProgramError("analysis.colour_range needs two different numbers")
        names = settings.type_colours or _DISTINCT
        if settings.type_colours and len(names) != len(system.masses):
            raise ProgramError(
                f"analysis.type_colours lists {len(names)} colours for {len(system.masses)} types"
            )
        if self._by in ("type", "cluster"):
            names = names if self._by == "type" else _DISTINCT
            self._palette = np.array([parse_colour("type_colours", name) for name in names])
        else:
            self._palette = _colour_map(settings.colour_map or _PALE_TO_DEEP)

    def declare(self, step: lockstep.AnalysisStep, values: Mapping[str, Any]) -> Any:
        if self._by == "type":
            return paint_types(values[snapshot.TYPES], self._palette)
        if self._by == "cluster":
            return paint_clusters(values["cluster"], values["cluster_size"], self._palette)
        source = (
            self._function.declare_colour(step, values) if self._function else values[self.needs[0]]
        )
        if self._range:
            return paint_in_range(
                source, self._by, values[snapshot.IDS], self._range, self._palette
            )
        numbers, extremes = numbers_of(source, self._by, values[snapshot.IDS])
        limits = step.allreduce(widen, extremes)
        step.publish("colour_range", limits)
        return paint_numbers(numbers, limits, self._palette)


def _colour_map(choice: str | Sequence[str]) -> Array:
    """256 colours, from low to high."""
    shifts = np.array([16, 8, 0])
    if isinstance(choice, str):
        rgb = _matplotlib_map(choice)
    else:
        stops = np.array([parse_colour("colour_map", name) for name in choice])
        places = np.linspace(0, len(stops) - 1, 256)
        channels = [np.interp(places, range(len(stops)), stops >> each & 255) for each in shifts]
        rgb = np.column_stack(channels).round()
    return np.asarray((rgb.astype(int) << shifts).sum(axis=1), np.int32)


def _matplotlib_map(name: str) -> Array:
    from matplotlib import colormaps  # Slow to import, and often not needed.

    if name not in colormaps:
        hint = "".join(
            f"; did you mean {each!r}?" for each in difflib.get_close_matches(name, colormaps, 1)
        )
        raise ProgramError(f"analysis.colour_map {name!r} is not one of Matplotlib's{hint}")
    return np.asarray(colormaps[name](np.linspace(0, 1, 256), bytes=True))[:, :3]


@lockstep.task
def paint_types(types: Array, palette: Array) -> Array:
    return palette.take(types - 1, mode="wrap")


@lockstep.task
def paint_clusters(labels: Array, sizes: Array, palette: Array) -> Array:
    colours = palette[labels % 1_000_003 * 7919 % 1009 % len(palette)]
    return np.where(sizes < _CLUSTER_ATOMS_MIN, parse_colour("colour", _LONE), colours)


@lockstep.task(outputs=2)
def numbers_of(source: Any, by: str, ids: Array) -> tuple[Array, tuple[float, float]]:
    """One number for each atom, and the least and the greatest."""
    numbers = np.asarray(source, np.float64)
    if by == "speed":
        numbers = np.sqrt(np.square(numbers).sum(axis=1))
    elif by == "cluster_size":
        numbers = np.log10(numbers).round(9)
    elif by in ("x", "y", "z"):
        numbers = numbers[:, "xyz".index(by)]
    if numbers.shape != ids.shape:
        raise ProgramError(
            f"{by} must return one number for each of {len(ids)} atoms, not shape {numbers.shape}"
        )
    finite = numbers[np.isfinite(numbers)]
    return numbers, (float(finite.min(initial=np.inf)), float(finite.max(initial=-np.inf)))


def widen(a: tuple[float, float], b: tuple[float, float]) -> tuple[float, float]:
    return min(a[0], b[0]), max(a[1], b[1])


@lockstep.task
def paint_in_range(
    source: Any, by: str, ids: Array, limits: tuple[float, float], palette: Array
) -> Any:
    return paint_numbers(numbers_of(source, by, ids)[0], limits, palette)


@lockstep.task
def paint_numbers(numbers: Array, limits: tuple[float, float], palette: Array) -> Array:
    low, high = limits
    with np.errstate(all="ignore"):  # All numbers may be equal, and some may be NaN.
        fractions = np.nan_to_num((numbers - low) / (high - low), nan=0.5).clip(0, 1)
    colours = palette[(fractions * (len(palette) - 1)).round().astype(np.intp)]
    return np.where(np.isnan(numbers), parse_colour("colour", _LONE), colours)
