"""A pair potential that the user writes as a function of NumPy arrays."""

import contextlib
import inspect
import runpy
from collections.abc import Callable
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import TENSOR
from lockstep.apps.kernels.exact_numpy import exact_numpy
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.forces import Cost, Points, Potential
from lockstep.apps.md.forces.pairwise import WIDTH
from lockstep.apps.md.timestep.layout import TALLY, TYPE


class CustomPair(Potential):
    """The function takes distances, and both types if it wants. It returns U and -dU/dr."""

    cost = Cost(1e-7, 6e-8)

    def __init__(self, function: Callable[..., Any], cutoff: float) -> None:
        self.cutoff, self._function = cutoff, function
        parameters = inspect.signature(function).parameters.values()
        required = sum(each.default is each.empty for each in parameters)
        if required not in (1, 3):
            raise lockstep.ProgramError("a force function takes (r) or (r, type_a, type_b)")
        self.is_typed = required == 3

    def rehearse(self, types: int) -> None:
        """Makes the function open the files that it reads on first use. Errors wait for the run."""
        for share in (0.3, 0.6, 0.99):
            pairs = np.array(np.triu_indices(types if self.is_typed else 1), np.int32) + 1
            with contextlib.suppress(Exception), np.errstate(all="ignore"):
                r = np.full(pairs.shape[1], share * self.cutoff)
                self._evaluate(r, [*pairs] if self.is_typed else [])

    def forces(self, points: Points, sums: Reals, tally: bool) -> Reals:
        table, size = points.rows.T.copy(), len(points.rows)
        i, j = points.firsts.astype(np.intp).repeat(WIDTH), points.others.astype(np.intp)
        apart = [axis[j] - axis[i] for axis in table[:3]]
        r = np.sqrt(apart[0] ** 2 + apart[1] ** 2 + apart[2] ** 2)
        near = np.flatnonzero(r < self.cutoff)
        i, j, r, apart = i[near], j[near], r[near], [each[near] for each in apart]
        kinds = table[TYPE].astype(np.int32) + 1
        # In sorted order, so that a pair gets the same answer from whichever side it is seen.
        types = [f(kinds[i], kinds[j]) for f in (np.minimum, np.maximum)] if self.is_typed else []
        energy, force = self._evaluate(r, types)
        push = force / r
        rows = [
            np.bincount(j, f, size) - np.bincount(i, f, size) for f in (push * d for d in apart)
        ]
        if tally:
            shared = [energy, force * r]
            if self.tally_width > TALLY:
                shared += [apart[a] * apart[b] * push for a, b in TENSOR.values()]
            rows += [
                (np.bincount(i, each, size) + np.bincount(j, each, size)) / 2 for each in shared
            ]
        return np.column_stack(rows).astype(float, copy=False)

    def _evaluate(self, r: Reals, types: list[Any]) -> tuple[Reals, Reals]:
        if len(r) == 0:
            return r, r
        r.flags.writeable = False
        with exact_numpy():
            result = self._function(r, *types)
        if not isinstance(result, tuple) or [np.shape(each) for each in result] != [r.shape] * 2:
            raise lockstep.ProgramError(
                "a force function must return (energy, force), each with one value per distance"
            )
        return result[0], result[1]


def find_function(reference: str) -> Callable[..., Any]:
    file, _, name = reference.rpartition(":")
    if not file:
        raise lockstep.ProgramError(f'force must look like "forces.py:morse", not {reference!r}')
    path = str(lockstep.input_file(file))
    with exact_numpy():
        function: Callable[..., Any] | None = runpy.run_path(path).get(name)
    if not callable(function):
        raise lockstep.ProgramError(f"{file} has no function {name!r}")
    return function
