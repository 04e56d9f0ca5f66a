"""Checks what a cluster needs, and says how to mend what is missing."""

import asyncio
import mmap
import os
import resource
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec

from lockstep.client.access import Access
from lockstep.client.leader import Leader
from lockstep.cluster.etcd_program import find_etcd
from lockstep.cluster.hosts import probe, remote
from lockstep.cluster.hosts.host import folder_of
from lockstep.cluster.hosts.hosts import ClusterFile, Share
from lockstep.errors import LockstepError
from lockstep.ledger.interface import Unavailable
from lockstep.ledger.opening import open_ledger
from lockstep.linux import memory_folder, syscalls
from lockstep.linux.machine import machine_name
from lockstep.net import tls
from lockstep.net.credentials import Credential, Role
from lockstep.protocol.drains import dispute
from lockstep.protocol.gang import MPI_PORTS
from lockstep.words import count

_MB = 1_000_000
_TRIAL_BYTES = 64 << 20
_REACH_S = 3.0
_SHARED_FILE_SYSTEMS = (
    *("nfs", "lustre", "gpfs", "beegfs", "ceph", "cifs", "smb", "panfs", "wekafs", "dvs", "pvfs"),
    *("fuse.sshfs", "fuse.glusterfs", "fuse.daos", "fuse.ceph"),
)
_LOCAL_FILE_SYSTEMS = ("ext", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "jfs", "overlay")
_OPEN_FILES_MIN = 4096
_ULIMITS = {"-v": resource.RLIMIT_AS, "-f": resource.RLIMIT_FSIZE}
_WANTS_A_USER = ("CommonName of client", "user name is empty")  # In etcd's refusals.
_LOCAL_DISK = "Choose a folder on the host's own disk"


class Finding(msgspec.Struct, frozen=True):
    check: str
    level: Literal["ok", "warning", "problem"]
    found: str
    mend: str = ""
    host: str = ""


def examine_machine(data: Path) -> list[Finding]:
    return [
        _cores(),
        _shared_memory(),
        _ranks_memory(),
        *_limits(),
        *_disk(data),
        _etcd(None, needed=False),
    ]


def examine_share(share: Share) -> list[Finding]:
    findings = [
        Finding("machine", "ok", machine_name()),
        _cores(),
        _shared_memory(),
        _ranks_memory(),
        *_limits(),
        *_disk(folder_of(share)),
    ]
    if Role.ETCD in share.credentials:
        findings.append(_etcd(Path(share.etcd) if share.etcd else None, needed=True))
    if (folder_of(share) / "controller.pem").exists():
        findings.append(asyncio.run(_ledger(share.ledger, folder_of(share) / "controller.pem")))
    if (folder_of(share) / "node.pem").exists():
        node = Credential(folder_of(share) / "node.pem")
        controllers = list(map(tls.parse_address, share.controllers))
        findings += [*_reach(node, Role.CONTROLLER, controllers), *_ports_for_mpi(controllers)]
    return findings


def examine_hosts(cluster: ClusterFile, shares: list[Share]) -> list[Finding]:
    findings = []
    for name, (worked, text) in remote.over_ssh(cluster, shares, "examine").items():
        if worked:  # A login script may have printed something first.
            found = msgspec.json.decode(text.splitlines()[-1], type=list[Finding])
        else:
            mend = f"Allow ssh without a password, and install Lockstep in {cluster.python} there"
            found = [Finding("login", "problem", text, mend)]
        findings += [msgspec.structs.replace(each, host=name) for each in found]
    try:
        probe.examine(cluster, remote.over_ssh).require_own_disks()
    except LockstepError as error:
        findings.append(Finding("disk", "problem", str(error).rpartition(": ")[0], _LOCAL_DISK))
    return findings


