"""A cluster whose file, hosts or state folder change between its commands."""

import json
import os
import shutil
import subprocess
import sys

import pytest
from cryptography import x509

import lockstep as api
from lockstep.client import access
from lockstep.client.leader import Leader
from lockstep.cluster import admin, launch, revocations, stopping
from lockstep.cluster.supervisor import lockstep_command
from lockstep.dashboard import passes
from lockstep.errors import LockstepError
from lockstep.linux.machine import machine_name
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential
from lockstep.net.vault_client import VaultClient
from tests.cluster.rig import alive, lockstep, processes_in, refusal, synthetic
from tests.cluster.test_hosts import cluster_file
from tests.ledger.rig import Etcd
from tests.waiting import eventually


def change(file, old, new):
    assert old in file.read_text()
    file.write_text(file.read_text().replace(old, new))


def leave_out_c(file):
    text = file.read_text()
    change(file, ", 'c']", "]")
    change(file, '[host.c]\naddress = "127.0.0.1"\n', "")
    return text


def names(access):
    return [node.member.name for node in api.connect(access).status().nodes]


def test_a_third_host_joins_two_that_run(tmp_path, etcd_program):
    with cluster_file(tmp_path, "abc", "stand_in = true") as file:
        with_c = leave_out_c(file)
        lockstep("cluster", "start", file)
        file.write_text(with_c)
        assert "c will be a control host only after" in lockstep("cluster", "start", file).stderr
        assert names(tmp_path / "lab.state/access.pem") == ["a", "b", "c"]
        assert not (tmp_path / "data/c/etcd").exists()

        for name in "ab":  # As if they had been rebooted.
            lockstep("cluster", "host", "stop", tmp_path / f"data/{name}/share.json")
        lockstep("cluster", "start", file)

        change(file, "/data", "/other")
        refused = lockstep("cluster", "start", file, check=False)
        assert refused.returncode == 1 and "other settings on a, b" in refused.stderr
        everything = processes_in(tmp_path / "data")
        lockstep("cluster", "stop", file)
        eventually(lambda: not alive(everything))
        assert not (tmp_path / "other").exists()


def test_a_restored_state_folder_stops_and_erases_the_hosts_that_it_has_forgotten(
    tmp_path, etcd_program
):
    with cluster_file(tmp_path, "abc", "stand_in = true\ncontrol = ['a']") as file:
        with_c, record = leave_out_c(file), tmp_path / "lab.state/launch.json"
        lockstep("cluster", "start", file)
        backup = record.read_bytes()
        file.write_text(with_c)
        lockstep("cluster", "start", file)
        knowing = json.loads(record.read_bytes())
        record.write_bytes(backup)
        assert "could not stop c (" in refusal("cluster", "stop", "--state", record.parent)
        # A backup from a time when c had left the file, and was stopped.
        knowing |= {"cluster": json.loads(backup)["cluster"], "stopped": ["c"]}
        record.write_text(json.dumps(knowing))
        on_c = processes_in(tmp_path / "data/c")
        assert on_c
        lockstep("cluster", "stop", file)
        eventually(lambda: not alive(on_c))
        lockstep("cluster", "start", file)
        record.write_bytes(backup)
        everything = processes_in(tmp_path / "data")
        revocations.plant(tmp_path / "data/b/node", ["0A"])
        lockstep("cluster", "stop", file, "--erase")
        eventually(lambda: not alive(everything))
        assert not list(tmp_path.glob("data/*"))
        assert Authority(tmp_path / "lab.state/authority").revoked() == {"0A"}
        record.unlink()
        assert "nothing is erased" in refusal("cluster", "stop", file, "--erase")


