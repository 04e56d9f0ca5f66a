"""Starting, stopping and draining."""

import functools
import shlex
import signal
import sys
from importlib import resources
from pathlib import Path
from typing import BinaryIO

import click
import msgspec

from lockstep.cli.live import LiveLine
from lockstep.cli.options import changed_inputs_option, cluster_option
from lockstep.client import access
from lockstep.cluster import admin, launch
from lockstep.cluster.hosts import host, probe
from lockstep.cluster.hosts.hosts import read_cluster_file, read_share
from lockstep.cluster.slurm import allocation, attempts, sentinel, steering_notes
from lockstep.cluster.slurm.slurm import use_own_ids
from lockstep.cluster.supervisor import lockstep_command
from lockstep.net.credentials import Role
from lockstep.protocol.client import ClusterStatus

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_HOST_ACTIONS = (
    *("start", "run", "runs", "check", "examine", "probe"),
    *("stop", "revoked", "erase", "erase-ledger"),
)
_state = click.option(
    "--state",
    type=click.Path(file_okay=False, path_type=Path),
    help="The folder for its keys.  [default: beside FILE, or in ~/.local/state/lockstep]",
)
_slurm = click.option("--slurm", is_flag=True, help="The cluster of this Slurm allocation.")
_data = click.option(
    "--data", help="Under Slurm: a folder on each host's own disk.  [default: $TMPDIR]"
)
_interface = click.option(
    "--interface", metavar="NAME", help="Under Slurm: the network to use, such as ib0."
)
_stand_in = click.option(
    "--stand-in", is_flag=True, help="Under Slurm, for tests: nodes share a machine."
)
_warn = functools.partial(click.echo, err=True)


@click.group()
def cluster() -> None:
    """Start or stop a cluster: on this machine, on the hosts of a FILE, or under Slurm."""


