"""A many-body potential that is written in Python: the user's own, or a bundled one."""

import inspect
import math
from collections.abc import Mapping
from numbers import Real
from typing import Any

import numpy as np

from lockstep import ProgramError
from lockstep.apps.kernels.exact_numpy import exact_numpy
from lockstep.apps.kernels.terms import Term
from lockstep.apps.md.forces import Chunks, Cost, Region
from lockstep.apps.md.forces.atoms import Atoms, Forces
from lockstep.apps.md.forces.custom import find_function
from lockstep.apps.md.forces.many_body import ManyBody
from lockstep.apps.md.forces.stillinger_weber import StillingerWeber

BUNDLED = {"stillinger_weber": StillingerWeber}
_COST = Cost(1e-6, 1e-7)


class UserPotential(ManyBody):
    _has_floats = False

    def __init__(self, table: Mapping[str, Any]) -> None:
        parameters = dict(table)
        self.name = name = parameters.pop("name", None)
        if not isinstance(name, str) or not (name in BUNDLED or ":" in name):
            choices = " or ".join(f'"{each}"' for each in BUNDLED)
            raise ProgramError(f'potential.name must be {choices}, or look like "mine.py:Mine"')
        kind = BUNDLED.get(name) or find_function(name)
        try:
            inspect.signature(kind).bind(**parameters)
        except TypeError as error:
            raise ProgramError(f"the [potential] table does not suit {name}: {error}") from None
        with exact_numpy():
            self._potential: Any = kind(**parameters)
        if name not in BUNDLED and not callable(getattr(self._potential, "forces", None)):
            raise ProgramError(f"{name} needs a method forces(atoms)")
        self.cutoff = self._positive("cutoff", None)
        self.cost = Cost(*(self._positive(*each) for each in _COST._asdict().items()))
        if name in BUNDLED:
            own, self.chunks = self._potential, Chunks.NEIGHBOURS
            self.scale = abs(own.epsilon) / min(abs(own.sigma), 1) or 1.0, 1.0

    def mix_precision(self) -> bool:
        self._has_floats = self.name in BUNDLED
        return self._has_floats

    def terms(self, region: Region) -> list[Term]:
        if self.name in BUNDLED:
            return [self._potential.term(region.points, self.rounders[0], self._has_floats)]
        return super().terms(region)

    def load(self) -> None:
        if self.name in BUNDLED:
            self._potential.term(np.empty((0, 0)), 0.0, self._has_floats)

    def forces_on(self, atoms: Atoms) -> Forces:
        with exact_numpy():
            result = self._potential.forces(atoms)
        shapes = [np.shape(each) for each in result] if isinstance(result, tuple) else None
        if shapes not in [[(n,), atoms.positions.shape] for n in (atoms.owned, len(atoms.ids))]:
            raise ProgramError(
                f"{self.name} must return (energies, forces): an energy for each owned atom, and "
                "a force for each position, ghosts included"
            )
        return Forces(*result)

    def tally_stresses(self) -> None:
        raise ProgramError(
            f"{self.name} does not say which atom a term's virial belongs to, so there is no "
            "stress for each atom; lj, eam, force and pair_style have it"
        )

    def _positive(self, name: str, default: float | None) -> float:
        value = getattr(self._potential, name, default)
        if not isinstance(value, Real) or not 0 < float(value) < math.inf:
            raise ProgramError(f"{self.name} needs a positive number as {name}, not {value!r}")
        return float(value)