def test_a_host_that_has_left_neither_fails_a_stop_nor_loses_another_clusters_data(
    tmp_path, etcd_program
):
    (ssh := tmp_path / "ssh").write_text(
        f'#!/bin/sh\ninput=$(cat)\ncase $input in *\'"name":"c"\'*) [ ! -e {tmp_path}/off ] '
        '|| exit 255 ;; esac\nprintf %s "$input" | sh -c "$6"\n'
    )
    ssh.chmod(0o755)
    more = f"stand_in = true\ncontrol = ['a']\nssh = ['{ssh}']"
    with cluster_file(tmp_path, "abc", more) as file:
        lockstep("cluster", "start", file)
        lockstep("cluster", "stop", file)
        with_c = leave_out_c(file)
        (tmp_path / "off").touch()
        lockstep("cluster", "start", file)
        assert lockstep("cluster", "stop", file).stderr == ""

        (tmp_path / "off").unlink()
        shutil.rmtree(tmp_path / "data/c")
        (second := tmp_path / "second.toml").write_text(with_c)
        lockstep("cluster", "prepare", second)
        lockstep("cluster", "host", "start", share := tmp_path / "second.state/hosts/c.json")
        ours = tmp_path / "lab.state/hosts/c.json"
        assert "another cluster's" in refusal("cluster", "host", "stop", ours)
        (notes := tmp_path / "data/a/notes.txt").touch()
        assert "another cluster's" in lockstep("cluster", "stop", file, "--erase").stderr
        lockstep("cluster", "host", "check", share)
        assert sorted(path.name for path in (tmp_path / "data").iterdir()) == ["a", "c"]
        assert list(notes.parent.iterdir()) == [notes]


def test_an_erase_empties_an_existing_etcd_but_for_other_clusters(tmp_path, etcd_program):
    (inner := tmp_path / "inner").mkdir()
    with Etcd(tmp_path / "etcd", 1) as etcd:
        pem = etcd.credential.path
        more = f'stand_in = true\nledger = "{etcd.url}/lab?ca={pem}&cert={pem}&key={pem}"'
        with (
            cluster_file(tmp_path, "ab", more) as file,
            cluster_file(inner, "ab", more.replace("/lab?", "/lab/inner?")) as other,
        ):
            for each in (other, file):
                lockstep("cluster", "start", each)
                shared = api.connect(each.with_name("lab.state") / "access.pem")
                shared.submit(synthetic(tmp_path / "job.toml", 2)).wait()
                lockstep("cluster", "stop", each, *["--erase"] * (each == file))
            for folder in inner.glob("data/*/node"):
                shutil.rmtree(folder)  # So that only the ledger knows its run.
            for each, runs in ((file, 0), (other, 1)):
                lockstep("cluster", "start", each)
                assert len(api.connect(each.with_name("lab.state") / "access.pem").runs()) == runs


def test_a_stop_says_what_it_has_not_done(tmp_path, etcd_program, monkeypatch):
    with cluster_file(tmp_path, "ab", "stand_in = true") as file:
        lockstep("cluster", "prepare", file)
        for share in tmp_path.glob("lab.state/hosts/*.json"):
            lockstep("cluster", "host", "start", share)
        api.connect(tmp_path / "lab.state/access.pem").status()
        assert "started without SSH, and still run" in refusal("cluster", "stop", file)
        lockstep("cluster", "start", file)
        lockstep("cluster", "host", "stop", tmp_path / "data/a/share.json")  # With the ledger.

        def unanswered(*_):
            raise LockstepError("no controller leads")

        monkeypatch.setattr(stopping, "suspend", unanswered)
        assert launch.stop(tmp_path / "lab.state", warn=(said := []).append)
        assert "No run was brought to rest" in said[0]


@pytest.fixture
def local(tmp_path, monkeypatch):
    state = tmp_path / "state"
    monkeypatch.setenv("LOCKSTEP_CLUSTER", str(state / "access.pem"))
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    monkeypatch.chdir(tmp_path)
    lockstep(*(start := ["cluster", "start", "--cores=1", "--virtual-cores", "--state", state]))
    yield start
    lockstep("cluster", "stop", "--state", state)


def test_a_revoked_user_stays_out_of_a_cluster_in_the_foreground(tmp_path, local):
    lockstep("user", "add", "ada")
    lockstep("user", "revoke", "ada")
    lockstep("user", "add", "bob")
    lockstep("cluster", "stop", "--erase", "--state", "state")
    # As `user revoke` leaves a state folder that has forgotten bob's credential.
    (tmp_path / "state/authority/user-bob.pem").unlink()
    revocations.note_wish(Authority(tmp_path / "state/authority"), "bob")
    with subprocess.Popen([*lockstep_command(), *map(str, local), "--foreground"]) as cluster:
        try:
            eventually(lambda: "node-001" in lockstep("status", "--json", check=False).stdout, 240)
            for option in ("--cluster=ada.pem", "--cluster=bob.pem"):
                eventually(lambda o=option: "revoked" in lockstep("list", o, check=False).stderr)
        finally:
            cluster.terminate()