@cluster.command()
@click.argument("file", required=False, type=_FILE)
@_slurm
@_state
@click.option("--nodes", type=int, help="On this machine: how many.  [default: 2]")
@click.option("--cores", type=int, help="On this machine: for each node.  [default: all, shared]")
@click.option("--virtual-cores", "virtual", is_flag=True, help="On this machine: for tests.")
@click.option("--confine", is_flag=True, help="On this machine: confine tasks, for other users.")
@click.option("--foreground", is_flag=True, help="On this machine: stay until Ctrl-C.")
@_data
@_interface
@_stand_in
def start(
    file: Path | None,
    slurm: bool,
    state: Path | None,
    nodes: int | None,
    cores: int | None,
    virtual: bool,
    confine: bool,
    foreground: bool,
    data: str | None,
    interface: str | None,
    stand_in: bool,
) -> None:
    """Start a cluster, and wait until its nodes have joined.

    With a FILE, hosts that run already are left alone, so this also brings back or adds hosts.
    """
    is_local = nodes is not None or cores is not None or virtual or confine or foreground
    if sum((file is not None, slurm, is_local)) > 1 or (
        not slurm and (data or interface or stand_in)
    ):
        raise click.UsageError("these options are for different kinds of cluster")
    if slurm:
        use_own_ids()
    state = (state or launch.state_folder(file, slurm)).absolute()
    if file is not None:
        status = launch.start_hosts(file, state, _warn)
    elif slurm:
        status = launch.start_slurm(state, data, stand_in, interface, warn=_warn)
    else:
        from lockstep.linux.cpus import free_cpus

        nodes = 2 if nodes is None else nodes
        cores = max(1, len(free_cpus()) // max(nodes, 1)) if cores is None else cores
        if foreground:
            launch.run_local(state, nodes, cores, virtual, confine)
            return
        status = launch.start_local(state, nodes, cores, virtual, confine)
    _announce(status, state, virtual, is_default=not slurm and launch.make_default(state))


def _announce(
    status: ClusterStatus, state: Path, virtual: bool = False, is_default: bool = False
) -> None:
    total = sum(node.cores for node in status.nodes)
    kind = "virtual cores" if virtual else "cores"
    click.echo(f"The cluster is up: {len(status.nodes)} nodes with {total} {kind}.")
    machines = {node.member.machine for node in status.nodes}
    if any(machine.startswith("stand-in") for machine in machines):
        click.echo("Its nodes stand in for machines, so both copies of a step are on this one.")
    elif len(machines) < 2:
        click.echo("All its nodes are on one machine, so runs will wait for a second one.")
    if not is_default:
        path = shlex.quote(str(state / admin.ACCESS_FILE))
        click.echo(f"To use it: export {access.VARIABLE}={path}")


@cluster.command()
@click.argument("file", required=False, type=Path)
@_slurm
@_state
@click.option("--erase", is_flag=True, help="Also delete every run and result on its hosts.")
def stop(file: Path | None, slurm: bool, state: Path | None, erase: bool) -> None:
    """Stop a cluster. Its runs go on from their last saved step when it starts again."""
    if slurm and state is None:
        use_own_ids()
    state = state or launch.state_folder(file, slurm)
    stopped = launch.stop(state, erase, _warn, file=file)
    click.echo(
        "The cluster is stopped." if stopped else f"No running cluster was started from {state}."
    )


@cluster.command()
@click.argument("file", type=_FILE)
@_state
def prepare(file: Path, state: Path | None) -> None:
    """Write each host's share, for hosts that are started without SSH."""
    state = state or launch.state_folder(file)
    launch.prepare(read_cluster_file(file), state, _warn)
    click.echo(f"Copy {state}/hosts/NAME.json to each host, and keep it private. Then run there:")
    click.echo("    lockstep cluster host start NAME.json")
    click.echo(f"Your access file is {state / admin.ACCESS_FILE}.")


@cluster.command()
@click.argument("node")
@cluster_option
def forget(node: str, cluster: Path | None) -> None:
    """Stop listing NODE, which is gone for good. It is listed again if it comes back.

    Orders no longer need it for their quorum. Runs still wait for it: see `drain --give-up`.
    """
    admin.forget(access.find(cluster), node)
    click.echo(f"{node} is forgotten.")


@cluster.command()
def sbatch() -> None:
    """Print a Slurm job script for `lockstep cluster job`."""
    script = resources.files("lockstep.cluster.slurm").joinpath("job.sbatch").read_text()
    click.echo(script.replace("@LOCKSTEP@", shlex.join(lockstep_command())), nl=False)


@cluster.command()
@click.argument("file", type=_FILE)
@click.argument("out", type=click.Path(file_okay=False, resolve_path=True, path_type=Path))
@click.option(
    "--checkpoint-every",
    type=click.FloatRange(0, 1e9, min_open=True),
    metavar="SECONDS",
    help="[default: from 60 to 600, by how long one takes]",
)
@changed_inputs_option
@click.option(
    "--give-up-copies",
    is_flag=True,
    help="Compute saved steps again if their copies are out of reach, also with other results.",
)
@_data
@_interface
@_stand_in
def job(
    file: Path,
    out: Path,
    checkpoint_every: float | None,
    accept_changed_inputs: bool,
    give_up_copies: bool,
    data: str | None,
    interface: str | None,
    stand_in: bool,
) -> None:
    """Run FILE on this Slurm allocation, with results in OUT and checkpoints in OUT.checkpoints.

    It goes on where the job before it ended. On SIGUSR1 it writes a last checkpoint, and ends.
    """
    warnings: list[int] = []
    signal.signal(signal.SIGUSR1, lambda number, _: warnings.append(number))
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    from lockstep.cluster.slurm.ending import Ending
    from lockstep.cluster.slurm.job import Job

    use_own_ids()
    with LiveLine() as live:
        Job(
            file=file,
            out=out,
            data=data,
            describe=functools.partial(allocation.describe, data, stand_in, interface, _warn),
            announce=_announce,
            say=click.echo,
            observe=live,
            ending=Ending(lambda: bool(warnings)),
            checkpoint_every_s=checkpoint_every,
            accept_changed_inputs=accept_changed_inputs,
            give_up_copies=give_up_copies,
        ).run()


@cluster.command(hidden=True)
@click.argument("first_host")
@click.option("--any-hosts", is_flag=True, help="Also drop its --nodelist.")
def watch(first_host: str, any_hosts: bool) -> None:
    """Requeue this Slurm job once it has lost FIRST_HOST."""
    sentinel.watch(first_host, any_hosts)


@cluster.command("host")
@click.argument(
    "action",
    metavar="ACTION",
    type=click.Choice(_HOST_ACTIONS),
)
@click.argument("share", type=click.File("rb"))
@click.option("--note-attempts", "state", type=click.Path(path_type=Path), hidden=True)
@click.option("--adopt", is_flag=True, hidden=True)
def one_host(action: str, share: BinaryIO, state: Path | None, adopt: bool) -> None:
    """Act on this host's SHARE of a cluster, a file from `cluster prepare`.

    \b
    start         Run its processes in the background, and restart any that die.
    run           The same in the foreground, as systemd wants it.
    runs          Print yes or no.
    check         Fail, with the reason, unless they run.
    examine       Print what `lockstep doctor` finds here, as JSON.
    probe         Answer `cluster start`, whose question takes the place of SHARE.
    stop          End them, once the running runs have left its node.
    revoked       Print the revoked serials that its node knows of.
    erase         End them, and delete all that they stored.
    erase-ledger  On a control host, before `erase`: empty an existing etcd's namespace.
    """
    if action == "probe":
        click.echo(msgspec.json.encode(probe.answer(probe.read(share.read()))))
        return
    own = read_share(share.read())
    if (source := Path(f"/proc/self/fd/{share.fileno()}")).is_file():  # Also as standard input.
        own.files.append(str(source.resolve()))
    if state and Role.CONTROLLER in own.credentials:
        attempts.keep_noting(state)
    if action == "stop" and share.name != "<stdin>":  # `cluster stop` has put all runs to rest.
        host.hand_over(own)
    if action == "examine":
        from lockstep.cluster.doctor import examine_share

        click.echo(msgspec.json.encode(examine_share(own)))
    elif action == "revoked":
        click.echo(" ".join(sorted(host.revoked(own))))
    elif action == "run":
        host.run(own, adopt, state and state / steering_notes.FOLDER)
    elif action == "runs":
        click.echo("yes" if host.runs(own) else "no")
    else:
        getattr(host, action.replace("-", "_"))(own)


@click.command()
@click.argument("node")
@click.option("--undo", is_flag=True, help="Take the node back into service.")
@click.option("--no-wait", is_flag=True, help="Return at once.")
@click.option("--give-up", is_flag=True, help="NODE is silent and gone for good, with its copies.")
@cluster_option
def drain(node: str, undo: bool, no_wait: bool, give_up: bool, cluster: Path | None) -> None:
    """Move all work off NODE at step boundaries, and wait until it can be switched off."""

    def say(reason: str) -> None:
        click.echo(f"{node} is still needed by {reason}", err=True)

    if give_up and undo:
        raise click.UsageError("--give-up and --undo contradict each other")
    if give_up:
        risks = "; ".join(admin.give_up(access.find(cluster), node)) or "no step"
        click.echo(f"{node} is given up, and no run waits for it. This puts {risks} at risk.")
        return
    admin.drain(access.find(cluster), node, draining=not undo, wait=not no_wait, on_wait=say)
    click.echo(f"{node} is {'in service' if undo else 'draining' if no_wait else 'drained'}.")
