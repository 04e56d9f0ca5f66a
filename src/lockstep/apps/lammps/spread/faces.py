"""What depends on when LAMMPS last rebuilt its neighbour lists, which `md` does not know.

Only then does LAMMPS wrap atoms into the box, move an `s` face, and lose the atoms beyond an `f`
face. md always has them wrapped, and its `s` faces follow the atoms.
"""

import math
import re
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from lockstep.apps.atoms.units import UNITS
from lockstep.apps.lammps.spread.fixes import YES, Spacing, Stage, Unfit, region_of
from lockstep.apps.lammps.system.atoms import Box
from lockstep.apps.md.config.conditions import Stretch

WHY = (
    "depends on when LAMMPS last rebuilt its lists. "
    "With `neigh_modify every 1 delay 0 check no` it is known"
)
_SKINS = {"lj": 0.3, "metal": 2.0}  # LAMMPS's defaults.
_SQUEEZED = 0.8
"""The share of a solid's length that a barostat is taken to leave."""


class Faces:
    def __init__(self, box: Box, boundary: str, atoms: int, units: str) -> None:
        self._boundary, self._skin = boundary, _SKINS[units]
        self._filled = atoms * UNITS[units].spacing ** 3 / math.prod(box.lengths)
        self._centre = np.add(box.origin, np.divide(box.lengths, 2))
        self._stretched, self._squeezed = [*box.lengths], [1.0] * 3
        self.stray = 0.0
        """How far beyond a face LAMMPS may now have an atom."""

    def begin_run(self, stage: Stage, lists: Mapping[str, str]) -> None:
        skin, checks = float(lists.get("skin", self._skin)), lists.get("check", "yes") in YES
        self.stray = skin / 2 if checks else 0.0
        count, axes = stage["timesteps"], stage.get("barostat", {}).get("pressure", ())
        for at, axis in enumerate("xyz"):
            if keys := stage.get("deform", {}).get(axis):
                now = self._stretched[at]
                after = Stretch(**keys).length_after(now, count, count, stage["dt"])
                self._stretched[at] = min(now, after)
            elif axis in axes:
                least = _SQUEEZED * min(self._filled, 1) ** (1 / len(axes))
                self._squeezed[at] = min(self._squeezed[at], least)

    def check_box(self) -> None:
        if self.stray and "s" in self._boundary:
            raise Unfit(f"the place of an `s` face, and so the volume and the pressure, {WHY}")

    def check_columns(self, words: Iterable[str]) -> None:
        """Values for each atom, by their names in a dump."""
        for found in filter(None, (re.fullmatch("i?([xyz])s?", word) for word in words)):
            if self.stray and self._boundary["xyz".index(found[1])] == "p":
                raise Unfit(f"the {found[0]} of an atom at a periodic face {WHY}")

    def check_names(self, names: Iterable[str]) -> None:
        """Those of md's values."""
        open_axes = "".join(a for a, face in zip("xyz", self._boundary, strict=True) if face == "s")
        for name in names:
            if re.match(rf"volume|pressure|(lengths|origin)\.[-{open_axes}]", name):
                self.check_box()
            elif name.startswith("atom."):
                self.check_columns([name.removeprefix("atom.")])
                if re.match(rf"atom\.[-{open_axes}]s", name):
                    self.check_box()

    def check_region(self, words: list[str], spacing: Spacing) -> None:
        if not self.stray or "p" not in self._boundary:
            return
        table = region_of(words, spacing)
        for at in (at for at, face in enumerate(self._boundary) if face == "p"):
            low, high = np.subtract(_extent(table, at), self._centre[at])
            room = self._stretched[at] * self._squeezed[at] / 2 - self.stray
            if max(-low, high) >= room and min(-low, high) < 1e19:
                raise Unfit(f"which atoms are in a region near a periodic face {WHY}")


def _extent(region: Mapping[str, Any], at: int) -> list[float]:
    if interval := region.get("xyz"[at]):
        return [*interval]
    return [region["centre"][at] + sign * region["radius"] for sign in (-1, 1)]