def examine_cluster(access: Access) -> list[Finding]:
    findings = _reach(access.credential, Role.CONTROLLER, list(access.controllers))
    try:
        status = Leader(access, patience_s=_REACH_S * 2).survey()
    except LockstepError as error:
        mend = "Start the cluster; if it runs, read logs/controller.log and logs/etcd.log"
        return [*findings, Finding("leader", "problem", str(error), mend)]
    findings.append(Finding("leader", "ok", f"{status.leader}, in epoch {status.epoch}"))
    if status.ledger:
        findings.append(Finding("ledger", "warning", status.ledger, "Read logs/controller.log"))
    for name in status.disputed:
        found, _, mend = dispute(name).partition(": ")
        findings.append(Finding("nodes", "problem", found, mend[0].upper() + mend[1:]))
    lost = [node for node in status.nodes if node.state in ("silent", "cut off")]
    for node in lost:
        mend = "Run `lockstep cluster start` again, or read logs/node.log on that host"
        findings.append(Finding("nodes", "problem", f"{node.member.name} is {node.state}", mend))
    for node in (refused := [node for node in status.nodes if node.state == "refused"]):
        findings.append(Finding("nodes", "problem", f"{node.member.name} is refused", node.reason))
    live = [node.member for node in status.nodes if node not in lost + refused]
    machines = len({member.machine for member in live})
    found = f"{len(live)} on {count(machines, 'machine')}"
    if machines < 2:
        mend = "Add a node on another host: each step is saved on two"
        findings.append(Finding("nodes", "problem", found, mend))
    else:
        findings.append(Finding("nodes", "ok", found))
    return findings + _reach(access.credential, Role.NODE, [(m.host, m.vault_port) for m in live])


def _cores() -> Finding:
    from lockstep.linux.cpus import free_cpus, usable_cpus

    usable, free = len(usable_cpus()), len(free_cpus())
    found = f"{usable} usable, {usable - free} of them held by running nodes"
    if usable < 2:
        return Finding("cores", "warning", found, "A local cluster needs 2: widen the CPU mask")
    return Finding("cores", "ok", found)


def _shared_memory() -> Finding:
    try:
        nbytes = _trial_bytes()
        with os.fdopen(syscalls.shared_memory("lockstep-doctor", nbytes), "rb") as file:
            os.posix_fallocate(file.fileno(), 0, nbytes)
            mmap.mmap(file.fileno(), nbytes).close()
    except (OSError, ValueError) as error:
        mend = "Free some memory, raise `ulimit -f` and `ulimit -v`, or allow memfd_create"
        return Finding("shared memory", "problem", str(error), mend)
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    available = int(fields["MemAvailable"].split()[0]) * 1024
    found = f"works, with {available / 1e9:.1f} GB available"
    if available < 1000 * _MB:
        return Finding("shared memory", "warning", found, "Close other programs")
    return Finding("shared memory", "ok", found)


def _ranks_memory() -> Finding:
    root, usual = memory_folder.root(), memory_folder.SHARED_MEMORY
    found = f"{usual} has {memory_folder.size_of(usual) / _MB:,.0f} MB"
    if root == usual and memory_folder.size_of(root) >= 1000 * _MB:
        return Finding("ranks' memory", "ok", found)
    found += f", so ranks share their arrays in {root}, which is slower" * (root != usual)
    return Finding("ranks' memory", "warning", found, "Enlarge it, as with Docker's --shm-size")


def _ports_for_mpi(controllers: list[tls.Address]) -> Iterator[Finding]:
    """An open port without a listener refuses a call, and a firewall mostly swallows it."""
    unused = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[1])
    for host, port in controllers:
        if _gets_through(host, port) and not _gets_through(host, unused):
            found = f"only Lockstep's own ports are open on {host}"
            yield Finding("ports for MPI", "warning", found, MPI_PORTS)
            return


def _gets_through(host: str, port: int) -> bool:
    try:
        socket.create_connection((host, port), _REACH_S).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return True


def _limits() -> Iterator[Finding]:
    """Slurm passes a login node's limits on to its jobs."""
    from lockstep.node.boards import arena_bytes_max

    for option, kind in _ULIMITS.items():
        soft, hard = resource.getrlimit(kind)
        check = f"ulimit {option}"
        if soft == resource.RLIM_INFINITY:
            yield Finding(check, "ok", "unlimited")
            continue
        mend = (
            f"Run `{check} hard` before Lockstep"
            if soft != hard
            else "Ask for a higher limit, or under Slurm use `sbatch --propagate=NONE`"
        )
        found = f"{soft / _MB:,.0f} MB"
        if kind == resource.RLIMIT_AS and not _libraries_load():
            yield Finding(check, "problem", f"{found}, in which NumPy and Numba do not load", mend)
            continue
        found += (
            f". Under the limits, a node holds at most {arena_bytes_max() / _MB:,.0f} MB of blocks"
        )
        if kind == resource.RLIMIT_FSIZE:
            found += ", and no piece, result or file of results can be larger"
        yield Finding(check, "warning", found, mend)
    yield _open_files()


