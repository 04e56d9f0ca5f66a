"""Turns a Slurm allocation into a cluster file, by asking its hosts."""

import secrets
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from msgspec import structs

from lockstep.cluster.hosts import probe, remote
from lockstep.cluster.hosts.hosts import ClusterFile, Host, is_loopback
from lockstep.cluster.hosts.left_data import Left, LeftData
from lockstep.errors import LockstepError
from lockstep.protocol.racks import overfull
from lockstep.words import few

_FAILED_SHARE_MAX = 0.05
"""One host may always fail. If many do, the cause is likelier in the job than in the hosts."""


@dataclass(frozen=True)
class Allocation:
    cluster: ClusterFile
    left: dict[str, Left]  # By host: what earlier jobs have left there.

    @property
    def holders(self) -> dict[str, str]:
        """By host: the data folder that has the run which was looked for."""
        return {name: each.data for name, each in self.left.items() if each.data}

    @property
    def searched(self) -> set[str]:
        return {name for name, each in self.left.items() if not each.in_use}

    def on_left_data(self) -> ClusterFile:
        """For a takeover. On another host, a folder of the holders' name may be another job's."""
        host = {
            name: structs.replace(each, data=self.holders.get(name))
            for name, each in self.cluster.host.items()
        }
        return structs.replace(self.cluster, data=_unused(self.cluster.data), host=host)

    def without(self, names: Collection[str]) -> "Allocation":
        host = {name: each for name, each in self.cluster.host.items() if name not in names}
        left = {name: each for name, each in self.left.items() if name not in names}
        racks = _racks({n: rack for n, rack in self.cluster.rack_of().items() if n in host})
        cluster = structs.replace(self.cluster, hosts=list(host), host=host, racks=racks)
        return Allocation(cluster, left)

    def delete(self, left: LeftData) -> None:
        """A host that misses this is cleared by the next job that gets it."""
        left = structs.replace(left, delete=True)
        probes = [
            probe.Probe(name=name, address=name, data=self.cluster.data, left=left)
            for name, each in self.left.items()
            if each != Left() or self.holders  # A takeover makes a folder on every host.
        ]
        remote.through_slurm(self.cluster, probes, "probe")


def can_spare(failed: int, hosts: int) -> bool:
    return hosts - failed >= 2 and failed <= max(1, _FAILED_SHARE_MAX * hosts)


def describe(
    data: str | None,
    stand_in: bool,
    interface: str | None,
    warn: Callable[[str], None],
    left: LeftData | None = None,
) -> Allocation:
    """With `left` it is for a batch job, whose cluster must not begin on another one's data."""
    cluster = remote.read_allocation(data)
    cluster.stand_in = stand_in
    found = probe.examine(cluster, remote.through_slurm, interface, left)
    found.require_own_disks()
    if failed := few([f"{name} ({why})" for name, why in found.failures.items()]):
        if not can_spare(len(found.failures), len(cluster.hosts)):
            raise LockstepError(f"could not start {failed}")
        warn(f"The cluster starts without {failed}.")
    for warning in found.warnings:
        warn(warning)
    one_machine = len({answer.machine for answer in found.answers.values()}) == 1
    hosts = {}
    for name, answer in found.answers.items():
        address = None if interface else cluster.host[name].address
        # The host of `srun` may well reach itself by loopback.
        if address is None and answer.address and (one_machine or not is_loopback(answer.address)):
            address = answer.address
        hosts[name] = Host(address=address or answer.hostname)
    cluster.hosts, cluster.host = list(hosts), hosts
    cluster.racks = _racks({name: answer.switch for name, answer in found.answers.items()})
    if left is not None and any(answer.occupied for answer in found.answers.values()):
        cluster.data = _unused(cluster.data)
    return Allocation(cluster, {name: answer.left for name, answer in found.answers.items()})


def _racks(switches: Mapping[str, str]) -> dict[str, list[str]]:
    """There are none if one switch has nearly all hosts: the rest could not take its copies."""
    racks: dict[str, list[str]] = {}
    for name, switch in switches.items() if overfull(switches.values()) is None else ():
        racks.setdefault(switch or "unknown", []).append(name)
    return racks


def _unused(data: str) -> str:
    return f"{data}-{secrets.token_hex(4)}"
