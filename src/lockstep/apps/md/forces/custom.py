"""A pair potential that the user writes as a function of NumPy arrays."""

import contextlib
import functools
import inspect
import math
import runpy
from collections.abc import Callable
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import TENSOR
from lockstep.apps.kernels.exact_numpy import exact_numpy
from lockstep.apps.kernels.kernel import (
    In1,
    In2,
    Indices,
    IndicesIn,
    Kernel,
    Out2,
    Reals,
    inlined,
    load_all,
    signed,
    unsigned,
)
from lockstep.apps.kernels.terms import Term, of_function
from lockstep.apps.md.forces import Cost, Pass, Potential, Region, loads
from lockstep.apps.md.forces.pairwise import WIDTH
from lockstep.apps.md.timestep.layout import ENERGY, FULL_TALLY, TALLY, TYPE, VIRIAL

_TENSOR = (*TENSOR.values(),)
_CORE = 0.3  # In cutoffs. Forces further in may be far beyond any that atoms feel.


class CustomPair(Potential):
    """The function takes distances, and both types if it wants. It returns U and -dU/dr."""

    cost = Cost(1e-7, 6e-8)
    chunk_atoms = 256

    def __init__(self, function: Callable[..., Any], cutoff: float) -> None:
        self.cutoff, self._function = cutoff, function
        parameters = inspect.signature(function).parameters.values()
        required = sum(each.default is each.empty for each in parameters)
        if required not in (1, 3):
            raise lockstep.ProgramError("a force function takes (r) or (r, type_a, type_b)")
        self.is_typed = required == 3

    def rehearse(self, types: int) -> None:
        """Finds its scale, and makes it open the files that it reads. Errors wait for the run."""
        depth = strongest = 0.0
        pairs = np.array(np.triu_indices(types if self.is_typed else 1), np.int32) + 1
        for share in np.linspace(0.01, 0.99, 50):
            with contextlib.suppress(Exception), np.errstate(all="ignore"):
                r = np.full(pairs.shape[1], share * self.cutoff)
                energies, forces = self._evaluate(r, [*pairs] if self.is_typed else [])
                depth = max(depth, -np.min(energies, where=forces >= 0, initial=0.0))
                if share > _CORE:
                    strongest = max(strongest, np.abs(forces).max())
        self.scale = math.ldexp(0.5, math.frexp(max(depth, 1.0))[1]), 1.0
        self.note_force(max(depth, strongest))

    def load(self) -> None:
        load_all(_within, _add)

    def passes(self, region: Region) -> list[Pass]:
        return []

    def terms(self, region: Region) -> list[Term]:
        return [of_function(functools.partial(self._add, region.points))]

    def _add(self, points: Reals, firsts: Indices, others: Indices, out: Reals) -> None:
        ends, types, r = _within(firsts, others, points, self.cutoff)
        found = self._evaluate(r, [*types[:, : len(r)]] if self.is_typed else [])
        energy, force = (np.ascontiguousarray(each, float) for each in found)
        _add(ends, points, r, energy, force, *self.rounders, out)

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


@inlined
def _apart(points: Reals, i: int, j: int) -> tuple[float, float, float]:
    return points[j, 0] - points[i, 0], points[j, 1] - points[i, 1], points[j, 2] - points[i, 2]


@Kernel
def _within(
    firsts: IndicesIn, others: IndicesIn, points: In2, cutoff: float
) -> tuple[Indices, Indices, Reals]:
    """Each pair's two ends, its types and its length."""
    ends, types = np.empty(2 * len(others), np.int32), np.empty((2, len(others)), np.int32)
    r, count = np.empty(len(others)), 0
    for at in range(len(others)):
        i, j = unsigned(firsts[at // WIDTH]), unsigned(others[at])
        (x, y, z), a, b = _apart(points, i, j), points[i, TYPE], points[j, TYPE]
        ends[unsigned(2 * count)], ends[unsigned(2 * count + 1)] = i, j
        # In sorted order, so that a pair gets the same answer from whichever side it is seen.
        types[0, unsigned(count)], types[1, unsigned(count)] = min(a, b) + 1, max(a, b) + 1
        r[unsigned(count)] = length = np.sqrt(x * x + y * y + z * z)
        count += length < cutoff
    return ends, types, r[:count]


@inlined
def _share(out: Reals, i: int, j: int, column: int, value: float, rounder: float) -> None:
    half = 0.5 * value + rounder - rounder
    out[i, column] += half
    out[j, column] += half


@Kernel
def _add(
    ends: IndicesIn,
    points: In2,
    r: In1,
    energy: In1,
    force: In1,
    force_rounder: float,
    energy_rounder: float,
    out: Out2,
) -> None:
    last = unsigned(out.shape[1] - 1)
    for pair in range(len(r)):
        i, j = unsigned(ends[2 * pair]), unsigned(ends[2 * pair + 1])
        apart, push = _apart(points, i, j), force[pair] / r[pair]
        for axis in range(3):
            part = apart[axis] * push + force_rounder - force_rounder
            out[i, axis] -= part
            out[j, axis] += part
        longest = max(abs(apart[0]), abs(apart[1]), abs(apart[2]))
        load = loads.of_term(longest * abs(push), force_rounder)
        if out.shape[1] >= TALLY:
            size = 0.5 * max(abs(energy[pair]), abs(force[pair] * r[pair]))
            load = max(load, loads.of_term(size, energy_rounder))
            _share(out, i, j, signed(ENERGY), energy[pair], energy_rounder)
            _share(out, i, j, signed(VIRIAL), force[pair] * r[pair], energy_rounder)
        out[i, last] += load
        out[j, last] += load
        for at in range(len(_TENSOR) * (out.shape[1] >= FULL_TALLY)):
            a, b = _TENSOR[at]
            _share(out, i, j, TALLY + at, apart[a] * apart[b] * push, energy_rounder)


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
