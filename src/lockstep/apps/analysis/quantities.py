"""The numbers that each atom has, by the names that colours, selections and dumps give them."""

import difflib
import re
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.custom import CONSTANTS, REGION, UserFunction, Workshop
from lockstep.apps.analysis.measures import mechanics
from lockstep.apps.atoms import snapshot
from lockstep.apps.kernels.kernel import Array

Part = int | Callable[[Array], Array] | None
"""Of an array's rows: a column, something that is made of them, or all that they have."""


def _length(vectors: Array) -> Array:
    x, y, z = np.square(vectors).T
    return np.asarray(np.sqrt(x + y + z))


_MEASURED = ("coordination", "cluster", "cluster_size", "displacement")
_BUILT_IN: dict[str, tuple[str, Part]] = {
    "type": (snapshot.TYPES, None),
    **{name: (name, None) for name in ("structure", "centrosymmetry", *_MEASURED)},
    "energy": (snapshot.ENERGIES, None),
    "speed": (snapshot.VELOCITIES, _length),
    "force": (snapshot.FORCES, _length),
    "kinetic_energy": ("kinetic_energies", None),
    **{f"s{name}": ("stresses", at) for at, name in enumerate(snapshot.TENSOR)},
    "mean_stress": ("stresses", mechanics.mean_stress),
    "von_mises": ("stresses", mechanics.von_mises),
    "id": (snapshot.IDS, None),
    "mass": ("masses", None),
    **{
        prefix + letter: (array, axis)
        for prefix, array in zip(
            ("", "v", "f", "i"),
            (snapshot.POSITIONS, snapshot.VELOCITIES, snapshot.FORCES, snapshot.IMAGES),
            strict=True,
        )
        for axis, letter in enumerate("xyz")
    },
}
_OF_SOME_SYSTEMS = {
    **dict.fromkeys(("charge", "q"), snapshot.CHARGES),
    **dict.fromkeys(("molecule", "mol"), snapshot.MOLECULES),
}
MEASURED_BY = {
    "templates": ("template", "rmsd", "orientation"),
    "grains": ("grain", "template", "rmsd", "orientation"),
    "strain": ("shear_strain", "volumetric_strain", "d2min", "strains"),
    "vacancies": ("occupancy",),
}
"""The arrays that each of these settings adds. Without it, their names are free for a user's."""
_COLUMNS = {"orientation": 4, "strains": 6}
TAKEN_NAMES = (
    *_BUILT_IN,
    *CONSTANTS,
    *(REGION, "masses", "kinetic_energies", "stresses", "structures"),
)
"""The analysis gives these values of its own, which would hide an array of the same name."""


class Column(NamedTuple):
    """Some part of an array. The task that needs the numbers takes them out, with `numbers`."""

    name: str
    array: Any
    part: Part

    def numbers(self) -> Array:
        array: Array = self.array
        if array.dtype.kind not in "biuf":
            raise ProgramError(f"[analysis] names {self.name}, which has no real numbers")
        if array.dtype.kind in "bf":
            array = array.astype(np.float64, copy=False)
        if callable(self.part):
            return self.part(array)
        if array.ndim == 1 and (self.part is None or np.isnan(array).all()):
            return array  # What a snapshot lacks is one NaN for each atom.
        if array.ndim != 2 or self.part is None or self.part >= array.shape[1]:
            base = self.name.partition("[")[0]
            valid = f"{base}[1] to {base}[{array.shape[-1]}]" if array.ndim > 1 else base
            raise ProgramError(f"[analysis] names {self.name}, but there is only {valid}")
        return array[:, self.part]


class Values(dict[str, Any]):
    """One partition's blocks in one step. Those in `makers` are declared when first asked for."""

    def __init__(self, step: lockstep.AnalysisStep) -> None:
        super().__init__((name, step.snapshot(name)) for name in step.names)
        if snapshot.NET_FORCES in self:
            self[snapshot.FORCES] = self[snapshot.NET_FORCES]
        self.makers: dict[str, Callable[[], Any]] = {}

    def __missing__(self, name: str) -> Any:
        make = self.makers.get(name)
        self[name] = make() if make else unknown(self[snapshot.IDS], name)
        return self[name]


class Quantity:
    def __init__(self, key: str, name: str, workshop: Workshop) -> None:
        self.name = name
        self._function = UserFunction(key, name, workshop) if ":" in name else None
        if self._function:
            self._array, self._part, self.needs = name, None, self._function.parameters
        else:
            self._array, self._part = _locate(key, name, workshop)
            self.needs = [self._array]

    @property
    def title(self) -> str:
        return self._function.name if self._function else self.name

    def declare(self, step: lockstep.AnalysisStep, values: Values) -> Column:
        if self._function and self.name not in values:
            found = self._function.declare_per_atom(step, values)
            values[self.name] = one_each(self.name, found, values[snapshot.IDS])
        return Column(self.name, values[self._array], self._part)


def _locate(key: str, name: str, workshop: Workshop) -> tuple[str, Part]:
    if name in _BUILT_IN:
        is_by_itself = _BUILT_IN[name][0] in workshop.lacking and workshop.has(name)  # A dump's vx.
        return (name, None) if is_by_itself else _BUILT_IN[name]
    if (match := re.fullmatch(r"(\w+)(?:\[([1-9]\d{0,5})\])?", name)) and workshop.has(match[1]):
        columns, column = _COLUMNS.get(match[1], 0), int(match[2] or 0)
        if match[1] in workshop.measured and not min(columns, 1) <= column <= columns:
            valid = f"{match[1]}[1] to {match[1]}[{columns}]" if columns else match[1]
            raise ProgramError(f"analysis.{key} has {name!r}, but there is only {valid}")
        return match[1], int(match[2]) - 1 if match[2] else None
    if block := _OF_SOME_SYSTEMS.get(name):
        if block not in workshop.arrays:
            raise ProgramError(f"analysis.{key} has {name!r}, but these atoms have no {block}")
        return block, None
    for switch, arrays in MEASURED_BY.items():
        if match and match[1] in arrays:
            raise ProgramError(f"analysis.{key} has {name!r}, which needs {switch} = true")
    if name.startswith(("c_", "f_", "v_")):
        raise ProgramError(f"analysis.{key} has {name!r}, which only LAMMPS itself can compute")
    known = [*_BUILT_IN, *_OF_SOME_SYSTEMS]
    hint = "".join(f" Did you mean {e!r}?" for e in difflib.get_close_matches(name, known, 1))
    raise ProgramError(
        f"analysis.{key} has {name!r}; it can be {', '.join(known)}, "
        f'"file.py:function", or an array of the simulation\'s own.{hint}'
    )


@lockstep.task
def one_each(name: str, result: Any, ids: Array) -> Array:
    numbers = np.asarray(result)
    if numbers.shape != ids.shape or numbers.dtype.kind not in "biuf":
        raise ProgramError(
            f"{name} must return one number for each of {len(ids)} atoms, "
            f"not {numbers.dtype} of shape {numbers.shape}"
        )
    return numbers.astype(np.float64)


@lockstep.task
def unknown(ids: Array, name: str) -> Array:
    """In place of an array that the snapshot lacks."""
    widths = {snapshot.FORCES: [3], snapshot.VELOCITIES: [3], snapshot.VIRIALS: [6]}
    return np.full((len(ids), *widths.get(name, ())), np.nan)
