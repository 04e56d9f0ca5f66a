"""Four faults, one after another, on a large cluster in network namespaces of this machine."""

import contextlib
import math
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from benchmarks import probes
from benchmarks.scale.witness import Witness, await_nodes
from tests.faults import sandbox
from tests.faults.lab import Lab, Shape

_HOLD_S = 12.0
_CUT_SHARE = 100 / 512


def measure(nodes: int, per_machine: int, folder: Path) -> list[dict[str, Any]]:
    """For a sandbox, whose end also ends the cluster."""
    began = time.monotonic()
    lab = Lab(folder, Shape(nodes=nodes, cores=32, nodes_per_machine=per_machine))
    _pin_neighbours(lab.network)
    await_nodes(lab.__enter__().cluster, nodes)
    rows: list[dict[str, Any]] = [{"nodes": nodes, "up_s": round(time.monotonic() - began)}]
    witness = Witness(lab.cluster, nodes)
    try:
        witness.await_results(2)
        for name, victims, fault in _faults(lab):
            at, opened = time.time(), _connections_opened(lab)
            with fault:
                time.sleep(_HOLD_S)
            await_nodes(lab.cluster, nodes)
            witness.await_results(2)
            opened = _connections_opened(lab) - opened
            row = {"fault": name, "connects_per_node": round(opened / nodes, 1)}
            seen = witness.since(at)
            seen["false_evictions"] = len(set(seen.pop("out")).difference(victims))
            rows.append(row | seen)
    except Exception as error:
        witness.violations.add(f"{error}: {witness.sightings[-1].reason}")
    return [*rows, {"digests": witness.digests(), "violations": sorted(witness.violations)}]


def _faults(lab: Lab) -> Iterator[tuple[str, list[str], contextlib.AbstractContextManager[Any]]]:
    yield "kill the leader", [], lab.down(lab.cluster.status().leader)
    yield "freeze the leader", [], lab.frozen(lab.processes(lab.cluster.status().leader))
    machine = lab.on_host_of(lab.nodes[len(lab.nodes) // 2])
    yield f"kill a machine of {len(machine)}", machine, lab.down(*machine)
    # Spread out, so that few pieces lose both holders. With those the run could only wait.
    firsts = lab.nodes[:: len(machine)]
    chosen = firsts[2::4][: math.ceil(_CUT_SHARE * len(firsts))]
    cut = [node for first in chosen for node in lab.on_host_of(first)]
    rest = [sandbox.OUTSIDE, *lab.controllers, *(each for each in firsts if each not in chosen)]
    yield f"cut off {len(cut)}", cut, lab.cut(chosen, rest)


def _connections_opened(lab: Lab) -> int:
    opened = 0
    for host in {lab.host[node] for node in lab.nodes}:
        with lab.network.on(host):
            opened += probes.network_count("ActiveOpens", "thread-self")
    return opened


def _pin_neighbours(network: sandbox.Network) -> None:
    """All namespaces share one table of 1,024 learnt addresses, which 40 hosts would overflow."""
    hosts = [host for host in network.address if host != sandbox.OUTSIDE]
    macs = {host: f"02:00:00:00:00:{number:02x}" for number, host in enumerate(hosts, 1)}
    entries = [f"neigh replace {network.address[h]} lladdr {macs[h]} dev wire\n" for h in hosts]
    for host in hosts:
        script = f"link set wire address {macs[host]}\n{''.join(entries)}"
        with network.on(host):
            subprocess.run(["ip", "-batch", "-"], input=script, text=True, check=True)
