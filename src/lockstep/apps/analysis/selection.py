"""Which atoms a view shows: those that meet all of `show`, unless they also meet all of `hide`."""

import math
from typing import Any, NamedTuple

import msgspec
import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.halo import Around, Halo
from lockstep.apps.analysis.materials import templates
from lockstep.apps.analysis.measures import structure
from lockstep.apps.analysis.quantities import Column, Quantity, Values
from lockstep.apps.analysis.settings import Conditions, Slice, ViewSettings
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.snapshot import System, Vector
from lockstep.apps.kernels.kernel import Array


class _Among(NamedTuple):
    allowed: tuple[int, ...]

    def holds(self, column: Column, centre: Vector) -> Array:
        return np.isin(column.numbers(), self.allowed)


class _Between(NamedTuple):
    low: float
    high: float

    def holds(self, column: Column, centre: Vector) -> Array:
        numbers = column.numbers()
        return (numbers >= self.low) & (numbers <= self.high)


class _IsTrue(NamedTuple):
    def holds(self, column: Column, centre: Vector) -> Array:
        return np.asarray(np.nan_to_num(column.numbers()) != 0)


class _Slab(NamedTuple):
    cut: Slice

    def holds(self, column: Column, centre: Vector) -> Array:
        (a, b, c), thickness = self.cut.normal, self.cut.thickness
        x, y, z = (column.array - np.array(self.cut.through or centre)).T
        heights = (x * a + y * b + z * c) / math.sqrt(a * a + b * b + c * c)
        return np.asarray(heights <= 0 if thickness is None else abs(heights) <= thickness / 2)


Test = _Among | _Between | _IsTrue | _Slab
Declared = list[tuple[Test, Column]]


class Selection:
    def __init__(self, system: System, settings: ViewSettings, workshop: Workshop) -> None:
        self._tables = [
            _read(key, table, system, workshop)
            for key, table in (("show", settings.show), ("hide", settings.hide))
        ]
        self.needs = [name for table in self._tables for _, each in table for name in each.needs]

    def declare(self, step: lockstep.AnalysisStep, system: System, values: Values) -> Any:
        """A block of whether each atom is shown, and one of their count. `None` if all are."""
        if not any(self._tables):
            return None, None
        show, hide = (
            [(test, quantity.declare(step, values)) for test, quantity in table]
            for table in self._tables
        )
        return select(values[snapshot.IDS], show, hide, system.true_box.centre)


def _read(
    key: str, table: Conditions, system: System, workshop: Workshop
) -> list[tuple[Test, Quantity]]:
    conditions: list[tuple[Test, Quantity]] = []
    for name, value in ({"function": table} if isinstance(table, str) else table).items():
        test: Test
        if name == "function":
            if not isinstance(value, str) or ":" not in value:
                raise ProgramError(
                    f'analysis.{key} is a table of conditions or "file.py:function", not {value!r}'
                )
            test, name = _IsTrue(), value
        elif name == "slice":
            test, name = _Slab(_convert(f"{key}.slice", value, Slice, _SLICE)), "x"
        elif name == "structure":
            test = _among(f"{key}.structure", value, dict(enumerate(structure.NAMES)), False)
        elif name == "template" and name in workshop.measured:
            test = _among(f"{key}.template", value, dict(enumerate(templates.NAMES)), False)
        elif name == "type":
            test = _among(f"{key}.type", value, dict(enumerate(system.type_names, 1)), True)
        else:
            Quantity(key, name, workshop)  # An unknown name is the better complaint.
            test = _Between(*_convert(f"{key}.{name}", value, tuple[float, float], _RANGE))
            if not test.low <= test.high:
                raise ProgramError(f"analysis.{key}.{name} is {value!r}; it must be {_RANGE}")
        conditions.append((test, Quantity(key, name, workshop)))
    return conditions


_RANGE = "[low, high], where -inf or inf leaves an end open"
_SLICE = "like { normal = [1, 1, 0], through = [0, 0, 0], thickness = 5 }"


def _convert(key: str, value: Any, kind: Any, example: str) -> Any:
    try:
        return msgspec.convert(value, kind)
    except msgspec.ValidationError as error:
        raise ProgramError(f"analysis.{key} is {value!r}; it must be {example}. {error}") from None


def _among(key: str, value: Any, names: dict[int, str], by_number: bool) -> _Among:
    allowed = []
    for each in value if isinstance(value, list) else [value]:
        found = [n for n, name in names.items() if each == name or (by_number and each == n)]
        if not found:
            valid = [*names.values(), *(map(str, names) if by_number else ())]
            raise ProgramError(
                f"analysis.{key} has {each!r}; it can be {', '.join(dict.fromkeys(valid))}"
            )
        allowed += found
    return _Among(tuple(allowed))


@lockstep.task(outputs=2)
def select(ids: Array, show: Declared, hide: Declared, centre: Vector) -> tuple[Array, int]:
    shown, hidden = np.ones(len(ids), bool), np.full(len(ids), bool(hide))
    for table, meets in ((show, shown), (hide, hidden)):
        for test, column in table:
            meets &= test.holds(column, centre)
    shown &= ~hidden
    return shown, int(shown.sum())


def declare_seen(
    step: lockstep.AnalysisStep, shown: Any, ghosts: Any, around: Around, border_rows: Any
) -> Any:
    """`shown`, and then the same for the halo."""
    return with_halo(shown, ghosts, around.swap(step, shown_on_border(shown, border_rows)))


@lockstep.task
def shown_on_border(shown: Array, rows: Array) -> Array:
    return shown.take(rows)


@lockstep.task
def with_halo(shown: Array, ghosts: Halo, around: list[Array]) -> Array:
    return np.concatenate([shown, np.concatenate(around).take(ghosts.rows)])


@lockstep.task(outputs=4)
def drop_hidden(seen: Array, arrays: list[Array], ghosts: Halo) -> list[Any]:
    """Three arrays and the halo, without the hidden atoms, which must cast no shade."""
    shown, theirs = np.split(seen, [len(arrays[0])])
    ghosts = Halo._make(each.compress(theirs, axis=0) for each in ghosts)
    return [*(each.compress(shown, axis=0) for each in arrays), ghosts]
