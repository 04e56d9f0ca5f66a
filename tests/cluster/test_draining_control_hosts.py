import pytest

from lockstep.client import access
from lockstep.cluster import daemon
from tests.cluster.rig import free_ports, lockstep


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a drain knows nothing of etcd")
def test_a_drain_lets_no_host_go_without_which_etcd_stops(tmp_path, etcd_program, monkeypatch):
    monkeypatch.setenv(access.VARIABLE, str(tmp_path / "lab.state/access.pem"))
    (file := tmp_path / "lab.toml").write_text(
        f'hosts = {[*"abcd"]}\ncontrol = {[*"abc"]}\ndata = "{tmp_path}/data"\n'
        f'port = {free_ports(40)}\netcd = "{etcd_program}"\n'
        "stand_in = true\nvirtual_cores = true\ncores = 1\n"
        + "".join(f'[host.{name}]\naddress = "127.0.0.1"\n' for name in "abcd")
    )
    try:
        lockstep("cluster", "start", file)
        lockstep("drain", "c")
        daemon.stop(tmp_path / "data/c")
        assert lockstep("drain", "b", check=False).returncode
    finally:
        for name in "abcd":
            daemon.stop(tmp_path / "data" / name)
