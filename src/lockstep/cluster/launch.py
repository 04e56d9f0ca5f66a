"""Starts and stops clusters that outlive the command.

Each has a state folder on the operator's machine:

    authority/      the root keys, and every credential that they signed
    access.pem      the operator's access file
    hosts/          each host's share
    launch.json     how the hosts were started, which is how they are stopped
"""

import contextlib
import logging
import os
import shutil
import time
from collections.abc import Callable, Collection
from pathlib import Path

import msgspec

from lockstep.client import access
from lockstep.client.leader import Leader, Unreachable
from lockstep.cluster import allocation, daemon, probe, remote
from lockstep.cluster.admin import ACCESS_FILE, forget_others, send_revocations, suspend
from lockstep.cluster.hosts import ClusterFile, Share, divide, read_cluster_file
from lockstep.cluster.local import LocalCluster, account_name
from lockstep.cluster.step import Step
from lockstep.cluster.supervisor import arguments, last_words
from lockstep.durable import write_private
from lockstep.errors import LockstepError, check_format
from lockstep.net.authority import Authority
from lockstep.net.credentials import Role
from lockstep.net.tls import parse_address
from lockstep.protocol.client import ClusterStatus
from lockstep.words import few

START_S = 120.0
_INQUIRE_EVERY_S = 5.0
_STRAGGLER_S = 60.0
_NOT_JOINED = "its node has not joined"
LAUNCH_FORMAT = 1

Warn = Callable[[str], None]

log = logging.getLogger(__name__)


class _Launch(msgspec.Struct):
    cluster: ClusterFile
    shares: list[Share]
    slurm: bool = False
    format: int = LAUNCH_FORMAT

    def act(self, shares: list[Share], action: str) -> dict[str, str]:
        """Returns what went wrong, by host."""
        way = remote.through_slurm if self.slurm else remote.over_ssh
        outcomes = way(self.cluster, shares, action)
        return {name: text for name, (worked, text) in outcomes.items() if not worked}

    def check(self, shares: list[Share]) -> dict[str, str]:
        """Under Slurm, a host that does not run may simply not have begun yet."""
        return {k: v for k, v in self.act(shares, "check").items() if "not running" not in v}


def state_folder(file: Path | None = None, slurm: bool = False) -> Path:
    """Where a cluster keeps its state, unless told otherwise."""
    if file is not None:
        return file.absolute().with_name(f"{file.stem}.state")
    home = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    name = f"slurm-{remote.slurm_start().removesuffix('.0')}" if slurm else "local"
    return home / "lockstep" / name


def prepare(cluster: ClusterFile, state: Path) -> list[Share]:
    """Writes the access file and each host's share, and starts nothing."""
    state.mkdir(mode=0o700, parents=True, exist_ok=True)
    authority = Authority(state / "authority")
    shares = divide(cluster, authority)
    (state / "hosts").mkdir(mode=0o700, exist_ok=True)
    for share in shares:
        content = msgspec.json.encode(share)
        write_private(state / "hosts" / f"{share.name}.json", content, durable=False)
    operator = authority.issue(Role.ADMIN, account_name()).read_bytes()
    access.write(state / ACCESS_FILE, map(parse_address, shares[0].controllers), operator)
    return shares


def start_hosts(file: Path, state: Path, warn: Warn = log.warning) -> ClusterStatus:
    """Starts those hosts of a cluster file that do not run yet, and waits for their nodes."""
    cluster = read_cluster_file(file)
    launch = _Launch(cluster, prepare(cluster, state))
    found = probe.examine(cluster, remote.over_ssh)  # A host that fails here also fails to start.
    found.require_own_disks()
    for warning in found.warnings:
        warn(warning)
    _remember(launch, state)
    if failed := launch.act(launch.shares, "start"):
        rest = "; the other hosts run" if len(failed) < len(launch.shares) else ""
        with contextlib.suppress(Unreachable):
            if rest:
                send_revocations(state, patience_s=10)
        raise LockstepError(f"could not start {_list(failed)}{rest}")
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
    if (state / "launch.json").exists():
        raise LockstepError(f"a cluster was started in {state} already: stop it first")
    launch = _Launch(cluster, prepare(cluster, state), slurm=True)
    _remember(launch, state)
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
            raise LockstepError(f"could not start {_list(failed)}")
        if step.has_ended:
            raise LockstepError(f"srun ended: {last_words(step.log)}")
        step.failed |= failed
        names.difference_update(failed)

    status = _await_nodes(state, names, check)
    if step.failed:
        warn(f"The cluster starts without {_list(step.failed)}.")
    return status


def start_local(state: Path, nodes: int, cores: int, virtual: bool = False) -> ClusterStatus:
    """Starts a cluster of stand-in machines on this one, in the background."""
    options = {"state": state.absolute(), "nodes": nodes, "cores": cores, "virtual-cores": virtual}
    daemon.detach(state, arguments("cluster start --foreground", options))

    def check(_missing: set[str]) -> None:
        if trouble := daemon.trouble(state):
            raise LockstepError(trouble)

    try:
        return _await_nodes(state, {f"node-{number:03}" for number in range(nodes)}, check)
    except BaseException:
        daemon.stop(state)
        raise


