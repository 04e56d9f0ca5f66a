"""Each atom's crystal structure, by adaptive common neighbour analysis.

Stukowski describes the method in Modelling Simul. Mater. Sci. Eng. 20, 045021 (2012). Two of an
atom's nearest neighbours are bonded if they are closer than a distance that follows from that
atom's own shell. Each neighbour then has a signature: how many neighbours it shares with the atom,
how many bonds join those, and the most of these bonds that hang together.

In diamond, the twelve second neighbours lie as the first ones do in fcc or hcp. They are the other
three of each nearest four of the atom's own nearest four, which partitions tell each other.
"""

import math
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.analysis.halo import Around, Halo
from lockstep.apps.analysis.measures.nearest import (
    SQUARED,
    Search,
    count_bits,
    prepare_search,
    rank_neighbours,
)
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import Array, Kernel, frozen, inlined, signed, unsigned

NAMES = ("other", "fcc", "hcp", "bcc", "ico", "cubic_diamond", "hexagonal_diamond")
OTHER, FCC, HCP, BCC, ICO, CUBIC_DIAMOND, HEXAGONAL_DIAMOND = range(len(NAMES))
USUAL = (FCC, HCP, BCC, ICO, OTHER)

F = np.float32
_BOND = F((1 + math.sqrt(2)) / 2)  # Halfway from the first shell of fcc to the second.
_BCC_BOND = F(1.207)  # OVITO rounds it so, which decides one shaken atom in 1,500.
_FIRST_TO_SECOND = F(2 / math.sqrt(3))  # In bcc.
_PLACES = np.arange(simd.FLOATS, dtype=F)
_UNSEEN, _FARTHER = -1, 1.4

Reaches = tuple[float, float]
"""How far all atoms look for their nearest, and how far one looks that has found too few."""


def declare(
    step: lockstep.AnalysisStep, around: Around, near: tuple[Any, ...], rows: Any, reaches: Reaches
) -> tuple[Any, Any]:
    """Each atom's structure, and how many atoms have each.

    `near` are the positions, the halo and the box. `rows` are those of the border.
    """
    structures, arms, ends, on_border = identify(*near, rows, reaches)
    structures, counts = add_diamond(structures, arms, ends, near[1], around.swap(step, on_border))
    return structures, counts


@lockstep.task(outputs=4)
def identify(
    positions: Array, halo: Halo, prism: Prism, rows: Array, reaches: Reaches
) -> tuple[Array, ...]:
    """All structures but diamond, and each atom's *arms*: the vectors to its nearest four.

    The atoms at their ends follow, counted on into the halo, and then the border's arms.
    """
    structures, count = np.full(len(positions), _UNSEEN, np.int32), len(positions)
    arms, ends = np.full((count, 4, 3), np.nan, F), np.zeros((count, 4), np.int32)
    reach, most = reaches
    while True:
        search = prepare_search(positions, halo, prism, min(reach, most))
        _identify(search, np.empty(simd.FLOATS, np.int64), reach >= most, structures, arms, ends)
        if structures.min(initial=OTHER) != _UNSEEN:
            break
        reach *= _FARTHER
    return structures, arms, ends, arms.take(rows, axis=0)


@lockstep.task(outputs=2)
def add_diamond(
    structures: Array, arms: Array, ends: Array, halo: Halo, borders: list[Array]
) -> tuple[Array, Array]:
    arms = np.concatenate([arms, np.concatenate(borders).take(halo.rows, axis=0)])
    structures, second = structures.copy(), np.zeros((4, simd.FLOATS), F)
    _add_diamond(arms, frozen(ends, np.int32), second, np.empty(simd.FLOATS, np.int64), structures)
    return structures, np.bincount(structures, minlength=len(NAMES))


@lockstep.task
def name_counts(counts: Array) -> dict[str, int]:
    diamonds = (CUBIC_DIAMOND, HEXAGONAL_DIAMOND)
    listed = USUAL + diamonds if counts.take(diamonds).any() else USUAL
    return {NAMES[each]: int(counts[each]) for each in listed}


