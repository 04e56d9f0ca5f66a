import json
import subprocess

import msgspec
import pytest

from lockstep.cluster.hosts import probe, remote
from lockstep.cluster.hosts.hosts import ClusterFile, Host
from lockstep.errors import LockstepError
from tests.cluster.rig import refusal

HOSTS = {"a": Host(address="127.0.0.1"), "b": Host(address="127.0.0.2")}


def can_mount():
    command = "unshare --mount mount --bind /tmp /tmp"
    return subprocess.run(command, shell=True, capture_output=True).returncode == 0


@pytest.mark.parametrize("folders", [("data", "data"), ("data/a", "elsewhere/b")])
def test_cluster_start_refuses_hosts_that_see_each_others_files(tmp_path, folders):
    tables = (
        f'[host.{name}]\naddress = "{host.address}"\ndata = "{tmp_path / folder}"\n'
        for (name, host), folder in zip(HOSTS.items(), folders, strict=True)
    )
    (path := tmp_path / "lab.toml").write_text('hosts = ["a", "b"]\ndata = "/"\n' + "".join(tables))
    assert "two copies on one shared file system are one copy" in refusal("cluster", "start", path)
    assert not (tmp_path / "lab.state/launch.json").exists()
    assert not list(tmp_path.rglob(".probe-*"))


def test_a_host_that_could_not_be_examined_is_not_started(tmp_path):
    login = (
        'case "$5 $6" in *.2*"host probe"*) echo reset >&2; exit 255;; *"host probe"*) eval "$6";; '
    )
    login += f'*) touch {tmp_path}/"$5"; exit 1;; esac'
    tables = (f'[host.{name}]\naddress = "{host.address}"\n' for name, host in HOSTS.items())
    top = f'hosts = ["a", "b"]\ndata = "{tmp_path}/data"\nconfine = false\n'
    top += f"ssh = {json.dumps(['sh', '-c', login, 'ssh'])}\n"
    (path := tmp_path / "lab.toml").write_text(top + "".join(tables))
    said = refusal("cluster", "start", path)
    assert [each.name for each in tmp_path.glob("127.*")] == ["127.0.0.1"] and "b (reset)" in said


@pytest.mark.skipif(not can_mount(), reason="needs mount namespaces")
def test_one_path_on_two_disks_is_accepted(tmp_path):
    for name in ("data", "127.0.0.1", "127.0.0.2"):
        (tmp_path / name).mkdir()
    # It is given four words of options, the host's address, and the command.
    login = f'mount --bind {tmp_path}/"$5" {tmp_path}/data && eval "$6"'
    ssh = ["unshare", "--mount", "sh", "-c", login, "ssh"]
    cluster = ClusterFile(hosts=list(HOSTS), host=HOSTS, data=str(tmp_path / "data"), ssh=ssh)
    found = probe.examine(cluster, remote.over_ssh)
    assert [each.sees for each in found.answers.values()] == ["", ""]
    assert not list(tmp_path.rglob(".probe-*"))
    with pytest.raises(LockstepError, match="sees the files"):
        probe.examine(msgspec.structs.replace(cluster, ssh=[]), remote.over_ssh).require_own_disks()
