"""Starts clusters that outlive the command.

Each has a state folder on the operator's machine:

    authority/      the root keys, and every credential that they signed
    access.pem      the operator's access file
    hosts/          each host's share
    launch.json     how the hosts were started, which is how they are stopped
"""

import contextlib
import logging
import os
import time
from collections.abc import Callable, Collection
from pathlib import Path

import msgspec
from msgspec import structs

from lockstep.client import access
from lockstep.client.leader import Leader, Unreachable
from lockstep.cluster import daemon, launch_record, revocations
from lockstep.cluster.admin import (
    ACCESS_FILE,
    answers,
    controllers_of,
    exchange_revocations,
    forget_others,
)
from lockstep.cluster.hosts import hosts, probe, remote
from lockstep.cluster.hosts.hosts import ClusterFile, Share, divide, read_cluster_file
from lockstep.cluster.launch_record import Launch, recall
from lockstep.cluster.local import local_data
from lockstep.cluster.local.local import LocalCluster, account_name
from lockstep.cluster.slurm import allocation
from lockstep.cluster.slurm.step import Step
from lockstep.cluster.stopping import stop as stop
from lockstep.cluster.supervisor import arguments, last_words
from lockstep.durable import write_private
from lockstep.errors import LockstepError
from lockstep.net import tls
from lockstep.net.authority import Authority
from lockstep.net.credentials import Role
from lockstep.protocol.client import ClusterStatus
from lockstep.words import few

START_S = 120.0
_INQUIRE_EVERY_S = 5.0
_STRAGGLER_S = 60.0
_NOT_JOINED = "its node has not joined"

Warn = Callable[[str], None]

log = logging.getLogger(__name__)


def state_folder(file: Path | None = None, slurm: bool = False) -> Path:
    """Where a cluster keeps its state, unless told otherwise."""
    if file is not None:
        return file.absolute().with_name(f"{file.stem}.state")
    home = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    name = f"slurm-{remote.slurm_start().removesuffix('.0')}" if slurm else "local"
    return home / "lockstep" / name


def prepare(cluster: ClusterFile, state: Path, warn: Warn = log.warning) -> list[Share]:
    """Writes the access file and each host's share, and starts nothing."""
    state.mkdir(mode=0o700, parents=True, exist_ok=True)
    authority = Authority(state / "authority")
    shares = divide(keep_control(cluster, state, warn), authority)
    _require_stopped(state, shares)
    controllers = tuple(map(tls.parse_address, shares[0].controllers))
    if set(controllers) - set(controllers_of(state) or controllers) and authority.people()[1:]:
        warn("The control hosts have changed: write the users' access files again with `user add`.")
    (state / "hosts").mkdir(mode=0o700, exist_ok=True)
    for share in shares:
        share.state = str(state.resolve())
        content = msgspec.json.encode(share)
        write_private(state / "hosts" / f"{share.name}.json", content, durable=False)
    operator = authority.issue(Role.ADMIN, account_name()).read_bytes()
    access.write(state / ACCESS_FILE, controllers, operator)
    return shares


def start_hosts(file: Path, state: Path, warn: Warn = log.warning) -> ClusterStatus:
    """Starts those hosts of a cluster file that do not run yet, and waits for their nodes."""
    cluster = read_cluster_file(file)
    launch = Launch(cluster, prepare(cluster, state, warn))
    found = probe.examine(cluster, remote.over_ssh)
    found.require_own_disks()
    found.require_folder_for_checkpoints()
    if cluster.is_confined:
        found.require_landlock()
    for warning in found.warnings:
        warn(warning)
    if earlier := _with_earlier_keys(cluster, launch.shares[0], found.tenant):
        launch = Launch(cluster, prepare(structs.replace(cluster, control=earlier), state, warn))
    if foreign := launch.remember(state):
        warn(f"From now on {state} leaves {few(foreign)} alone, which may be another cluster.")
    examined = [each for each in launch.shares if each.name not in found.failures]
    if failed := found.failures | launch.act(examined, "start"):
        rest = "; the other hosts run" if len(failed) < len(launch.shares) else ""
        if rest:
            exchange_revocations(state, patience_s=10)
        raise LockstepError(f"could not start {remote.listed(failed)}{rest}")
    return _await_hosts(launch, state)


