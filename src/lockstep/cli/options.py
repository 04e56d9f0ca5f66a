"""Options that several commands share."""

import tomllib
from pathlib import Path
from typing import Any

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
virtual_option = click.option(
    "--virtual-cores",
    "virtual",
    is_flag=True,
    help="For tests: let nodes declare more cores than the machine has.",
)


def parse_setting(text: str) -> tuple[str, Any]:
    """A value is TOML, or else a bare word."""
    key, equals, value = (part.strip() for part in text.partition("="))
    if not (key and equals and value):
        raise click.UsageError(f"write a setting as KEY=VALUE, not as {text!r}")
    try:
        return key, tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        if value[0] in "[{\"'":
            raise click.UsageError(f"the value of {key} is not valid TOML: {value}") from None
        return key, value


def print_json(value: object) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(value)))
