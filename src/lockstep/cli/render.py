"""`lockstep render`. The bundled program that kept a snapshot knows what its blocks mean."""

import codecs
import contextlib
import importlib
import json
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from lockstep import durable
from lockstep.cli.bundled import module_for
from lockstep.errors import LockstepError
from lockstep.model.settings import read_toml
from lockstep.output import doubts, linked_files
from lockstep.output.folder import HIDDEN
from lockstep.output.snapshots import read_snapshot

_SUFFIXES = {"frame": ".png", "dump": ".lammpstrj", "dislocation_lines": ".json"}


@click.command()
@click.argument("out", metavar="DIR", type=click.Path(exists=True, path_type=Path))
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option(
    "--step", type=int, help="One that the run kept, or a dump's frame.  [default: the last]"
)
@click.option(
    "--output",
    "-o",
    type=click.Path(file_okay=False, path_type=Path),
    default=Path(),
    help="The folder to write to.  [default: this one]",
)
def render(out: Path, file: Path, step: int | None, output: Path) -> None:
    """Make a kept snapshot's frames and dumps again, with the [analysis] table of FILE.

    Nothing is simulated. DIR is an output folder, a snapshot's own file, or a LAMMPS dump.
    """
    source, draw = _open(out.absolute(), step, read_toml(file))
    if _holds_results(output, source):
        raise LockstepError(f"{output} holds the run's own results: choose another folder")
    output.mkdir(parents=True, exist_ok=True)
    folder = file.parent.resolve()  # Where the paths and imports of the user's functions start.
    sys.path.insert(0, str(folder))
    with contextlib.chdir(folder):
        step, values = draw()
    for name, value in values.items():
        if isinstance(value, bytes):
            path = output / f"{name}-{step:06d}{_suffix(name, value)}"
            durable.replace_file(path, value)
            click.echo(f"Wrote {path}")
        elif name.rpartition(".")[2] != "step":
            click.echo(f"{name}: {json.dumps(value)}")
    doubts.require_none_in(source)


def _suffix(name: str, data: bytes) -> str:
    """A file of the user's own function has only its contents to tell its kind."""
    if data[8:].startswith(b"DUMP"):
        return ".bin"
    return _SUFFIXES.get(name.rpartition(".")[2], ".png" if data.startswith(b"\x89PNG") else ".bin")


def _open(
    path: Path, step: int | None, run_file: dict[str, Any]
) -> tuple[Path, Callable[[], tuple[int, dict[str, Any]]]]:
    """The file with the atoms, and a function that gives their step and its views."""
    if path.is_file():
        with path.open("rb") as file:
            start = file.read(64).removeprefix(codecs.BOM_UTF8)
        if start.lstrip().startswith(b"ITEM:") or start[8:].startswith(b"DUMP"):
            app = importlib.import_module("lockstep.apps.dump")
            return path, lambda: app.render(path, run_file, -1 if step is None else step)
    snapshot = read_snapshot(path, step, trusted=False)
    renderer = module_for(snapshot, "rendering")
    return snapshot.path, lambda: (snapshot.step, renderer.render(snapshot, run_file))


def _holds_results(place: Path, snapshot: Path) -> bool:
    """Whether any output folder keeps its frames or files there, perhaps through a link."""
    outs = [snapshot.absolute().parent.parent, place.absolute().parent, place.resolve().parent]
    outs += linked_files.owners(place)
    return any(
        (out / HIDDEN).is_dir() and (out / name).resolve() == place.resolve()
        for out in outs
        for name in ("frames", "files")
    )