def start_slurm(
    state: Path,
    data: str | None = None,
    stand_in: bool = False,
    interface: str | None = None,
    warn: Warn = log.warning,
) -> ClusterStatus:
    """Starts a cluster on this job's allocation, all of whose hosts must see `state`."""
    cluster = allocation.describe(data, stand_in, interface, warn).cluster
    with contextlib.closing(Step(state)) as step:
        return start_step(cluster, step, warn)


def start_step(cluster: ClusterFile, step: Step, warn: Warn = log.warning) -> ClusterStatus:
    """Goes on without a few hosts, if they fail meanwhile or keep all the others waiting."""
    state = step.state
    if (state / launch_record.FILE).exists():
        raise LockstepError(f"a cluster was started in {state} already: stop it first")
    launch = Launch(cluster, prepare(cluster, state), slurm=True)
    launch.remember(state)
    step.begin(cluster.python, launch.shares, launch.check)
    names, inquire = set(cluster.hosts), _Inquirer(launch)
    awaited, awaited_since = set(names), time.monotonic()

    def check(missing: set[str]) -> None:
        nonlocal awaited, awaited_since
        if missing != awaited:
            awaited, awaited_since = set(missing), time.monotonic()
        failed = step.failed | inquire(missing, step.failed)
        if time.monotonic() > awaited_since + _STRAGGLER_S:
            late = dict.fromkeys(sorted(missing), _NOT_JOINED) | failed
            failed = late if allocation.can_spare(len(late), len(cluster.hosts)) else failed
        if not allocation.can_spare(len(failed), len(cluster.hosts)):
            raise LockstepError(f"could not start {remote.listed(failed)}")
        if step.has_ended:
            raise LockstepError(f"srun ended: {last_words(step.log)}")
        step.failed |= failed
        names.difference_update(failed)

    status = _await_nodes(state, names, check)
    if step.failed:
        warn(f"The cluster starts without {remote.listed(step.failed)}.")
    return status


def start_local(
    state: Path, nodes: int, cores: int, virtual: bool = False, confine: bool = False
) -> ClusterStatus:
    """Starts a cluster of stand-in machines on this one, in the background."""
    options = {"state": state.absolute(), "nodes": nodes, "cores": cores, "virtual-cores": virtual}
    daemon.detach(state, arguments("cluster start --foreground", options | {"confine": confine}))

    def check(_missing: set[str]) -> None:
        if trouble := daemon.trouble(state):
            raise LockstepError(trouble)

    try:
        return _await_nodes(state, _names(nodes), check)
    except BaseException:
        daemon.stop(state)
        raise


def run_local(
    state: Path, nodes: int, cores: int, virtual: bool = False, confine: bool = False
) -> None:
    """The same in the foreground, until SIGTERM or Ctrl-C."""
    ports = (0, 0)
    with contextlib.suppress(LockstepError, ValueError):  # Users' access files name these ports.
        (_, first), (_, second) = access.find(state / ACCESS_FILE).controllers
        ports = (first, second)
    cluster = LocalCluster(state, nodes, cores, virtual, ports=ports, confine=confine)
    with contextlib.ExitStack() as held:
        with daemon.claim(state):
            local_data.link(state)
            held.enter_context(local_data.hold(cluster.folders))
            folders = {*cluster.folders.glob("node-*/")}
            folders.update(cluster.folders / name for name in _names(nodes))
            revocations.exchange_with_disks(Authority(state / "authority"), folders)
        held.enter_context(cluster)
        access.write(state / ACCESS_FILE, cluster.controllers, cluster.credential.path.read_bytes())
        daemon.watch(state, cluster.check)


