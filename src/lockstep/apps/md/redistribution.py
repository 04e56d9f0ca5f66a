"""Takes atoms from the cells to the domains at the start of a step, and back at its end."""

import itertools
from collections.abc import Sequence

import numpy as np

import lockstep
from lockstep.apps.md import halo
from lockstep.apps.md.domains import numbers_of
from lockstep.apps.md.kernel import In2, Indices, Kernel, Reals, unsigned


def exchange(
    step: lockstep.Step, key: str, dealt: Sequence[lockstep.Block], targets: Reals, sources: Reals
) -> list[lockstep.Block]:
    """Gives out what `deal` made of the boxes `targets`, and returns what comes here."""
    for rows, target in zip(dealt, numbers_of(targets), strict=True):
        step.send(key, rows, target)
    return [step.receive(key, source) for source in numbers_of(sources)]


def deal(atoms: Reals, boxes: Reals) -> list[Reals]:
    """The atoms in each box."""
    ordered, starts = _sort_by_box(atoms, boxes)
    return [ordered[begin:end] for begin, end in itertools.pairwise(starts.tolist())]


def load() -> None:
    _sort_by_box.load()


@Kernel
def _sort_by_box(atoms: In2, boxes: In2) -> tuple[Reals, Indices]:
    homes, starts, box = np.empty(len(atoms), np.int32), np.zeros(len(boxes) + 1, np.int32), 0
    for i in range(len(atoms)):
        if not halo.holds(boxes, box, atoms, i):  # Most atoms go where the one before went.
            box = halo.home(boxes, 0, atoms, i)
        homes[i] = box
        starts[box + 1] += 1
    for box in range(len(boxes)):
        starts[box + 1] += starts[box]
    ordered, places = np.empty(atoms.shape), starts.copy()
    for i in range(len(atoms)):
        place = unsigned(places[homes[i]])
        for column in range(atoms.shape[1]):
            ordered[place, column] = atoms[i, column]
        places[homes[i]] += 1
    return ordered, starts
