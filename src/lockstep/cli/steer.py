"""`lockstep steer`."""

from pathlib import Path
from typing import Any

import click

from lockstep.cli.completion import run_argument
from lockstep.cli.options import cluster_option, json_option, parse_setting, print_json
from lockstep.cli.runs import provenance_of
from lockstep.client import access
from lockstep.client.leader import Leader
from lockstep.client.remote import Run, connect
from lockstep.cluster.local.run import run_in
from lockstep.output.folder import read_access
from lockstep.output.ownership import cluster_of


@click.command()
@run_argument
@click.argument("settings", metavar="KEY=VALUE...", nargs=-1)
@click.option("--from-step", type=int, metavar="N", help="[default: the first that has not begun]")
@click.option("--reset", multiple=True, metavar="KEY", help="Go back to the program's own value.")
@click.option("--trust", is_flag=True, help="Load another user's program here, to check with it.")
@cluster_option
@json_option
def steer(
    run: str,
    settings: tuple[str, ...],
    reset: tuple[str, ...],
    cluster: Path | None,
    as_json: bool,
    **choices: Any,
) -> None:
    """Change the analysis of RUN, an id or an output folder, while it runs.

    The keys are those of [analysis], as in: camera.azimuth=90 colour=structure frame_every=5
    Any run also takes keep_every.
    """
    table: dict[str, Any] = {}
    for key, value in [*map(parse_setting, settings), *((key, None) for key in reset)]:
        _put(table, key, value)
    if (provenance := provenance_of(run)) is None:
        target = connect(cluster).run(run)
    elif cluster_of(Path(run)):
        target = run_in(Path(run))
    else:
        leader = Leader(access.find(cluster or read_access(Path(run))))
        target = Run(leader, provenance.run, Path(run))
    step = target.steer(table, **choices)
    if as_json:
        print_json({"id": target.id, "from_step": step, "settings": table})
    else:
        click.echo(f"{target.id} has the new settings from step {step} on.")


def _put(table: dict[str, Any], key: str, value: Any) -> None:
    *outer, last = key.split(".")
    for name in outer:
        if not isinstance(table := table.setdefault(name, {}), dict):
            break
    if not isinstance(table, dict) or last in table:
        raise click.UsageError(f"{key} is given twice")
    table[last] = value
