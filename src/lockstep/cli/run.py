"""`lockstep run`, `lockstep analyse` and `lockstep demo`."""

import contextlib
import itertools
import os
import shlex
import signal
import sys
import threading
from importlib import resources
from pathlib import Path
from typing import Any

import click

from lockstep.cli import INTERRUPTED
from lockstep.cli.live import LiveLine, sum_up
from lockstep.cli.options import (
    changed_inputs_option,
    json_option,
    policy_option,
    print_json,
    steering_option,
    trace_option,
    virtual_option,
)
from lockstep.cli.readout import loading
from lockstep.cli.terminal import on_hang_up, tell
from lockstep.client.collect import Progress
from lockstep.client.packing import run_name
from lockstep.cluster.local.run import Options, past_parameters, run_local
from lockstep.errors import ProgramError
from lockstep.linux import syscalls
from lockstep.linux.cpus import usable_cpus
from lockstep.model import tracebacks
from lockstep.output import folder, steering
from lockstep.protocol.environment import OF_TASKS
from lockstep.protocol.policy import Policy
from lockstep.protocol.record import Phase
from lockstep.protocol.steering import Steering
from lockstep.words import count

_FULL_DEMO_CORES = 16
_FOLDER = click.Path(file_okay=False, path_type=Path)

_nodes_option = click.option("--nodes", type=int, help="Node processes.  [default: 2 or 4]")
_cores_option = click.option("--cores", type=int, help="Of each node.  [default: an equal share]")


def _parse_slow(_: click.Context, __: click.Parameter, given: tuple[str, ...]) -> dict[int, float]:
    try:
        pairs = (each.removeprefix("node-").split("=") for each in given)
        return {int(node): float(factor) for node, factor in pairs}
    except ValueError:
        raise click.BadParameter("write a node's number and a factor, as in 0=4") from None


@click.command()
@click.argument("file", type=click.Path(path_type=Path))
@_nodes_option
@_cores_option
@click.option("--out", type=_FOLDER, help="The output folder.  [default: out/ and FILE's name]")
@policy_option
@click.option("--data", type=_FOLDER, help="Where the nodes save.  [default: in the output folder]")
@click.option("--ledger", metavar="URL", help="A ledger to use in place of the cluster's own.")
@trace_option
@steering_option
@changed_inputs_option
@virtual_option
@click.option(
    "--slow",
    multiple=True,
    metavar="NODE=FACTOR",
    callback=_parse_slow,
    help="With virtual cores: slow a node down. May be repeated.",
)
@click.option("--inline", is_flag=True, help="Run in this one process, for a debugger.")
@json_option
def run(
    file: Path, out: Path | None, policy: str, inline: bool, as_json: bool, **options: Any
) -> None:
    """Run FILE, a .py program, a .toml run file or a LAMMPS script, on this machine.

    Ctrl-C stops the run, and the same command resumes it. It exits with 0 only when every step
    is in the output folder.
    """
    options["steering"] = steering.read(options["steering"])
    if inline:
        return _run_inline(file, out, options["steering"])
    chosen = Options(policy=Policy.parse(policy), **options)
    return _run(file, out or Path("out") / run_name(file), chosen, as_json)


@click.command()
@click.argument("past", type=click.Path(path_type=Path))
@click.argument("file", type=click.Path(path_type=Path))
@click.option("--out", type=_FOLDER, help="The output folder.  [default: out/FILE-again]")
@click.option("--replica", type=int, help="Which of a script's replicas.")
@_nodes_option
@_cores_option
@virtual_option
@json_option
def analyse(
    past: Path, file: Path, out: Path | None, replica: int | None, as_json: bool, **options: Any
) -> None:
    """Measure and render a run's past again, with the [analysis] table of FILE.

    PAST is an output folder with kept snapshots, or a quoted pattern of snapshots or dumps. Its
    run may be going on, and is not touched. The same command adds what has come since.
    """
    out = out or Path("out") / f"{run_name(file)}-again"
    _run(
        file, out, Options(parameters=past_parameters(past, file, out, replica), **options), as_json
    )


