"""What an engine knows of how its box and its image flags have come about. No snapshot shows it."""

from msgspec import Struct

from lockstep.apps.atoms.prism import Prism

Flips = tuple[int, int, int]
"""As in LAMMPS's `Domain::image_flip`, (m, n, p) turns the edges A, B, C into A, B + mA and
C + pB + nA. The periodic lattice stays the same."""

NO_FLIPS = (0, 0, 0)


class History(Struct, frozen=True):
    """It counts from any start, so only the difference between two has a meaning."""

    flips: Flips = NO_FLIPS
    reboxings: int = 0
    """Commands that have changed the periodic box, and have not taken all atoms along."""
    loose_changes: int = 0
    """Stretches of a run in which the box has changed, and the atoms were free to follow or not."""
    reimagings: int = 0
    """Commands after which the image flags no longer tell where an atom has been."""
    reboxed_by: str = ""  # The latest line.
    renumberings: int = 0
    """Commands after which an id may name another atom."""
    additions: int | None = None
    """Commands and steps that may have given a new atom a used id. None unless they are counted."""


def chained(first: Flips, then: Flips) -> Flips:
    return first[0] + then[0], first[1] + then[1] + then[2] * first[0], first[2] + then[2]


def undone(flips: Flips) -> Flips:
    m, n, p = flips
    return -m, p * m - n, -p


def flipped(box: Prism, flips: Flips) -> Prism:
    (m, n, p), (lx, ly, _), (xy, xz, yz) = flips, box.lengths, box.tilts
    return box._replace(tilts=(xy + m * lx, xz + n * lx + p * xy, yz + p * ly))
