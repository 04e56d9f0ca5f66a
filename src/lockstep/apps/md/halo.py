"""Hands atoms and ghosts between partitions, with one block for each face of a domain.

A face's block is a flat array: a header, the points near the face sorted by zone, and every atom
that has left the domain. A zone is two bits per axis: near the low face, near the high face. A
neighbour across an edge or a corner takes one of the faces that meet there, and reads only the
zones that face it. So a point crosses the network about once, and a task has only six such outputs.
"""

import math
from collections.abc import Sequence
from typing import Annotated, NamedTuple

import numpy as np
from numba import types

import lockstep
from lockstep.apps.md.domains import Domains
from lockstep.apps.md.kernel import (
    In1,
    In2,
    IndicesOut,
    Kernel,
    Out1,
    Out2,
    Reals,
    load_all,
    unsigned,
)
from lockstep.apps.md.layout import ATOM, IMAGE, POINT, TYPE

WIDTH_MIN = 1.5
"""The least width of a cell, in cutoffs, along an axis that is divided."""
MOVE_MAX = 0.49
"""The longest move in one timestep, in cutoffs. Then only neighbours need to hear of an atom."""

FACES = 6
"""Numbered like the bits of a zone."""

_ZONES = 1 << FACES
_COLUMNS = _ZONES + 1  # After where each zone starts, and where the last one ends.
_SIZE = _COLUMNS + 1
_HEADER = _SIZE + 1
_ZONES_OF_FACE = np.arange(_ZONES) >> np.arange(FACES)[:, None] & 1
_HEARING = (1 + MOVE_MAX + WIDTH_MIN) / 2  # In cutoffs: an atom from further off cannot matter.

# The rows of a chart, after the domain's low and high corner. Then comes a row for each periodic
# image around the domain: its shift, which border it is, and which zone bits face the domain.
_ORIGIN, _END, _LENGTHS, _REACH, _HEARD, _IMAGES = 2, 3, 4, 5, 6, 7
_BORDER, _FACING = 3, 4

_Faces = Annotated[tuple[Reals, ...], types.UniTuple(Out1.__metadata__[0], FACES)]


class Surroundings(NamedTuple):
    readers: list[list[int]]
    """For each face, the other partitions that read it."""
    borders: list[tuple[int, int]]
    """The partitions and faces that it reads, starting with one face of each partition."""
    chart: Reals
    """All that a task needs to know of them."""


def surroundings(domains: Domains, partition: int) -> Surroundings:
    system, bounds = domains.system, domains.bounds(partition)
    axes = sorted(range(3), key=lambda axis: system.grid.shape[axis] == 1)
    readers: list[set[int]] = [set() for _ in range(FACES)]
    seen = []
    for other, laps, sides in domains.near(bounds, _HEARING * system.cutoff):
        if faces := [2 * axis + (sides[axis] < 0) for axis in axes if sides[axis]]:
            readers[faces[0] ^ 1].add(other)
            seen.append(((other, faces[0]), sum(1 << face for face in faces), laps))
    one_each = dict([(partition, 0), *(border for border, _, _ in seen)])
    borders = list(dict.fromkeys([*one_each.items(), *(border for border, _, _ in seen)]))

    chart = np.zeros((_IMAGES + len(seen), _FACING + 1))
    chart[:_ORIGIN, :3], chart[_LENGTHS, :3] = bounds, system.lengths
    chart[_ORIGIN, :3], chart[_END, :3] = system.origin, np.add(system.origin, system.lengths)
    chart[_REACH], chart[_HEARD] = system.cutoff * (1 + 1e-9), len(one_each)
    chart[_IMAGES:] = [[*laps, borders.index(border), bits] for border, bits, laps in seen]
    chart[_IMAGES:, :3] *= system.lengths
    return Surroundings([sorted(each - {partition}) for each in readers], borders, chart)


def declare(
    step: lockstep.Step, around: Surroundings, faces: Sequence[lockstep.Block]
) -> list[lockstep.Block]:
    """Gives out a domain's faces, and returns the borders for `receive`."""
    known = {(step.partition, face): block for face, block in enumerate(faces)}
    for face, block in enumerate(faces):
        if readers := around.readers[face]:
            sources = around.readers[face ^ 1]
            heard = step.exchange(block, to=readers, sources=sources)
            known |= {(source, face): each for source, each in zip(sources, heard, strict=True)}
    return [known[border] for border in around.borders]


def send(chart: Reals, atoms: Reals, columns: int) -> tuple[Reals, ...]:
    """The atoms that stay, then the faces, with that many columns. It reorders `atoms`."""
    zones, counts = np.empty(len(atoms), np.int32), np.zeros(_ZONES, np.int32)
    staying = _classify(atoms, chart, zones, counts)
    sizes = (_ZONES_OF_FACE @ counts).tolist()
    faces = tuple(np.empty(_HEADER + size * columns + atoms[staying:].size) for size in sizes)
    _pack(atoms, staying, zones, counts, columns, faces)
    return atoms[:staying], *faces


def receive(chart: Reals, borders: Sequence[Reals]) -> tuple[Reals, Reals]:
    """The atoms that have arrived in the domain, and its ghosts."""
    return _unpack(np.concatenate(borders), len(borders), chart)


def load() -> None:
    load_all(_classify, _pack, _unpack)


