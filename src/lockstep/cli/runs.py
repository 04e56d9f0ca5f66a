"""The commands that act on runs on a running cluster."""

from contextlib import suppress
from pathlib import Path
from typing import Any

import click

from lockstep.cli import views
from lockstep.cli.completion import complete_run, run_argument
from lockstep.cli.live import LiveLine, plain, sum_up
from lockstep.cli.options import (
    changed_inputs_option,
    cluster_option,
    json_option,
    policy_option,
    print_json,
    steering_option,
    trace_option,
)
from lockstep.cli.readout import loading
from lockstep.client import access, rewind
from lockstep.client.checkpoint import Checkpoint
from lockstep.client.collect import require_finished
from lockstep.client.leader import Leader, find_run
from lockstep.client.remote import Run, connect
from lockstep.cluster import daemon
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.cluster.slurm import job_lock
from lockstep.errors import LockstepError
from lockstep.output import doubts, losses, ownership, steering
from lockstep.output.folder import (
    INLINE_RUN,
    Provenance,
    failure_of,
    last_step,
    read_access,
    read_provenance,
    what_it_lacks,
)
from lockstep.protocol.client import RunStatus
from lockstep.protocol.record import Phase
from lockstep.words import count

_FILE = click.Path(path_type=Path)
_FOLDER = click.Path(file_okay=False, path_type=Path)


@click.command()
@click.argument("file", type=_FILE, required=False)
@click.option("--from", "checkpoint", type=_FOLDER, help="Go on from the newest checkpoint in it.")
@click.option("--out", type=_FOLDER, help="Stay, and follow the results into this folder.")
@click.option("--name", help="[default: FILE's name]")
@policy_option
@click.option("--nodes-min", type=int, default=1, help="Wait for this many nodes.")
@click.option("--nodes-max", type=int, default=0, help="Use no more nodes than this.")
@trace_option
@steering_option
@changed_inputs_option
@cluster_option
@json_option
def submit(
    file: Path | None, out: Path | None, cluster: Path | None, as_json: bool, **choices: Any
) -> None:
    """Queue FILE, a .py program, a .toml run file or a LAMMPS script, and print the run's id.

    The run needs no client. With --from, FILE may be left out: the checkpoint has the program.
    """
    origin = Checkpoint.find(choices["checkpoint"]) if out and choices["checkpoint"] else None
    if out and origin:
        _catch_up(out, origin, cluster)
        choices["steering"] = choices["steering"] or _later_steering(out, origin)
    if out:  # A refusal must leave no run behind.
        wanted = steering.read(choices["steering"])
        rewind.check(out, origin, wanted or (origin.head.spec.steering if origin else ()))
    if origin:
        choices["checkpoint"] = origin.path
    with loading(file):
        run = connect(cluster).submit(file, **choices)
    if out and origin and (moved := rewind.rewind(out, origin)):
        click.echo(moved, err=True)
    if out and origin and (lack := what_it_lacks(out)):
        click.echo(f"The run goes on, although {lack}.", err=True)
    if as_json and not out:
        print_json(views.run_fields(run.status()))
    else:
        click.echo(run.id, err=as_json)
    if out:
        _fetch(run, out, follow=True, as_json=as_json)


@click.command("list")
@click.option("--user", help="Only this user's.")
@cluster_option
@json_option
def list_runs(user: str | None, cluster: Path | None, as_json: bool) -> None:
    """List the runs, oldest first."""
    runs = [each for each in connect(cluster).status().runs if user in (None, each.record.user)]
    if as_json:
        print_json([views.run_fields(each) for each in runs])
    else:
        click.echo(views.runs_table(runs))


@click.command()
@click.argument("run", required=False, shell_complete=complete_run)
@cluster_option
@json_option
def status(run: str | None, cluster: Path | None, as_json: bool) -> None:
    """Say how far RUN, an id or an output folder, is and why it is not faster.

    Without RUN, show the whole cluster.
    """
    if run is not None:
        provenance, out = provenance_of(run), Path(run)
        if provenance and provenance.run == INLINE_RUN:
            return _show_at_rest(out, provenance, as_json, "unfinished")  # It may still be running.
        if provenance and (state := ownership.cluster_of(out)):
            if daemon.holder(state) is None:
                return _show_at_rest(out, provenance, as_json)
            cluster = state / ACCESS_FILE
        elif provenance:
            if cluster is None and job_lock.has_ended(out):
                return _show_at_rest(out, provenance, as_json)
            cluster = cluster or read_access(out)
        return _show(connect(cluster).run(provenance.run if provenance else run).status(), as_json)
    found = connect(cluster).status()
    if as_json:
        return print_json(views.cluster_fields(found))
    return click.echo(views.cluster_text(found))


def provenance_of(run: str) -> Provenance | None:
    """`None` if the argument RUN is an id, and not an output folder."""
    provenance = read_provenance(Path(run))
    if provenance is None and "/" in run:
        raise LockstepError(f"{run} is not an output folder")
    return provenance


@click.command()
@run_argument
@click.argument("folder", type=_FOLDER, required=False)
@click.option("--out", type=_FOLDER, help="The same as FOLDER.")
@click.option("--follow", "-f", is_flag=True, help="Go on until the run stops.")
@click.option("--from-step", "start", type=int, metavar="N", help="Begin a new FOLDER at step N.")
@click.option("--allow-gaps", is_flag=True, help="Go past results that only silent nodes may have.")
@cluster_option
@json_option
def fetch(
    run: str,
    folder: Path | None,
    out: Path | None,
    follow: bool,
    cluster: Path | None,
    as_json: bool,
    **choices: Any,
) -> None:
    """Write RUN's results to FOLDER (by default out/RUN), or add those that it lacks."""
    if folder and out and folder.resolve() != out.resolve():
        raise click.UsageError(f"name one folder, not both {folder} and {out}")
    out = folder or out or Path("out") / run
    _fetch(connect(cluster).run(run), out, follow, as_json, **choices)


