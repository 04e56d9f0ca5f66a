"""Deals a workload's nodes out over separate machines, and measures them there."""

import json
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import psutil

from benchmarks import probes
from benchmarks.workloads import SLOW_TIMES, Workload
from lockstep.cluster import daemon


def cluster_file(
    workload: Workload, addresses: Sequence[str], control: Sequence[str], data: str
) -> str:
    controllers = {f"c{n}": {"address": at, "node": False} for n, at in enumerate(control)}
    hosts: dict[str, dict[str, Any]] = dict(controllers)
    for number in range(workload.nodes):
        host = hosts[f"n{number:04}"] = {
            "address": addresses[number * len(addresses) // workload.nodes]
        }
        if number in workload.slow_nodes:
            host["slowdown"] = SLOW_TIMES
    top = {"hosts": list(hosts), "control": list(controllers), "data": data}
    top |= {"cores": workload.cores, "virtual_cores": workload.virtual}
    return _keys(top) + "".join(f"[host.{name}]\n{_keys(host)}" for name, host in hosts.items())


def usage(data: Path, seconds: float) -> dict[str, Any]:
    """The launchers are left out, as `lockstep run` has only one."""
    launchers = [psutil.Process(pid) for each in data.iterdir() if (pid := daemon.holder(each))]

    def footprint() -> probes.Footprint:
        return probes.footprint([c for each in launchers for c in each.children(True)], data)

    early = footprint()
    psutil.cpu_percent()
    time.sleep(seconds)
    busy = psutil.cpu_percent() / 100
    nodes = len(list(data.glob("*/node")))
    return {"nodes": nodes, "machine_busy": busy} | footprint().rates_since(early, nodes or 1)


def _keys(table: dict[str, Any]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
