"""What is known of a script's groups before its runs are done."""

from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from lockstep.apps.lammps.spread.fixes import Spacing, Unfit, region_of
from lockstep.apps.lammps.system import atoms

Flags = NDArray[np.bool_]
Regions = dict[str, tuple[list[str], Spacing]]


def table_of(words: list[str], regions: Regions) -> dict[str, Any]:
    """md's keys for the style and the arguments of a `group` command."""
    match words:
        case ["region", region]:
            return region_of(*regions[region])
        case ["union" | "intersect" as how, *others]:
            return {"any_of" if how == "union" else "all_of": others}
        case ["subtract", whole, *others]:
            return {"any_of": [whole], "without": others}
    raise Unfit("md has no equivalent of this group")


class Groups:
    """LAMMPS has the members of all but the `late` ones. Of those, only definitions tell."""

    def __init__(self, lammps: Any, late: set[str]) -> None:
        self._lammps, self._late = lammps, late
        self._tables: dict[str, dict[str, Any]] = {}
        self._shapes: dict[str, dict[str, Any]] = {}  # Of those made since atoms last moved.

    def add_late(self, name: str, table: dict[str, Any], is_shape: bool) -> None:
        self._late.add(name)
        (self._shapes if is_shape else self._tables)[name] = table

    def note_motion(self) -> None:
        self._shapes = {}

    def may_overlap(self, one: str, other: str) -> bool:
        if self._late.isdisjoint([one, other]):
            return bool((self.members(one) & self.members(other)).any())
        return not (self._excludes(one, other) or self._excludes(other, one))

    def cover(self, wholes: Collection[str], part: str) -> bool:
        """Whether each atom of `part` is sure to be in one of the `wholes`."""
        known = {*wholes}
        for name, table in reversed(self._tables.items()):
            if name in known and self._contain({*wholes}, table.get("without", ())):
                known.update(table.get("any_of", ()))
        return self._contain(known, [part])

    def _contain(self, wholes: set[str], parts: Collection[str]) -> bool:
        inside = np.zeros(self._lammps.get_natoms(), bool)
        for name in wholes - self._late:
            inside |= self.members(name)

        def has(part: str) -> bool:
            if part in wholes or part not in self._late:
                return part in wholes or bool(inside[self.members(part)].all())
            table = self._tables.get(part, {})
            return any(map(has, table.get("all_of", ()))) or all(
                map(has, table.get("any_of", ["all"]))
            )

        return all(map(has, parts))

    def _excludes(self, one: str, other: str) -> bool:
        if table := self._tables.get(one):
            if "all_of" in table:
                return not all(self.may_overlap(each, other) for each in table["all_of"])
            if self.cover(table.get("without", ()), other):
                return True
            return not any(self.may_overlap(each, other) for each in table["any_of"])
        shape, its = self._shapes.get(one, {}), self._shapes.get(other, {})
        if shape.get("outside") or its.get("outside"):
            return {**shape, "outside": not shape.get("outside")} == its
        # Blocks may touch, since no atom that has moved lies on a plane.
        return any(shape[a][1] <= its[a][0] for a in "xyz" if a in shape and a in its)

    def members(self, name: str) -> Flags:
        place = self._lammps.available_ids("group").index(name)
        found: Flags = atoms.read(self._lammps, "mask") >> place & 1 == 1
        return found