@click.command()
@run_argument
@cluster_option
@json_option
def pause(run: str, cluster: Path | None, as_json: bool) -> None:
    """Stop RUN once the steps under way are published, and wait for that."""
    _show(connect(cluster).run(run).pause(), as_json)


@click.command()
@run_argument
@click.argument("file", type=_FILE, required=False)
@click.option("--policy", metavar="NAME", help="Change the policy.")
@changed_inputs_option
@cluster_option
@json_option
def resume(
    run: str, file: Path | None, cluster: Path | None, as_json: bool, **choices: Any
) -> None:
    """Queue a stopped RUN again. FILE is a corrected program, or one with more steps."""
    _show(connect(cluster).run(run).resume(file, **choices), as_json)


@click.command()
@run_argument
@cluster_option
@json_option
def cancel(run: str, cluster: Path | None, as_json: bool) -> None:
    """Stop RUN at once. What it saved is kept, so it can be resumed."""
    _show(connect(cluster).run(run).cancel(), as_json)


@click.command()
@run_argument
@cluster_option
@json_option
def delete(run: str, cluster: Path | None, as_json: bool) -> None:
    """Delete RUN's results and snapshots from the cluster. Output folders are not touched."""
    connect(cluster).run(run).delete()
    if as_json:
        print_json({"id": run, "phase": Phase.DELETED})
    else:
        click.echo(f"{run} is deleted.")


@click.command()
@run_argument
@click.argument("folder", type=_FOLDER)
@click.option("--out", type=_FOLDER, help="The run's output folder.  [default: FOLDER/results]")
@click.option("--no-pause", is_flag=True, help="Copy its last saved step while it goes on.")
@cluster_option
@json_option
def checkpoint(
    run: str, folder: Path, out: Path | None, no_pause: bool, cluster: Path | None, as_json: bool
) -> None:
    """Pause RUN, fetch its results, and write its state to a new folder within FOLDER.

    `lockstep submit --from FOLDER` goes on from there, on any cluster.
    """
    path = connect(cluster).run(run).checkpoint(folder, out, pause=not no_pause)
    step = Checkpoint.find(path).head.origin.step
    if as_json:
        print_json({"id": run, "step": step, "path": str(path)})
    else:
        click.echo(f"Wrote step {step} to {path}")
    doubts.require_none(out or folder / "results", step)


def _catch_up(out: Path, origin: Checkpoint, cluster: Path | None) -> None:
    """A cluster writes its checkpoints whether or not anybody has fetched the results so far.

    The folder's run may also have been steered since its last fetch.
    """
    if not (provenance := read_provenance(out)) or provenance.local:
        return
    leader, head = Leader(access.find(cluster)), origin.head
    if not (status := find_run(leader, provenance.run)):
        return
    if provenance.run == head.run and last_step(out) < head.origin.step:
        with suppress(LockstepError):  # If that leaves it short, the folder is refused next.
            Run(leader, head.run).fetch(out, allow_gaps=True, allow_doubts=True)
    if not steering.has_more(out, changes := status.record.spec.steering):
        steering.write(out, changes, racing=True)


def _later_steering(out: Path, origin: Checkpoint) -> Path | None:
    """The folder's steering.json, if its run was steered after the checkpoint was written."""
    known = origin.head.spec.steering
    found = steering.in_folder(out) if read_provenance(out) else ()
    if len(found) <= len(known) or found[: len(known)] != known:
        return None
    click.echo(f"The run keeps the later changes in {out / steering.NAME}", err=True)
    return out / steering.NAME


def _show_at_rest(out: Path, provenance: Provenance, as_json: bool, short: str = "stopped") -> None:
    """For a `lockstep run` or a Slurm job that has ended, and taken its cluster with it."""
    last, steps = last_step(out), provenance.steps
    phase, lack = Phase.FINISHED if last + 1 == steps else short, what_it_lacks(out)
    lack = lack or next(iter(losses.by_step(out).values()), "")
    if failure := failure_of(out):
        phase, lack = Phase.FAILED, plain(f"{failure}; {lack}" if lack else failure)
    if as_json:
        fields = {"id": provenance.run, "phase": phase, "steps": steps, "published": last}
        print_json(fields | ({"reason": lack} if lack else {}))
    else:
        line = f"{provenance.run} is {phase}: {last + 1}/{steps} published"
        click.echo(f"{line}; {lack}" if lack else line)


def _show(status: RunStatus, as_json: bool) -> None:
    if as_json:
        print_json(views.run_fields(status))
    else:
        click.echo(views.run_text(status))


def _fetch(run: Run, out: Path, follow: bool, as_json: bool, **choices: Any) -> None:
    stopped = None
    with LiveLine() as live:
        while True:
            summary = run.fetch(
                out, follow, live, snapshot_of_stop=True, allow_doubts=True, **choices
            )
            if not follow or summary["phase"] in (Phase.FINISHED, Phase.PAUSED):
                break
            if (record := run.status().record).phase == summary["phase"]:  # Or it was resumed.
                stopped = record
                break
    first = provenance.first_step if (provenance := read_provenance(out)) else 0
    since = f" from step {first} on" if first else ""
    if as_json:
        print_json(summary)
    elif summary["phase"] == Phase.FINISHED:
        click.echo(f"{sum_up(summary)}\nThe results{since} are in {out}")
    else:
        steps = count(summary["steps"] - first, "step")
        click.echo(f"{out} has {steps}{since}. The run is {summary['phase']}.")
    if stopped:
        require_finished(stopped)
    doubts.require_none(out)
