"""The centrosymmetry parameter of Kelchner, Plimpton and Hamilton, as LAMMPS's `centro/atom`."""

import numpy as np

import lockstep
from lockstep.apps.analysis.halo import Halo
from lockstep.apps.analysis.measures.nearest import Search, prepare_search, rank_neighbours
from lockstep.apps.analysis.measures.pairs import gap_along
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.kernels.kernel import Array, Kernel, unsigned


@lockstep.task
def centrosymmetry_of(
    positions: Array, halo: Halo, prism: Prism, reach: float, neighbours: int
) -> Array:
    """NaN for an atom with too few neighbours within `reach`: it is far from symmetric."""
    values = np.empty(len(positions))
    search = prepare_search(positions, halo, prism, reach)
    _measure(search, np.empty((neighbours, 3)), np.empty(neighbours // 2), values)
    return values


@Kernel
def _measure(search: Search, shell: Array, least: Array, values: Array) -> None:
    """Adds up the smallest squared sums of two vectors in the shell, one for every two atoms."""
    last = len(least) - 1
    for point in range(len(search.points)):
        atom = search.cells.order[point]
        if atom >= search.owned:
            continue
        if rank_neighbours(search, point) < len(shell):
            values[atom] = np.nan
            continue
        for each in range(len(shell)):
            least[each // 2] = np.inf
            for axis in range(3):
                other = search.which[each]
                shell[each, axis] = gap_along(search.points, unsigned(point), other, axis)
        for one in range(len(shell)):
            for two in range(one):
                x, y = shell[one, 0] + shell[two, 0], shell[one, 1] + shell[two, 1]
                z = shell[one, 2] + shell[two, 2]
                squared = x * x + y * y + z * z
                if squared < least[last]:
                    for at in range(len(least)):
                        least[at], squared = min(least[at], squared), max(least[at], squared)
        total = 0.0
        for at in range(len(least)):
            total += least[at]
        values[atom] = total
