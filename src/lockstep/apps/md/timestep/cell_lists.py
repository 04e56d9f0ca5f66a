"""Makes a chunk of each of a tile's `cells`, for the potentials that need those."""

import math

import numpy as np

from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels.kernel import Array, Indices, Reals
from lockstep.apps.md.forces import Potential, cells
from lockstep.apps.md.forces.neighbours import WIDTH
from lockstep.apps.md.timestep.chunks import BORDER, INTERIOR, LISTED
from lockstep.apps.md.timestep.division import CORNER, LENGTH, LOW, ORIGIN, PERIOD, SHAPE, bin_of
from lockstep.apps.md.timestep.pair_lists import Listing
from lockstep.apps.md.timestep.sorting import IDS

_CELL_S, _CELL_ATOMS = 0.002, (60, 600)
_FINER_MAX = 8  # Than if the atoms filled the box evenly.


def shape(potential: Potential, system: System) -> tuple[int, ...]:
    """It follows from the input alone, since the digits depend on it."""
    spacing, cutoff = UNITS[system.units].spacing, potential.cutoff
    even = system.atoms / math.prod(system.lengths)
    density = max(even, 1 / (spacing * spacing * spacing))  # Sparse atoms may be in clusters.
    atom_s = potential.cost.of(1, 2 * math.pi / 3 * cutoff * cutoff * cutoff * density)
    fewest, most = _CELL_ATOMS
    atoms = max(min(_CELL_S / atom_s, most), fewest, most * potential.works_on_ghosts)
    wanted, counts = system.atoms / atoms * min(density / even, _FINER_MAX), [1, 1, 1]
    while math.prod(counts) * math.sqrt(2) < wanted:  # Powers of two suit most clusters.
        axis = max(range(3), key=lambda axis: system.lengths[axis] / counts[axis])
        counts[axis] *= 2
    return (*counts,)


def frame_of(bins: Reals, counts: tuple[int, ...]) -> Reals:
    """As `cells.Grid` has it."""
    return np.array([bins[ORIGIN], bins[LENGTH], counts, bins[PERIOD] > 0])


def build(
    listing: Listing, counts: tuple[int, ...], places: Indices, starts: Indices, table: Reals
) -> None:
    """Lists a tile's cells."""
    bins, lists, worker = listing.bins, listing.lists, listing.worker
    frame, numbers = frame_of(bins, counts), np.zeros(1)
    for axis, count in enumerate(counts):
        middles = bins[ORIGIN, axis] + (np.arange(count) + 0.5) / count * bins[LENGTH, axis]
        owned = np.flatnonzero((bins[LOW, axis] <= middles) & (middles < bins[CORNER, axis]))
        numbers = np.add.outer(numbers * count, owned).ravel()
    queue, listed = lists.queues[worker], 0
    queue[LISTED : LISTED + INTERIOR + 1] = 0
    for cell in map(int, numbers if starts[-1] else ()):
        if not len(near := _rows_near(listing, starts, frame, cell)):
            continue
        if (end := listed - (-len(near) // WIDTH)) > lists.firsts.shape[1]:
            raise MemoryError("a core has too many atoms")
        lists.firsts[worker, listed:end] = cell
        others = lists.others[worker, listed * WIDTH : end * WIDTH]
        others[len(near) :] = listing.far
        others[: len(near)] = places[near[table[IDS, near].argsort(kind="stable")]]
        lists.chunks[worker, BORDER, queue[LISTED + BORDER]] = listed, end
        queue[LISTED + BORDER] += 1
        listed = end


def _rows_near(listing: Listing, starts: Indices, frame: Reals, cell: int) -> Array:
    spans = np.add(
        [cells.span(frame, cell, axis) for axis in range(3)], [-listing.reach, listing.reach]
    )
    x, y, z = ([bin_of(listing.bins, axis, end) for end in spans[axis]] for axis in range(3))
    deep, _, high = map(int, listing.bins[SHAPE])
    columns = np.add.outer(np.arange(y[0], y[1] + 1) * deep, np.arange(x[0], x[1] + 1)).ravel()
    firsts, ends = (starts[columns * high + each] for each in (z[0], z[1] + 1))
    counts = ends - firsts
    return np.asarray(np.arange(counts.sum()) + (ends - counts.cumsum()).repeat(counts))
