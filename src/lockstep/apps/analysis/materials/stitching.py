"""Joins the dislocation lines that tiles have found.

Two tiles place the same line slightly differently. If each kept just its own side of their face, a
line that runs along the face would count twice or not at all. So they keep an overlap, in short
segments, and a segment is dropped where an earlier tile has that stretch of the line.
"""

import itertools
from typing import NamedTuple

import numpy as np

from lockstep.apps.analysis.materials.rotations import dot, unit
from lockstep.apps.analysis.materials.tiles import Tiling
from lockstep.apps.kernels.kernel import Array

SEGMENT, OVERLAP, _APART = 0.4, 1.0, 2.0
"""In atomic spacings: the longest segment, a tile's overlap, and how far two tiles may disagree."""


class Line(NamedTuple):
    points: Array  # They go on through periodic faces.
    burgers: Array  # In the lattice's frame,
    in_box: Array  # and in the box's.
    tile: int
    is_cut: tuple[bool, bool]  # At its first and its last point.

    @property
    def length(self) -> float:
        steps = np.diff(self.points, axis=0)
        return float(np.sqrt(dot(steps, steps)).cumsum()[-1])

    def divided(self, longest: float) -> "Line":
        steps = np.diff(self.points, axis=0)
        counts = np.ceil(np.sqrt(dot(steps, steps)) / longest).astype(int)
        rows = np.repeat(np.arange(len(steps)), counts)
        shares = (np.arange(len(rows)) - (counts.cumsum() - counts)[rows]) / counts[rows]
        points = self.points[rows] + steps[rows] * shares[:, None]
        return self._replace(points=np.vstack([points, self.points[-1]]))

    def stretches(self, is_kept: Array) -> list["Line"]:
        """What is left of it, given a value for each segment."""
        runs = np.flatnonzero(np.diff(is_kept, prepend=False, append=False)).reshape(-1, 2)
        (head, tail), count = self.is_cut, len(is_kept)
        return [
            self._replace(points=self.points[a : b + 1], is_cut=(head or a > 0, tail or b < count))
            for a, b in runs.tolist()
        ]


def middles_of(points: Array) -> Array:
    return np.asarray((points[1:] + points[:-1]) / 2)


def cut_at_faces(line: Line, tiling: Tiling) -> Line:
    """With a point wherever it crosses a face of its tile."""
    points = line.points
    for (_, axis), face in np.ndenumerate(tiling.bounds(line.tile)):
        beyond = tiling.places(points)[:, axis] - face
        if len(rows := np.flatnonzero(beyond[1:] * beyond[:-1] < 0)):
            shares = (beyond[rows] / (beyond[rows] - beyond[rows + 1]))[:, None]
            crossings = points[rows] + shares * (points[rows + 1] - points[rows])
            points = np.insert(points, rows + 1, crossings, axis=0)
    return line._replace(points=points)


def is_within(tiling: Tiling, tile: int, points: Array, margin: float | Array) -> Array:
    (low, high), places, room = tiling.bounds(tile), tiling.places(points), margin / tiling.widths
    return np.asarray(((places >= low - room) & (places < high + room)).all(axis=1))


def stitch(pieces: list[Line], tiling: Tiling, spacing: float) -> list[Line]:
    """`pieces` are in the order of their tiles."""
    if not pieces:
        return []
    whole = tiling._replace(shape=(1, 1, 1), depth=_APART * spacing, closed=(False,) * 3)
    pieces = _without_doubles(pieces, tiling, whole, spacing)
    return _chained(pieces, whole._replace(depth=1.5 * whole.depth))


def _near_pairs(points: Array, whole: Tiling) -> tuple[Array, Array, Array]:
    """Both ways round and nearest first, with the vector from the one to the other."""
    from scipy.spatial import KDTree  # Slow to import, and often not needed.

    rows, _, images = whole.spread(points)
    found = KDTree(images[: len(points)]).sparse_distance_matrix(
        KDTree(images), whole.depth, output_type="ndarray"
    )
    one, other, gaps = found["i"], rows[found["j"]], images[found["j"]] - images[found["i"]]
    order = np.lexsort((other, one, dot(gaps, gaps)))
    return one[order], other[order], gaps[order]


def _agree(a: Array, b: Array) -> Array:
    """Whether two Burgers vectors are the same, but for the lattice's bending."""
    return np.asarray(dot(a - b, a - b) < 0.12 * dot(a, a))


