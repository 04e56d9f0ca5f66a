"""One node's link falls to 8 Mbit/s, on real processes."""

import subprocess

import pytest

from tests.faults import sandbox
from tests.faults.lab import Lab, Shape
from tests.folders import in_memory
from tests.sharing.waiting import until

pytestmark = pytest.mark.skipif(not sandbox.available(), reason="needs user namespaces")

LIMIT = "tc qdisc add dev wire root tbf rate 8mbit burst 64k latency 50ms"
RUN_FILES = {
    "tasks": """app = "synthetic"
mode = "sleep"
steps = 10000
partitions = 8
halo_bytes = 20000
sim = { cost = 0.3 }
analysis = { cost = 0.1 }
piece = { bytes = 2000000 }
""",
    "md": """app = "md"
steps = 10000
timesteps_per_step = 100
initial_temperature = 1.0
lattice = { cells = 14, density = 0.8 }
analysis = { width = 32, height = 32, samples = 1 }
""",
}


def leave_the_node(folder, text):
    def aside():
        return {each.member.name: each.aside for each in lab.cluster.status().nodes if each.aside}

    with Lab(folder, Shape(ledger="sqlite", nodes=4, cores=1)) as lab:
        (path := folder / "run.toml").write_text(text)
        until(lambda: len(lab.cluster.status().nodes) == 4)
        run = lab.cluster.submit(path, nodes_min=3)
        until(lambda: run.status().record.published >= 1)
        slow = run.status().record.plan.layouts[-1].nodes[-1]
        with lab.network.on(lab.host[slow]):
            subprocess.run(LIMIT.split(), check=True)
        [(name, why)] = until(aside).items()
        assert name == slow and "link" in str(why)
        published = run.status().record.published
        until(lambda: run.status().record.published > published + 3)
        assert slow not in run.status().record.plan.holders


@pytest.mark.parametrize("kind", RUN_FILES)
def test_a_run_leaves_that_node_and_no_other(kind):
    with in_memory() as folder:
        sandbox.call(leave_the_node, folder, RUN_FILES[kind])
