"""One round of a timestep: exchange borders, evaluate a field at every atom, and use the values.

A light partition does this in one task. A dense one cuts itself into slabs, and each slab's task
gets nothing but its own points and those within the cutoff of them.
"""

import itertools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.md import halo
from lockstep.apps.md.kernel import In2, Indices, IndicesOut, Kernel, Out2, Reals, unsigned
from lockstep.apps.md.layout import ATOM, POINT

_LAYERS = 1024

Field = Callable[[Reals, Reals], Reals]
Use = Callable[..., Sequence[Any]]
"""Takes the chart, a copy of the atoms to change, their values, and the stage's other arguments."""


class Place(NamedTuple):
    """A partition's domain during one step."""

    around: halo.Surroundings
    chart: Reals | lockstep.Block
    slabs: int


class Stage:
    def __init__(
        self, name: str, cutoff: float, field: Field, use: Use, returns_atoms: bool = True
    ) -> None:
        empty = lockstep.empty if returns_atoms else np.empty

        def joined(atoms: Reals, arrived: Reals) -> Reals:
            return np.concatenate([atoms, arrived], out=empty((len(atoms) + len(arrived), ATOM)))

        def whole(chart: Reals, atoms: Reals, borders: list[Reals], *more: Any) -> Any:
            arrived, ghosts = halo.receive(chart, borders)
            atoms = joined(atoms, arrived)
            return use(chart, atoms, field(atoms, ghosts), *more)

        def cut(chart: Reals, atoms: Reals, borders: list[Reals], slabs: int) -> Any:
            arrived, ghosts = halo.receive(chart, borders)
            points = np.concatenate([each[:, : ghosts.shape[1]] for each in (atoms, arrived)])
            return arrived, *_cut(chart[:2, :3], points, ghosts, cutoff, slabs)

        def slab(rows: Reals) -> Reals:
            points, end = rows[0, 0, :2].astype(int) + 1
            return field(rows[0, 1:points], rows[0, points:end])

        def join(chart: Reals, atoms: Reals, given: list[Any], *more: Any) -> Any:
            arrived, places, *values = given
            ordered = np.concatenate(values).take(places, axis=0)
            return use(chart, joined(atoms, arrived), ordered, *more)

        self._name = name
        self._whole, self._cut = lockstep.task(whole), lockstep.task(cut)
        self._slab, self._join = lockstep.task(slab), lockstep.task(join)

    def declare(
        self, step: lockstep.Step, place: Place, state: Sequence[Any], *more: Any, outputs: int
    ) -> list[lockstep.Block]:
        """`state` is what `halo.send` returned."""
        name, atoms, (around, chart, slabs) = self._name, state[0], place
        borders = halo.declare(step, around, state[1:])
        if slabs == 1:
            last, given = self._whole.options(name=name, outputs=outputs), borders
        else:
            cut = self._cut.options(name=f"cut for {name}", outputs=3)
            *given, stack = cut(chart, atoms, borders, slabs)
            given += map(self._slab.options(name=f"slab of {name}"), stack.split(slabs))
            last = self._join.options(name=f"join for {name}", outputs=outputs)
        blocks: list[lockstep.Block] = last(chart, atoms, given, *more)
        return blocks


def load() -> None:
    _sort_into_layers.load()


def _cut(
    bounds: Reals, points: Reals, ghosts: Reals, cutoff: float, slabs: int
) -> tuple[Indices, Reals]:
    """Each point's place in slab order, and a stack of slabs with equal numbers of points.

    A slab is a row that says where its points and its ghosts end, then those, then padding.
    """
    sizes = bounds[1] - bounds[0]
    axis = int(sizes.argmax())
    low, per_layer = bounds[0, axis] - cutoff, _LAYERS / (sizes[axis] + 2 * cutoff)
    reach = int(cutoff * per_layer) + 2

    def layered(rows: Reals) -> tuple[Reals, Indices, Indices]:
        starts, places = np.zeros(_LAYERS + 1, np.int32), np.empty(len(rows), np.int32)
        out = np.empty_like(rows)
        _sort_into_layers(rows, axis, low, per_layer, starts, places, out)
        return out, starts, places

    (points, starts, places), (ghosts, ghost_starts, _) = layered(points), layered(ghosts)
    cuts = np.searchsorted(starts, np.arange(1, slabs) * len(points) // slabs).tolist()
    contents = []
    for begin, end in itertools.pairwise([0, *cuts, _LAYERS]):
        below, above = max(begin - reach, 0), min(end + reach, _LAYERS)
        runs = [(begin, end), (below, begin), (end, above)]
        contents.append([points[starts[a] : starts[b]] for a, b in runs])
        contents[-1].append(ghosts[ghost_starts[below] : ghost_starts[above]])
    counts = [sum(map(len, parts)) for parts in contents]
    stack = lockstep.empty((slabs, 1 + max(counts), points.shape[1]))
    for rows, parts, count in zip(stack, contents, counts, strict=True):
        rows[0], rows[1 + count :] = 0, 0
        rows[0, :2] = len(parts[0]), count
        np.concatenate(parts, out=rows[1 : 1 + count])
    return places, stack


@Kernel
def _sort_into_layers(
    rows: In2,
    axis: int,
    low: float,
    per_layer: float,
    starts: IndicesOut,
    places: IndicesOut,
    out: Out2,
) -> None:
    for i in range(len(rows)):
        places[i] = min(max(int((rows[i, axis] - low) * per_layer), 0), _LAYERS - 1)
        starts[unsigned(places[i])] += 1
    for layer in range(_LAYERS):
        starts[layer + 1] += starts[layer]
    for back in range(len(rows)):
        i = unsigned(len(rows) - 1 - back)
        starts[unsigned(places[i])] -= 1
        places[i] = place = starts[unsigned(places[i])]
        for column in range(POINT):
            out[unsigned(place), column] = rows[i, column]
        for column in range(POINT, rows.shape[1]):
            out[unsigned(place), column] = rows[i, column]