def _libraries_load() -> bool:
    """OpenBLAS reserves memory for each core, and ends the process if it cannot."""
    command = [sys.executable, "-P", "-c", "import numba"]
    return subprocess.run(command, capture_output=True).returncode == 0


def _open_files() -> Finding:
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    found = f"{hard:,} open files" + f", to which nodes raise the {soft:,} set here" * (soft < hard)
    if hard < _OPEN_FILES_MIN:
        mend = f"A controller needs one for each node and client: ask for {_OPEN_FILES_MIN:,}"
        return Finding("ulimit -n", "warning", found, mend)
    return Finding("ulimit -n", "ok", found)


def _trial_bytes() -> int:
    """Within `ulimit -f`, which is reported by itself and is no fault of the memory or disk."""
    limit, _ = resource.getrlimit(resource.RLIMIT_FSIZE)
    return _TRIAL_BYTES if limit == resource.RLIM_INFINITY else min(_TRIAL_BYTES, limit)


def _disk(folder: Path) -> Iterator[Finding]:
    place = next(each for each in (folder, *folder.absolute().parents) if each.exists()).resolve()
    kind = probe.file_system(place)
    if kind.startswith(_SHARED_FILE_SYSTEMS):
        found = f"{place} is on {kind}, so both copies would be on one server"
        yield Finding("disk", "problem", found, _LOCAL_DISK)
    elif kind in probe.IN_MEMORY:
        found = f"{place} is in memory, and a reboot empties it"
        yield Finding("disk", "warning", found, _LOCAL_DISK)
    elif not kind.startswith(_LOCAL_FILE_SYSTEMS):
        found = f"{place} is on {kind}, which other hosts may share"
        yield Finding("disk", "warning", found, _LOCAL_DISK)
    try:
        with tempfile.TemporaryFile(dir=place) as file:
            data, began = os.urandom(_trial_bytes()), time.monotonic()
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
            rate = len(data) / (time.monotonic() - began)
    except OSError as error:
        found = f"cannot write in {place}: {error.strerror}"
        yield Finding("disk", "problem", found, "Free some space, or choose another folder")
        return
    free = shutil.disk_usage(place).free
    found = f"{rate / _MB:,.0f} MB/s with fsync, and {free / 1e9:,.1f} GB free, in {place}"
    if rate < 50 * _MB or free < 2000 * _MB:
        mend = "A node writes twice its part of each snapshot: choose a faster or larger disk"
        yield Finding("disk", "warning", found, mend)
    else:
        yield Finding("disk", "ok", found)


def _etcd(named: Path | None, needed: bool) -> Finding:
    try:
        return Finding("etcd", "ok", str(find_etcd(named)))
    except LockstepError as error:
        found, _, advice = str(error).partition(": ")
        if needed:
            return Finding("etcd", "problem", found, advice[0].upper() + advice[1:])
        return Finding("etcd", "warning", found, f"For a cluster of several hosts, {advice}")


async def _ledger(url: str, credential: Path) -> Finding:
    ledger = open_ledger(url, Credential(credential))
    try:
        await ledger.swap({}, {})
    except Unavailable as error:
        mend = "Most of etcd's members must run and reach each other: read logs/etcd.log"
        if any(each in str(error) for each in _WANTS_A_USER):
            mend = (
                "Lockstep cannot log in as one of etcd's users: use an etcd without `auth enable`"
            )
        return Finding("ledger", "problem", str(error), mend)
    finally:
        await ledger.close()
    return Finding("ledger", "ok", "etcd serves")


def _reach(credential: Credential, role: Role, addresses: list[tls.Address]) -> list[Finding]:
    def attempt(address: tls.Address) -> Finding | None:
        try:
            tls.connect(credential, *address, role, _REACH_S).close()
        except OSError as error:
            found = f"the {role} at {tls.format_address(*address)}: {error.strerror or error}"
            mend = f"Start it, or open TCP port {address[1]} in the firewall of {address[0]}"
            return Finding("reachability", "problem", found, mend)
        return None

    with ThreadPoolExecutor(64) as pool:
        problems = list(filter(None, pool.map(attempt, addresses)))
    return problems or [Finding("reachability", "ok", f"all {len(addresses)} {role}s answer")]
