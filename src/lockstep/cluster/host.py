"""One host's share of a cluster: its node, and perhaps a controller and an etcd member."""

import os
import shutil
from pathlib import Path

import msgspec

from lockstep.cluster import daemon
from lockstep.cluster.etcd_program import find_etcd
from lockstep.cluster.hosts import CONTROLLER_PORT, ETCD_PORT, NODE_PORT, VAULT_PORT, Share
from lockstep.cluster.supervisor import Service, Supervisor, Tier, arguments
from lockstep.durable import write_private
from lockstep.errors import LockstepError
from lockstep.net.credentials import Role
from lockstep.net.tls import format_address


def data_folder(setting: str) -> Path:
    data = Path(os.path.expandvars(setting)).expanduser()
    if not data.is_absolute():
        raise LockstepError(f"`data` is {setting!r}, which is not an absolute path on this host")
    return data


def folder_of(share: Share) -> Path:
    return data_folder(share.data) / share.name


def run(share: Share) -> None:
    """Keeps the share's processes running until SIGTERM or Ctrl-C."""
    folder = folder_of(share)
    with daemon.claim(folder):
        write_private(folder / "share.json", msgspec.json.encode(share))
        with Supervisor(_services(share, folder), folder / "logs") as supervisor:
            daemon.watch(folder, supervisor.check)


def start(share: Share) -> None:
    """Runs the share in the background, unless it runs already."""
    folder, content = folder_of(share), msgspec.json.encode(share)
    if daemon.holder(folder) is not None:
        if (folder / "share.json").read_bytes() != content:
            raise LockstepError(f"{folder} is in use with other settings: stop that cluster first")
        return
    with daemon.claim(folder):
        write_private(folder / "share.json", content)
    daemon.detach(folder, ["cluster", "host", "run", str(folder / "share.json")])


def check(share: Share) -> None:
    if trouble := daemon.trouble(folder_of(share)):
        raise LockstepError(trouble)


def stop(share: Share) -> None:
    daemon.stop(folder_of(share))


def erase(share: Share) -> None:
    """Stops the share, and deletes all that it stored."""
    stop(share)
    if ((folder := folder_of(share)) / "share.json").exists():
        shutil.rmtree(folder)


def _services(share: Share, folder: Path) -> list[Service]:
    services = []

    def add(role: Role, tier: Tier, options: dict[str, object]) -> None:
        credential = folder / f"{role}.pem"
        write_private(credential, share.credentials[role].encode())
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
                "ledger": share.ledger,
            },
        )
    if Role.NODE in share.credentials:
        add(
            Role.NODE,
            Tier.NODE,
            {
                "name": share.name,
                "machine": f"stand-in-{share.name}" if share.stand_in else None,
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
            },
        )
    return services


def _allotted_cores() -> int | None:
    """A node keeps to its CPU mask by itself, but not every site has Slurm set one."""
    from lockstep.node.cpus import usable_cpus

    allotted = os.environ.get("SLURM_CPUS_ON_NODE")
    return min(int(allotted), len(usable_cpus())) if allotted else None
