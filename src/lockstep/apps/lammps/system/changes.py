"""What commands have done to the atoms' ids and images, which the analysis must follow."""

import io
from typing import NamedTuple

import numpy as np

from lockstep.apps.lammps.system import jumps, renumbering
from lockstep.apps.lammps.system.jumps import Jumps
from lockstep.apps.lammps.system.renumbering import Pairs


class Changes(NamedTuple):
    renumbered: Pairs | None = None
    jumps: Jumps | None = None  # By the later ids.

    def then(self, later: "Changes") -> "Changes":
        pairs, moved = self
        if later.renumbered is not None:
            pairs = renumbering.chained(pairs, later.renumbered)
            if moved is not None:
                moved = renumbering.renumber_starts(moved, later.renumbered)
        return Changes(pairs, moved if later.jumps is None else jumps.added(moved, later.jumps))

    def packed(self) -> bytes:
        arrays = {name: each for name, each in self._asdict().items() if each is not None}
        np.savez(buffer := io.BytesIO(), **arrays)
        return buffer.getvalue()

    @classmethod
    def unpacked(cls, data: bytes) -> "Changes":
        return cls(**np.load(io.BytesIO(data))) if data else cls()
