"""Potentials: pure functions of some atoms and the ghosts within one cutoff of them.

A `Field` gives the whole force on each of its atoms, so a pair across a border is computed on both
sides. A `ManyBody` computes each term of the energy once, and its forces on ghosts are sent home.
"""

from abc import ABC, abstractmethod
from typing import Any, NamedTuple, Protocol

from lockstep.apps.md.forces.atoms import Atoms, Sample
from lockstep.apps.md.kernel import Reals


class Cost(NamedTuple):
    """Typical core-seconds in one timestep. The graph must not depend on real timings."""

    atom_s: float
    pair_s: float

    def of(self, atoms: Any, pairs: Any) -> Any:
        return atoms * self.atom_s + pairs * self.pair_s


class Forces(NamedTuple):
    energies: Reals
    """Of the owned atoms, or of the ghosts too. Only tallies read them."""
    forces: Reals
    virial: float | None = None
    """The sum of r . f, which by default is taken from the forces."""


class Field(Protocol):
    cutoff: float
    cost: Cost

    def load(self) -> None:
        """Compiles its kernels."""

    def forces(self, points: Reals, ghosts: Reals, tally: bool) -> Reals:
        """A row for each point: `FORCE` columns, or `TALLY` columns when tallying."""


class ManyBody(ABC):
    name: str
    cutoff: float
    cost: Cost
    rounds = 0
    """How many times it needs `partial_sums` added up before it can give forces."""
    works_on_ghosts = False
    """Then small chunks, which have many ghosts for each atom, waste much."""

    @abstractmethod
    def forces(self, atoms: Atoms) -> Forces: ...

    def partial_sums(self, atoms: Atoms) -> Reals:
        """A row for each atom and ghost. The totals over all copies of an atom join its `sums`."""
        raise NotImplementedError

    def whole(self, sample: Sample) -> Forces | None:
        """The answer for an undivided periodic system, if it has a way of its own to find it."""
        return None

    def load(self) -> None:  # noqa: B027
        """Compiles its kernels."""


Potential = Field | ManyBody
