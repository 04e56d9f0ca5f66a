"""The values `atom.NAME` of formulas, and their sums and extremes over all partitions."""

from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis.measures import mechanics
from lockstep.apps.atoms import snapshot
from lockstep.apps.kernels import exact_sums
from lockstep.apps.lammps.spread import formulas
from lockstep.apps.lammps.spread.formulas import Values
from lockstep.apps.lammps.spread.plan import Formula, Reduction
from lockstep.apps.md.timestep.peers import Peers

PLAIN = (
    *("id", "type", "mass"),
    *(form.format(a) for form in ("{}", "{}s", "{}u", "{}su", "v{}", "f{}", "i{}") for a in "xyz"),
)
"""The columns of `dump custom` that have the same name here."""

Blocks = Mapping[str, Any]
_VECTORS = {"v": snapshot.VELOCITIES, "f": snapshot.FORCES, "i": snapshot.IMAGES}
_SOURCES = {
    "id": [snapshot.IDS],
    "type": [snapshot.TYPES],
    "energy": [snapshot.ENERGIES],
    "kinetic": [snapshot.VELOCITIES],
    "stress": [snapshot.VIRIALS, snapshot.VELOCITIES],
    "virial": [snapshot.VIRIALS],
    "in": [snapshot.GROUPS],
    **{prefix + axis: [block] for prefix, block in _VECTORS.items() for axis in "xyz"},
}
_COMBINED = {"sum": (np.add, 0.0), "min": (np.minimum, 1e20), "max": (np.maximum, -1e20)}
"""Each with what LAMMPS gives for no atoms."""


class Constants(NamedTuple):
    masses: tuple[float, ...]
    units: str
    boundary: str
    groups: tuple[str, ...]
    clearance: snapshot.Vector | None
    is_triclinic: bool


def blocks_for(group: str, *wanted: Formula) -> set[str]:
    names = [each.split(".")[1] for each in formulas.names_in(*wanted) if each.startswith("atom.")]
    place = [snapshot.POSITIONS, snapshot.IMAGES]
    found = {block for name in names for block in _SOURCES.get(name, place)}
    return found | {snapshot.IDS, snapshot.TYPES, *[snapshot.GROUPS] * (group != "all")}


class Atoms(dict[str, Any]):
    """Some of a piece's atoms. It works each value out when it is first asked for."""

    def __init__(self, blocks: Blocks, values: Values, given: Constants) -> None:
        self._blocks, self._values, self._given = blocks, values, given

    def of(self, group: str) -> "Atoms":
        return self if group == "all" else self.where(f"atom.in.{group}")

    def where(self, condition: Formula, ends: Mapping[int, Values] | None = None) -> "Atoms":
        kept = self.evaluate(condition, ends) != 0
        blocks = {name: block[kept] for name, block in self._blocks.items()}
        return Atoms(blocks, self._values, self._given)

    def evaluate(self, formula: Formula, ends: Mapping[int, Values] | None = None) -> Any:
        found = formulas.evaluate(formula, {**self._values, "atom": self}, ends or {})
        return found if np.ndim(found) else np.full(len(self._blocks[snapshot.IDS]), found)

    def __missing__(self, name: str) -> Any:
        self[name] = self._make(name)
        return self[name]

    def _make(self, name: str) -> Any:
        blocks, given = self._blocks, self._given
        match name:
            case "id" | "type" | "energy":
                return blocks[_SOURCES[name][0]]
            case "mass":
                return np.take(given.masses, blocks[snapshot.TYPES] - 1)
            case "in":
                masks = blocks[snapshot.GROUPS]
                return {group: masks >> at & 1 for at, group in enumerate(given.groups)}
            case "kinetic":
                moving = (self["mass"], blocks[snapshot.VELOCITIES])
                return mechanics.kinetic_energies(*moving, given.units)
            case "stress" | "virial":
                speeds = blocks[snapshot.VELOCITIES] if name == "stress" else np.zeros((1, 3))
                found = mechanics.stresses(
                    self["mass"], speeds, blocks[snapshot.VIRIALS], given.units
                )
                return dict(zip(snapshot.TENSOR, found.T, strict=True))
            case _ if name[0] in _VECTORS:
                return blocks[_VECTORS[name[0]]][:, "xyz".index(name[1])]
        axis, place = name[0], blocks[snapshot.POSITIONS][:, "xyz".index(name[0])]
        if "u" in name:
            place = place + self[f"i{axis}"] * self._values["lengths"][axis]
        if "s" in name:
            place = (place - self._values["origin"][axis]) / self._values["lengths"][axis]
        return place


def declare_reduced(
    step: lockstep.Step | Peers,
    reductions: list[Reduction],
    piece: Blocks,
    values: Any,
    given: Constants,
) -> Any:
    """The values with those of the reductions, on partition 0."""
    names = set().union(*(blocks_for(each.group, each.formula) for each in reductions))
    is_own = are_the_atoms_own(each.formula for each in reductions)
    blocks = {name: piece[name] for name in sorted(names)}
    own = _reduce(reductions, blocks, {} if is_own else step.broadcast(values), given)
    return _with_reduced(values, step.reduce(_combine, own))


def are_the_atoms_own(wanted: Iterable[Formula]) -> bool:
    """Whether they need no value of the whole system."""
    scaled = {f"atom.{name}" for name in PLAIN if name[0] in "xyz" and name[1:]}
    return all(n.startswith("atom.") and n not in scaled for n in formulas.names_in(*wanted))


@lockstep.task
def column(formula: Formula, blocks: Blocks, given: Constants) -> Any:
    return np.asarray(Atoms(blocks, {}, given).evaluate(formula), float)


@lockstep.task
def _reduce(
    reductions: list[Reduction], blocks: Blocks, values: Values, given: Constants
) -> list[tuple[str, Any]]:
    """Sums are exact, so that it does not matter who has which atom."""
    whole = Atoms(blocks, values, given)
    groups = {name: whole.of(name) for name in {each.group for each in reductions}}
    found = []
    for each in reductions:
        combine, initial = _COMBINED[each.combine]
        numbers = np.asarray(groups[each.group].evaluate(each.formula), float)
        if combine is np.add:
            found.append((each.combine, exact_sums.as_fraction(numbers)))
        else:
            found.append((each.combine, float(combine.reduce(numbers, initial=initial)) + 0.0))
    return found


def _combine(one: list[tuple[str, Any]], other: list[tuple[str, Any]]) -> Any:
    pairs = zip(one, other, strict=True)
    return [(how, _COMBINED[how][0](a, b)) for (how, a), (_, b) in pairs]


@lockstep.task
def _with_reduced(values: Values, found: list[tuple[str, Any]]) -> Values:
    return {**values, "reduced": {str(at): float(value) for at, (_, value) in enumerate(found)}}
