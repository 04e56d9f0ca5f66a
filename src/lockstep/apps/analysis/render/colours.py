"""Gives each atom a colour: by its type, its structure, its cluster, or any number."""

import difflib
from collections.abc import Sequence
from typing import Any

import numpy as np
from PIL import ImageColor

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.materials import rotations, templates
from lockstep.apps.analysis.quantities import Column, Quantity, Values
from lockstep.apps.analysis.render.legend import Bar, Swatches
from lockstep.apps.analysis.settings import AnalysisSettings
from lockstep.apps.atoms.snapshot import MOLECULES, System
from lockstep.apps.kernels.kernel import Array

_BLUE, _ORANGE, _GREEN, _RED = "#0072b2", "#e69f00", "#009e73", "#d55e00"
_SKY, _YELLOW, _PINK = "#56b4e9", "#f0e442", "#cc79a7"
_DISTINCT = (
    *(_SKY, _ORANGE, _GREEN, _PINK, _BLUE, _YELLOW, _RED),
    *("#332288", "#882255", "#99ddcc", "#666633", "#555555"),
)
"""Okabe and Ito's seven, which colour-blind readers can tell apart, and five more."""
_PALE_TO_DEEP = ("#bcd4ee", "#7db6e6", "#ffd98a", "#fb9a3c", "#e8552d", "#b3203f")
"""Vapour recedes into a white page, and what is dense stands out."""
_LONE = "#c4c8d0"
_CLUSTER_ATOMS_MIN = 5
_BY_MOLECULE = "one colour for each molecule"

_OF_STRUCTURES = ("#d5d8de", _GREEN, _RED, _BLUE, _YELLOW, _SKY, _ORANGE, _PINK, "#332288")
_NAMED_TYPES_MAX = len(_DISTINCT)

_LENGTHS = ("x", "y", "z", "displacement")
_METAL_UNITS = {"energy": "eV", "centrosymmetry": "Å²"} | dict.fromkeys(_LENGTHS, "Å")
_METAL_UNITS |= dict.fromkeys(("speed", "vx", "vy", "vz"), "Å/ps")
_METAL_UNITS |= dict.fromkeys(("force", "fx", "fy", "fz"), "eV/Å")


def parse_colour(key: str, name: str) -> int:
    """As 0xRRGGBB."""
    try:
        return int.from_bytes(bytes(ImageColor.getrgb(name)[:3]))
    except ValueError:
        raise ProgramError(
            f'analysis.{key} has {name!r}, which is no colour; write "#336699" or "steelblue"'
        ) from None


class Colouring:
    def __init__(self, system: System, settings: AnalysisSettings, workshop: Workshop) -> None:
        self._by = settings.colour or ("type" if len(system.masses) > 1 else "coordination")
        self._measured = self._by if self._by in workshop.measured else None
        name = "orientation[1]" if self._measured == "orientation" else self._by
        self._quantity = Quantity("colour", name, workshop)
        self.needs = self._quantity.needs + ["template"] * (self._measured == "orientation")
        self._type_names = system.type_names
        unit = _METAL_UNITS.get(self._by) if system.units == "metal" else None
        title = "log10 of cluster size" if self._by == "cluster_size" else self._quantity.title
        self._title = f"{title} ({unit})" if unit else title
        neighbours = (0, 14 if system.dimensions == 3 else 8)
        self._range = settings.colour_range or (neighbours if self._by == "coordination" else None)
        if self._range and self._range[0] == self._range[1]:
            raise ProgramError("analysis.colour_range needs two different numbers")
        names = settings.type_colours or _DISTINCT
        if settings.type_colours and len(names) != len(system.masses):
            raise ProgramError(
                f"analysis.type_colours lists {len(names)} colours for {len(system.masses)} types"
            )
        if self._by in ("molecule", "mol") and self.needs == [MOLECULES]:
            self._by = _BY_MOLECULE
        kinds = {"type": names, "structure": _OF_STRUCTURES}
        kinds |= dict.fromkeys(("cluster", _BY_MOLECULE), _DISTINCT)
        if self._measured:
            kinds |= {"template": _OF_STRUCTURES, "grain": _DISTINCT}
        if self._by in kinds:
            self._palette = np.array([parse_colour("type_colours", n) for n in kinds[self._by]])
        else:
            self._palette = _colour_map(settings.colour_map or _PALE_TO_DEEP)

    def declare(
        self, step: lockstep.AnalysisStep, values: Values, shown: Any, prefix: str
    ) -> tuple[Any, Any]:
        """Each atom's colour, and the legend's key to them, which only partition 0 may use."""
        column, palette = self._quantity.declare(step, values), self._palette
        if self._by == "type":
            names = self._type_names[:_NAMED_TYPES_MAX]
            labels = tuple(f"type {name}" if name.isdigit() else name for name in names)
            key = Swatches(labels, tuple(palette[: len(names)].tolist()))
            return paint_kinds(column.array, 1, palette), key
        if self._by == "structure" or self._measured == "template":
            counts = values[templates.COUNTS if self._measured else "structures"]
            return paint_kinds(column.array, 0, palette), key_to_structures(counts, palette)
        if self._measured == "grain":
            return paint_grains(column.array, palette), "one colour for each grain"
        if self._measured == "orientation":
            colours = paint_orientations(column.array, values["template"])
            return colours, key_to_poles(values[templates.COUNTS])
        if self._by == "cluster":
            colours = paint_clusters(column.array, values["cluster_size"], palette)
            return colours, "one colour for each cluster"
        if self._by == _BY_MOLECULE:
            return paint_molecules(column.array, palette), _BY_MOLECULE
        limits: Any = self._range
        if not limits:
            limits = step.allreduce(widen, extremes_of(column, shown))
            step.publish(f"{prefix}colour_range", limits)
        return paint_numbers(column, limits, palette), Bar(self._title, palette, limits)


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
def paint_kinds(kinds: Array, first: int, palette: Array) -> Array:
    return palette.take(kinds - first, mode="wrap")


