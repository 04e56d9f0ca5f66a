"""Lattices. Each partition makes only its own atoms, so no process ever holds them all."""

import math
from typing import Any

import numpy as np
from msgspec import UNSET

from lockstep import ProgramError
from lockstep.apps.atoms.formats.source import TYPES_MAX, Atoms, Source
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels import elementary, noise
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.config import settings
from lockstep.apps.md.integrate import groups

_SITES_MAX = 10**9  # Each is tested while the run loads.
_CENSUS = (64, 64, 64)
_BASES = {
    "sc": [(0, 0, 0)],
    "bcc": [(0, 0, 0), (0.5, 0.5, 0.5)],
    "fcc": [(0, 0, 0), (0.5, 0.5, 0), (0.5, 0, 0.5), (0, 0.5, 0.5)],
    "hcp": [(0, 0, 0), (0.5, 0.5, 0), (0.5, 5 / 6, 0.5), (0, 1 / 3, 0.5)],
    "diamond": [
        *((0, 0, 0), (0, 0.5, 0.5), (0.5, 0, 0.5), (0.5, 0.5, 0)),
        *((0.25, 0.25, 0.25), (0.25, 0.75, 0.75), (0.75, 0.25, 0.75), (0.75, 0.75, 0.25)),
    ],
}
"""The sites of an orthogonal cell, in LAMMPS's order."""


class Lattice(Source):
    def __init__(self, table: settings.Lattice, seed: int) -> None:
        self._basis, self._seed = np.array(_BASES[table.kind], float), seed
        self._cells = table.cells if isinstance(table.cells, tuple) else (table.cells,) * 3
        shape = (1.0, 1.0, 1.0)
        if table.kind == "hcp":
            shape = (1.0, math.sqrt(3), table.c_over_a or math.sqrt(8 / 3))
        volume = len(self._basis) / (table.density or 1) / math.prod(shape)
        self._sides = np.multiply(shape, table.constant or float(elementary.cbrt(volume)))
        self._site_types = None if table.basis_types is UNSET else self._checked(table.basis_types)
        self._shares = np.cumsum(table.fractions)[:-1] / sum(table.fractions)
        self._regions = () if table.regions is UNSET else table.regions
        x, y, z = (self._sides * self._cells).tolist()
        super().__init__(
            origin=(0.0, 0.0, 0.0),
            lengths=(x, y, z),
            count=self._count(),
            types=max(self._site_types or [len(table.fractions)]),
        )

    def _count(self) -> int:
        across, deep, high = self._cells
        if not self._regions:
            return across * deep * high * len(self._basis)
        if across * deep * high * len(self._basis) > _SITES_MAX:
            raise ProgramError(f"a lattice with regions has at most {_SITES_MAX:,} sites")
        plane = np.indices((across, deep, 1)).reshape(3, -1).T
        count = sum(
            int(self._kept(self._sites(np.add(plane, (0, 0, z)))).sum()) for z in range(high)
        )
        if not count:
            raise ProgramError("no site of the lattice lies in any of its regions")
        return count

    def census(self) -> Reals:
        if not self._regions:
            return super().census()
        places = (np.indices(_CENSUS).reshape(3, -1).T + 0.5) / _CENSUS * self.lengths
        filled = self._kept(places).reshape(_CENSUS) + 1e-9
        return np.asarray(filled * self.count / filled.sum())

    def _sites(self, cells: Any) -> Reals:
        sites: Reals = ((cells[:, None] + self._basis) * self._sides).reshape(-1, 3)
        return sites

    def _kept(self, positions: Reals) -> Any:
        return np.any([groups.in_region(each, positions) for each in self._regions], axis=0)

    def _checked(self, types: tuple[int, ...]) -> tuple[int, ...]:
        if len(types) != len(self._basis) or max(types) > TYPES_MAX:
            raise ProgramError(
                f"lattice.basis_types needs a type from 1 to {TYPES_MAX} for each of the cell's "
                f"{len(self._basis)} sites"
            )
        return types

    def atoms_of(self, system: System, partition: int) -> Atoms:
        low, high = system.bounds(partition)
        first = np.maximum((low / self._sides).astype(int) - 1, 0)
        end = np.minimum((high / self._sides).astype(int) + 1, self._cells)
        cells = np.indices(tuple(end - first)).reshape(3, -1).T + first
        positions = self._sites(cells)
        numbers = np.ravel_multi_index(tuple(cells.T[::-1]), self._cells[::-1])
        ids = (numbers[:, None] * len(self._basis) + np.arange(len(self._basis)) + 1).ravel()
        inside = ((low <= positions) & (positions < high)).all(axis=1)
        if self._regions:
            inside &= self._kept(positions)
        ids, positions = ids[inside], positions[inside]
        if self.types == 1:  # This loads no kernel, for a client that only takes a sample.
            types = np.ones(len(ids), int)
        elif self._site_types is None:
            types = np.searchsorted(self._shares, noise.uniform(self._seed, noise.TYPES, ids)) + 1
        else:
            types = np.take(self._site_types, (ids - 1) % len(self._basis))
        rest = np.zeros(positions.shape)
        return Atoms(ids, types.astype(np.int32), positions, rest, rest.astype(np.int32))
