"""Usage is only in the ledger, and must outlast a change of the control hosts."""

import json

import pytest

from lockstep.client import access
from lockstep.cluster import daemon
from tests.cluster.rig import free_ports, lockstep
from tests.waiting import eventually

RUN = """app = "synthetic"
mode = "sleep"
steps = 10
partitions = 2
sim = { cost = 0.1 }
analysis = { cost = 0.1 }
"""


@pytest.mark.parametrize(("before", "after"), [("ab", "abc"), ("abc", "ab")])
def test_usage_outlasts_a_third_control_host(before, after, tmp_path, etcd_program, monkeypatch):
    file, port = tmp_path / "lab.toml", free_ports(30)
    monkeypatch.setenv(access.VARIABLE, str(tmp_path / "lab.state/access.pem"))
    (tmp_path / "run.toml").write_text(RUN)

    def start(hosts):
        file.write_text(
            f'hosts = {[*hosts]}\ndata = "{tmp_path}/data"\nport = {port}\n'
            f'etcd = "{etcd_program}"\nstand_in = true\nvirtual_cores = true\ncores = 1\n'
            + "".join(f'[host.{name}]\naddress = "127.0.0.1"\n' for name in hosts)
        )
        lockstep("cluster", "start", file)

    def hours():
        return sum(each["core_hours"] for each in json.loads(lockstep("usage", "--json").stdout))

    try:
        start(before)
        lockstep("submit", tmp_path / "run.toml", "--out", tmp_path / "out")
        used = eventually(hours)
        lockstep("cluster", "stop", file)
        start(after)
        eventually(lambda: not any(tmp_path.glob("data/*/*/raft.moved")))
        lockstep("cluster", "stop", file)  # On a crowded machine, a leader may have been sooner.
        start(after)
        assert hours() >= used
    finally:
        for name in "abc":
            daemon.stop(tmp_path / "data" / name)