@Kernel
def _identify(
    search: Search, bonds: Array, is_last: bool, structures: Array, arms: Array, ends: Array
) -> None:
    """Unless this search `is_last`, an atom with too few neighbours is left for a wider one."""
    nearest = search.nearest
    for point in range(len(search.points)):
        atom = search.cells.order[point]
        if atom >= search.owned or structures[atom] != _UNSEEN:
            continue
        count, found = rank_neighbours(search, point), OTHER
        if count < 14 and not is_last:
            continue
        if count >= 12:
            found = _close_packed(nearest, bonds)
        if found == OTHER and count >= 14 and _is_bcc(nearest, bonds):
            found = BCC
        structures[atom] = found
        for each in range(4 if count >= 4 else 0):
            ends[atom, each] = search.cells.order[search.which[each]]
            for axis in range(3):
                arms[atom, each, axis] = nearest[axis, each]


@Kernel
def _add_diamond(arms: Array, ends: Array, second: Array, bonds: Array, structures: Array) -> None:
    for atom in range(len(structures)):
        if structures[atom] == OTHER and _find_second(arms, ends, atom, second):
            stacking = _close_packed(second, bonds)
            if stacking in (FCC, HCP):
                structures[atom] = CUBIC_DIAMOND if stacking == FCC else HEXAGONAL_DIAMOND


@inlined
def _close_packed(shell: Array, bonds: Array) -> int:
    """Of the first twelve columns."""
    distance = _BOND * _sum_of_lengths(shell, 0, 12) / F(12)
    if not _find_bonds(shell, 12, distance, 1 << 4 | 1 << 5, bonds):
        return OTHER
    apart = joined = rings = 0  # The signatures 421, 422 and 555.
    for neighbour in range(12):
        common = bonds[neighbour]
        shared = count_bits(common)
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
    if not _find_bonds(shell, 14, _BCC_BOND * edges / F(14), 1 << 4 | 1 << 6, bonds):
        return False
    squares = 0  # The signature 444. The other eight must be 666.
    for neighbour in range(14):
        common = bonds[neighbour]
        shared = count_bits(common)
        ends, touched = _bonds_among(bonds, common)
        if ends != 2 * shared or (shared == 6 and not _hang_together(bonds, touched)):
            return False
        squares += shared == 4
    return squares == 6


@inlined
def _find_second(arms: Array, ends: Array, atom: int, second: Array) -> bool:
    """Each of the nearest four must have exactly one arm that leads back."""
    place = 0
    for first in range(4):
        for onward in range(4):
            square = F(0)
            for axis in range(3):
                gap = arms[atom, first, axis] + arms[ends[atom, first], onward, axis]
                second[axis, place], square = gap, square + gap * gap
            second[SQUARED, place] = square
            place += square != 0
        if place != 3 * (first + 1):
            return False
    return True


@inlined
def _apart(shell: Array, start: int, centre: int) -> Any:
    """The squared distances from one column to those from `start` on."""
    x = simd.load_at(shell, 0, start) - shell[0, centre]
    y = simd.load_at(shell, 1, start) - shell[1, centre]
    z = simd.load_at(shell, 2, start) - shell[2, centre]
    return x * x + y * y + z * z


@inlined
def _sum_of_lengths(shell: Array, first: int, end: int) -> np.float32:
    lengths, places = simd.sqrt(simd.load_at(shell, SQUARED, 0)), simd.load(_PLACES, 0)
    wanted = simd.where_less(F(first - 1), places, simd.where_less(places, F(end), lengths))
    total: np.float32 = simd.total(wanted)
    return total


@inlined
def _find_bonds(shell: Array, count: int, distance: np.float32, usual: int, bonds: Array) -> bool:
    """For each neighbour, a bit for each other one that is closer to it than `distance`.

    Tells whether `usual` has a bit for each neighbour's number of them.
    """
    counts = signed(0)
    for each in range(count):
        near = simd.less_bits(_apart(shell, 0, each), distance * distance)
        bonds[each] = near & (1 << count) - 1 & ~(1 << each)
        counts |= 1 << count_bits(bonds[each])
        if each == 3 and counts | usual != usual:  # Most atoms of a liquid end here.
            break
    return counts | usual == usual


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
