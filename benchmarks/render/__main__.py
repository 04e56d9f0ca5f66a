"""One core: a 1080p frame of 100,000 and 1,000,000 spheres, build included, beside Mitsuba.

    python -m benchmarks.render

Both get the same spheres, camera and four samples a pixel. Lockstep's time is for all the tasks
that make a PNG, with 16 occlusion and shadow rays for each lit point. Mitsuba (Embree, analytic
spheres, the faster of its scalar and LLVM variants) writes no file, and traces either camera rays
alone or one more ray to the sky. It is installed in build/mitsuba on first use. Its LLVM variant
aborts with LLVM 15: point DRJIT_LIBLLVM_PATH at a later libLLVM, such as 19.
"""

import io
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import numpy as np
from PIL import Image

from lockstep.apps.analysis import AnalysisSettings
from lockstep.apps.analysis.halo import Halo
from lockstep.apps.analysis.render import frame
from lockstep.apps.analysis.settings import CameraSettings, Distances
from tests.apps.analysis.scenes import droplets, liquid, system_of

HERE = Path(__file__).resolve().parent
SCENES = {
    "liquid-100k": (liquid, 50, {}),
    "liquid-1m": (liquid, 106, {}),
    "droplets-100k": (droplets, 170, {"count": 100}),
    "droplets-1m": (droplets, 260, {"count": 12}),
}
INTEGRATORS = ("camera rays", "one sky ray")
VARIANTS = ("scalar_rgb", "llvm_ad_rgb")
NO_HALO = Halo(np.empty((0, 3)), np.empty(0, np.int32), np.empty((0, 3), np.int8), np.empty(0))


def render(renderer: frame.Renderer, positions: np.ndarray) -> bytes:
    """The tasks of one partition's frame, one after the other."""
    camera, look = renderer.camera, renderer.look
    types, colours = np.ones(len(positions), np.int32), np.full(len(positions), 0x4F8FDB)
    area = np.array([[0, 0], [camera.width, camera.height]])
    strips = list(itertools.pairwise(renderer.cut(len(positions), area)))
    scenes = frame.stage(positions, types, colours, NO_HALO, (0.5,), camera, look, strips)
    tiles = {band: [] for band in renderer.bands}
    for scene, strip in zip(scenes, strips, strict=True):
        bands, rows = renderer.bands_of(*strip)
        for band, tile in zip(bands, frame.render(scene, camera, look, rows), strict=True):
            tiles[band].append(tile)
    done = [frame.finish_band(tiles[band], band, camera, look, None) for band in tiles]
    return frame.join_bands(done, camera.width, camera.height).data


def set_scene(name: str) -> tuple[frame.Renderer, np.ndarray]:
    make, length, options = SCENES[name]
    positions, system = make(length, **options), system_of(length)
    view = CameraSettings(zoom=0.9, look_at=(length / 2,) * 3)
    settings = AnalysisSettings(
        width=1920, height=1080, camera=view, background="black", legend=False
    )
    return frame.Renderer(system, settings, Distances(system, settings)), positions


def compare(name: str, python: Path, repeats: int, folder: Path) -> None:
    renderer, positions = set_scene(name)
    camera, scene, image = renderer.camera, folder / "scene.npz", folder / "image.npy"
    centres = camera.transform(positions).astype(np.float32)
    np.savez(scene, centres=centres, radius=0.5, size=camera[:2], focal=camera.focal, samples=4)
    render(renderer, positions[:100])

    times: dict[str, list[float]] = {}
    for _ in range(repeats):
        began = time.process_time()
        png = render(renderer, positions)
        times.setdefault("Lockstep", []).append(time.process_time() - began)
        ours = np.asarray(Image.open(io.BytesIO(png))).any(axis=-1)
        for integrator, variant in itertools.product(INTEGRATORS, VARIANTS):
            command = [python, HERE / "on_mitsuba.py", scene, image, variant, integrator]
            output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
            total_s = json.loads(output.splitlines()[-1])["total_s"]
            times.setdefault(f"Mitsuba {variant}, {integrator}", []).append(total_s)
            # Sample positions differ, so pixels on a silhouette may.
            if integrator == INTEGRATORS[0] and (np.load(image).any(axis=-1) != ours).mean() > 0.03:
                raise click.ClickException(f"the two renderers see different things in {name}")
    for who, runs in times.items():
        ratio = statistics.median(runs) / statistics.median(times["Lockstep"])
        print(
            f"{name} ({len(positions):,}) | {who} | median {statistics.median(runs):.2f} s | "
            f"worst {max(runs):.2f} s | {ratio:.1f}x",
            flush=True,
        )


@click.command(help=__doc__)
@click.argument("scenes", nargs=-1, type=click.Choice(list(SCENES)))
@click.option("--repeats", default=3, show_default=True)
@click.option("--environment", type=Path, default=HERE.parents[1] / "build" / "mitsuba")
def main(scenes: tuple[str, ...], repeats: int, environment: Path) -> None:
    python = environment / "bin" / "python"
    if not python.exists():
        subprocess.run([sys.executable, "-m", "venv", environment], check=True)
        subprocess.run(
            [python, "-m", "pip", "install", "-qr", HERE / "requirements.txt"], check=True
        )
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    with tempfile.TemporaryDirectory() as folder:
        for name in scenes or SCENES:
            compare(name, python, repeats, Path(folder))


if __name__ == "__main__":
    main()
