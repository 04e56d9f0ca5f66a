"""The commands that read what a run left. RUN is a run's id, or the folder of `lockstep run`."""

from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from lockstep.cli.completion import run_argument
from lockstep.cli.options import cluster_option, json_option, print_json
from lockstep.cli.runs import provenance_of
from lockstep.client import exports
from lockstep.client.logs import saved_logs
from lockstep.client.remote import Run, connect
from lockstep.client.verifying import verify
from lockstep.cluster import daemon
from lockstep.cluster.local import prints
from lockstep.cluster.slurm import job_lock
from lockstep.errors import LockstepError
from lockstep.output import doubts, folder, losses, ownership, snapshots
from lockstep.words import count, span

_FOLDER = click.Path(exists=True, file_okay=False, path_type=Path)
_FILE = click.Path(dir_okay=False, path_type=Path)


@click.command("verify")
@click.argument("out", metavar="DIR", type=_FOLDER)
@json_option
def verify_command(out: Path, as_json: bool) -> None:
    """Check DIR for damage, and for whatever it lacks of its run."""
    verdict = verify(out)
    if as_json:
        print_json({"sound": not verdict.problems} | msgspec.structs.asdict(verdict))
    elif verdict.problems:
        click.echo("\n".join(verdict.problems))
    else:
        first, holds = verdict.first_step, count(verdict.steps, "step")
        if to_come := verdict.steps_planned - first - verdict.steps:
            holds += f", with {to_come:,} still to come"
        if first:
            click.echo(
                f"{out} lacks {span(range(first))}. From step {first} on it is sound: {holds}."
            )
        else:
            click.echo(f"{out} is sound: {holds}.")
    if verdict.doubts:
        raise LockstepError(
            f"{out} may hold wrong numbers: compute those steps again, from an earlier snapshot"
        )
    if verdict.problems and (
        folder.read_gaps(out) or losses.of_files(out) or snapshots.losses(out)
    ):
        advice = ": if the nodes come back with their disks, fetch again"
        is_over = job_lock.has_ended(out)  # A job takes its cluster with it.
        raise LockstepError(f"{out} is incomplete{'' if is_over else advice}")
    if verdict.problems:
        raise LockstepError(
            f"{out} is incomplete or damaged: keep the run, and run or fetch it again. "
            "For a damaged step, first remove the lines of results.jsonl from that step on"
        )


@click.command()
@click.argument("out", metavar="DIR", type=_FOLDER)
@click.option("--output", "-o", type=_FILE, help="An .mp4, .webm or .gif.  [default: in DIR]")
@click.option("--name", help="Which image, if each step publishes several.")
@click.option("--fps", type=click.IntRange(1, 50), default=15, show_default=True)
@click.option("--every", type=click.IntRange(1), default=1, help="Keep one frame in this many.")
def movie(out: Path, output: Path | None, name: str | None, fps: int, every: int) -> None:
    """Make a movie from DIR's frames: an MP4 where ffmpeg is installed, and otherwise a GIF."""
    from lockstep.output.movie import make_movie  # Only this command needs Pillow.

    path, frames = make_movie(out, output, name, fps, every)
    click.echo(f"Wrote {count(frames, 'frame')} to {path}")
    doubts.require_none(out)


@click.command()
@run_argument
@click.option("--follow", "-f", is_flag=True, help="Go on until the run stops.")
@cluster_option
@json_option
def logs(run: str, follow: bool, cluster: Path | None, as_json: bool) -> None:
    """Print what the tasks of RUN printed. RUN is an id or an output folder."""
    found = _find(run, cluster)
    for node, line in found.logs(follow) if isinstance(found, Run) else _local_lines(found, follow):
        click.echo(
            msgspec.json.encode({"node": node, "line": line}) if as_json else f"{node}: {line}"
        )


@click.command()
@run_argument
@click.option("--output", "-o", type=_FILE, help="[default: trace.json in the folder, or by RUN]")
@cluster_option
@json_option
def trace(run: str, output: Path | None, cluster: Path | None, as_json: bool) -> None:
    """Export the tasks of RUN, an id or an output folder, for Perfetto. It needs --trace."""
    found = _find(run, cluster)
    if isinstance(found, Run):
        tasks = found.trace(path := output or Path(f"{found.id}-trace.json"))
    else:
        tasks = exports.write_trace(found / folder.LOGS, path := output or found / "trace.json")
    if as_json:
        print_json({"path": str(path), "tasks": tasks})
    else:
        click.echo(f"Wrote {count(tasks, 'task')} to {path}. Open it in Perfetto.")


@click.command()
@run_argument
@click.option(
    "--output", "-o", type=_FILE, help="[default: measured.jsonl in the folder, or by RUN]"
)
@cluster_option
@json_option
def costs(run: str, output: Path | None, cluster: Path | None, as_json: bool) -> None:
    """Export the measured costs of RUN, an id or an output folder, as a synthetic cost table."""
    found = _find(run, cluster)
    if isinstance(found, Run):
        steps = found.costs(path := output or Path(f"{found.id}-costs.jsonl"))
    else:
        provenance, path = folder.read_provenance(found), output or found / "measured.jsonl"
        assert provenance is not None
        steps = exports.write_costs(found / folder.LOGS, provenance.partitions, path)
    replay = exports.replay_file(path)
    if as_json:
        print_json({"path": str(path), "replay": str(replay), "steps": steps})
    else:
        click.echo(
            f"Wrote {count(len(steps), 'step')}, from {steps[0]} to {steps[-1]}, to {path}.\n"
            f"To replay them: lockstep run {replay}"
        )


def _find(run: str, cluster: Path | None) -> Run | Path:
    """A local run's folder has its logs. Any other output folder names its run."""
    provenance = provenance_of(run)
    if provenance and ownership.cluster_of(Path(run)):
        return Path(run)
    if provenance:
        return connect(cluster or folder.read_access(Path(run))).run(provenance.run)
    return connect(cluster).run(run)


def _local_lines(out: Path, follow: bool) -> Iterator[tuple[str, str]]:
    """The folder's own copy is made only at an orderly stop, but outlasts the nodes' data."""
    provenance, link = folder.read_provenance(out), out / folder.DATA_LINK
    state = ownership.cluster_of(out) or out / folder.CLUSTER
    nodes = (link if link.is_symlink() else state) / "nodes"
    if provenance and nodes.is_dir():
        yield from prints.printed(
            nodes,
            provenance.run,
            lambda: follow and daemon.holder(state) is not None,
        )
        return
    for node, path in saved_logs(out / folder.LOGS, "output").items():
        yield from ((node, line.decode(errors="replace")) for line in folder.whole_lines(path))
