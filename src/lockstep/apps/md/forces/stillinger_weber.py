"""The Stillinger-Weber potential for one element, as LAMMPS's `sw` with p = 4 and q = 0."""

from dataclasses import dataclass

import numpy as np

from lockstep import ProgramError
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.kernels.terms import Term
from lockstep.apps.md.forces.vectorised import lanes, stillinger_weber


@dataclass(frozen=True)
class StillingerWeber:
    """The defaults are silicon's, in reduced units."""

    epsilon: float = 1.0
    sigma: float = 1.0
    a: float = 1.8
    three_body: float = 21.0
    """The weight of the angles, usually called lambda."""
    gamma: float = 1.2
    cos_theta: float = -1 / 3
    A: float = 7.049556277
    B: float = 0.6022245584

    atom_s, pair_s = stillinger_weber.StillingerWeber.cost

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            if type(value) not in (int, float) or not np.isfinite(value):
                raise ProgramError(f"potential.{name} must be a number, not {value!r}")

    @property
    def cutoff(self) -> float:
        return self.a * self.sigma

    def term(self, points: Reals, rounder: float, has_floats: bool) -> Term:
        columns = np.array([*vars(self).values(), 4, 0], float).reshape(-1, 1, 1, 1)
        own = stillinger_weber.StillingerWeber(columns)
        return lanes.term(own, points, True, rounder, has_floats)
