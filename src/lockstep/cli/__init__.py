"""The `lockstep` command. A subcommand's module loads only when that subcommand is used."""

import difflib
import errno
import importlib
import select
from typing import Any

import click
from click.shell_completion import CompletionItem

from lockstep.errors import LockstepError
from lockstep.output.file_errors import own_errors

# By section of the help: each command's module in this package, and its line.
_SECTIONS = {
    "On this machine": {
        "demo": ("run", "Run molecular dynamics with ray-traced analysis."),
        "run": ("run", "Run a program on a local cluster, or resume it."),
        "sweep": ("sweep", "Run a program once for each value of its parameters."),
    },
    "On a running cluster": {
        "submit": ("runs", "Queue a program, or go on from a checkpoint."),
        "list": ("runs", "List the runs."),
        "status": ("runs", "Show a run or the cluster, and what holds it back."),
        "dashboard": ("dashboard", "Serve a live web page of the cluster, or of a folder."),
        "link": ("dashboard", "Print a link that logs you in to a shared dashboard."),
        "logs": ("results", "Print what a run's tasks printed."),
        "fetch": ("runs", "Write a run's results to a folder."),
        "steer": ("steer", "Change a run's camera, colours or measurements as it runs."),
        "pause": ("runs", "Stop a run once the steps under way are published."),
        "resume": ("runs", "Queue a stopped run again."),
        "cancel": ("runs", "Stop a run at once, and keep what it saved."),
        "delete": ("runs", "Delete a run and its results from the cluster."),
        "checkpoint": ("runs", "Pause a run, and copy its state to a folder."),
    },
    "With results": {
        "verify": ("results", "Check an output folder for gaps, repeats and damage."),
        "movie": ("results", "Make a movie from an output folder's frames."),
        "export": ("export", "Write a kept snapshot as a LAMMPS data file or dump."),
        "render": ("render", "Draw a kept snapshot again, with other settings."),
        "analyse": ("run", "Measure and render a run's kept snapshots or dumps again."),
        "trace": ("results", "Export a run's tasks for Perfetto."),
        "costs": ("results", "Export a run's measured costs as a synthetic cost table."),
    },
    "For operators": {
        "cluster": ("cluster", "Start or stop a cluster."),
        "doctor": ("doctor", "Check this machine, and say how to mend what is wrong."),
        "install-etcd": ("doctor", "Get the etcd that a cluster of several hosts needs."),
        "drain": ("cluster", "Move all work off a node."),
        "user": ("users", "Give and revoke access, or cap a user's cores."),
        "usage": ("users", "Report each user's core-hours."),
        "node": ("serve", "Run one node."),
        "controller": ("serve", "Run one controller."),
        "etcd": ("serve", "Run one member of a cluster's etcd."),
        "ledger": ("serve", "Run the ledger of a cluster on one machine."),
    },
    "Other": {
        "completion": ("completion", "Print the script that completes commands in a shell."),
    },
}
_COMMANDS = {name: entry for section in _SECTIONS.values() for name, entry in section.items()}

INTERRUPTED = 130


class _Commands(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMANDS:
            return None
        module = importlib.import_module(f"{__name__}.{_COMMANDS[cmd_name][0]}")
        found = (each for each in vars(module).values() if isinstance(each, click.Command))
        return next(command for command in found if command.name == cmd_name)

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        unknown = args[0] not in _COMMANDS and not ctx.resilient_parsing
        if unknown and (close := difflib.get_close_matches(args[0], _COMMANDS, n=1)):
            ctx.fail(f"No such command {args[0]!r}. Did you mean {close[0]!r}?")
        return super().resolve_command(ctx, args)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        width = max(map(len, _COMMANDS))
        for title, section in _SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl([(name.ljust(width), section[name][1]) for name in section])

    def shell_complete(self, ctx: click.Context, incomplete: str) -> list[CompletionItem]:
        names = [name for name in _COMMANDS if name.startswith(incomplete)]
        options = click.Command.shell_complete(self, ctx, incomplete)
        return [CompletionItem(name, help=_COMMANDS[name][1]) for name in names] + options

    def invoke(self, ctx: click.Context) -> Any:
        try:
            with own_errors():
                return super().invoke(ctx)
        except LockstepError as error:
            if isinstance(error, OSError) and error.errno == errno.EPIPE and _reader_has_left():
                raise  # click ends quietly, as a pipe into `head` expects.
            raise click.ClickException(str(error)) from None
        except KeyboardInterrupt:
            ctx.exit(INTERRUPTED)


def _reader_has_left() -> bool:
    """Of stdout or stderr. A link to the cluster can break with the same error."""
    poll = select.poll()
    for descriptor in (1, 2):
        poll.register(descriptor, 0)
    return bool(poll.poll(0))


@click.group(cls=_Commands, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="lockstep")
def main() -> None:
    """Run a simulation and its live analysis on the same cores, and keep them in step."""
