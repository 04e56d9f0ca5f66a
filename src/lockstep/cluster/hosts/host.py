"""One host's share of a cluster: its node, and perhaps a controller and an etcd member."""

import asyncio
import contextlib
import os
from pathlib import Path

import msgspec

from lockstep.cluster import daemon, revocations
from lockstep.cluster.etcd_program import find_etcd
from lockstep.cluster.hosts.hosts import (
    CONTROLLER_PORT,
    ETCD_PORT,
    NODE_PORT,
    VAULT_PORT,
    Share,
    read_share,
)
from lockstep.cluster.supervisor import Service, Supervisor, Tier, arguments
from lockstep.durable import ensure_private
from lockstep.errors import LockstepError
from lockstep.folders import remove_tree
from lockstep.ledger.interface import Unavailable
from lockstep.ledger.opening import key_files, open_ledger
from lockstep.net.credentials import Credential, Role
from lockstep.net.tls import format_address
from lockstep.node import leaving

_STORES = ("node", "etcd")
_FORMER = "former-keys-"


def data_folder(setting: str, key: str = "data") -> Path:
    data = Path(os.path.expandvars(setting)).expanduser()
    if not data.is_absolute():
        raise LockstepError(f"`{key}` is {setting!r}, which is not an absolute path on this host")
    return data


def folder_of(share: Share) -> Path:
    return data_folder(share.data) / share.name


def cluster_in(folder: Path) -> str | None:
    """The `Share.cluster` of the share that last ran in a host's folder."""
    try:
        return read_share((folder / "share.json").read_bytes()).cluster
    except FileNotFoundError:
        return None


def run(share: Share, adopt: bool = False, steering_notes: Path | None = None) -> None:
    """Keeps the share's processes running until SIGTERM or Ctrl-C.

    With `adopt`, it goes on with the folder's data whichever cluster has left that.
    Only a batch job's cluster has a folder for `steering_notes`.
    """
    folder, share = folder_of(share), _with_earlier_files(share)
    if not adopt:
        _take_data(share)
    with daemon.claim(folder):
        ensure_private(folder / "share.json", msgspec.json.encode(share))
        if Role.NODE in share.credentials:
            revocations.plant(folder / "node", share.revoked)
        with Supervisor(_services(share, folder, steering_notes), folder / "logs") as supervisor:
            daemon.watch(folder, supervisor.check)


def start(share: Share) -> None:
    """Runs the share in the background, unless it runs already."""
    folder, content = folder_of(share), msgspec.json.encode(_with_earlier_files(share))
    if daemon.holder(folder) is not None:
        if not share.has_settings_of(read_share((folder / "share.json").read_bytes())):
            raise LockstepError(f"{folder} is in use with other settings: stop that cluster first")
        return
    _take_data(share)
    with daemon.claim(folder):
        ensure_private(folder / "share.json", content)
    daemon.detach(folder, ["cluster", "host", "run", str(folder / "share.json")])


def check(share: Share) -> None:
    if trouble := daemon.trouble(folder_of(share)):
        raise LockstepError(trouble)


def runs(share: Share) -> bool:
    return _is_own(share) and daemon.holder(folder_of(share)) is not None


def revoked(share: Share) -> frozenset[str]:
    return revocations.stored(folder_of(share) / "node") if _is_own(share) else frozenset()


def hand_over(share: Share) -> None:
    if Role.NODE in share.credentials and runs(share) and not daemon.trouble(folder_of(share)):
        leaving.hand_over(folder_of(share) / "node")


def stop(share: Share) -> None:
    if _is_own(share):
        daemon.stop(folder_of(share))
    elif daemon.holder(folder := folder_of(share)) is not None:
        raise LockstepError(
            f"{folder} is another cluster's, or has earlier keys. To stop it all the same, "
            f"run `lockstep cluster host stop {folder}/share.json` there"
        )


def erase(share: Share) -> None:
    """Stops the share, and deletes all that it stored."""
    stop(share)
    if _has_data(share):
        delete(folder_of(share))


def delete(folder: Path) -> None:
    """Only what a share makes, as a folder with the host's name may have been there before."""
    for name in (*_STORES, "logs"):
        if (folder / name).exists():
            remove_tree(folder / name)
    files = (*(f"{role}.pem" for role in Role), "launcher.log", "ready", daemon.FAILURE, "lock")
    former = [path.name for path in folder.glob(f"{_FORMER}*")]
    for name in (*files, *former, "share.json"):  # That one last, so a second try finds the rest.
        (folder / name).unlink(missing_ok=True)
    with contextlib.suppress(OSError):
        folder.rmdir()


