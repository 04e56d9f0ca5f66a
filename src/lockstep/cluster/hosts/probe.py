"""What hosts find out before a cluster starts: their addresses, and where their data would be.

Two copies on one shared file system are one copy. No list of such file systems is ever complete,
so each host leaves a mark in its data folder, and then looks for the marks of the others.
"""

import contextlib
import fcntl
import os
import secrets
import socket
import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec import Struct, structs

from lockstep.cluster.hosts.host import data_folder
from lockstep.cluster.hosts.hosts import ClusterFile, Host, read_share
from lockstep.cluster.hosts.left_data import Left, LeftData
from lockstep.cluster.hosts.remote import Outcome
from lockstep.errors import LockstepError
from lockstep.linux import landlock
from lockstep.linux.machine import machine_name
from lockstep.protocol.confinement import NO_LANDLOCK
from lockstep.words import few

IN_MEMORY = ("tmpfs", "ramfs")
_SIOCGIFADDR = 0x8915
_IFREQ = struct.Struct("16s4x4s16x")  # The name, and the address within its sockaddr_in.


class Probe(Struct, frozen=True, kw_only=True):
    """What one host is asked. It is asked twice: without `others`, and then with them."""

    name: str
    address: str
    data: str
    mark: str = ""  # The name of the file to leave.
    others: dict[str, str] | None = None  # By host: the path of its mark.
    interface: str | None = None
    left: LeftData | None = None
    checkpoints: str | None = None


class Tenant(Struct, frozen=True):
    """The cluster that last ran in a host's folder."""

    cluster: str  # As in `Share.cluster`.
    controllers: tuple[str, ...]


class Answer(Struct, frozen=True, kw_only=True):
    machine: str
    hostname: str
    address: str | None  # On the interface that was named, or else on the way to `srun`.
    data: str
    in_memory: bool
    sees: str = ""  # A host whose data is on the same file system.
    left: Left = Left()
    occupied: bool = False  # Whether a cluster has used the host's folder in `data`.
    switch: str = ""  # The one that it is plugged into, if Slurm knows.
    tenant: Tenant | None = None
    can_confine: bool = True
    can_checkpoint: bool = True


@dataclass
class Findings:
    answers: dict[str, Answer] = field(default_factory=dict)
    failures: dict[str, str] = field(default_factory=dict)

    def require_own_disks(self) -> None:
        for name, answer in self.answers.items():
            if answer.sees:
                raise LockstepError(
                    f"{name} sees the files of {answer.sees} in {self.answers[answer.sees].data}, "
                    "and two copies on one shared file system are one copy: "
                    "choose a data folder on each host's own disk"
                )

    def require_folder_for_checkpoints(self) -> None:
        if names := [name for name, answer in self.answers.items() if not answer.can_checkpoint]:
            raise LockstepError(f"on {few(names)}, `checkpoints` is no folder that can be written")

    def require_landlock(self) -> None:
        if names := [name for name, answer in self.answers.items() if not answer.can_confine]:
            raise LockstepError(f"on {few(names)}, {NO_LANDLOCK}")

    @property
    def tenant(self) -> Tenant | None:
        """The cluster that has used the hosts, if only one has."""
        tenants = {answer.tenant for answer in self.answers.values()} - {None}
        return tenants.pop() if len(tenants) == 1 else None

    @property
    def warnings(self) -> list[str]:
        names = [name for name, answer in self.answers.items() if answer.in_memory]
        return [
            f"On {few(names)}, {self.answers[name].data} is only in memory: saved steps there "
            "take memory from the run, and do not survive a reboot or a power cut."
            for name in names[:1]
        ]


Way = Callable[[ClusterFile, Sequence[Probe], str], dict[str, Outcome]]


