import pytest

from lockstep.cluster.etcd_program import find_etcd
from lockstep.cluster.hosts.hosts import read_cluster_file
from lockstep.cluster.launch import prepare
from lockstep.errors import LockstepError
from lockstep.net.credentials import Role

FOUR = 'hosts = ["a", "b", "c", "d"]\ndata = "/data"\n'
TWELVE = f'hosts = {[f"n{number}" for number in range(1, 13)]}\ndata = "/data"\n'


@pytest.fixture
def shares(tmp_path):
    def read(text):
        (tmp_path / "lab.toml").write_bytes(text.encode())
        cluster = read_cluster_file(tmp_path / "lab.toml")
        return {share.name: share for share in prepare(cluster, tmp_path / "lab.state")}

    return read


def test_only_the_first_three_hosts_get_the_keys_of_control(shares):
    found = shares(FOUR)
    assert set(found["c"].credentials) == {Role.NODE, Role.CONTROLLER, Role.ETCD}
    assert set(found["d"].credentials) == {Role.NODE}
    assert found["d"].controllers == ["a:7400", "b:7400", "c:7400"]
    assert found["d"].ledger == "etcd://a:7401,b:7401,c:7401"


def test_a_new_host_changes_no_other_share(shares):
    before = shares(FOUR)
    after = shares("\ufeff" + FOUR.replace('"d"', '"d", "e"').replace("\n", "\r\n"))
    assert after.pop("e") and after == before


def test_the_control_hosts_are_far_apart(shares):
    assert shares(TWELVE)["n2"].controllers == ["n1:7400", "n5:7400", "n9:7400"]


def test_the_control_hosts_are_in_three_racks(shares):
    found = shares(FOUR + '[racks]\nleft = ["a", "c"]\nmiddle = ["b"]\nright = ["d"]')
    assert found["c"].controllers == ["a:7400", "b:7400", "d:7400"]
    assert [each.rack for each in found.values()] == ["left", "middle", "left", "right"]


def test_a_cluster_keeps_its_control_hosts_and_is_told_of_better_ones(shares, caplog):
    before = shares(TWELVE + 'control = ["n1", "n2", "n3"]')
    assert shares(TWELVE) == before
    assert "control = ['n1', 'n5', 'n9']" in caplog.text


def test_an_existing_etcd_needs_no_member(shares):
    found = shares(FOUR + 'ledger = "etcd://x:2379"\ncontrol = ["d"]\n[host.d]\nnode = false\n')
    assert set(found["d"].credentials) == {Role.CONTROLLER}
    assert found["d"].ledger == "etcd://x:2379"


def test_two_hosts_have_one_member(shares):
    assert shares('hosts = ["a", "b"]\ndata = "/data"')["b"].etcd_members == ["a:7401"]


@pytest.mark.parametrize(
    ("text", "words"),
    [
        (FOUR + "prot = 1", "lab.toml has an unknown key 'prot'; did you mean 'port'"),
        ('hosts = ["a", "b"]', "no value for 'data'"),
        ('hosts = ["a", "b"]\ndata = "here"', "a wrong value in data"),
        ('hosts = ["a"]\ndata = "/data"', "at least 2 hosts"),
        ('hosts = ["a", "a"]\ndata = "/data"', "a is in `hosts` twice"),
        ('hosts = ["a", "-v"]\ndata = "/data"', "a wrong value in hosts"),
        ('hosts = ["a", "localhost"]\ndata = "/data"', "cannot reach a loopback"),
        (FOUR + 'control = ["z"]', "z, which is not in `hosts`"),
        (FOUR + '[racks]\nx = ["a", "b"]\ny = ["c"]', "d has a node, and is in none"),
        (FOUR + '[racks]\nx = ["a", "b"]\ny = ["b", "c", "d"]', "b is in `racks` twice"),
        (FOUR + '[racks]\nx = ["a", "b"]\ny = ["c", "d", "z"]', "z, which is not in `hosts`"),
        (FOUR + '[racks]\nx = ["a", "b", "c", "d"]', "cannot take its second copies"),
        (FOUR + 'ledger = "sqlite:x"', "a wrong value in ledger"),
        (FOUR + "[host.a]\nslowdown = 4", "only virtual cores can be slowed"),
        (FOUR + "virtual_cores = true\n[host.a]\nslowdown = 0.5", "a wrong value in host"),
        ("hosts = [", "not valid TOML"),
    ],
)
def test_a_wrong_file_gets_one_sentence(shares, text, words):
    with pytest.raises(LockstepError, match=words):
        shares(text)


@pytest.mark.parametrize(
    ("version", "is_safe"), [("3.4.16", False), ("3.4.22", True), ("3.5.5", False), ("3.6.0", True)]
)
def test_an_etcd_that_can_lose_writes_is_refused(tmp_path, version, is_safe):
    program = tmp_path / "etcd"
    program.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    program.chmod(0o755)
    if is_safe:
        assert find_etcd(program) == program
    else:
        with pytest.raises(LockstepError, match=version):
            find_etcd(program)
