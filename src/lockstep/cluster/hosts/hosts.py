"""The cluster file, and each host's share of it."""

import hashlib
import ipaddress
import sys
from collections import Counter
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from lockstep.errors import LockstepError, ProgramError
from lockstep.model.settings import read_settings, read_toml
from lockstep.net.authority import Authority
from lockstep.net.credentials import Role, roots_in
from lockstep.net.tls import format_address

SHARE_FORMAT = 1
PORTS_PER_HOST = 10
# From a host's first port. etcd takes three.
CONTROLLER_PORT, ETCD_PORT, NODE_PORT, VAULT_PORT = 0, 1, 4, 5

_Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}\Z")]
_Address = Annotated[str, Meta(pattern=r"^[A-Za-z0-9:][A-Za-z0-9_.:-]*\Z")]
_Folder = Annotated[str, Meta(pattern=r"^[/~$]")]
_Port = Annotated[int, Meta(ge=1024, le=65_000)]
_Cores = Annotated[int, Meta(ge=0)]


class Host(Struct, forbid_unknown_fields=True, kw_only=True):
    """A `[host.NAME]` table. What it leaves out comes from the top of the file."""

    address: _Address | None = None
    port: _Port | None = None
    data: _Folder | None = None
    cores: _Cores | None = None
    cpus: str | None = None
    node: bool = True
    slowdown: Annotated[float, Meta(ge=1, le=1000)] | UnsetType = UNSET


class ClusterFile(Struct, forbid_unknown_fields=True, kw_only=True):
    hosts: Annotated[list[_Name], Meta(min_length=1)]
    data: _Folder
    control: list[_Name] = []
    ledger: Annotated[str, Meta(pattern="^etcd://")] | None = None
    port: _Port = 7400
    cores: _Cores | None = None
    python: str = sys.executable
    etcd: str | None = None
    ssh: list[str] = []
    stand_in: bool = False
    virtual_cores: bool = False
    host: dict[str, Host] = {}


class Share(Struct, kw_only=True):
    """All that one host needs. It has a credential for each role that the host plays."""

    format: int = SHARE_FORMAT
    name: str
    address: str
    port: int
    data: str
    cores: int | None
    cpus: str | None
    stand_in: bool
    virtual_cores: bool
    controllers: list[str]
    ledger: str
    etcd: str | None
    etcd_members: list[str]
    credentials: dict[Role, str]
    slowdown: float | UnsetType = UNSET
    revoked: list[str] = []

    def has_settings_of(self, other: "Share") -> bool:
        """A host that runs learns of revocations from the leader."""
        return self == msgspec.structs.replace(other, revoked=self.revoked)

    def follows(self, earlier: "Share") -> bool:
        """Whether it is of the same cluster, which may change its keys or its control hosts."""
        return self.cluster == earlier.cluster or {*self.controllers} == {*earlier.controllers}

    def at(self, offset: int) -> str:
        return format_address(self.address, self.port + offset)

    @property
    def cluster(self) -> str:
        """Is the same in all shares from one state folder, and in no other."""
        roots = roots_in(next(iter(self.credentials.values()), ""))
        return hashlib.sha256("".join(roots).encode()).hexdigest()[:32]

    @property
    def bind(self) -> str:
        """Every interface, as many systems resolve their own name to a loopback address."""
        if self.address == "localhost":
            return "127.0.0.1"
        if is_loopback(self.address):
            return self.address
        return "::" if ":" in self.address else "0.0.0.0"


def is_loopback(address: str) -> bool:
    try:
        return ipaddress.ip_address(address).is_loopback
    except ValueError:
        return address == "localhost"


def read_cluster_file(path: Path) -> ClusterFile:
    try:
        return read_settings(read_toml(path), ClusterFile)
    except ProgramError as error:
        raise LockstepError(str(error).replace("the run file", str(path), 1)) from None


def read_share(content: bytes) -> Share:
    try:
        share = msgspec.json.decode(content, type=Share)
    except msgspec.DecodeError:
        raise LockstepError("this is not a host's file from `lockstep cluster prepare`") from None
    if share.format != SHARE_FORMAT:
        raise LockstepError(f"the host's file has format {share.format}: prepare it again")
    return share


def divide(cluster: ClusterFile, authority: Authority) -> list[Share]:
    hosts = {name: cluster.host.get(name, Host()) for name in cluster.hosts}
    control = cluster.control or cluster.hosts[:3]
    _check(cluster, hosts, control)
    # Two members would stop at the loss of either, which is worse than one.
    members = [] if cluster.ledger else control[: 3 if len(control) >= 3 else 1]
    shares: dict[str, Share] = {}
    sharing: Counter[str] = Counter()
    revoked = sorted(authority.revoked())
    for name, host in hosts.items():
        address = host.address or name
        plays = {Role.NODE: host.node, Role.CONTROLLER: name in control, Role.ETCD: name in members}
        shares[name] = Share(
            name=name,
            address=address,
            port=host.port or cluster.port + PORTS_PER_HOST * sharing[address],
            data=host.data or cluster.data,
            cores=cluster.cores if host.cores is None else host.cores,
            cpus=host.cpus,
            stand_in=cluster.stand_in,
            virtual_cores=cluster.virtual_cores,
            controllers=[],
            ledger="",
            etcd=cluster.etcd,
            etcd_members=[],
            credentials={
                role: authority.issue(
                    role, name, address if role is Role.ETCD else None
                ).read_text()
                for role, played in plays.items()
                if played
            },
            slowdown=host.slowdown,
            revoked=revoked,
        )
        sharing[address] += 1
    for share in shares.values():
        share.controllers = [shares[name].at(CONTROLLER_PORT) for name in control]
        share.etcd_members = [shares[name].at(ETCD_PORT) for name in members]
        share.ledger = cluster.ledger or f"etcd://{','.join(share.etcd_members)}"
    return list(shares.values())


def _check(cluster: ClusterFile, hosts: dict[str, Host], control: list[str]) -> None:
    for key, names in (("hosts", cluster.hosts), ("control", control)):
        if twice := [name for name, count in Counter(names).items() if count > 1]:
            raise LockstepError(f"{twice[0]} is in `{key}` twice")
    if unknown := [name for name in (*control, *cluster.host) if name not in hosts]:
        raise LockstepError(f"the cluster file speaks of {unknown[0]}, which is not in `hosts`")
    if not cluster.virtual_cores and any(host.slowdown for host in hosts.values()):
        raise LockstepError("only virtual cores can be slowed: add `virtual_cores = true`")
    if sum(host.node for host in hosts.values()) < 2:
        raise LockstepError(
            "a cluster needs nodes on at least 2 hosts, because every step is saved on two"
        )
    if len({is_loopback(host.address or name) for name, host in hosts.items()}) > 1:
        raise LockstepError("other hosts cannot reach a loopback address: give its real name")
