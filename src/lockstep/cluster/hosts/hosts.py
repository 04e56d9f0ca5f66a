"""The cluster file, and each host's share of it."""

import hashlib
import ipaddress
import itertools
import re
import sys
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from lockstep.errors import LockstepError, ProgramError
from lockstep.model.settings import read_settings, read_toml
from lockstep.net.authority import Authority
from lockstep.net.credentials import Role, roots_in
from lockstep.net.tls import Address, format_address
from lockstep.protocol.confinement import Allowance
from lockstep.protocol.racks import BURDEN_MAX, Place, Racks, overfull

SHARE_FORMAT = 1
PORTS_PER_HOST = 10
# From a host's first port. etcd takes three.
CONTROLLER_PORT, ETCD_PORT, NODE_PORT, VAULT_PORT = 0, 1, 4, 5

_Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}\Z")]
_Address = Annotated[str, Meta(pattern=r"^[A-Za-z0-9:][A-Za-z0-9_.:-]*\Z")]
_Rack = Annotated[str, Meta(pattern=r"^[^\x00-\x1f]+\Z")]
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
    racks: dict[_Rack, list[_Name]] = {}
    ledger: Annotated[str, Meta(pattern="^etcd://")] | None = None
    port: _Port = 7400
    cores: _Cores | None = None
    python: str = sys.executable
    etcd: str | None = None
    ssh: list[str] = []
    checkpoints: _Folder | None = None
    checkpoint_minutes: Annotated[float, Meta(gt=0, le=100_000)] = 10.0
    confine: bool | None = None  # By default, unless the hosts are stand-ins.
    readable: tuple[_Folder, ...] = ()
    writable: tuple[_Folder, ...] = ()
    stand_in: bool = False
    virtual_cores: bool = False
    host: dict[str, Host] = {}

    @property
    def is_confined(self) -> bool:
        return not self.stand_in if self.confine is None else self.confine

    def ssh_keys(self) -> tuple[str, ...]:
        """The files that the `ssh` command names as its identity."""
        at = next((n for n, word in enumerate(self.ssh) if word.endswith("ssh")), len(self.ssh))
        words = self.ssh[at:]
        return tuple(re.findall(r"(?m)(?:^-i\n?|(?i:IdentityFile)[= ])(.+)", "\n".join(words)))

    def rack_of(self) -> dict[str, str]:
        return {name: rack for rack, names in self.racks.items() for name in names}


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
    rack: str = ""
    allowance: Allowance | UnsetType | None = UNSET  # None leaves tasks unconfined.
    checkpoints: str | None = None
    checkpoint_minutes: float = 10.0
    state: str = ""  # The operator's folder, which the host may see.
    files: list[str] = []  # From which the host has read its share, with the keys.

    def __post_init__(self) -> None:
        if self.allowance is UNSET:  # A release before 0.8.0 wrote it.
            self.allowance = None if self.stand_in else Allowance()

    def has_settings_of(self, other: "Share") -> bool:
        """A host that runs learns of revocations from the leader."""
        return self == msgspec.structs.replace(
            other, revoked=self.revoked, state=self.state, files=self.files
        )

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


def control_hosts(cluster: ClusterFile, kept: Sequence[str] = ()) -> list[str]:
    """By default three in different racks, beginning with those `kept` or with the first host."""
    if cluster.control:
        return cluster.control
    racks, chosen = _racks(cluster), list(kept or cluster.hosts[:1])
    while len(chosen) < 3 and (name := racks.away_from(chosen[::-1], 1 / 3)):
        chosen.append(name)
    return [*kept, *sorted(chosen[len(kept) :], key=cluster.hosts.index)]


def count_apart(cluster: ClusterFile, names: Sequence[str]) -> int:
    """How many pairs of these hosts share no rack."""
    return sum(itertools.starmap(_racks(cluster).are_apart, itertools.combinations(names, 2)))


def first_ports(cluster: ClusterFile) -> dict[str, Address]:
    found: dict[str, Address] = {}
    sharing: Counter[str] = Counter()
    for name in cluster.hosts:
        host = cluster.host.get(name, Host())
        address = host.address or name
        found[name] = (address, host.port or cluster.port + PORTS_PER_HOST * sharing[address])
        sharing[address] += 1
    return found


def divide(cluster: ClusterFile, authority: Authority) -> list[Share]:
    hosts = {name: cluster.host.get(name, Host()) for name in cluster.hosts}
    control = control_hosts(cluster)
    _check(cluster, hosts, control)
    # Two members would stop at the loss of either, which is worse than one.
    members = [] if cluster.ledger else control[: 3 if len(control) >= 3 else 1]
    shares: dict[str, Share] = {}
    ports, rack_of = first_ports(cluster), cluster.rack_of()
    revoked = sorted(authority.revoked())
    allowance = Allowance(cluster.readable, cluster.writable, keys=cluster.ssh_keys())
    for name, host in hosts.items():
        address, port = ports[name]
        plays = {Role.NODE: host.node, Role.CONTROLLER: name in control, Role.ETCD: name in members}
        shares[name] = Share(
            name=name,
            address=address,
            port=port,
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
            rack=rack_of.get(name, ""),
            checkpoints=cluster.checkpoints,
            checkpoint_minutes=cluster.checkpoint_minutes,
            allowance=allowance if cluster.is_confined else None,
        )
    for share in shares.values():
        share.controllers = [shares[name].at(CONTROLLER_PORT) for name in control]
        share.etcd_members = [shares[name].at(ETCD_PORT) for name in members]
        share.ledger = cluster.ledger or f"etcd://{','.join(share.etcd_members)}"
    return list(shares.values())


def _racks(cluster: ClusterFile) -> Racks:
    rack_of = cluster.rack_of()
    places = {name: Place(name, rack_of.get(name, "")) for name in cluster.hosts}
    return Racks(places, places)


def _check_racks(rack_of: dict[str, str], nodes: list[str]) -> None:
    if left_out := [name for name in nodes if name not in rack_of]:
        raise LockstepError(f"{left_out[0]} has a node, and is in none of the `racks`")
    if rack := overfull(rack_of[name] for name in nodes):
        raise LockstepError(
            f"rack {rack} has more than {BURDEN_MAX} times as many nodes as all others, which "
            "cannot take its second copies: name smaller groups, or leave `racks` out"
        )


def _check(cluster: ClusterFile, hosts: dict[str, Host], control: list[str]) -> None:
    racked = [name for names in cluster.racks.values() for name in names]
    for key, names in (("hosts", cluster.hosts), ("control", control), ("racks", racked)):
        if twice := [name for name, count in Counter(names).items() if count > 1]:
            raise LockstepError(f"{twice[0]} is in `{key}` twice")
    if unknown := [name for name in (*control, *cluster.host, *racked) if name not in hosts]:
        raise LockstepError(f"the cluster file speaks of {unknown[0]}, which is not in `hosts`")
    if (cluster.readable or cluster.writable) and not cluster.is_confined:
        raise LockstepError("`readable` and `writable` limit nothing without `confine = true`")
    if not cluster.virtual_cores and any(host.slowdown for host in hosts.values()):
        raise LockstepError("only virtual cores can be slowed: add `virtual_cores = true`")
    if sum(host.node for host in hosts.values()) < 2:
        raise LockstepError(
            "a cluster needs nodes on at least 2 hosts, because every step is saved on two"
        )
    if cluster.racks:
        _check_racks(cluster.rack_of(), [name for name, host in hosts.items() if host.node])
    if len({is_loopback(host.address or name) for name, host in hosts.items()}) > 1:
        raise LockstepError("other hosts cannot reach a loopback address: give its real name")