@lockstep.task
def key_to_structures(counts: dict[str, int], palette: Array) -> Swatches:
    colours = tuple(int(palette[templates.NAMES.index(name)]) for name in counts)
    return Swatches(tuple(name.replace("_", " ") for name in counts), colours)


@lockstep.task
def paint_clusters(labels: Array, sizes: Array, palette: Array) -> Array:
    return _paint_labels(labels, sizes < _CLUSTER_ATOMS_MIN, palette)


@lockstep.task
def paint_molecules(molecules: Array, palette: Array) -> Array:
    labels = np.nan_to_num(molecules).astype(np.int64)
    return _paint_labels(labels, labels == 0, palette)


@lockstep.task
def paint_grains(grains: Array, palette: Array) -> Array:
    return np.where(grains, palette.take(grains - 1, mode="wrap"), parse_colour("colour", _LONE))


@lockstep.task
def paint_orientations(orientations: Array, kinds: Array) -> Array:
    colours, fits = np.full(len(kinds), parse_colour("colour", _LONE)), kinds > 0
    shares = rotations.pole_colours(orientations[fits], kinds[fits])
    colours[fits] = ((shares * 255).round().astype(int) << [16, 8, 0]).sum(axis=1)
    return colours


@lockstep.task
def key_to_poles(counts: dict[str, int]) -> Swatches:
    """For the commonest lattice."""
    is_hexagonal = max([*counts][:-1], key=counts.__getitem__) in rotations.HEXAGONAL
    poles = ("0001", "2-1-10", "10-10") if is_hexagonal else ("001", "011", "111")
    return Swatches(tuple(f"z along [{each}]" for each in poles), (0xFF0000, 0x00FF00, 0x0000FF))


def _paint_labels(labels: Array, is_lone: Array, palette: Array) -> Array:
    colours = palette[labels % 1_000_003 * 7919 % 1009 % len(palette)]
    return np.where(is_lone, parse_colour("colour", _LONE), colours)


def _numbers_of(column: Column) -> Array:
    numbers = np.asarray(column.numbers(), np.float64)
    return np.log10(numbers).round(9) if column.name == "cluster_size" else numbers


@lockstep.task
def extremes_of(column: Column, shown: Array | None) -> tuple[float, float]:
    numbers = _numbers_of(column)
    finite = numbers[np.isfinite(numbers) & (True if shown is None else shown)]
    return float(finite.min(initial=np.inf)), float(finite.max(initial=-np.inf))


def widen(a: tuple[float, float], b: tuple[float, float]) -> tuple[float, float]:
    return min(a[0], b[0]), max(a[1], b[1])


@lockstep.task
def paint_numbers(column: Column, limits: tuple[float, float], palette: Array) -> Array:
    numbers, (low, high) = _numbers_of(column), limits
    with np.errstate(all="ignore"):  # All numbers may be equal, and some may be NaN.
        fractions = np.nan_to_num((numbers - low) / (high - low), nan=0.5).clip(0, 1)
    colours = palette[(fractions * (len(palette) - 1)).round().astype(np.intp)]
    return np.where(np.isnan(numbers), parse_colour("colour", _LONE), colours)
