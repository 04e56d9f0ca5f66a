"""`lockstep export`. The bundled program that kept a snapshot knows what its blocks mean."""

from pathlib import Path

import click

from lockstep import durable
from lockstep.cli.bundled import module_for
from lockstep.errors import LockstepError
from lockstep.output import doubts, folder
from lockstep.output.snapshots import read_snapshot


@click.command()
@click.argument("out", metavar="DIR", type=click.Path(exists=True, path_type=Path))
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--step", type=int, help="One that the run kept.  [default: the last]")
def export(out: Path, file: Path, step: int | None) -> None:
    """Write a kept snapshot to FILE, with its velocities and masses.

    A name that ends in .data gives a LAMMPS data file, .dump a dump, and .restart a
    restart file. Add .gz to compress the first two. DIR is an output folder, or a
    snapshot's own file.
    """
    snapshot = read_snapshot(out, step, trusted=False)
    exporter = module_for(snapshot, "exporting", file.suffix.lower())
    if not file.parent.is_dir():
        raise LockstepError(f"the folder {file.parent} does not exist")
    durable.replace_file(file, exporter.export(snapshot, file.name))
    click.echo(f"Wrote step {snapshot.step} to {file}")
    if step is None and out.is_dir() and (last := folder.last_step(out)) > snapshot.step:
        click.echo(
            f"The results go on to step {last}, whose snapshot is not in {out} yet. "
            "It comes when the run ends or is stopped in good order.",
            err=True,
        )
    doubts.require_none_in(snapshot.path)