def make_default(state: Path) -> bool:
    """Lets commands find this cluster by themselves, unless they find another one now."""
    link, target = access.default_path(), state.absolute() / ACCESS_FILE
    if not link.exists():
        link.parent.mkdir(parents=True, exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(target)
    return Path(os.environ.get(access.VARIABLE) or link).resolve() == target.resolve()


def _names(nodes: int) -> set[str]:
    return {f"node-{number:03}" for number in range(nodes)}


def _with_earlier_keys(cluster: ClusterFile, share: Share, last: probe.Tenant | None) -> list[str]:
    """The control hosts that a new state folder must keep: hosts know their cluster by them."""
    if cluster.control or last is None or last.cluster == share.cluster:
        return []
    named = {tls.format_address(*at): name for name, at in hosts.first_ports(cluster).items()}
    control = [named.get(address, "") for address in last.controllers]
    # Otherwise this may be a second cluster, which only borrows those hosts.
    was_default = cluster.hosts[0] in control and len(control) == len(share.controllers)
    return control if all(control) and was_default else []


def keep_control(cluster: ClusterFile, state: Path, warn: Warn) -> ClusterFile:
    """Control hosts stay, as users' access files name them. A new one waits for a stop."""
    named = {address: name for name, address in hosts.first_ports(cluster).items()}
    before = controllers_of(state)
    kept = [named[address] for address in before if address in named]
    if cluster.control or not kept:
        return cluster
    control, best = hosts.control_hosts(cluster, kept), hosts.control_hosts(cluster)
    if len(kept) == len(before) < len(control) and (
        answers(state) or ((last := recall(state)) and last.running(last.shares))
    ):
        warn(f"{few(control[len(kept) :])} will be a control host only after the next stop.")
        control = kept
    elif hosts.count_apart(cluster, control) < hosts.count_apart(cluster, best):
        warn(
            f"The control hosts {few(control)} may share a rack, whose loss would halt all runs: "
            f"stop the cluster, and add `control = {best}` to its file."
        )
    return structs.replace(cluster, control=control)


def _require_stopped(state: Path, shares: list[Share]) -> None:
    """Before a start overwrites what a stop needs, or starts hosts that disagree with others."""
    if (before := recall(state)) is None or before.slurm:
        return
    new = {share.name: share for share in shares}
    changed = [each for each in before.shares if not each.has_settings_of(new.get(each.name, each))]
    if running := before.running(changed):
        raise LockstepError(f"the cluster has other settings on {few(running)}: stop it first")


class _Inquirer:
    """Now and then during a start, asks a few hosts that may be the cause of the wait."""

    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self._due_at = time.monotonic() + _INQUIRE_EVERY_S

    def __call__(self, missing: set[str], known: Collection[str] = ()) -> dict[str, str]:
        if time.monotonic() < self._due_at:
            return {}
        shares = [share for share in self._launch.shares if share.name not in known]
        suspects = [share for share in shares if Role.CONTROLLER in share.credentials]
        suspects += [s for s in shares if s.name in missing and s not in suspects][:2]
        failed = self._launch.check(suspects)
        self._due_at = time.monotonic() + _INQUIRE_EVERY_S
        return failed


def _await_hosts(launch: Launch, state: Path) -> ClusterStatus:
    inquire = _Inquirer(launch)

    def check(missing: set[str]) -> None:
        if failed := inquire(missing):
            raise LockstepError(remote.listed(failed))

    nodes = {share.name for share in launch.shares if Role.NODE in share.credentials}
    return _await_nodes(state, nodes, check)


def _await_nodes(state: Path, names: set[str], check: Callable[[set[str]], None]) -> ClusterStatus:
    """If `check` takes a name out of `names`, the others get their time anew."""
    leader = Leader(access.find(state / ACCESS_FILE), patience_s=2)
    authority = Authority(state / "authority")
    deadline, missing = time.monotonic() + START_S, names
    while True:
        try:
            status = leader.survey()
            revocations.exchange(authority, leader, status.revoked)
            refused = {n.member.name: n.reason for n in status.nodes if n.state == "refused"}
            if refused.keys() & names:
                raise LockstepError(f"the leader refuses {remote.listed(refused)}")
            missing = names - {node.member.name for node in status.nodes if node.state != "silent"}
            if not missing:
                return forget_others(leader, status, names)
            problem = remote.listed(dict.fromkeys(sorted(missing), _NOT_JOINED))
        except Unreachable as error:
            problem = str(error)
        expected = len(names)
        check(missing)
        if len(names) < expected:
            deadline = time.monotonic() + START_S
        if time.monotonic() > deadline:
            raise LockstepError(f"after {START_S:.0f} s, {problem}; try `lockstep doctor`")
        time.sleep(0.1)
