"""Frames against a brute-force tracer, and against the frame of one partition."""

import dataclasses
import io
import zlib
from collections import Counter

import numpy as np
import pytest
from numba.core import event
from PIL import Image

import lockstep
from lockstep.apps.analysis import AnalysisSettings
from lockstep.apps.analysis.render import far_blockers, frame, png, tracer
from lockstep.apps.analysis.render.camera import Camera, aim
from lockstep.apps.analysis.render.fragments import SAMPLE_OFFSETS
from lockstep.apps.analysis.settings import Distances
from lockstep.client.inline import inline_results
from lockstep.model import storing
from lockstep.protocol.result import Extent
from tests.apps.analysis.scenes import analyse, droplets, liquid, pixels_of, program_of, system_of

ALONG_AN_AXIS = {"azimuth": 0, "elevation": 0, "field_of_view": 0}
PLAIN = {"outline": False, "background": "black", "fog": 0, "colour": "type"}


@pytest.mark.parametrize(
    ("scene", "grid", "settings"),
    [
        (droplets, (4, 3, 5), {}),
        (liquid, (5, 5, 4), {"width": 900, "height": 500, "colour": "speed"}),
        (droplets, (2, 2, 2), {"colour": "cluster", "samples": 8, "occlusion_distance": 6}),
        (droplets, (1, 8, 1), {"colour": "cluster_size", "camera": {"field_of_view": 90}}),
        (liquid, (3, 3, 3), {"radius": [0.3, 1.6], "occlusion_distance": 1, "samples": 2}),
        (liquid, (3, 3, 3), {"camera": {"zoom": 6, "look_at": [22, 0, 9]}, "width": 333}),
        (droplets, (3, 3, 3), {"camera": ALONG_AN_AXIS, "samples": 1, "height": 7}),
    ],
)
def test_the_frame_equals_that_of_one_partition_and_one_task(scene, grid, settings, monkeypatch):
    positions = scene(22)
    monkeypatch.setattr(frame, "TASK_S", 1e9)
    whole = analyse(system_of(22, names=("1", "2")), positions, **settings)
    monkeypatch.setattr(frame, "TASK_S", 5e-4)
    monkeypatch.setattr(frame, "FAN_IN", 3)
    parts = analyse(system_of(22, grid, names=("1", "2")), positions, **settings)
    assert len(np.unique(pixels_of(whole))) > 20
    assert parts["frame"] == whole["frame"]


def test_a_moving_camera_shows_what_a_fixed_one_would_from_each_place():
    system, positions = system_of(22, (3, 2, 2)), droplets(22)
    path = {"azimuth": [[0, 10], [2, 50]], "elevation": [[1, 0], [2, 40]], "zoom": [[0, 1], [2, 3]]}
    moving = analyse(system, *[positions] * 4, camera=path, legend=False)
    places = [(10, 0, 1), (30, 0, 2), (50, 40, 3), (50, 40, 3)]
    for result, place in zip(moving, places, strict=True):
        fixed = analyse(system, positions, camera=dict(zip(path, place, strict=True)), legend=False)
        assert result["frame"] == fixed["frame"]


def test_the_camera_follows_a_periodic_box_but_not_an_open_one():
    system, settings = system_of(10), AnalysisSettings()
    renderer = frame.Renderer(system, settings, Distances(system, settings))
    taller = dataclasses.replace(system, lengths=(10.0, 10.0, 30.0))
    camera = renderer.at(0, taller).camera
    assert 0 < camera.project(camera.transform(np.array([5.0, 5, 30])))[1] < 480
    assert renderer.at(0, dataclasses.replace(taller, boundary="ppf")).camera == renderer.camera


@pytest.mark.parametrize("zoom", [[], [[2, 1], [2, 3]], [[0, 0]], [[-1, 1]], [1, 2]])
def test_a_wrong_schedule_for_the_camera_is_refused(zoom):
    with pytest.raises(lockstep.ProgramError, match="camera"):
        analyse(system_of(22), droplets(22), camera={"zoom": zoom})


