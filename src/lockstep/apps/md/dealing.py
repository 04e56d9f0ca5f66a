"""Takes atoms from the cells to the domains at the start of a step, and back at its end."""

from collections.abc import Sequence

import numpy as np

import lockstep
from lockstep.apps.md.domains import Domains
from lockstep.apps.md.kernel import In2, In3, IndicesOut, Kernel, Reals


class Deal:
    """One partition's part in going from one division of the box to another."""

    def __init__(self, step: lockstep.Step, key: str, old: Domains, new: Domains) -> None:
        self._step, self._key = step, key
        self._targets = new.overlapping(old.bounds(step.partition))
        self._sources = old.overlapping(new.bounds(step.partition))
        self.boxes = np.array([new.bounds(target) for target in self._targets])

    def exchange(self, hands: Sequence[lockstep.Block]) -> list[lockstep.Block]:
        """Gives out what `deal` made of `boxes`, and returns the hands for this partition."""
        for hand, target in zip(hands, self._targets, strict=True):
            self._step.send(self._key, hand, target)
        return [self._step.receive(self._key, source) for source in self._sources]


def deal(atoms: Reals, boxes: Reals) -> list[Reals]:
    """The atoms in each box."""
    homes = np.empty(len(atoms), np.int32)
    _find_homes(atoms, np.ascontiguousarray(boxes), homes)
    return [atoms.compress(homes == index, axis=0) for index in range(len(boxes))]


def load() -> None:
    _find_homes.load()


@Kernel
def _find_homes(atoms: In2, boxes: In3, homes: IndicesOut) -> None:
    for i in range(len(atoms)):
        homes[i] = -1
        for index in range(len(boxes)):
            inside = True
            for axis in range(3):
                x = atoms[i, axis]
                inside &= (boxes[index, 0, axis] <= x) & (x < boxes[index, 1, axis])
            homes[i] = index if inside else homes[i]
