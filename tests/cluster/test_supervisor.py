"""A local cluster's processes: where they run, and that they come back and go away."""

import os
import signal
import subprocess
import sys

import psutil
import pytest

from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from lockstep.errors import LockstepError
from lockstep.linux.cpus import usable_cpus
from tests.cluster.rig import alive, processes_in, words_of
from tests.waiting import eventually


def joined(cluster, count):
    def nodes():
        up = [node for node in Leader(cluster.access).survey().nodes if node.state == "up"]
        return len(up) == count and {node.member.name: node for node in up}

    return eventually(nodes)


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"nodes": 1, "cores": 1}, "at least 2 nodes"),
        ({"nodes": 2, "cores": 0}, "at least 1 core"),
        ({"nodes": 2, "cores": 100_000}, "need 200000 cores, but this machine has"),
        ({"nodes": 2, "cores": 1, "slow": {2: 4.0}}, "cannot slow node 2"),
    ],
)
def test_an_impossible_cluster_is_refused(tmp_path, options, words):
    with pytest.raises(LockstepError, match=words), LocalCluster(tmp_path, **options):
        pass


def test_every_process_comes_back_and_none_stays(tmp_path):
    with LocalCluster(tmp_path, 2, 1, virtual=True) as cluster:
        before = joined(cluster, 2)
        with pytest.raises(LockstepError, match="already running"):
            LocalCluster(tmp_path, 2, 1, virtual=True).__enter__()
        for pid in cluster.pids().values():
            assert os.getpgid(pid) != os.getpgrp()
            os.kill(pid, signal.SIGKILL)
        eventually(lambda: joined(cluster, 2)["node-000"].member != before["node-000"].member)
        everything = processes_in(tmp_path)
        os.kill(cluster.pids()["node-001"], signal.SIGSTOP)
    eventually(lambda: not alive(everything))


def test_a_killed_parent_leaves_nothing_even_if_paused(tmp_path):
    command = ["cluster", "start", "--foreground", "--virtual-cores", f"--state={tmp_path}/state"]
    with subprocess.Popen([sys.executable, "-m", "lockstep", *command]) as parent:
        try:
            eventually(lambda: len(psutil.Process(parent.pid).children(recursive=True)) >= 7)
            everything = processes_in(tmp_path)
            for node in everything:
                if "node" in words_of(node) and node.children():
                    node.suspend()
        finally:
            parent.kill()
    eventually(lambda: not alive(everything))


def test_nodes_of_a_larger_cluster_stay_as_stores(tmp_path):
    with LocalCluster(tmp_path, 3, 2, virtual=True) as cluster:
        assert len({node.member.machine for node in joined(cluster, 3).values()}) == 3
    with LocalCluster(tmp_path, 2, 4, virtual=True) as cluster:
        cores = {name: node.cores for name, node in joined(cluster, 3).items()}
    assert cores == {"node-000": 4, "node-001": 4, "node-002": 0}


def test_a_process_that_cannot_start_is_reported(tmp_path):
    def failure():
        try:
            cluster.check()
        except LockstepError as error:
            return str(error)

    with LocalCluster(tmp_path, 2, 1, virtual=True, ledger="paper") as cluster:
        assert "cannot start: 'paper' is no ledger" in eventually(failure)


@pytest.mark.real_cores
@pytest.mark.skipif(len(usable_cpus()) < 2, reason="needs two cores")
def test_nodes_get_cores_of_their_own(tmp_path):
    with LocalCluster(tmp_path, 2, 1) as cluster:
        nodes = [cluster.pids()[name] for name in joined(cluster, 2)]
        first, second = map(os.sched_getaffinity, nodes)
    assert len(first) == len(second) == 1 and first != second