def test_spheres_that_a_ray_meets_at_the_same_depth_do_not_depend_on_their_order():
    sites = np.indices((8, 8, 8)).reshape(3, -1).T + 0.5
    settings = {"camera": ALONG_AN_AXIS, "radius": 0.9, "samples": 1, "width": 101, "height": 101}
    frames = {
        analyse(system_of(8, grid), positions, colour="x", **settings)["frame"]
        for grid, positions in [((1, 1, 1), sites), ((1, 1, 1), sites[::-1]), ((2, 2, 2), sites)]
    }
    assert len(frames) == 1


@pytest.mark.parametrize("field_of_view", [0, 60])
@pytest.mark.parametrize("samples", [1, 4])
def test_each_sample_shows_the_sphere_that_brute_force_finds(field_of_view, samples):
    positions = np.random.default_rng(2).random((150, 3)) * 8
    radii = np.resize([0.3, 0.6, 0.9], 150)
    system = system_of(8, (2, 2, 2), names=("1", "2", "3"))
    table = PLAIN | {"width": 96, "height": 80, "samples": samples, "radius": [0.3, 0.6, 0.9]}
    table |= {"type_colours": ["red", "lime", "blue"], "camera": {"field_of_view": field_of_view}}
    image = pixels_of(analyse(system, positions, **table))

    camera = aim(system, lockstep.read_settings(table, AnalysisSettings), 0.9)
    screen = np.indices((80, 96))[::-1].transpose(1, 2, 0)[:, :, None] + SAMPLE_OFFSETS[samples]
    flat = (screen - camera.centre) / camera.focal @ np.array(camera.axes[:2])
    rays = camera.axes[2] + flat * camera.perspective
    rays /= np.linalg.norm(rays, axis=-1, keepdims=True)
    gaps = positions - (camera.eye + flat * (not camera.perspective))[..., None, :]
    along = (gaps * rays[..., None, :]).sum(axis=-1)
    inside = radii**2 - (gaps**2).sum(axis=-1) + along**2
    depth = np.where(inside > 0, along - np.sqrt(abs(inside)), np.inf)
    kinds = np.where(np.isinf(depth.min(axis=-1)), -1, depth.argmin(axis=-1) % 3)

    assert ((image.sum(axis=-1) > 0) != (kinds >= 0).any(axis=-1)).sum() <= 1
    pure = (kinds == kinds[..., :1]).all(axis=-1) & (kinds[..., 0] >= 0)
    assert pure.sum() > 1000
    assert (image.argmax(axis=-1) != kinds[..., 0])[pure].sum() <= 1


def test_an_atom_is_shaded_by_another_partition_but_not_by_a_periodic_image():
    system = system_of(10, (2, 1, 1))
    settings = PLAIN | {"camera": ALONG_AN_AXIS}
    for lit, blocker, is_shaded in [(5.55, 4.5, True), (0.55, 9.5, False)]:
        alone = pixels_of(analyse(system, np.array([[lit, 5, 5]]), **settings))
        both = pixels_of(analyse(system, np.array([[lit, 5, 5], [blocker, 5, 5]]), **settings))
        change = (both - alone)[alone.any(axis=-1)]
        assert change.max() == 0
        assert change.min() < -20 if is_shaded else change.min() == 0


def test_own_function_colours_atoms(tmp_path):
    (tmp_path / "paint.py").write_text(
        "def height(positions):\n return positions[:, 2]\ndef one(ids):\n return 1"
    )
    system, positions = system_of(12, (2, 2, 2)), liquid(12)
    own = analyse(system, positions, colour=f"{tmp_path}/paint.py:height", legend=False)
    assert own["frame"] == analyse(system, positions, colour="z", legend=False)["frame"]
    assert own["colour_range"] == [positions[:, 2].min(), positions[:, 2].max()]
    with pytest.raises(lockstep.ProgramError, match="one number for each"):
        analyse(system, positions, colour=f"{tmp_path}/paint.py:one")


