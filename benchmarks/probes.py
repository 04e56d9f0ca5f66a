"""Figures taken from outside a run: its processes, its cores and its disk."""

import contextlib
import os
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

_NODE_ROLES = ("lockstep node", "lockstep.vault", "lockstep.worker")


def busy_core_s(cpus: Sequence[int]) -> float:
    times = psutil.cpu_times(percpu=True)
    return sum(t.user + t.nice + t.system + t.irq + t.softirq for t in (times[c] for c in cpus))


@dataclass(frozen=True)
class Footprint:
    """What a cluster holds now, and what it has used so far."""

    at: float
    held: dict[str, float]
    by_nodes: dict[str, float]  # The same without the controllers, the ledger and the client.
    cpu_s: Counter[str]  # For each controller, and summed over the nodes for the other roles.
    packets: int  # TCP packets with data, of the whole machine.

    def rates_since(self, early: "Footprint", nodes: int) -> dict[str, Any]:
        span_s = self.at - early.at
        cores = {role: (s - early.cpu_s[role]) / span_s for role, s in self.cpu_s.items()}
        leading = [share for role, share in cores.items() if role.startswith("controller")]
        return {
            "node_mb": self.by_nodes["memory_mb"] / nodes,
            "node_descriptors": self.by_nodes["descriptors"] / nodes,
            "leader_cores": max(leading, default=0.0),
            "node_millicores": [1000 * cores.get(role, 0) / nodes for role in _NODE_ROLES],
            "node_packets_per_s": (self.packets - early.packets) / span_s / nodes,
        }


def footprint(processes: Sequence[psutil.Process], out: Path) -> Footprint:
    """Memory is proportional: a shared page counts once in all."""
    held, by_nodes, cpu_s = Counter[str](), Counter[str](), Counter[str]()
    at, packets = time.monotonic(), network_count("TCPOrigDataSent")
    for process in processes:
        with contextlib.suppress(psutil.Error):
            cpu_s[_role(process)] += sum(process.cpu_times()[:2])
    for process in processes:
        with contextlib.suppress(psutil.Error):
            memory_mb = process.memory_full_info().pss / 1e6
            for sums in (held, by_nodes) if _role(process) in _NODE_ROLES else (held,):
                sums.update({"memory_mb": memory_mb, "descriptors": process.num_fds()})
    return Footprint(at, {**held, "disk_mb": folder_bytes(out) / 1e6}, by_nodes, cpu_s, packets)


def network_count(name: str, pid: int | str = "self") -> int:
    """One of the kernel's TCP counters, for the network namespace of a process."""
    for table in ("netstat", "snmp"):
        lines = Path(f"/proc/{pid}/net/{table}").read_text().splitlines()
        for names, values in zip(lines[::2], lines[1::2], strict=True):
            if name in names.split():
                return int(values.split()[names.split().index(name)])
    raise KeyError(name)


def _role(process: psutil.Process) -> str:
    command = " ".join(process.cmdline())
    if "lockstep controller" in command:
        return f"controller {process.pid}"
    return next((role for role in _NODE_ROLES if role in command), "other")


def vault_core_s(pid: int) -> dict[int, float]:
    """What each vault under a process has used so far."""
    used = {}
    for process in psutil.Process(pid).children(recursive=True):
        with contextlib.suppress(psutil.Error):
            if _role(process) == "lockstep.vault":
                used[process.pid] = sum(process.cpu_times()[:2])
    return used


def disk_bytes_per_s(folder: Path, writers: int, nbytes: int = 4 << 30) -> float:
    """The best of three rounds in which each writer overwrites a file and fsyncs it."""
    block = os.urandom(1 << 23)
    offsets = range(0, nbytes // writers, len(block))

    def write(fd: int) -> None:
        for offset in offsets:
            os.pwrite(fd, block, offset)
            os.posix_fadvise(fd, offset, len(block), os.POSIX_FADV_DONTNEED)
        os.fdatasync(fd)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(writers) as pool:
        files = [stack.enter_context(tempfile.TemporaryFile(dir=folder)) for _ in range(writers)]
        times = []
        for _ in range(3):
            began = time.monotonic()
            list(pool.map(write, (file.fileno() for file in files)))
            times.append(time.monotonic() - began)
    return writers * len(offsets) * len(block) / min(times)


def folder_bytes(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total += Path(parent, name).stat().st_size
    return total
