import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster
from tests.waiting import eventually


@pytest.fixture(scope="module")
def local(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("gangs"), 2, 2, virtual=True) as local:
        yield local


@pytest.fixture
def cluster(local):
    cluster = lockstep.Cluster(Leader(local.access))
    eventually(lambda: len(cluster.status().nodes) == 2)
    return cluster