@pytest.mark.parametrize("count", [0, 1])
@pytest.mark.parametrize(("length", "grid"), [(0.5, (1, 1, 1)), (1e5, (2, 1, 2))])
def test_defaults_suit_any_box(count, length, grid):
    result = analyse(system_of(length, grid), np.full((count, 3), length / 3))
    assert pixels_of(result).shape == (480, 640, 3)
    assert (result["clusters"], result["msd"]) == (count, 0)
    has_images = count * (length < 1)  # 92 of them lie within 1.5.
    assert (result["mean_coordination"], any(result["rdf"])) == (92 * has_images, has_images)


def test_more_atoms_make_more_tasks():
    system, settings = system_of(100), AnalysisSettings(width=1920, height=1080)
    renderer = frame.Renderer(system, settings, Distances(system, settings))
    area = np.array([[400, 20], [1500, 1060]])
    few, some, many = (len(renderer.cut(n, area)) - 1 for n in (100, 50_000, 1_000_000))
    assert 1 == few < some < many
    assert not any(row % renderer.bands[1].top for row in renderer.cut(50_000, area)[1:-1])


def test_a_run_compiles_nothing_after_warm_up():
    program = program_of(system_of(22, (4, 4, 4)), [droplets(22)] * 2, colour="cluster")
    program.warm_up()
    with event.install_recorder("numba:compiler_lock") as recorder:
        list(lockstep.run_inline(program))
    assert not recorder.buffer


def test_a_square_with_an_atom_for_each_ray_leaves_room_to_try_another_patch(monkeypatch):
    counts, trace_row = [], tracer._trace_row

    def counting(*given):
        counts.append(((ends := trace_row(*given))[0], len(given[-2])))
        return ends

    monkeypatch.setattr(tracer, "_trace_row", counting)
    spheres = np.array([[x + 0.5, y + 0.5, 5, 0.4, 0] for x, y in np.ndindex(32, 32)], np.float32)
    camera = Camera(32, 32, None, None, 1.0, False, (0, 0), 0.0, 10.0)
    tracer.trace(spheres, camera, tracer.Look(1, 1.0, 0, 0.0), [0, 32])
    [(patches, room)] = counts
    assert patches == 32 * 32 < room


def test_bands_join_into_a_valid_png():
    image = np.random.default_rng(0).integers(0, 256, (300, 211, 3), np.uint8)
    bands = [png.compress(rows) for rows in np.split(image, [1, 130, 131])]
    data = png.assemble(bands, 211, 300)
    assert (np.asarray(Image.open(io.BytesIO(data))) == image).all()
    Image.open(io.BytesIO(data)).verify()
    # Pillow does not check the stream's own checksum, but other readers do.
    stream = b"\x78\x01" + b"".join(band.chunk[8:-4] for band in bands) + data[-22:-16]
    assert len(zlib.decompress(stream)) == 300 * (1 + 211 * 3)


def test_a_transparent_frame_on_white_is_the_white_one():
    atoms = liquid(8)
    system = system_of(8, (2, 1, 1), len(atoms))
    table = {"width": 320, "height": 240, "samples": 4}
    white = pixels_of(analyse(system, atoms, **table))
    clear = pixels_of(analyse(system, atoms, background="transparent", **table))
    colours, cover = clear[..., :3], clear[..., 3:] / 255
    assert not cover[0, 0] and cover[110, 160] == 1 and 0 < cover[-18:].mean() < 0.5
    laid = np.sqrt(colours**2 * cover + 255**2 * (1 - cover))  # Samples add up as light does.
    assert np.abs(laid - white)[:-18].max() <= 1.5
    assert np.abs(colours * cover + 255 * (1 - cover) - white)[-18:].max() <= 1


