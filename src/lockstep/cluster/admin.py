"""What an operator does to a running cluster: give and revoke access, and drain nodes."""

import contextlib
import logging
import re
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass
from pathlib import Path

from lockstep.client import access
from lockstep.client.access import Access
from lockstep.client.leader import Leader, Unreachable
from lockstep.cluster import revocations
from lockstep.errors import LockstepError
from lockstep.net import tls
from lockstep.net.authority import Authority, read_identity
from lockstep.net.credentials import Role
from lockstep.protocol.client import (
    ClusterStatus,
    Drain,
    NodeStatus,
    RunStatus,
    Survey,
    Suspend,
    Unlist,
)
from lockstep.words import few

log = logging.getLogger(__name__)

ACCESS_FILE = "access.pem"

_TELL_EVERY_S = 3.0
_SUSPEND_S, _LEADER_S = 60.0, 5.0
_PASSING = re.compile(r"waiting for (cores:|its turn:|memory:|a place:|[^;]*has gone silent)")
"""A run comes to rest in spite of these. A node that has just gone silent is soon left out."""


@dataclass(frozen=True)
class User:
    name: str
    admin: bool
    serial: str
    revoked: bool


def state_of(operator: Access) -> Path:
    """The state folder that an operator's access file lies in, or links to."""
    state = operator.credential.path.resolve().parent
    if not (state / "authority").is_dir():
        raise LockstepError(
            f"{operator.credential.path} is not in a cluster's state folder: "
            "only the operator who has that folder can manage users"
        )
    return state


def controllers_of(state: Path) -> tuple[tls.Address, ...]:
    exists = (state / ACCESS_FILE).exists()
    return access.find(state / ACCESS_FILE).controllers if exists else ()


def answers(state: Path) -> bool:
    """Whether any of the cluster's controllers runs, also if it does not lead."""
    for address in controllers_of(state):
        with contextlib.suppress(OSError):
            credential = access.find(state / ACCESS_FILE).credential
            tls.connect(credential, *address, Role.CONTROLLER, _LEADER_S).close()
            return True
    return False


def add_user(state: Path, name: str, out: Path, admin: bool = False) -> None:
    """Writes the user's access file. For a name that has one, it is the same credential."""
    authority = _informed(state)
    role, other = (Role.ADMIN, Role.USER) if admin else (Role.USER, Role.ADMIN)
    if authority.path(other, name).exists():
        raise LockstepError(f"{name} has a credential as {other} already: revoke that first")
    if revocations.is_pending(authority, name):
        raise LockstepError(f"the cluster has yet to hear that {name} is revoked: start it first")
    if out.exists():
        raise LockstepError(f"{out} exists already")
    controllers = access.find(state / ACCESS_FILE).controllers
    access.write(out, controllers, authority.issue(role, name).read_bytes())


def revoke_user(state: Path, name: str) -> None:
    """The user's runs go on, and a new credential of the same name owns them again."""
    authority = Authority(state / "authority")
    current = [each for each in authority.people() if each.name == name]
    if not current and all(each.name != name for each in authority.retired()):
        raise LockstepError(
            f"there is no user {name!r}. If this state folder is a backup from before there was, "
            "`user add` and then `user revoke` end the earlier access file too"
        )
    if read_identity(state / ACCESS_FILE) in current:
        raise LockstepError(f"{name} is the operator, without whom nobody could revoke anyone")
    revocations.note_wish(authority, name)
    authority.revoke([each.serial for each in current])
    leader = Leader(access.find(state / ACCESS_FILE))
    try:
        known = leader.survey().revoked
    except Unreachable as trouble:
        raise LockstepError(
            f"{name} is revoked only at the next `cluster start` or `user revoke`, as {trouble}"
        ) from None
    revocations.exchange(authority, leader, known)
    revocations.confirm(authority, leader)  # An earlier try may have reached only the leader.


def list_users(state: Path) -> list[User]:
    authority = _informed(state)
    users = [
        User(each.name, each.role is Role.ADMIN, each.serial, revoked)
        for revoked, group in ((False, authority.people()), (True, authority.retired()))
        for each in group
    ]
    return sorted(users, key=lambda user: (user.name, user.revoked))


def exchange_revocations(state: Path, patience_s: float = _LEADER_S) -> None:
    """Does nothing if no leader answers."""
    leader = Leader(access.find(state / ACCESS_FILE), patience_s)
    with contextlib.suppress(Unreachable):
        revocations.exchange(Authority(state / "authority"), leader, leader.survey().revoked)


