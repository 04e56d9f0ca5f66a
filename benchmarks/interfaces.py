"""Whole jobs as a user waits for them, through the command line and through Python.

python -m benchmarks.interfaces                # With 4,000 and 500,000 atoms.
python -m benchmarks.interfaces --cells 8 --virtual-cores
"""

import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import click

import lockstep

_COMMAND = [sys.executable, "-m", "lockstep"]
_FILES = {
    "md.toml": """app = "md"; steps = 5; timesteps_per_step = 20
        lattice = { cells = CELLS, density = 0.9 }; initial_temperature = 1""",
    "in.tilted": """atom_style charge; lattice fcc 0.9
        region box prism 0 CELLS 0 CELLS 0 CELLS 1 0 0; create_box 2 box
        create_atoms 1 box basis 1 2 basis 2 2; mass * 1; set type 1 charge 0.2
        set type 2 charge -0.2; pair_style lj/cut/coul/long 2.5; pair_coeff * * 1 1
        kspace_style pppm 1e-3; velocity all create 1 1; fix 1 all nve
        dump 1 all custom 50 atoms.dump id type x y z; run 100""",
    "gang.toml": 'app = "lammps"; input = "in.tilted"; timesteps_per_step = 20',
    "dump.toml": 'app = "dump"; units = "lj"; input = "gang/whole/atoms.dump"',
}


def _seconds(call: Callable, *arguments, **options) -> float:
    began = time.monotonic()
    call(*arguments, **options)
    return time.monotonic() - began


def _process(folder: Path, *command: str) -> None:
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    if done.returncode:
        raise click.ClickException(done.stderr[-1500:])


def _measure(folder: Path, cells: int, virtual: bool) -> dict[str, list[float]]:
    """By job, the seconds of the command and of the call."""
    for name, text in _FILES.items():
        (folder / name).write_text(text.replace("CELLS", str(cells)).replace("; ", "\n") + "\n")

    def both(name: str, words: str, call: str) -> list[float]:
        command = [*_COMMAND, *words.split(), "--out", name, *["--virtual-cores"] * virtual]
        code = "import lockstep; " + call.replace("...", f"out='{name}-2', virtual_cores={virtual}")
        return [_seconds(_process, folder, *way) for way in (command, [sys.executable, "-c", code])]

    found = {
        name: both(name, f"run {name}.toml", f"[*lockstep.run('{name}.toml', ...)]")
        for name in ("md", "gang", "dump")
    }
    found["sweep of 4"] = both(
        "sweep",
        "sweep md.toml seed=[1,2,3,4]",
        "assert not any(m.error for m in lockstep.sweep('md.toml', {'seed': [1, 2, 3, 4]}, ...))",
    )
    found["export"] = [_seconds(_process, folder, *_COMMAND, "export", "gang", "end.data")]
    endless = (folder / "md.toml").read_text().replace("steps = 5\n", "steps = 100000\n")
    (folder / "endless.toml").write_text(endless)
    with lockstep.run(folder / "endless.toml", out=folder / "live", virtual_cores=virtual) as run:
        next(iter(run))
        found["steer"] = [
            _seconds(_process, folder, *_COMMAND, "steer", "live", "camera.azimuth=90"),
            _seconds(run.steer, {"camera": {"azimuth": 10}}),
        ]
    return found


@click.command()
@click.option("--cells", default=(10, 50), multiple=True, help="Of an fcc lattice, along an axis.")
@click.option("--virtual-cores", "virtual", is_flag=True)
def main(cells, virtual) -> None:
    for at, size in enumerate([min(cells), *cells]):  # The first round compiles the kernels.
        with tempfile.TemporaryDirectory(prefix="lockstep-interfaces-") as folder:
            found = _measure(Path(folder), size, virtual)
        if at:
            times = (f"{job} {' / '.join(f'{s:.1f}' for s in each)}" for job, each in found.items())
            click.echo(f"{4 * size**3:,} atoms, command / Python, in seconds: {'; '.join(times)}")


if __name__ == "__main__":
    main()
