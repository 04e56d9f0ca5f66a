"""The graph of one frame.

A partition traces its own atoms, in strips of rows. The frame is cut into bands, and each band
has its own compositing tree over the partitions that can appear in it. The root of a tree
compresses its band, so all that is left for the end of the step is to join some bytes. Those of a
large frame stay with the roots, and only the reader joins them.
"""

import contextlib
import copy
import dataclasses
import functools
import itertools
import math
import zlib
from typing import Any, NamedTuple

import msgspec
import numpy as np

import lockstep
from lockstep.apps.analysis.halo import Halo, rows_near
from lockstep.apps.analysis.render import fragments, legend, png, tracer
from lockstep.apps.analysis.render.bonds import Sticks
from lockstep.apps.analysis.render.camera import CORNERS, Camera, aim, drawn_box
from lockstep.apps.analysis.render.colours import parse_colour
from lockstep.apps.analysis.render.fragments import Band
from lockstep.apps.analysis.render.png import TRANSPARENT
from lockstep.apps.analysis.render.tracer import SQUARE, Look
from lockstep.apps.analysis.settings import TOUCHING, AnalysisSettings, Distances
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels import compiling
from lockstep.apps.kernels.kernel import Array

FAN_IN = 128
TASK_S = 0.05
STORED_FROM_PIXELS = 1 << 24
"""Some 10 MB. To store a smaller frame, every partition's wait for two disks would cost more."""
_GOLDEN = 0.6180339887
_BAND_PIXELS = 1 << 17
_ATOM_S, _PIXEL_S = 8e-8, 1.6e-7  # Typical costs. The graph must not depend on real timings.
_BLOCKER_S = 6e-11  # More for a pixel, for each atom that is near enough to shade it.
_STRAY = 0.25  # Of its length: how far atoms are drawn beyond a box that was not fitted to them.


class _Reach(NamedTuple):
    """How far from its cell a partition may draw."""

    radius: float
    stray: float  # More at an open face, as a share of the box's length.


class _Team(NamedTuple):
    """A band's root, and the partitions that can appear in it. Ranks count round from the root."""

    members: Array  # In order.
    first: int  # The root's place among them.

    @property
    def root(self) -> int:
        return self.member(0)

    def member(self, rank: int) -> int:
        return int(self.members[(self.first + rank) % len(self.members)])

    def rank_of(self, partition: int) -> int:
        return (int(self.members.searchsorted(partition)) - self.first) % len(self.members)


class _Teams(NamedTuple):
    of_band: list[_Team]
    rooted: dict[int, list[int]]  # By partition, the bands that it finishes.