def drain(
    operator: Access,
    node: str,
    draining: bool = True,
    wait: bool = True,
    on_wait: Callable[[str], None] = lambda reason: None,
) -> None:
    """With `wait`, returns once the node may be switched off without any rollback.

    Meanwhile `on_wait` is told which run still needs the node and why, whenever that changes.
    A silent node may yet return, so runs go on waiting for it until `give_up`.
    """
    leader = Leader(operator)
    known = _status_of(leader, node)
    present = known is not None and known.state != "silent"
    request = Drain(node, draining)
    if draining and known and known.at_risk:
        with contextlib.suppress(Unreachable):  # A quorum may need this very node.
            Leader(operator, _LEADER_S).call(request)
        raise LockstepError(
            f"{node} is silent, so nothing can be moved off it. Start it, or if it is gone for "
            f"good, run `lockstep drain --give-up {node}`. "
            f"That puts {'; '.join(known.at_risk)} at risk."
        )
    _order(leader, request)
    told, tell_at, up_since = "", time.monotonic() + _TELL_EVERY_S, time.monotonic()
    while draining and wait and present:
        nodes = {each.member.name: each for each in leader.survey().nodes}
        states = {name: each.state for name, each in nodes.items()}
        if states.get(node) == "drained":
            return
        up_since = up_since if states.get(node) == "up" else time.monotonic()
        if states.get(node) == "up":
            # A leader with a lost ledger needs a moment to hear of the drain from the nodes.
            if time.monotonic() - up_since > _LEADER_S:
                raise LockstepError(f"{node} was taken back into service before it was drained")
        elif states.get(node) != "draining":
            raise LockstepError(f"{node} went {states.get(node, 'away')} before it was drained")
        elif nodes[node].reason != told and time.monotonic() >= tell_at:
            told, tell_at = nodes[node].reason, time.monotonic() + _TELL_EVERY_S
            on_wait(told)
        time.sleep(0.2)


def give_up(operator: Access, node: str) -> list[str]:
    """No run waits for a silent node from now on. Returns the runs and steps that this risks."""
    leader = Leader(operator)
    known = _status_of(leader, node)
    if known is not None and known.state != "silent":
        raise LockstepError(f"{node} is {known.state}, not silent: drain it without --give-up")
    _order(leader, Drain(node, give_up=True))
    return known.at_risk if known else []


def suspend(operator: Access, patience_s: float = _LEADER_S) -> list[str]:
    """Before a stop, brings every run to rest. Returns the ids of those that did not get there."""
    leader, deadline = Leader(operator, patience_s), time.monotonic() + _SUSPEND_S
    while True:
        status = leader.call(Suspend())  # Each time, since there may be a new leader.
        assert isinstance(status, ClusterStatus)
        restless = [run for run in status.runs if not run.record.at_rest]
        if all(map(_needs_a_machine, restless)) or time.monotonic() > deadline:
            return [run.record.id for run in restless]
        time.sleep(0.1)


def forget(operator: Access, node: str) -> None:
    leader = Leader(operator)
    states = {each.member.name: each.state for each in leader.survey().nodes}
    if node not in states:
        raise LockstepError(f"there is no node {node!r}")
    if states[node] != "silent":
        raise LockstepError(f"{node} is still {states[node]}: drain it and switch it off first")
    leader.call(Unlist([node]))


def forget_others(leader: Leader, status: ClusterStatus, names: Collection[str]) -> ClusterStatus:
    """For a cluster that has been started with these nodes, and had more before."""
    gone = [n.member.name for n in status.nodes if n.state == "silent"]
    if gone := [name for name in gone if name not in names]:
        leader.call(Unlist(gone))
        return leader.survey()
    return status


def _order(leader: Leader, request: Drain) -> None:
    status = leader.call(request)
    if isinstance(status, ClusterStatus) and (absent := status.absent_voters):
        log.warning("That is confirmed only once enough of %s are back or given up.", few(absent))


def _status_of(leader: Leader, node: str) -> NodeStatus | None:
    status = leader.call(Survey(node))
    assert isinstance(status, ClusterStatus)
    return next((each for each in status.nodes if each.member.name == node), None)


def _needs_a_machine(run: RunStatus) -> bool:
    waits = run.reason.startswith("waiting for") and not _PASSING.match(run.reason)
    return waits or "lockstep drain" in run.reason or bool(run.unsettled)


def _informed(state: Path) -> Authority:
    exchange_revocations(state)
    return Authority(state / "authority")