def run_local(state: Path, nodes: int, cores: int, virtual: bool = False) -> None:
    """The same in the foreground, until SIGTERM or Ctrl-C."""
    ports = (0, 0)
    with contextlib.suppress(LockstepError, ValueError):  # Users' access files name these ports.
        (_, first), (_, second) = access.find(state / ACCESS_FILE).controllers
        ports = (first, second)
    with LocalCluster(state, nodes, cores, virtual, ports=ports) as cluster:
        access.write(state / ACCESS_FILE, cluster.controllers, cluster.credential.path.read_bytes())
        daemon.watch(state, cluster.check)


def stop(state: Path, erase: bool = False, warn: Warn = log.warning) -> bool:
    """False if no cluster was started there. Its runs go on at the next start, unless erased."""
    launch = _recall(state)
    if not erase:
        _bring_to_rest(state, warn)
    if launch is None:
        was_running = daemon.stop(state)
        if erase and (state / "ledger.sqlite").exists():
            shutil.rmtree(state / "nodes", ignore_errors=True)
            for path in state.glob("ledger.sqlite*"):
                path.unlink()
        return was_running
    if failed := launch.act(launch.shares, "erase" if erase else "stop"):
        if not launch.slurm or len(failed) == len(launch.shares):
            raise LockstepError(f"could not stop {_list(failed)}")
        warn(f"Slurm did not reach {_list(failed)}. It ends what runs there with the job.")
    if launch.slurm:
        (state / "launch.json").unlink()
    return True


def make_default(state: Path) -> bool:
    """Lets commands find this cluster by themselves, unless they find another one now."""
    link, target = access.default_path(), state.absolute() / ACCESS_FILE
    if not link.exists():
        link.parent.mkdir(parents=True, exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(target)
    return Path(os.environ.get(access.VARIABLE) or link).resolve() == target.resolve()


def _bring_to_rest(state: Path, warn: Warn) -> None:
    """A cluster that does not answer is stopped all the same, as by a power cut."""
    with contextlib.suppress(LockstepError):
        for run in suspend(access.find(state / ACCESS_FILE)):
            warn(f"Run {run} did not come to rest. It may wait for any host that stays off.")


def _remember(launch: _Launch, state: Path) -> None:
    """Hosts that have left the file stay in the record, so that a stop still ends them."""
    names = {share.name for share in launch.shares}
    left = [each for each in (_recall(state) or launch).shares if each.name not in names]
    record = msgspec.structs.replace(launch, shares=launch.shares + left)
    write_private(state / "launch.json", msgspec.json.encode(record))


def _recall(state: Path) -> _Launch | None:
    try:
        launch = msgspec.json.decode((state / "launch.json").read_bytes(), type=_Launch)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise LockstepError(f"{state / 'launch.json'} is damaged: {error}") from None
    check_format(launch.format, LAUNCH_FORMAT, state)
    return launch


class _Inquirer:
    """Now and then during a start, asks a few hosts that may be the cause of the wait."""

    def __init__(self, launch: _Launch) -> None:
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


def _await_hosts(launch: _Launch, state: Path) -> ClusterStatus:
    inquire = _Inquirer(launch)

    def check(missing: set[str]) -> None:
        if failed := inquire(missing):
            raise LockstepError(_list(failed))

    nodes = {share.name for share in launch.shares if Role.NODE in share.credentials}
    return _await_nodes(state, nodes, check)


def _await_nodes(state: Path, names: set[str], check: Callable[[set[str]], None]) -> ClusterStatus:
    """If `check` takes a name out of `names`, the others get their time anew."""
    leader = Leader(access.find(state / ACCESS_FILE), patience_s=2)
    deadline, missing = time.monotonic() + START_S, names
    while True:
        try:
            status = leader.survey()
            send_revocations(state, known=status.revoked)
            refused = {n.member.name: n.reason for n in status.nodes if n.state == "refused"}
            if refused.keys() & names:
                raise LockstepError(f"the leader refuses {_list(refused)}")
            missing = names - {node.member.name for node in status.nodes if node.state != "silent"}
            if not missing:
                return forget_others(leader, status, names)
            problem = _list(dict.fromkeys(sorted(missing), _NOT_JOINED))
        except Unreachable as error:
            problem = str(error)
        expected = len(names)
        check(missing)
        if len(names) < expected:
            deadline = time.monotonic() + START_S
        if time.monotonic() > deadline:
            raise LockstepError(f"after {START_S:.0f} s, {problem}; try `lockstep doctor`")
        time.sleep(0.1)


def _list(problems: dict[str, str]) -> str:
    return few([f"{name} ({problem})" for name, problem in problems.items()])
