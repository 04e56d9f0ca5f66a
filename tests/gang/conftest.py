import contextlib

import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from lockstep.linux import landlock
from lockstep.worker.gang.files import working_folder
from tests.cluster import rig
from tests.gang.folders import Folders
from tests.gang.programs import OPEN_MPI
from tests.waiting import eventually


def _cancel_runs(cluster):
    """One that a failed test has left would hold up later tests, and each host's stop."""
    for run in cluster.runs():
        with contextlib.suppress(lockstep.LockstepError):
            run.cancel()


@pytest.fixture(scope="module")
def local(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("gangs"), 2, 2, virtual=True) as local:
        yield local


@pytest.fixture
def folders(tmp_path, monkeypatch):
    monkeypatch.setattr(working_folder, "entry_of", lambda bundle: bundle / "sim.py")
    return Folders(tmp_path)


@pytest.fixture
def cluster(local):
    cluster = lockstep.Cluster(Leader(local.access))
    eventually(lambda: len(cluster.status().nodes) == 2)
    yield cluster
    _cancel_runs(cluster)


@pytest.fixture(scope="module")
def hosts(tmp_path_factory, etcd_program):
    """Three hosts with addresses of their own, so that their ranks talk over TCP."""
    folder, names = tmp_path_factory.mktemp("hosts"), ["a", "b", "c"]
    tables = (f'[host.{name}]\naddress = "127.0.0.{at}"\n' for at, name in enumerate(names, 1))
    (file := folder / "lab.toml").write_text(
        f'hosts = {names}\ncontrol = ["a"]\ndata = "{folder}/data"\nport = {rig.free_ports(10)}\n'
        f'etcd = "{etcd_program}"\nstand_in = true\nvirtual_cores = true\ncores = 1\n'
        f"readable = {[OPEN_MPI] if OPEN_MPI else []}\n"
        f"confine = {str(landlock.is_available()).lower()}\n{''.join(tables)}"
    )
    rig.lockstep("cluster", "prepare", file)
    shares = sorted(folder.glob("lab.state/hosts/*"))
    try:
        for share in shares:
            rig.lockstep("cluster", "host", "start", share)
        cluster = lockstep.connect(folder / "lab.state/access.pem")
        eventually(lambda: len(cluster.status().nodes) == len(names))
        yield cluster
        _cancel_runs(cluster)
    finally:
        for share in shares:
            rig.lockstep("cluster", "host", "stop", share)
