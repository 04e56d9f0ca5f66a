"""The tasks that evaluate a field at every atom, and use its values.

A light partition does this in one task. A dense one cuts itself into slabs, and each slab's task
gets nothing but its own points and those within the cutoff of them.
"""

import functools
import itertools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.md.forces import Field
from lockstep.apps.md.forces.eam import EmbeddedAtom
from lockstep.apps.md.halo import Halo, Place, bounds_in, joined
from lockstep.apps.md.kernel import In2, Indices, IndicesOut, Kernel, Out2, Reals, unsigned
from lockstep.apps.md.layout import EMBEDDED_POINT, POINT
from lockstep.apps.md.snapshot import System

_SLAB_S = 0.005
_SLABS_MAX = 64
_LAYERS = 1024

Use = Callable[..., Sequence[Any]]
"""Takes the chart, a copy of the atoms to change, their values, and the stage's other arguments."""


class FieldStage:
    def __init__(self, name: str, system: System, potential: Field, use: Use, tally: bool) -> None:
        self.halo = halo = Halo(labelled=len(system.masses) > 1)
        self._embed, columns = None, POINT
        if isinstance(potential, EmbeddedAtom):
            self._embed = _Round("embed", system, halo, POINT, potential.embed, self.embedded)
            halo, columns = halo._replace(extra=True), EMBEDDED_POINT
        field = functools.partial(potential.forces, tally=tally)
        self._forces = _Round(name, system, halo, columns, field, use, returns_atoms=not tally)

    def load(self) -> None:
        _sort_into_layers.load()

    def declare(
        self, step: lockstep.Step, place: Place, state: Sequence[Any], *more: Any, outputs: int
    ) -> list[lockstep.Block]:
        """`state` is what `Halo.send` returned."""
        (atoms, *messages), points = state, None
        if self._embed is not None:
            atoms, points, *messages = self._embed.declare(
                step, place, atoms, None, messages, outputs=len(state) + 1
            )
        return self._forces.declare(step, place, atoms, points, messages, *more, outputs=outputs)

    def embedded(self, chart: Reals, atoms: Reals, values: Reals) -> tuple[Reals, ...]:
        """No atom has moved, so the points stay in the order of the atoms."""
        points = lockstep.empty((len(atoms), EMBEDDED_POINT))
        points[:, :POINT], points[:, POINT:] = atoms[:, :POINT], values
        return atoms, *self.halo._replace(extra=True).send(chart, points)


class _Round:
    """Its `points` stand in for the atoms, where the field needs more than the atoms hold."""

    def __init__(
        self,
        name: str,
        system: System,
        halo: Halo,
        columns: int,
        field: Callable[[Reals, Reals], Reals],
        use: Use,
        returns_atoms: bool = True,
    ) -> None:
        def whole(chart: Reals, atoms: Reals, given: list[Any], *more: Any) -> Any:
            points, messages = given
            arrived, ghosts, _ = halo.receive(messages, columns)
            atoms = joined(atoms, arrived, returns_atoms)
            return use(chart, atoms, field(atoms if points is None else points, ghosts), *more)

        def cut(chart: Reals, atoms: Reals, points: Any, messages: Any, slabs: int) -> Any:
            arrived, ghosts, _ = halo.receive(messages, columns)
            if points is None:
                points = np.concatenate([each[:, :columns] for each in (atoms, arrived)])
            return arrived, *_cut(bounds_in(chart), points, ghosts, system.cutoff, slabs)

        def slab(rows: Reals) -> Reals:
            points, end = rows[0, 0, :2].astype(int) + 1
            return field(rows[0, 1:points], rows[0, points:end])

        def join(chart: Reals, atoms: Reals, given: list[Any], *more: Any) -> Any:
            arrived, places, *values = given
            ordered = np.concatenate(values).take(places, axis=0)
            return use(chart, joined(atoms, arrived, returns_atoms), ordered, *more)

        self._name = name
        self._whole, self._cut = lockstep.task(whole), lockstep.task(cut)
        self._slab, self._join = lockstep.task(slab), lockstep.task(join)

    def declare(
        self,
        step: lockstep.Step,
        place: Place,
        atoms: Any,
        points: Any,
        messages: Sequence[Any],
        *more: Any,
        outputs: int,
    ) -> list[lockstep.Block]:
        name, chart, messages = self._name, place.chart, place.exchange(step, messages)
        slabs = min(int(place.cost_s / _SLAB_S), _SLABS_MAX)
        if slabs <= 1:
            last, given = self._whole, [points, messages]
        else:
            cut = self._cut.options(name=f"cut for {name}", outputs=3)
            *given, stack = cut(chart, atoms, points, messages, slabs)
            given += map(self._slab.options(name=f"slab of {name}"), stack.split(slabs))
            last, name = self._join, f"join for {name}"
        return [*last.options(name=name, outputs=outputs)(chart, atoms, given, *more)]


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
