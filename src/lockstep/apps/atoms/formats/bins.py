"""A fine grid over the box, so that a partition of any shape reads little besides its own atoms."""

import math

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lockstep.apps.atoms.snapshot import Vector
from lockstep.apps.kernels.kernel import Reals

_ATOMS_PER_BIN = 200
_BINS_MAX = 1 << 20


class Bins(Struct, frozen=True):
    """A column of bins along z is consecutive. Columns take turns among the groups, which are
    consecutive too, so that a dense region is spread over all groups."""

    origin: Vector
    lengths: Vector
    shape: tuple[int, int, int]
    groups: int

    @classmethod
    def over(cls, origin: Vector, lengths: Vector, atoms: int, groups: int) -> "Bins":
        shape = [1, 1, 1]
        while math.prod(shape) < min(atoms / _ATOMS_PER_BIN, _BINS_MAX):
            shape[max(range(3), key=lambda axis: lengths[axis] / shape[axis])] += 1
        return cls(origin, lengths, (shape[0], shape[1], shape[2]), groups)

    @property
    def per_group(self) -> int:
        return math.ceil(self.shape[0] * self.shape[1] / self.groups) * self.shape[2]

    def of(self, positions: Reals) -> NDArray[np.int64]:
        return self._number(*self._cells(positions).T)

    def covering(self, bounds: Reals) -> NDArray[np.int64]:
        """For each column that a box touches: its first bin there, and the one after its last."""
        low, high = self._cells(bounds)
        x, y = np.indices(high[:2] - low[:2] + 1).reshape(2, -1) + low[:2, None]
        return np.column_stack([self._number(x, y, low[2]), self._number(x, y, high[2]) + 1])

    def numbers(self) -> NDArray[np.int64]:
        """Of all bins, in the grid's shape."""
        return self._number(*np.indices(self.shape, sparse=True))

    def _cells(self, positions: Reals) -> NDArray[np.int64]:
        scaled = (positions - self.origin) * np.divide(self.shape, self.lengths)
        return np.asarray(scaled.clip(0, np.subtract(self.shape, 1)).astype(np.int64))

    def _number(self, x: NDArray[np.int64], y: NDArray[np.int64], z: object) -> NDArray[np.int64]:
        turn, group = np.divmod(x * self.shape[1] + y, self.groups)
        return np.asarray(group * self.per_group + turn * self.shape[2] + z)