def examine(
    cluster: ClusterFile, way: Way, interface: str | None = None, left: LeftData | None = None
) -> Findings:
    """Asks every host that has a node. Stand-ins are known to share a disk, so they do not look."""
    found, token = Findings(), secrets.token_hex(8)
    probes = {
        name: Probe(
            name=name,
            address=host.address or name,
            data=host.data or cluster.data,
            mark="" if cluster.stand_in else f".probe-{token}-{name}",
            interface=interface,
            left=left,
            checkpoints=cluster.checkpoints,
        )
        for name in cluster.hosts
        if (host := cluster.host.get(name, Host())).node
    }

    def ask(asked: list[Probe]) -> None:
        found.answers.clear()
        for name, (worked, text) in way(cluster, asked, "probe").items():
            if worked:  # A login script may have printed something first.
                found.answers[name] = msgspec.json.decode(text.splitlines()[-1], type=Answer)
            else:
                found.failures[name] = text

    ask(list(probes.values()))
    if cluster.stand_in:
        return found
    marks = {name: f"{each.data}/{probes[name].mark}" for name, each in found.answers.items()}
    # Nodes of one machine may share its disk, as they never hold each other's second copies.
    place = {name: answer.machine for name, answer in found.answers.items()}
    if len(set(place.values())) == 1:
        place = {name: probes[name].address for name in place}
    others = {name: {n: marks[n] for n in marks if place[n] != place[name]} for name in marks}
    ask([structs.replace(probes[name], others=others[name]) for name in marks])
    return found


def read(content: bytes) -> Probe:
    try:
        return msgspec.json.decode(content, type=Probe)
    except msgspec.DecodeError:
        raise LockstepError("this is not a question from `lockstep cluster start`") from None


def answer(probe: Probe) -> Answer:
    """Runs on the host."""
    data, address, sees = data_folder(probe.data), _address(probe.interface), ""
    left = probe.left.visit(probe.name) if probe.left else Left()
    if probe.others is not None:
        sees = next((name for name, mark in probe.others.items() if _shares(data, Path(mark))), "")
        # Sharing is mutual, so whichever host looks first has seen the marks of all.
        (data / probe.mark).unlink(missing_ok=True)
    elif probe.mark:
        data.mkdir(parents=True, exist_ok=True)
        (data / probe.mark).touch()
    shared = probe.checkpoints and data_folder(probe.checkpoints, "checkpoints")
    return Answer(
        machine=machine_name(),
        hostname=socket.gethostname(),
        address=address,
        data=str(data),
        in_memory=file_system(data) in IN_MEMORY,
        sees=sees,
        left=left,
        occupied=(data / probe.name).exists(),
        switch=_leaf_switch(),
        tenant=_tenant(data / probe.name),
        can_confine=landlock.is_available(),
        can_checkpoint=not shared or os.access(f"{shared}/.", os.W_OK),
    )


def _tenant(folder: Path) -> Tenant | None:
    try:
        share = read_share((folder / "share.json").read_bytes())
    except (OSError, LockstepError):
        return None
    return Tenant(share.cluster, tuple(share.controllers))


def file_system(path: Path) -> str:
    """The type of the one that has `path`, or would have it."""
    place = path.resolve()
    mounts = [line.split()[1:3] for line in Path("/proc/mounts").read_text().splitlines()]
    above = [mount for mount in reversed(mounts) if place.is_relative_to(mount[0])]
    return max(above, key=lambda mount: len(mount[0]), default=("", "unknown"))[1]


def _leaf_switch() -> str:
    """Slurm gives each task a path such as `spine.leaf3.n7`, and `switch.switch.node`."""
    levels = os.environ.get("SLURM_TOPOLOGY_ADDR_PATTERN", "").count(".")
    return ".".join(os.environ.get("SLURM_TOPOLOGY_ADDR", "").split(".")[:levels])


def _shares(data: Path, mark: Path) -> bool:
    """The other host may have mounted this host's data folder at another path."""
    for path in (mark, data / mark.name):
        with contextlib.suppress(OSError):
            return path.stat().st_dev == data.stat().st_dev
    return False


def _address(interface: str | None) -> str | None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as handle:
        if interface is None:
            with contextlib.suppress(KeyError, OSError):
                handle.connect((os.environ["SLURM_LAUNCH_NODE_IPADDR"], 1))  # It sends nothing.
                return str(handle.getsockname()[0])
            return None
        try:
            reply = fcntl.ioctl(handle, _SIOCGIFADDR, _IFREQ.pack(interface.encode(), b""))
        except OSError:
            names = few([name for _, name in socket.if_nameindex()], 8)
            raise LockstepError(
                f"it has no interface {interface} with an IPv4 address: its interfaces are {names}"
            ) from None
        return socket.inet_ntoa(_IFREQ.unpack(reply)[1])