class Renderer:
    def __init__(
        self, system: System, settings: AnalysisSettings, distances: Distances, name: str = ""
    ) -> None:
        self._name, self._is_placed = name, True
        self._legend_rows = legend.rows_for(settings.width, settings.height) * settings.legend
        settings = msgspec.structs.replace(settings, height=settings.height - self._legend_rows)
        self._system, self._settings = system, settings
        self._radii, self._drawn = tuple(distances.radii), distances.drawn
        self._outline = settings.outline
        self.camera = aim(system, settings, max(self._radii))
        colour = settings.background
        background = TRANSPARENT if colour == "transparent" else parse_colour("background", colour)
        girths = distances.bond_radius, distances.line_radius
        self.look = Look(settings.samples, distances.occlusion, background, settings.fog, *girths)
        self._band_rows = rows = max(_BAND_PIXELS // settings.width // SQUARE, 1) * SQUARE
        self.bands = [
            Band(top, min(top + rows, settings.height), settings.width, settings.samples)
            for top in range(0, settings.height, rows)
        ]

    def at(self, step: int, system: System, is_placed: bool = True) -> "Renderer":
        """With the camera of that step. It follows a box that stretches, but no atom that flees."""
        first, moved = self._system, copy.copy(self)
        origin, lengths = map(
            tuple, np.where(system.periodic, system.prism[:2], first.prism[:2]).tolist()
        )
        framed = dataclasses.replace(
            first, origin=origin, lengths=lengths, tilts=system.tilts, dimensions=system.dimensions
        )
        moved._is_placed = is_placed
        if self._settings.camera.moves or framed != first:
            moved.camera = aim(framed, self._settings, max(self._radii), step)
        return moved

    def declare(
        self,
        step: lockstep.AnalysisStep,
        system: System,
        atoms: list[Any],
        halo: Any,
        sticks: Any,
        caption: legend.Caption,
    ) -> Any:
        """`atoms` are blocks of positions, types and colours. Partition 0 gets the frame.

        `sticks` are those of the bonds and of the dislocations.
        """
        reach = _Reach(self._drawn, 0 if self._is_placed else _STRAY)
        areas = _screen_areas(self.camera, system, reach)
        tiles = self._declare_tiles(step, system, areas[step.partition], atoms, halo, sticks)
        box = drawn_box(system) if self._outline else None
        teams = _teams(self.camera, system, reach, self._band_rows, self._name)
        top, bottom = areas[step.partition, :, 1].tolist()
        crossed = range(top // self._band_rows, math.ceil(bottom / self._band_rows))
        rooted, merged = teams.rooted.get(step.partition, []), {}
        blank = [] if tiles or not crossed else [composite([], self.bands[0])]
        for number in sorted({*crossed, *rooted}):
            band, team = self.bands[number], teams.of_band[number]
            merged[number] = _composite(step, self._name, band, team, tiles.get(band, blank))
        finished = self._declare_finish(step, {self.bands[n]: merged[n] for n in rooted}, box)
        for number, done in zip(rooted, finished, strict=True):
            step.send(("finished", self._name, self.bands[number].top), done, 0)
        if step.partition:
            return None
        pairs = zip(self.bands, teams.of_band, strict=True)
        finished = [step.receive(("finished", self._name, b.top), team.root) for b, team in pairs]
        if rows := self._legend_rows:
            finished.append(draw_legend(caption, self.camera.width, rows, self.look.background))
        has_alpha = self.look.background == TRANSPARENT
        return join_bands(finished, self.camera.width, self.camera.height + rows, has_alpha)

    def cut(self, atoms: int, area: Array, crowd: float = 0) -> list[int]:
        """The rows at which to cut a partition's tile into tasks. A `crowd` may shade each atom."""
        (left, top), (right, bottom) = area.tolist()
        if top == bottom or not atoms:
            return []
        discs = atoms * math.pi * (max(self._radii) * self._scale + 0.5) ** 2
        pixels = min(discs, (right - left) * (bottom - top))
        cost_s = atoms * _ATOM_S + pixels * (_PIXEL_S + crowd * _BLOCKER_S)
        if (count := round(cost_s / TASK_S)) < 2:
            return [top, bottom]
        rows = math.ceil((bottom - top) / count)
        if not (bands := round(rows / self._band_rows)):
            return [*range(top, bottom, rows), bottom]
        rows = bands * self._band_rows  # A band's tile then needs no compositing here.
        return [top, *range(top - top % self._band_rows + rows, bottom, rows), bottom]

    def bands_of(self, top: int, bottom: int) -> tuple[list[Band], list[int]]:
        """The bands that a strip crosses, and the rows that divide it among them."""
        bands = [band for band in self.bands if band.top < bottom and band.bottom > top]
        return bands, [top, *(band.top for band in bands[1:]), bottom]

    @property
    def _scale(self) -> float:
        """Pixels for a unit of length, in the middle of the box."""
        camera = self.camera
        return camera.focal / ((camera.near + camera.far) / 2 if camera.perspective else 1)

    def _declare_tiles(
        self,
        step: lockstep.AnalysisStep,
        system: System,
        area: Array,
        atoms: list[Any],
        halo: Any,
        sticks: Any,
    ) -> dict[Band, list[Any]]:
        # To read the positions would spoil the graph for later steps.
        most, reach = step.rows_at_most(snapshot.POSITIONS), self.look.occlusion_distance
        if not self._is_placed:  # Its piece may be nothing like its cell.
            most = max(most, system.atoms // step.partitions, 1)
        sides = np.diff(system.bounds(step.partition), axis=0)[0, : system.dimensions]
        crowd = min(most * math.prod((1.5 * reach / sides).tolist()), system.atoms)
        cuts = self.cut(most, area, crowd)
        if not (strips := list(itertools.pairwise(cuts))):
            return {}
        # Strips that are thinner than the shadows share a scene, which then travels only once.
        share = int(2 * reach * self._scale * len(strips) / (cuts[-1] - cuts[0])) + 1
        stretches = list(itertools.pairwise([*cuts[:-1:share], cuts[-1]]))
        scenes = stage.options(outputs=len(stretches))(
            *atoms, halo, self._radii, self.camera, self.look, stretches, *sticks
        )
        tiles: dict[Band, list[Any]] = {}
        for at, (top, bottom) in enumerate(strips):
            scene = scenes[at // share]
            bands, rows = self.bands_of(top, bottom)
            parts = render.options(outputs=len(bands))(scene, self.camera, self.look, rows)
            for band, part in zip(bands, parts, strict=True):
                tiles.setdefault(band, []).append(part)
        return tiles

    def _declare_finish(
        self, step: lockstep.AnalysisStep, tiles: dict[Band, list[Any]], box: Prism | None
    ) -> Any:
        """A block for each of these bands. If the frame is stored, all partitions must call it."""
        calls = [(its, band, self.camera, self.look, box) for band, its in tiles.items()]
        if self.camera.width * self.camera.height < STORED_FROM_PIXELS:
            return [finish_band(*each) for each in calls]
        done = [finish_band.options(outputs=3)(*each) for each in calls]
        stored = step.store([chunk for chunk, *_ in done])
        return done and name_bands.options(outputs=len(done))(stored, [each[1:] for each in done])

    def warm_up(self, system: System, positions: Array, types: Array, halo: Halo) -> None:
        band = self.bands[0]
        rows = [band.top, band.bottom]
        [scene] = stage(positions, types, [0], halo, self._radii, self.camera, self.look, [rows])
        with contextlib.suppress(compiling.Taken):  # Without rows, it only lights.
            render(scene, self.camera, self.look, [0, 0])
        tiles = render(scene, self.camera, self.look, rows)
        box = drawn_box(system) if self._outline else None
        finish_band([fragments.merge(tiles, band)], band, self.camera, self.look, box)
        if self._legend_rows:
            draw_legend(legend.Caption("t", ""), self.camera.width, self._legend_rows, 0)


@functools.lru_cache(maxsize=4)
def _screen_areas(camera: Camera, system: System, reach: _Reach) -> Array:
    """For each partition, the pixels that its spheres can reach: [[left, top], [right, bottom]]."""
    cells = np.indices(system.grid.shape).reshape(3, -1, 1) + CORNERS.T[:, None].astype(int)
    prism, radius, edges = system.prism, reach.radius, [*map(system.edges, range(3))]
    for each, length, is_periodic in zip(edges, system.lengths, system.periodic, strict=True):
        each[[0, -1]] += np.array([-1, 1]) * (0 if is_periodic else reach.stray * length)
    corners = np.stack([edges[axis][cells[axis]] for axis in range(3)], axis=-1)
    corners = camera.transform(prism.tilted(corners + (2 * CORNERS - 1) * radius * prism.slants))
    corners[..., 2] = corners[..., 2].clip(radius)  # A box that grows may reach the eye.
    pixels = camera.project(corners)
    areas = np.stack([pixels.min(axis=1) - 1, pixels.max(axis=1) + 2], axis=1)
    areas = areas.clip(0, (camera.width, camera.height)).astype(int)
    areas[(areas[:, 0] == areas[:, 1]).any(axis=1)] = 0
    return areas


@functools.lru_cache(maxsize=4)
def _teams(camera: Camera, system: System, reach: _Reach, rows: int, view: str) -> _Teams:
    """Found once, so that unfolding a partition does not cost more when there are more of them."""
    tops, bottoms = _screen_areas(camera, system, reach)[:, :, 1].T
    teams, count = _Teams([], {}), math.ceil(camera.height / rows)
    for number in range(count):
        members = np.flatnonzero((tops < (number + 1) * rows) & (bottoms > number * rows))
        # Any run of partitions gets its share of any run of bands, wherever the atoms are.
        root = int((number + zlib.crc32(view.encode())) * _GOLDEN % 1 * system.grid.size)
        members = np.union1d(members, root)
        teams.rooted.setdefault(root, []).append(number)
        teams.of_band.append(_Team(members, int(members.searchsorted(root))))
    return teams


def _composite(
    step: lockstep.AnalysisStep, view: str, band: Band, team: _Team, tiles: list[Any]
) -> list[Any]:
    """Declares this partition's node of a band's tree. Returns the tiles that meet in it."""
    key, rank = ("band", view, band.top), team.rank_of(step.partition)
    children = range(len(team.members))[rank * FAN_IN + 1 : (rank + 1) * FAN_IN + 1]
    parent = team.member((rank - 1) // FAN_IN)
    if rank and not children and len(tiles) == 1:
        step.send(key, tiles[0], parent)
        return tiles
    tiles = tiles + [step.receive(key, team.member(child)) for child in children]
    if rank:
        step.send(key, composite(tiles, band), parent)
    return tiles


@lockstep.task
def stage(
    positions: Array,
    types: Array,
    colours: Array,
    halo: Halo,
    radii: tuple[float, ...],
    camera: Camera,
    look: Look,
    strips: list[tuple[int, int]],
    bonds: tuple[Sticks, Sticks] | None = None,
    lines: tuple[Sticks, Sticks] | None = None,
) -> list[Array]:
    """For each strip, the spheres that can show in it or shade those that do."""
    reach = 1.01 * max(look.occlusion_distance, TOUCHING * max(radii))
    inside = rows_near(halo, positions, math.inf if bonds or lines else reach)
    spheres = np.empty((len(positions) + len(inside), 5), np.float32)
    own, others = spheres[: len(positions)], spheres[len(positions) :]
    tracer.place(camera, positions, types, radii, own)
    tracer.place(camera, halo.positions.take(inside, axis=0), halo.types[inside], radii, others)
    own[:, tracer.COLOUR], others[:, tracer.COLOUR] = colours, tracer.UNDRAWN
    sticks = []
    for girth, both in ((look.bond_radius, bonds), (look.line_radius, lines)):
        if both:
            sticks.append(tracer.place_sticks(camera, girth, *both[0]))
            sticks.append(tracer.place_sticks(camera, girth, *both[1][:2], tracer.UNDRAWN))
    if sticks:
        spheres = np.concatenate([np.pad(spheres, [(0, 0), (0, tracer.STICK_COLUMNS)]), *sticks])
    if len(strips) == 1:
        return [spheres]

    y, z = spheres[:, tracer.Y].copy(), spheres[:, tracer.Z].copy()
    margin = 1.01 * (look.occlusion_distance + float(spheres[:, tracer.RADIUS].max(initial=0)))

    def below(row: int) -> Array:
        """How far each sphere lies under the plane of a row's rays."""
        slope = (row - camera.centre[1]) / camera.focal
        return (y - slope * z) / math.hypot(1, slope) if camera.perspective else y - slope

    return [
        spheres.compress((below(top) > -margin) & (below(bottom) < margin), axis=0)
        for top, bottom in strips
    ]


@lockstep.task
def render(spheres: Array, camera: Camera, look: Look, rows: list[int]) -> list[Array]:
    """A tile for each pair of consecutive rows."""
    return tracer.trace(spheres, camera, look, rows)


@lockstep.task
def composite(tiles: list[Array], band: Band) -> Array:
    filled = [tile for tile in tiles if len(tile)]
    if len(filled) > 1:
        return fragments.merge(filled, band)
    return filled[0] if filled else np.empty(0, np.uint32)


@lockstep.task
def finish_band(
    tiles: list[Array], band: Band, camera: Camera, look: Look, box: Prism | None
) -> png.Compressed:
    if box:
        is_light = legend.is_light(look.background)
        edges = fragments.outline(camera, box, band.samples, 0x505560 if is_light else 0x9095A0)
        first, last = np.searchsorted(edges[:, 0], np.multiply(band[:2], band.width))
        tiles = [*tiles, edges[first:last].ravel()]
    return png.compress(fragments.resolve(tiles, band, look.background))


@lockstep.task
def name_bands(chunks: list[lockstep.Stored], checks: list[list[int]]) -> list[png.Compressed]:
    return [png.Compressed(chunk, *its) for chunk, its in zip(chunks, checks, strict=True)]


@lockstep.task
def draw_legend(caption: legend.Caption, width: int, rows: int, background: int) -> png.Compressed:
    return png.compress(legend.draw(caption, width, rows, background))


@lockstep.task
def join_bands(
    bands: list[png.Compressed], width: int, height: int, has_alpha: bool = False
) -> lockstep.File:
    return lockstep.File(png.assemble(bands, width, height, has_alpha), ".png")
