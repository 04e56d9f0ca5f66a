"""What the readers of all formats give: a polynomial in sums over each atom's bonds.

A *variable* is the sum, over some neighbours, of a radial function times a real harmonic. The
polynomial gives a few *densities*, and the atom's energy is the sum of their *embeddings*.
Or it gives the inputs of a network.
"""

import enum
import itertools
from collections.abc import Sequence
from typing import NamedTuple, Protocol

from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.md.forces.learned.polynomials import Polynomial, Variable
from lockstep.apps.md.forces.vectorised import zbl

COULOMB = 14.399645351950543  # In eV Å, with more digits than LAMMPS's own `zbl` has.
EVERY = -1
"""In place of an element: the sum is over all neighbours."""


class Unsupported(Exception):
    """Names what a file or a command asks for, and no kernel has."""


class Family(enum.IntEnum):
    """Of radial functions. The terms of each obey `b[k + 1] = 2 t b[k] - b[k - 1]`."""

    CHEB_POW = 0
    CHEB_EXP_COS = 1
    CHEB_LINEAR = 2
    BESSEL = 3
    MOMENT = 4
    CHEB_SQUARE = 5


class Core(enum.IntEnum):
    """What takes the polynomial's place when atoms come closer than in its training."""

    DENSITY = 0
    """A repulsion, whose sum also switches the polynomial off."""
    DISTANCE = 1
    """The same, but each bond passes from one to the other at its inner cutoff."""
    ZBL = 2
    """The screened nuclear repulsion, to which an atom's shortest bond switches it."""
    ADDED_ZBL = 3
    """The screened nuclear repulsion beside the polynomial, up to the inner cutoff."""


class Shares(NamedTuple):
    """Of a bond's virial: in the stress of the atom whose energy it is, and in its neighbour's."""

    own: float = 0.5
    other: float = 0.5


HALVES = Shares()


class Bond(NamedTuple):
    family: Family
    terms: int
    cutoff: float
    parameter: float
    """The family's own: an exponent, a rate or a least distance."""
    fade: float = 0.0
    inner: float = 0.0
    inner_width: float = 0.0
    core_height: float = 0.0
    core_rate: float = 0.0
    screening: Sequence[float] = (*itertools.chain(*zip(zbl.SHARES, zbl.DECAYS, strict=True)),)
    """Of the nuclear repulsion: a share and a decay for each of four terms."""


class Network(NamedTuple):
    """Neuron n adds `outputs[n] * tanh(weights[n] @ inputs - biases[n])` to the energy."""

    weights: Reals
    biases: Reals
    outputs: Reals


class Element(NamedTuple):
    name: str
    constant: float
    embeddings: Sequence[tuple[float, float]] = ((1.0, 1.0),)
    """A factor and a power for each density."""
    is_shifted: bool = False
    """Which of two ways keeps the powers smooth at zero."""
    core_limit: float = 1e300
    core_width: float = 1.0
    network: Network | None = None
    inverse: Reals | None = None
    """Of an active set. It takes the polynomial's inputs, each times its embedding's slope."""


class Model(Protocol):
    @property
    def elements(self) -> Sequence[Element]: ...

    @property
    def core(self) -> Core: ...

    def bonds(self, centre: int, other: int) -> Sequence[Bond]:
        """One for each `Variable.basis`. A first of two is *inner*: it reaches no further."""

    def radial(self, centre: int, other: int, variable: Variable) -> Reals:
        """Its radial function, as weights on the bond's terms."""

    def polynomial(self, centre: int, present: set[int]) -> Polynomial:
        """Among neighbours of those elements only."""

    def plain_energy(self, centre: int, others: Array, arms: Reals) -> float:
        """Straight from the published equations, to check the kernel. `arms` lead to `others`."""
