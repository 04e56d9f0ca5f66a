"""An agent that is told to stop ends in order, whatever its peers do meanwhile."""

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.cluster.rig import synthetic


def test_no_agent_crashes_when_its_peers_hang_up(tmp_path):
    synthetic(program := tmp_path / "run.toml", 100_000, partitions=12)
    with LocalCluster(tmp_path / "state", 6, 1, virtual=True) as local:
        run = lockstep.Cluster(Leader(local.access, 120)).submit(program, nodes_min=6)
        next(line for line in run.results() if line["step"] == 3)
    logs = [path.read_text() for path in (local.state / "logs").glob("node*")]
    assert len(logs) == 6
    assert [line for log in logs for line in log.splitlines() if "Traceback" in line] == []
