"""Options that several commands share."""

from pathlib import Path

import click
import msgspec

_POLICIES = ("auto", "static:", "turns", "lend", "grants")

cluster_option = click.option(
    "--cluster",
    type=click.Path(dir_okay=False, path_type=Path),
    help="The access file.  [default: $LOCKSTEP_CLUSTER, or ~/.config/lockstep/access.pem]",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
policy_option = click.option(
    "--policy",
    default="auto",
    show_default=True,
    metavar="NAME",
    shell_complete=lambda ctx, param, typed: [name for name in _POLICIES if name.startswith(typed)],
    help="How the two programs share cores: auto, static:K, turns, lend or grants.",
)
changed_inputs_option = click.option(
    "--accept-changed-inputs",
    is_flag=True,
    help="Go on from the saved steps although an input file has changed.",
)
steering_option = click.option(
    "--steering",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Steer the run as this steering.json says.",
)
trace_option = click.option("--trace", is_flag=True, help="Record tasks for `lockstep trace`.")


def print_json(value: object) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(value)))