def test_the_bands_of_a_large_frame_stay_with_partitions_all_over_the_box(monkeypatch):
    system, positions = system_of(22, (4, 4, 2)), droplets(22)
    table = {"width": 4100, "height": 1500, "samples": 1}
    whole = analyse(system, positions, **table)["frame"]
    monkeypatch.setattr(frame, "STORED_FROM_PIXELS", 1 << 22)
    monkeypatch.setattr(storing, "IN_RESULT_BYTES_MAX", 0)
    assert analyse(system, positions, **table)["frame"] == whole
    [result] = inline_results(program_of(system, [positions], **table))
    [parts] = result.joined.values()
    keepers = Counter(each.partition for each in parts if isinstance(each, Extent))
    assert not result.files and keepers.total() > 40
    assert len(keepers) >= 30 and max(keepers.values()) == 2


@pytest.mark.parametrize(
    ("scene", "settings"),
    [
        (liquid, {}),
        (lambda side: liquid(side, density=0.2), {"camera": {"field_of_view": 90}, "samples": 1}),
        (lambda side: droplets(side, count=3), {"radius": [0.1, 1.5], "occlusion_distance": 20}),
        (lambda side: liquid(side, density=0.5), {"radius": 2.4, "occlusion_distance": 4}),
        (lambda side: np.indices((11,) * 3).reshape(3, -1).T * 2.0, {"camera": ALONG_AN_AXIS}),
    ],
)
def test_sparing_rays_the_far_blockers_changes_no_pixel(scene, settings, monkeypatch):
    system, rooms, make_room = system_of(22, names=("1", "2")), [], far_blockers.make_room
    table = {"occlusion_distance": 12, "width": 400, "height": 300} | settings
    monkeypatch.setattr(
        far_blockers, "make_room", lambda n: rooms.append(make_room(n)) or rooms[-1]
    )
    frames = {}
    for near in (10**9, 128, 2):
        monkeypatch.setattr(far_blockers, "NEAR", near)
        frames[near] = analyse(system, scene(22), **table)["frame"]
        assert near == 128 or rooms[-1].shells.any() == (near == 2)
    assert frames[2] == frames[128] == frames[10**9]


def test_long_shadows_make_more_tasks_that_share_their_scene(monkeypatch):
    system, scenes, counts = system_of(22, atoms=9000), [], []
    nothing = np.empty(0, np.uint32)

    def trace(spheres, camera, look, cuts):
        scenes.append(spheres.tobytes())
        return [nothing] * (len(cuts) - 1)

    monkeypatch.setattr(tracer, "trace", trace)
    for distance in (1, 20):
        analyse(system, liquid(22), width=1000, height=1000, occlusion_distance=distance)
        counts.append((len(scenes) - 2, len({*scenes}) - 1))  # Without those of the warm-up.
        scenes.clear()
    (few, own), (many, shared) = counts
    assert many >= 2 * few and own == few > 1 == shared


def test_a_covered_pixel_travels_as_under_six_bytes(monkeypatch):
    tiles, trace = [], tracer.trace
    monkeypatch.setattr(tracer, "trace", lambda *given: tiles.append(trace(*given)) or tiles[-1])
    image = pixels_of(analyse(system_of(6), liquid(6), legend=False, **PLAIN))
    covered = image.any(axis=-1).sum()
    assert 4 * covered < sum(tile.nbytes for some in tiles[2:] for tile in some) < 6 * covered


def test_a_frame_of_many_tasks_is_declared_without_reading_the_atoms(monkeypatch):
    """So its graph can serve later steps."""
    read, value = [], lockstep.Block.value
    monkeypatch.setattr(
        lockstep.Block, "value", property(lambda b: read.append(b) or value.fget(b))
    )
    monkeypatch.setattr(frame, "TASK_S", 5e-4)
    assert analyse(system_of(22, (2, 1, 1)), droplets(22))["frame"] and not read


def test_a_scene_lacks_the_atoms_that_are_too_far_to_cast_shade(monkeypatch):
    system, positions, sizes, trace = system_of(22, (8, 1, 1)), liquid(22), [], tracer.trace
    monkeypatch.setattr(
        tracer, "trace", lambda *given: sizes.append(len(given[0])) or trace(*given)
    )
    analyse(system, positions, occlusion_distance=3, width=100, height=100)
    assert 3 / 8 < max(sizes) / len(positions) < 3.5 / 8  # Its halo has four whole cells.
