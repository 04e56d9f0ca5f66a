"""A run's past, measured and drawn again, beside OVITO on the same cores.

    python -m benchmarks.render.past

Copper melts from a hot crystal. Both get its binary dumps, and give each frame's structures, g(r)
and clusters, with a shaded picture or without. Lockstep also reads the kept snapshots. Times are
those of whole commands, and OVITO also runs as one process for each core or four. Its
pictures need a Vulkan driver, such as Debian's mesa-vulkan-drivers.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import click

_LOCKSTEP = sys.executable, "-m", "lockstep"
_RUN = """app = "md"
steps = {frames}
timesteps_per_step = 10
keep_every = 1
type_names = ["Cu"]
units = "metal"
eam = "Cu_mishin1.eam.alloy"
lattice = {{ cells = {cells}, constant = 3.615 }}
initial_temperature = 3000
[analysis]
frame_every = 0
dump_every = 1
dump_format = "binary"
"""
_TABLE = """units = "metal"
type_names = ["Cu"]
[analysis]
frame_every = {draws:d}
width = 1024
height = 1024
colour = "structure"
structures = true
rdf_distance = 5.0
neighbour_distance = 3.1
msd = false
"""


def _timed(*commands: tuple[Any, ...], **environment: str) -> float:
    began = time.monotonic()
    quiet: Any = {"stdout": subprocess.DEVNULL, "env": os.environ | environment}
    children = [subprocess.Popen([*map(str, each)], **quiet) for each in commands]
    assert not any([each.wait() for each in children])  # noqa: C419 (it waits for all)
    return time.monotonic() - began


@click.group(help=__doc__, invoke_without_command=True)
@click.option("--cells", default=50, help="Along each side, with four atoms each.")
@click.option("--frames", default=64)
@click.option("--drawn", default=8, help="Of those frames, for the timing with pictures.")
@click.option("--rounds", default=3)
@click.pass_context
def main(context: click.Context, cells: int, frames: int, drawn: int, rounds: int) -> None:
    if context.invoked_subcommand:
        return
    cores = len(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        (folder / "run.toml").write_text(_RUN.format(cells=cells, frames=frames))
        _timed((*_LOCKSTEP, "run", folder / "run.toml", "--out", folder / "run"))
        for draws, count in [(False, frames)] * rounds + [(True, drawn)] * rounds:
            for series in ("snapshots/step-*", "files/dump-*"):
                for path in sorted(folder.glob(f"run/{series}"))[count:]:
                    path.unlink()
            (table := folder / "table.toml").write_text(_TABLE.format(draws=draws))
            dumps, times = folder / "run/files/dump-*.bin", {}
            for name, past in (("snapshots", folder / "run"), ("dumps", dumps)):
                shutil.rmtree(out := folder / "again", ignore_errors=True)
                times[name] = _timed((*_LOCKSTEP, "analyse", past, table, "--out", out))
            for threads in dict.fromkeys((cores, min(4, cores), 1)):
                if (shares := cores // threads) <= count:
                    peer = sys.executable, "-m", __spec__.name, "ovito", dumps, draws, shares
                    commands = ((*peer, share) for share in range(shares))
                    times[f"OVITO x{shares}"] = _timed(*commands, OVITO_THREAD_COUNT=str(threads))
            ours = json.loads((out / "results.jsonl").read_text().splitlines()[-1])
            theirs = json.loads((folder / f"run/ovito-{count - 1}.json").read_text())
            assert [ours["structures"]["fcc"], ours["clusters"]] == theirs, (ours, theirs)
            what = f"{count} frames {'drawn' if draws else 'measured'}"
            print(
                f"{what}:", ", ".join(f"{name} {s:.1f} s" for name, s in times.items()), flush=True
            )


@main.command(hidden=True)
@click.argument("dumps", type=Path)
@click.argument("draws", type=bool)
@click.argument("shares", type=int)
@click.argument("share", type=int)
def ovito(dumps: Path, draws: bool, shares: int, share: int) -> None:
    from ovito import io, modifiers, vis

    pipeline, out = io.import_file(str(dumps)), dumps.parents[1]
    pipeline.modifiers.append(modifiers.CommonNeighborAnalysisModifier())
    pipeline.modifiers.append(modifiers.CoordinationAnalysisModifier(cutoff=5, number_of_bins=100))
    pipeline.modifiers.append(modifiers.ClusterAnalysisModifier(cutoff=3.1))
    pipeline.add_to_scene()
    view = vis.Viewport(type=vis.Viewport.Type.Perspective, camera_dir=(2, 1, -1))
    for frame in range(share, pipeline.num_frames, shares):
        found = pipeline.compute(frame).attributes
        counts = found["CommonNeighborAnalysis.counts.FCC"], found["ClusterAnalysis.cluster_count"]
        (out / f"ovito-{frame}.json").write_text(json.dumps([*map(int, counts)]))
        if draws:
            view.zoom_all((1024, 1024))
            name, renderer = str(out / f"ovito-{frame}.png"), vis.TachyonRenderer()
            view.render_image(size=(1024, 1024), frame=frame, filename=name, renderer=renderer)


if __name__ == "__main__":
    main()