def erase_ledger(share: Share) -> None:
    """For a control host of a cluster that has stopped, and whose ledger is an existing etcd."""
    if Role.CONTROLLER not in share.credentials or runs(share):
        raise LockstepError("do this on a control host, once every host is stopped")
    if not _has_data(share):  # Another cluster may have taken the namespace since.
        raise LockstepError("the host has no data of this cluster")

    from lockstep.controller.core.consensus.election import TERM_KEY

    async def empty() -> None:
        ledger = open_ledger(share.ledger, Credential(folder_of(share) / f"{Role.CONTROLLER}.pem"))
        try:
            keys = await ledger.read("")
            # A namespace within this one is another cluster's, and has its own term.
            inner = tuple(
                key.removesuffix(TERM_KEY) for key in keys if key.endswith(f"/{TERM_KEY}")
            )
            for key in keys:
                if not key.startswith(inner):
                    await ledger.swap({}, {key: None})
        finally:
            await ledger.close()

    try:
        asyncio.run(empty())
    except Unavailable as error:
        raise LockstepError(str(error)) from None


def _with_earlier_files(share: Share) -> Share:
    """A file from which the host was once started still holds its keys."""
    with contextlib.suppress(OSError, LockstepError):
        before = read_share((folder_of(share) / "share.json").read_bytes())
        return msgspec.structs.replace(share, files=sorted({*before.files, *share.files}))
    return share


def _is_own(share: Share) -> bool:
    """A host that has left one cluster may have joined another, with the same `data`."""
    return cluster_in(folder_of(share)) in (None, share.cluster)


def _take_data(share: Share) -> None:
    """A node's disk brings its runs, deletions and drains to whichever cluster it joins.

    What looks like a change of keys may be a loan, so data never goes back to its earlier keys.
    """
    folder = folder_of(share)
    try:
        before = read_share((folder / "share.json").read_bytes())
    except (OSError, LockstepError):
        return
    if before.cluster == share.cluster or not any((folder / name).exists() for name in _STORES):
        return
    if not share.follows(before) or (folder / f"{_FORMER}{share.cluster}").exists():
        raise LockstepError(
            f"{folder} has data of another cluster: choose another `data`. "
            "If the data is this cluster's, delete share.json in that folder"
        )
    ensure_private(folder / f"{_FORMER}{before.cluster}", b"")


def _has_data(share: Share) -> bool:
    if not _is_own(share):
        raise LockstepError(f"{folder_of(share)} is another cluster's now, and is left alone")
    return (folder_of(share) / "share.json").exists()


def _services(share: Share, folder: Path, steering_notes: Path | None = None) -> list[Service]:
    services = []

    def add(role: Role, tier: Tier, options: dict[str, object]) -> None:
        credential = folder / f"{role}.pem"
        ensure_private(credential, share.credentials[role].encode())
        services.append(Service(role, tier, arguments(role, options | {"credential": credential})))

    if Role.ETCD in share.credentials:
        add(
            Role.ETCD,
            Tier.LEDGER,
            {
                "members": ",".join(share.etcd_members),
                "number": share.etcd_members.index(share.at(ETCD_PORT)),
                "bind": share.bind,
                "data": folder / "etcd",
                "program": find_etcd(Path(share.etcd) if share.etcd else None),
            },
        )
    if Role.CONTROLLER in share.credentials:
        add(
            Role.CONTROLLER,
            Tier.CONTROLLER,
            {
                "name": share.name,
                "listen": format_address(share.bind, share.port + CONTROLLER_PORT),
                "ledger": share.ledger + "?upkeep=on" * bool(share.etcd_members),  # Its own etcd.
                "steering-notes": steering_notes,
            },
        )
    if Role.NODE in share.credentials:
        hidden = tuple(filter(None, (str(folder.parent), share.state)))
        keys = (*share.files, *key_files(share.ledger))
        allowance = share.allowance and msgspec.structs.replace(
            share.allowance, hidden=hidden, keys=(*share.allowance.keys, *keys)
        )
        add(
            Role.NODE,
            Tier.NODE,
            {
                "name": share.name,
                "machine": f"stand-in-{share.name}" if share.stand_in else None,
                "rack": share.rack or None,
                "data": folder / "node",
                "controllers": ",".join(share.controllers),
                "host": share.address,
                "bind": share.bind,
                "port": share.port + NODE_PORT,
                "vault-port": share.port + VAULT_PORT,
                "cpus": share.cpus,
                "cores": share.cores if share.cores is not None else _allotted_cores(),
                "virtual-cores": share.virtual_cores,
                "slowdown": share.slowdown or None,
                "confine": allowance or None,
                "checkpoints": share.checkpoints and data_folder(share.checkpoints, "checkpoints"),
                "checkpoint-minutes": share.checkpoints and share.checkpoint_minutes,
            },
        )
    return services


def _allotted_cores() -> int | None:
    """A node keeps to its CPU mask by itself, but not every site has Slurm set one."""
    from lockstep.linux.cpus import usable_cpus

    allotted = os.environ.get("SLURM_CPUS_ON_NODE")
    return min(int(allotted), len(usable_cpus())) if allotted else None
