"""`lockstep sweep`."""

import signal
from pathlib import Path
from typing import Any

import click

from lockstep.cli.live import plain
from lockstep.cli.options import changed_inputs_option, parse_setting, virtual_option
from lockstep.cli.terminal import on_hang_up, tell
from lockstep.client.packing import run_name
from lockstep.cluster.local import sweep as sweeps
from lockstep.errors import LockstepError
from lockstep.output.sweep import TABLE
from lockstep.words import count, few


@click.command()
@click.argument("file", type=click.Path(path_type=Path))
@click.argument("settings", metavar="KEY=[VALUE,...]...", nargs=-1)
@click.option(
    "--out",
    type=click.Path(file_okay=False, path_type=Path),
    help="The sweep's folder.  [default: out/ and FILE's name, with -sweep]",
)
@click.option(
    "--cluster",
    type=click.Path(dir_okay=False, path_type=Path),
    help="The access file of a running cluster.  [default: run on this machine]",
)
@changed_inputs_option
@virtual_option
def sweep(
    file: Path, settings: tuple[str, ...], out: Path | None, virtual: bool, **choices: Any
) -> None:
    """Run FILE once for each combination of values, as in: thermostat.temperature=[1,2,3]

    A key is one of a run file, a variable of a LAMMPS script, or a lockstep.parameter of a
    program. The same command resumes what is unfinished, and further values add members.
    """
    if len(values := dict(map(parse_setting, settings))) < len(settings):
        raise click.UsageError("a key is given twice")
    out = out or Path("out") / f"{run_name(file)}-sweep"
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    on_hang_up(lambda: signal.raise_signal(signal.SIGTERM))
    members = sweeps.sweep(file, values, out=out, virtual_cores=virtual, ended=_show, **choices)
    click.echo(f"The results of all members are in {out / TABLE}")
    if failed := [each.out.name for each in members if each.error]:
        raise LockstepError(
            f"{count(len(failed), 'member')} of {len(members)} failed: {few(failed)}"
        )


def _show(member: sweeps.SweepMember) -> None:
    error = "\n  ".join(map(plain, member.error.splitlines()))
    tell(f"{member.out.name}: {error or 'finished'}")