@Kernel
def _classify(atoms: Out2, chart: In2, zones: IndicesOut, counts: IndicesOut) -> int:
    """Moves the atoms that have left to the end, wrapped into the box, and counts the zones."""
    staying, i, reach = len(atoms), 0, chart[_REACH, 0]
    while i < staying:
        zone, inside = 0, True
        for axis in range(3):
            x, low, high = atoms[unsigned(i), axis], chart[0, axis], chart[1, axis]
            zone |= (int(x < low + reach) | int(x >= high - reach) << 1) << 2 * axis
            inside &= (low <= x) & (x < high)
        if inside:
            zones[unsigned(i)] = zone
            counts[unsigned(zone)] += 1
            i += 1
            continue
        for axis in range(3):
            x, origin, end = atoms[i, axis], chart[_ORIGIN, axis], chart[_END, axis]
            if not origin <= x < end:
                laps = math.floor((x - origin) / chart[_LENGTHS, axis])
                x -= laps * chart[_LENGTHS, axis]
                if x >= end:  # Rounding put it on the far face.
                    laps, x = laps + 1, origin
                atoms[i, axis] = max(x, origin)
                atoms[i, IMAGE + axis] += laps
        staying -= 1
        for column in range(ATOM):
            atoms[i, column], atoms[staying, column] = atoms[staying, column], atoms[i, column]
    return staying


@Kernel
def _pack(
    atoms: In2, staying: int, zones: IndicesOut, counts: IndicesOut, columns: int, faces: _Faces
) -> None:
    ends, end = np.empty(_ZONES, np.int32), 0
    for zone in range(_ZONES):
        ends[zone], end = end, end + counts[zone]
    order = np.empty(staying, np.int32)
    for i in range(staying):
        order[unsigned(ends[unsigned(zones[i])])] = i
        ends[unsigned(zones[i])] += 1
    for face in range(FACES):
        out, count = faces[face], 0
        for zone in range(_ZONES):
            out[zone] = count
            for place in range(ends[zone] - counts[zone] * (zone >> face & 1), ends[zone]):
                i, at = unsigned(order[unsigned(place)]), _HEADER + count * columns
                for column in range(POINT):
                    out[unsigned(at + column)] = atoms[i, column]
                for column in range(POINT, columns):
                    out[unsigned(at + column)] = atoms[i, column]
                count += 1
        out[_ZONES], out[_COLUMNS], out[_SIZE] = count, columns, len(out)
        at = _HEADER + count * columns
        for left in range(len(atoms) - staying):
            for column in range(ATOM):
                out[at + left * ATOM + column] = atoms[staying + left, column]


@Kernel
def _unpack(joined: In1, borders: int, chart: In2) -> tuple[Reals, Reals]:
    starts = np.zeros(borders + 1, np.int64)
    for index in range(borders):
        starts[index + 1] = starts[index] + int(joined[starts[index] + _SIZE])
    columns, reach, partitions = int(joined[_COLUMNS]), chart[_REACH, 0], int(chart[_HEARD, 0])
    room = loose = 0
    for index in range(partitions):
        border = joined[starts[index] : starts[index + 1]]
        loose += (len(border) - _HEADER - int(border[_ZONES]) * columns) // ATOM
    for image in range(_IMAGES, len(chart)):
        first, facing = starts[int(chart[image, _BORDER])], int(chart[image, _FACING])
        for zone in range(_ZONES):
            if zone & facing == facing:
                room += int(joined[first + zone + 1] - joined[first + zone])
    arrived = np.empty((loose, ATOM))
    ghosts = np.empty((room + loose * (len(chart) - _IMAGES + 1), columns))

    count = 0
    x0, y0, z0 = chart[0, 0] - reach, chart[0, 1] - reach, chart[0, 2] - reach
    x1, y1, z1 = chart[1, 0] + reach, chart[1, 1] + reach, chart[1, 2] + reach
    for image in range(_IMAGES, len(chart)):
        first, facing = starts[int(chart[image, _BORDER])], int(chart[image, _FACING])
        dx, dy, dz = chart[image, 0], chart[image, 1], chart[image, 2]
        for zone in range(_ZONES):
            if zone & facing != facing:
                continue
            for point in range(int(joined[first + zone]), int(joined[first + zone + 1])):
                at, row = first + _HEADER + point * columns, unsigned(count)
                ghosts[row, 0] = x = joined[unsigned(at)] + dx
                ghosts[row, 1] = y = joined[unsigned(at + 1)] + dy
                ghosts[row, 2] = z = joined[unsigned(at + 2)] + dz
                ghosts[row, TYPE] = joined[unsigned(at + TYPE)]
                for column in range(POINT, columns):
                    ghosts[row, column] = joined[unsigned(at + column)]
                # A neighbour's face may reach far beyond this domain.
                count += (x0 <= x) & (x <= x1) & (y0 <= y) & (y <= y1) & (z0 <= z) & (z <= z1)

    arrivals, laps = 0, np.empty((2, 3), np.int64)
    for index in range(partitions):
        border = joined[starts[index] : starts[index + 1]]
        for at in range(_HEADER + int(border[_ZONES]) * columns, len(border), ATOM):
            inside = True
            for axis in range(3):
                x, length = border[at + axis], chart[_LENGTHS, axis]
                inside &= chart[0, axis] <= x < chart[1, axis]
                laps[0, axis] = math.ceil((chart[0, axis] - reach - x) / length)
                laps[1, axis] = math.ceil((chart[1, axis] + reach - x) / length)
            if inside:
                for column in range(ATOM):
                    arrived[arrivals, column] = border[at + column]
                arrivals += 1
            for a in range(laps[0, 0], laps[1, 0]):
                for b in range(laps[0, 1], laps[1, 1]):
                    for c in range(laps[0, 2], laps[1, 2]):
                        if not (inside and a == b == c == 0):
                            for column in range(columns):
                                ghosts[count, column] = border[at + column]
                            ghosts[count, 0] += a * chart[_LENGTHS, 0]
                            ghosts[count, 1] += b * chart[_LENGTHS, 1]
                            ghosts[count, 2] += c * chart[_LENGTHS, 2]
                            count += 1
    return arrived[:arrivals], ghosts[:count]