def _without_doubles(
    pieces: list[Line], tiling: Tiling, whole: Tiling, spacing: float
) -> list[Line]:
    counts = np.array([len(each.points) - 1 for each in pieces])
    piece, ends = np.repeat(np.arange(len(pieces)), counts), counts.cumsum()
    middles = np.vstack([middles_of(each.points) for each in pieces])
    steps = np.vstack([np.diff(each.points, axis=0) for each in pieces])
    tiles, vectors = np.array([e.tile for e in pieces])[piece], np.array([e.in_box for e in pieces])
    firsts = tiles.searchsorted(np.arange(tiling.size + 1)).tolist()
    is_deep = [
        is_within(tiling, tile, middles[a:b], -(OVERLAP + _APART) * spacing)
        for tile, (a, b) in enumerate(itertools.pairwise(firsts))
    ]
    outer = np.flatnonzero(~np.concatenate(is_deep))
    early, late, gaps = _near_pairs(middles[outer], whole)
    early, late = outer[early], outer[late]
    ways = np.sign(dot(steps[early], steps[late]))[:, None]
    alike = _agree(vectors[piece[early]], ways * vectors[piece[late]])
    rows = np.flatnonzero(alike & (tiles[early] < tiles[late]))
    rows = rows[np.argsort(late[rows], kind="stable")]
    early, late, gaps = early[rows], late[rows], gaps[rows]
    along = dot(gaps, steps[early]) / dot(steps[early], steps[early])

    is_kept, piece = np.append(np.ones(len(piece), bool), False), np.append(piece, -1)
    for a, b in itertools.pairwise(late.searchsorted(firsts)):
        rows = a + np.flatnonzero(is_kept[early[a:b]])
        rows = rows[np.diff(late[rows], prepend=-1) > 0]  # Each one's nearest.
        onward = early[rows] + np.sign(along[rows]).astype(int)
        goes_on = is_kept[onward] & (piece[onward] == piece[early[rows]])
        is_kept[late[rows[goes_on | (np.abs(along[rows]) <= 1)]]] = False
    kept = zip(pieces, np.split(is_kept, ends), strict=False)
    return [stretch for each, mask in kept for stretch in each.stretches(mask)]


def _chained(pieces: list[Line], whole: Tiling) -> list[Line]:
    """Piece n has the ends 2n and 2n + 1. Two cut ends join if what leaves one enters the other."""
    tips = np.vstack([each.points[[0, -1]] for each in pieces])
    leaving = np.vstack([[-each.in_box, each.in_box] for each in pieces])
    cut = np.flatnonzero([each.is_cut for each in pieces])
    ones, others, gaps = _near_pairs(tips[cut], whole)
    ones, others = cut[ones], cut[others]
    fits = _agree(leaving[ones], -leaving[others])
    joints: dict[int, tuple[int, Array]] = {}
    for one, other, gap in zip(ones[fits].tolist(), others[fits].tolist(), gaps[fits], strict=True):
        if one not in joints and other not in joints:
            joints[one], joints[other] = (other, gap), (one, -gap)

    lines, seen = [], set()
    for first in sorted(range(len(tips)), key=joints.__contains__):  # Loops come last.
        end, at, parts = first, tips[first], []
        while end // 2 not in seen:
            seen.add(end // 2)
            points = pieces[end // 2].points[:: -1 if end % 2 else 1]
            parts.append(points + (at - points[0]))
            if end ^ 1 not in joints:
                break
            end, gap = joints[end ^ 1]
            at = parts[-1][-1] + gap
            _bend(parts[-1], gap)
        if parts:
            line, way = pieces[first // 2], -1 if first % 2 else 1
            points = _without_straights(np.vstack([parts[0], *(e[1:] for e in parts[1:])]))
            lines.append(Line(points, way * line.burgers, way * line.in_box, 0, (False, False)))
    return lines


def _bend(points: Array, gap: Array) -> None:
    """Moves the last point, and less and less those before. A step would add to the length."""
    count = min(len(points) - 1, round(3 * _APART / SEGMENT))
    points[-count:] += gap * (np.arange(1, count + 1) / count)[:, None]


def _without_straights(points: Array) -> Array:
    with np.errstate(invalid="ignore"):
        ways = unit(np.diff(points, axis=0))
    return np.asarray(points[~np.r_[False, dot(ways[1:], ways[:-1]) > 1 - 1e-10, False]])
