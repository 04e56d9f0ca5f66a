"""Stops and erases the clusters that `launch` has started."""

import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

from msgspec import structs

from lockstep.client import access
from lockstep.client.leader import PATIENCE_S, Leader
from lockstep.cluster import daemon, launch_record
from lockstep.cluster.admin import ACCESS_FILE, answers, suspend
from lockstep.cluster.hosts import remote
from lockstep.cluster.hosts.hosts import Share, divide, read_cluster_file
from lockstep.cluster.launch_record import Launch, recall
from lockstep.cluster.local import local_data
from lockstep.errors import LockstepError
from lockstep.net.authority import Authority
from lockstep.net.credentials import Role
from lockstep.words import few

_NOT_KNOWN = "the state folder does not know it: name a cluster file that has it"
_REACH_S = 5.0

Warn = Callable[[str], None]

log = logging.getLogger(__name__)


def stop(
    state: Path,
    erase: bool = False,
    warn: Warn = log.warning,
    rest: bool = True,
    file: Path | None = None,
) -> bool:
    """False if no cluster was started there. Its runs go on at the next start, unless erased.

    A state folder from a backup may have forgotten hosts, which the cluster's `file` has.
    """
    if (launch := recall(state)) is None:
        was_running = _stop_unlaunched(state, erase, warn)
        if erase and (file or (state / "hosts").is_dir()):
            raise LockstepError(
                f"nothing is erased, as {state} has no record of a start: start the cluster "
                "first, or run `lockstep cluster host erase DATA/NAME/share.json` on each host"
            )
        if erase:
            local_data.erase(state, warn)
        return was_running
    named = _named(state, file, warn) or Launch(launch.cluster, [])
    if erase and file and (foreign := launch.foreign_to(named.shares, state)):
        raise LockstepError(
            f"nothing is erased, as the last start in {state} had data on {few(foreign)}, which "
            f"{file} has not. To erase those hosts, name only `--state {state}`"
        )
    known = {(each.name, each.data) for each in launch.shares}
    forgotten = Launch(named.cluster, [s for s in named.shares if (s.name, s.data) not in known])
    running = set() if launch.slurm else _running_nodes(state)
    own = [each for each in launch.shares if each.name in launch.cluster.hosts]
    control = [each for each in own if Role.CONTROLLER in each.credentials]
    rest = rest and not erase
    if rest and launch.slurm:
        _bring_to_rest(state, warn, _REACH_S)  # The job may have only seconds left.
    elif rest and (launch.running(control) or answers(state)):
        _bring_to_rest(state, warn)
    if erase and not launch.slurm:
        _learn_revocations(launch, own, state)
    # A record from a backup may call a host stopped that has been started since.
    asleep = set(launch.stopped).difference(launch.cluster.hosts, forgotten.cluster.hosts, running)
    awake = [each for each in launch.shares if each.name not in asleep]
    missed = forgotten.act(forgotten.shares, "stop")
    if erase and launch.cluster.ledger:
        launch.act(awake, "stop")
        _erase_ledger(launch, control)
    failed = launch.act(launch.shares if erase else awake, "erase" if erase else "stop")
    if erase:
        missed |= forgotten.act([s for s in forgotten.shares if s.name not in missed], "erase")
    running -= {each.name for each in (*launch.shares, *forgotten.shares)} - set(missed)
    failed |= {name: missed.pop(name, _NOT_KNOWN) for name in sorted(running)}
    needed = running.union(launch.cluster.hosts)
    former = {name: failed.pop(name) for name in set(failed) - needed}
    for hosts, which in ((missed, "were not started from here"), (former, "have left the file")):
        if hosts:
            warn(f"Of the hosts that {which}, this did not reach {remote.listed(hosts)}.")
    if launch.slurm and len(failed) < len(own):
        if failed:
            hosts_text = remote.listed(failed)
            warn(f"Slurm did not reach {hosts_text}. It ends what runs there with the job.")
        (state / launch_record.FILE).unlink()
        return True
    shares = own if erase else launch.shares
    stopped = [each.name for each in shares if each.name not in failed]
    structs.replace(launch, shares=shares, stopped=stopped).write(state)
    if failed:
        raise LockstepError(f"could not stop {remote.listed(failed)}")
    return True


def _learn_revocations(launch: Launch, shares: list[Share], state: Path) -> None:
    """The keys outlast an erase, and a state folder from a backup may not know every revocation."""
    lists = (text for worked, text in launch.ask(shares, "revoked").values() if worked)
    # A login script may have printed something first.
    serials = {word for text in lists for line in text.splitlines()[-1:] for word in line.split()}
    Authority(state / "authority").revoke(serials)


def _named(state: Path, file: Path | None, warn: Warn) -> Launch | None:
    """What a start of the file would start now."""
    if not (file and file.exists()):
        return None
    try:
        cluster = read_cluster_file(file)
        return Launch(cluster, divide(cluster, Authority(state / "authority")))
    except LockstepError as error:
        warn(f"Only the hosts that were started from {state} are stopped, as {error}.")
        return None


def _running_nodes(state: Path) -> set[str]:
    with contextlib.suppress(LockstepError):
        if answers(state):
            nodes = Leader(access.find(state / ACCESS_FILE), _REACH_S).survey().nodes
            return {each.member.name for each in nodes if each.state != "silent"}
    return set()


def _stop_unlaunched(state: Path, erase: bool, warn: Warn) -> bool:
    """A cluster on this machine, or one whose hosts were started without SSH."""
    is_local = daemon.holder(state) is not None
    by_hand = not is_local and (state / "hosts").is_dir() and answers(state)
    if (is_local or by_hand) and not erase:
        _bring_to_rest(state, warn)
    if by_hand:
        advice = f"run `lockstep cluster host {'erase' if erase else 'stop'} NAME.json` on each"
        soon = "" if erase else " within two minutes, while the runs are at rest"
        raise LockstepError(f"the hosts were started without SSH, and still run: {advice}{soon}")
    return daemon.stop(state)


def _bring_to_rest(state: Path, warn: Warn, patience_s: float = PATIENCE_S) -> None:
    """A cluster that does not answer is stopped all the same, as by a power cut."""
    risk = "may wait for any host that stays off"
    try:
        for run in suspend(access.find(state / ACCESS_FILE), patience_s):
            warn(f"Run {run} did not come to rest. It {risk}.")
    except LockstepError as error:
        warn(f"No run was brought to rest, as {error}. Each {risk}.")


def _erase_ledger(launch: Launch, control: list[Share]) -> None:
    """Only the control hosts have the files with which to reach an existing etcd."""
    failed: dict[str, str] = {}
    for share in control:
        if not (failure := launch.act([share], "erase-ledger")):
            return
        failed |= failure
    if not all("no data of this cluster" in why for why in failed.values()):
        raise LockstepError(
            f"nothing is erased, as the ledger could not be: {remote.listed(failed)}"
        )
