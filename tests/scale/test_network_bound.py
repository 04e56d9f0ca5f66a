"""The status line blames the network when, and only when, a slow link is the limit.

While the machine's CPUs are crowded it rightly blames something else, so a test waits that out.
"""

import subprocess

import pytest

from tests.faults import sandbox
from tests.faults.lab import Lab, Shape
from tests.folders import in_memory
from tests.sharing.waiting import until

pytestmark = pytest.mark.skipif(not sandbox.available(), reason="needs user namespaces")


def await_reason(folder, megabits, piece_bytes, halo_bytes, cost_s, expected):
    def reason():
        status = run.status()
        assert not status.record.totals.recoveries
        if status.record.published < 8 or "efficiency" not in status.reason:
            return ""
        assert "network" in expected or not status.reason.startswith("network"), status.reason
        return status.reason

    with Lab(folder, Shape(ledger="sqlite", nodes=2)) as lab:
        for node in lab.nodes:
            with lab.network.on(lab.host[node]):
                limit = f"tc qdisc add dev wire root tbf rate {megabits}mbit burst 64k latency 50ms"
                subprocess.run(limit.split(), check=True)
        (path := folder / "run.toml").write_text(
            'app = "synthetic"\nmode = "sleep"\nsteps = 1000\npartitions = 8\n'
            f"rounds = {1 if piece_bytes else 20}\n"
            f"halo_bytes = {halo_bytes}\ntile_bytes = 64\nresult_bytes = 0\n"
            f"[sim]\ncost = {cost_s}\n[analysis]\ncost = {cost_s}\n[piece]\nbytes = {piece_bytes}\n"
        )
        until(lambda: len(lab.cluster.status().nodes) == 2)
        run = lab.cluster.submit(path, policy="lend", nodes_min=2)
        until(reason, lambda line: line.startswith(expected))


@pytest.mark.parametrize(
    ("megabits", "piece_bytes", "halo_bytes", "cost_s", "expected"),
    [
        (400, 6_000_000, 64, 0.01, "network-bound: n"),
        (4, 50_000, 64, 0.01, "network-bound: n"),  # These fit in the socket's buffer.
        (4, 0, 10_000, 0.01, "network-bound: blocks from n"),
        (4, 25_000, 64, 0.15, "compute-bound"),
    ],
)
def test_the_reason_on_slow_links(megabits, piece_bytes, halo_bytes, cost_s, expected):
    with in_memory() as folder:
        sandbox.call(await_reason, folder, megabits, piece_bytes, halo_bytes, cost_s, expected)