@click.command()
@_nodes_option
@_cores_option
@click.option("--out", type=_FOLDER, help="The output folder.  [default: a new one in out/]")
@policy_option
@virtual_option
def demo(out: Path | None, policy: str, **options: Any) -> None:
    """Condense a vapour and boil it again, and ray-trace and measure every snapshot.

    Cores move between the two programs as their costs are measured.
    """
    chosen = Options(policy=Policy.parse(policy), **options)
    usable = len(usable_cpus())
    shape = chosen.shape(usable)
    full = min(shape.nodes * shape.cores, usable) >= _FULL_DEMO_CORES
    out = out or _demo_folder()
    name = "demo.toml" if full else "demo-small.toml"
    with resources.as_file(resources.files("lockstep") / "apps" / "md" / name) as file:
        click.echo(
            f"A vapour condenses into droplets, and boils again. The run file is {file}", err=True
        )
        _run(file, out, chosen, as_json=False)
    click.echo(f"Look at {out / 'frames'} and {out / folder.TIMELINE}, or: lockstep movie {out}")


def _demo_folder() -> Path:
    """The first that holds no finished run, so that a demo that was stopped resumes."""
    names = itertools.chain(["demo"], (f"demo-{number}" for number in itertools.count(2)))
    paths = (Path("out") / name for name in names)
    return next(path for path in paths if folder.read_summary(path).get("phase") != Phase.FINISHED)


def _run(file: Path, out: Path, options: Options, as_json: bool) -> None:
    stop, under_way = threading.Event(), threading.Event()

    def interrupt(*_: object) -> None:
        impatient = stop.is_set() or not under_way.is_set()
        stop.set()
        if impatient:
            raise KeyboardInterrupt

    def observe(progress: Progress) -> None:
        if not under_way.is_set():
            under_way.set()
            waiting.close()
            tell(_opening(progress, out, options))
        live(progress)

    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, interrupt)
    on_hang_up(lambda: None if stop.is_set() else interrupt())
    with LiveLine() as live, contextlib.ExitStack() as waiting:
        waiting.enter_context(loading(file))
        summary = run_local(file, out, options, observe, live.print_above, stop)
    if as_json:
        print_json(summary)
    provenance = folder.read_provenance(out)
    if provenance and summary["steps"] < provenance.steps:
        done = count(summary["steps"], "step")
        tell(f"Stopped with {done} published. The same command resumes.")
        raise SystemExit(INTERRUPTED)
    if not as_json:
        click.echo(sum_up(summary))
        click.echo(f"The results are in {out}" if under_way.is_set() else f"{out} was complete.")


def _opening(progress: Progress, out: Path, options: Options) -> str:
    spec = progress.status.record.spec
    shape = options.shape(len(usable_cpus()), lambda: spec.partitions)
    cores = count(shape.cores, "virtual core" if shape.virtual else "core")
    if shape.node_cores[-1] != shape.cores:
        cores += f" and of {shape.last_cores}"
    return (
        f"{'Resuming' if progress.written else 'Running'} {spec.name} in {out} with policy "
        f"{spec.policy}, on {shape.nodes} local nodes of {cores} that stand in for machines.\n"
        f"To watch it in a browser: lockstep dashboard {shlex.quote(str(out))}"
    )


def _run_inline(file: Path, out: Path | None, changes: Steering) -> None:
    if not OF_TASKS.items() <= os.environ.items() and "--inline" in sys.orig_argv:
        # Hashes and threads must be as in a worker, and both are settled at the start.
        command = [sys.executable, *sys.orig_argv[1:]]
        os.execve(sys.executable, command, os.environ | OF_TASKS)
    click.echo(f"Loading {file}", err=True)
    from lockstep.client import inline  # It imports NumPy.

    syscalls.keep_freed_memory()  # As in a worker, so that a profile shows the same.
    try:
        for result in (
            inline.write_inline(file, out, changes) if out else inline.inline_results(file, changes)
        ):
            click.echo(result.line)
    except SystemExit as error:  # Its status would pass for the command's own.
        raise ProgramError(f"the program failed:\n{tracebacks.describe(error)}") from None
    except ProgramError as error:
        text = tracebacks.describe(error)  # Where it happened: a traceback, or a note on the task.
        if file.suffix.lower() == ".py" and ("Traceback" in text or hasattr(error, "__notes__")):
            raise ProgramError(f"the program failed:\n{text}") from None
        raise
