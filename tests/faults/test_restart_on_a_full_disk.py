"""A host whose disk is full starts again, since it may have the only copy that is up."""

import contextlib

import pytest

import lockstep as api
from lockstep.cluster import daemon
from tests.cluster.rig import free_ports, lockstep, synthetic
from tests.faults import sandbox
from tests.waiting import eventually

pytestmark = [
    pytest.mark.sandboxed,
    pytest.mark.skipif(not sandbox.available(), reason="no user namespaces"),
]


def test_a_host_starts_again_on_a_full_disk(tmp_path, etcd_program):
    (data := tmp_path / "data").mkdir()
    sandbox.mount_small_disk(data / "a", 64 << 20)
    (file := tmp_path / "lab.toml").write_text(
        f'hosts = {[*"hab"]}\ncontrol = ["h"]\ndata = "{data}"\nport = {free_ports(30)}\n'
        f'etcd = "{etcd_program}"\nstand_in = true\nvirtual_cores = true\ncores = 1\n'
        + "".join(f'[host.{name}]\naddress = "127.0.0.1"\n' for name in "abh")
        + "node = false\n"
    )
    lockstep("cluster", "prepare", file)

    def start(name):
        lockstep("cluster", "host", "start", tmp_path / f"lab.state/hosts/{name}.json")

    try:
        for name in "hab":
            start(name)
        cluster = api.connect(tmp_path / "lab.state/access.pem")
        run = cluster.submit(synthetic(tmp_path / "job.toml", 3))
        results = list(run)
        for name in "ab":
            daemon.stop(data / name)
        with contextlib.suppress(OSError):
            (data / "a/filler").write_bytes(bytes(64 << 20))
        eventually(lambda: not run.status().stores)
        start("a")
        eventually(lambda: run.status().stores, 40)
        assert list(run) == results
    finally:
        for name in "abh":
            daemon.stop(data / name)
