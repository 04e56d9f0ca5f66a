"""Keeps the state folder's list of revoked credentials, and the cluster's, the same."""

from collections.abc import Collection
from pathlib import Path

from lockstep.client.leader import Leader
from lockstep.durable import write_private
from lockstep.file_system import LOCAL
from lockstep.net.authority import Authority
from lockstep.protocol.client import Revoke
from lockstep.protocol.serials import earlier_serials
from lockstep.vault.util.files import Register

_WISH = "revoking-"


def note_wish(authority: Authority, name: str) -> None:
    """The folder may have forgotten a later serial, which only the cluster's list shows."""
    write_private(authority.folder / f"{_WISH}{name}", b"")


def is_pending(authority: Authority, name: str) -> bool:
    return (authority.folder / f"{_WISH}{name}").exists()


def exchange(authority: Authority, leader: Leader, known: Collection[str]) -> None:
    """`known` is the leader's list. Either side may have been restored from a backup."""
    _learn(authority, known)
    if authority.revoked().difference(known):
        confirm(authority, leader)


def confirm(authority: Authority, leader: Leader) -> None:
    """Returns once a quorum of the nodes has the folder's list."""
    first, *others = sorted(authority.revoked())
    leader.call(Revoke(first, others))


def exchange_with_disks(authority: Authority, node_data: Collection[Path]) -> None:
    """The same for a cluster that is about to start, and has all its nodes on this machine."""
    _learn(authority, set[str]().union(*map(stored, node_data)))
    for folder in node_data:
        plant(folder, authority.revoked())


def plant(node_data: Path, serials: Collection[str]) -> None:
    """For a node that is about to start. It refuses them at once, and tells the leader."""
    if serials:
        node_data.mkdir(mode=0o700, parents=True, exist_ok=True)
        register = _register(node_data)
        if not (known := register.load() or frozenset()).issuperset(serials):
            register.save(known.union(serials), twice=True)


def stored(node_data: Path) -> frozenset[str]:
    return _register(node_data).load() or frozenset()


def _learn(authority: Authority, known: Collection[str]) -> None:
    authority.revoke(known)
    for wish in authority.folder.glob(f"{_WISH}*"):
        name = wish.name.removeprefix(_WISH)
        authority.revoke([authority.next_serial(name), earlier_serials(name)])
        wish.unlink(missing_ok=True)


def _register(node_data: Path) -> Register[frozenset[str]]:
    return Register(LOCAL, node_data / "revoked", frozenset[str])