def test_a_restored_state_folder_learns_the_revocations_before_an_erase(tmp_path, local):
    lockstep("user", "add", "ada")
    shutil.copytree("state/authority", "backup")
    lockstep("user", "revoke", "ada")
    eventually(lambda: revocations.stored(tmp_path / "state/nodes/node-000"))
    shutil.rmtree("state/authority")
    shutil.copytree("backup", "state/authority")
    lockstep("cluster", "stop", "--erase", "--state", "state")
    assert [each.name for each in Authority(tmp_path / "state/authority").retired()] == ["ada"]


def test_a_restored_state_folder_revokes_the_credentials_that_it_has_forgotten(tmp_path, local):
    def restore():
        shutil.rmtree("state/authority")
        shutil.copytree("backup", "state/authority")

    lockstep("user", "add", "ada", "--out=ada-1.pem")
    shutil.copytree("state/authority", "backup")
    lockstep("user", "add", "bob", "--out=bob-1.pem")
    lockstep("user", "revoke", "ada")
    lockstep("user", "add", "ada", "--out=ada-2.pem")
    restore()
    lockstep("user", "revoke", "ada")
    assert "no user" in refusal("user", "revoke", "bob")
    lockstep("user", "add", "bob", "--out=bob-2.pem")
    lockstep("user", "revoke", "bob")
    for name in ("ada-1", "ada-2", "bob-1", "bob-2"):
        assert "revoked" in refusal("list", f"--cluster={name}.pem")

    restore()
    users = json.loads(lockstep("user", "list", "--json").stdout)
    assert [each["revoked"] for each in users if each["name"] == "ada"] == [True]
    lockstep("user", "add", "ada", "--out=ada-3.pem")
    lockstep("list", "--cluster=ada-3.pem")

    lockstep("cluster", "stop", "--state", "state")
    restore()
    assert "only at the next" in refusal("user", "revoke", "ada")
    assert "start it first" in refusal("user", "add", "ada", "--out=ada-4.pem")
    lockstep(*local)
    assert "revoked" in refusal("list", "--cluster=ada-3.pem")


def test_a_restored_state_folder_revokes_a_forgotten_credential_of_an_earlier_release(
    tmp_path, local, monkeypatch
):
    monkeypatch.setattr(Authority, "next_serial", lambda *_: f"{x509.random_serial_number():X}")
    for name in ("ada", "bob"):
        admin.add_user(tmp_path / "state", name, tmp_path / f"{name}-1.pem")
    (tmp_path / "state/authority/user-bob.pem").unlink()
    lockstep("user", "add", "bob")
    lockstep("user", "revoke", "bob")
    assert "revoked" in refusal("list", "--cluster=bob-1.pem")
    lockstep("user", "add", "bob", "--out=bob-2.pem")
    for name in ("ada-1", "bob-2"):
        lockstep("list", f"--cluster={name}.pem")

    status, old = Leader(access.find()).survey(), Credential("bob-1.pem")
    with pytest.raises(passes.Denied, match="revoked"):
        passes.Gate(old).admit(passes.sign(old, 1), status.revoked)

    def is_refused():
        try:
            with VaultClient(old, status.nodes[0].member) as vault:
                next(vault.follow_copies("any-run", 0))
        except LockstepError as error:
            return "revoked" in str(error)

    eventually(is_refused)


def test_a_container_is_on_the_machine_of_its_host():
    contained = ["unshare", "--uts"] + ["--map-root-user"] * bool(os.geteuid())
    if not shutil.which("unshare") or subprocess.run([*contained, "true"]).returncode:
        pytest.skip("needs namespaces")
    script = "from lockstep.linux.machine import machine_name; print(machine_name())"
    inside = subprocess.check_output([*contained, sys.executable, "-c", script], text=True)
    assert inside.strip() == machine_name()
