"""Each atom's crystal structure, by adaptive common neighbour analysis.

Stukowski describes the method in Modelling Simul. Mater. Sci. Eng. 20, 045021 (2012). Two of an
atom's nearest neighbours are bonded if they are closer than a distance that follows from that
atom's own shell. Each neighbour then has a signature: how many neighbours it shares with the atom,
how many bonds join those, and the most of these bonds that hang together.

In diamond, the twelve second neighbours lie as the first ones do in fcc or hcp.
"""

import math

import numpy as np

import lockstep
from lockstep.apps.md import simd
from lockstep.apps.md.analysis.halo import Halo
from lockstep.apps.md.analysis.nearest import (
    SQUARED,
    Search,
    count_bits,
    prepare_search,
    rank_neighbours,
)
from lockstep.apps.md.kernel import Array, Kernel, inlined, signed, unsigned
from lockstep.apps.md.snapshot import Vector

NAMES = ("other", "fcc", "hcp", "bcc", "ico", "cubic_diamond", "hexagonal_diamond")
OTHER, FCC, HCP, BCC, ICO, CUBIC_DIAMOND, HEXAGONAL_DIAMOND = range(len(NAMES))
USUAL = (FCC, HCP, BCC, ICO, OTHER)

F = np.float32
_BOND = F((1 + math.sqrt(2)) / 2)  # Halfway from the first shell of fcc to the second.
_FIRST_TO_SECOND = F(2 / math.sqrt(3))  # In bcc.
_DIAMOND_GAP = F(0.8)  # Of the first four distances to the next four. It is 0.61 in diamond.


@lockstep.task(outputs=2)
def identify(positions: Array, halo: Halo, lengths: Vector, reach: float) -> tuple[Array, Array]:
    """Each atom's structure, and how many atoms have each. Neighbours lie within `reach`."""
    structures = np.empty(len(positions), np.int32)
    search = prepare_search(positions, halo, lengths, reach)
    _identify(search, np.zeros((4, simd.FLOATS), F), np.empty(simd.FLOATS, np.int64), structures)
    return structures, np.bincount(structures, minlength=len(NAMES))


@lockstep.task
def name_counts(counts: Array) -> dict[str, int]:
    diamonds = (CUBIC_DIAMOND, HEXAGONAL_DIAMOND)
    listed = USUAL + diamonds if counts.take(diamonds).any() else USUAL
    return {NAMES[each]: int(counts[each]) for each in listed}


@Kernel
def _identify(search: Search, second: Array, bonds: Array, structures: Array) -> None:
    nearest = search.nearest
    for point in range(len(search.points)):
        atom = search.cells.order[point]
        if atom >= search.owned:
            continue
        count, found = rank_neighbours(search, point), OTHER
        if count >= 12:
            found = _close_packed(nearest, bonds)
        if found == OTHER and count >= 14 and _is_bcc(nearest, bonds):
            found = BCC
        if found == OTHER and count >= 16 and _find_second(nearest, count, second):
            stacking = _close_packed(second, bonds)
            if stacking in (FCC, HCP):
                found = CUBIC_DIAMOND if stacking == FCC else HEXAGONAL_DIAMOND
        structures[atom] = found


@inlined
def _close_packed(shell: Array, bonds: Array) -> int:
    """Of the first twelve columns."""
    _find_bonds(shell, 12, _BOND * _sum_of_lengths(shell, 0, 12) / F(12), bonds)
    apart = joined = rings = 0  # The signatures 421, 422 and 555.
    for neighbour in range(12):
        common = bonds[neighbour]
        shared = count_bits(common)
        if shared < 4 or shared > 5:
            return OTHER
        ends, touched = _bonds_among(bonds, common)
        if shared == 4 and ends == 4:
            apart += touched == common
            joined += touched != common
        elif shared == 5 and ends == 10:  # Five bonds among five atoms always hang together.
            rings += 1
        else:
            return OTHER
    if apart == 12:
        return FCC
    if apart == 6 and joined == 6:
        return HCP
    return ICO if rings == 12 else OTHER


@inlined
def _is_bcc(shell: Array, bonds: Array) -> bool:
    edges = _FIRST_TO_SECOND * _sum_of_lengths(shell, 0, 8) + _sum_of_lengths(shell, 8, 14)
    _find_bonds(shell, 14, _BOND * edges / F(14), bonds)
    squares = 0  # The signature 444. The other eight must be 666.
    for neighbour in range(14):
        common = bonds[neighbour]
        shared = count_bits(common)
        if shared not in (4, 6):
            return False
        ends, touched = _bonds_among(bonds, common)
        if ends != 2 * shared or (shared == 6 and not _hang_together(bonds, touched)):
            return False
        squares += shared == 4
    return squares == 6


@inlined
def _find_second(nearest: Array, count: int, second: Array) -> bool:
    """The three atoms that are nearest to each of the first four, if those are twelve."""
    if _sum_of_lengths(nearest, 0, 4) > _DIAMOND_GAP * _sum_of_lengths(nearest, 4, 8):
        return False
    taken = signed(0)
    for first in range(4):
        own = signed(15)
        for place in range(3 * first, 3 * first + 3):
            best, least = signed(0), F(np.inf)
            for other in range(4, count):
                x = nearest[0, other] - nearest[0, first]
                y = nearest[1, other] - nearest[1, first]
                z = nearest[2, other] - nearest[2, first]
                squared = F(np.inf) if own >> other & 1 else x * x + y * y + z * z
                best, least = other if squared < least else best, min(squared, least)
            own |= 1 << best
            for row in range(4):
                second[row, place] = nearest[row, best]
        taken |= own
    return count_bits(taken) == 16


@inlined
def _sum_of_lengths(shell: Array, first: int, end: int) -> np.float32:
    total = F(0)
    for column in range(first, end):
        total += np.sqrt(shell[SQUARED, column])
    return total


@inlined
def _find_bonds(shell: Array, count: int, distance: np.float32, bonds: Array) -> None:
    """For each neighbour, a bit for each other one that is closer to it than `distance`."""
    xs, ys, zs = simd.load_at(shell, 0, 0), simd.load_at(shell, 1, 0), simd.load_at(shell, 2, 0)
    for each in range(count):
        x, y, z = xs - shell[0, each], ys - shell[1, each], zs - shell[2, each]
        near = simd.less_bits(x * x + y * y + z * z, distance * distance)
        bonds[each] = near & (1 << count) - 1 & ~(1 << each)


@inlined
def _bonds_among(bonds: Array, atoms: int) -> tuple[int, int]:
    """Twice their number, and the atoms that have any."""
    ends, touched, left = signed(0), signed(0), atoms
    while left:
        partners = bonds[unsigned(simd.lowest_bit(left))] & atoms
        ends, touched, left = ends + count_bits(partners), touched | partners, left & left - 1
    return ends, touched


@inlined
def _hang_together(bonds: Array, atoms: int) -> bool:
    reached, done = atoms & -atoms, signed(0)
    while reached != done:
        atom = simd.lowest_bit(reached & ~done)
        reached, done = reached | bonds[unsigned(atom)] & atoms, done | 1 << atom
    return reached == atoms
