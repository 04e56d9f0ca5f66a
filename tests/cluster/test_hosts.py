"""Clusters from a cluster file, whose hosts are all this machine's loopback."""

import contextlib
import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

import lockstep as api
from tests.cluster.rig import alive, free_ports, lockstep, processes_in, refusal, synthetic
from tests.ledger.rig import Etcd
from tests.waiting import eventually

SSHD = shutil.which("sshd", path=f"{os.environ['PATH']}:/usr/sbin")


@contextlib.contextmanager
def cluster_file(folder, hosts, more=""):
    path = folder / "lab.toml"
    tables = "".join(f'[host.{name}]\naddress = "127.0.0.1"\n' for name in hosts)
    path.write_text(
        f'hosts = {list(hosts)}\ndata = "{folder}/data"\nport = {free_ports(10 * len(hosts))}\n'
        f"cores = 2\nvirtual_cores = true\n{more}\n{tables}"
    )
    try:
        yield path
    finally:
        for share in folder.glob("data/*/share.json"):
            lockstep("cluster", "host", "stop", share)


@pytest.fixture
def ssh_settings(tmp_path):
    """A real sshd on loopback, which lets only this account in, with a key made for the test."""
    if not SSHD or (os.geteuid() == 0 and not Path("/run/sshd").is_dir()):
        pytest.skip("needs sshd, and as root its folder /run/sshd")
    for name in ("host", "user"):
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", tmp_path / name])
    port, log = free_ports(1), tmp_path / "sshd.log"
    (tmp_path / "sshd_config").write_text(
        f"ListenAddress 127.0.0.1:{port}\nHostKey {tmp_path}/host\nPidFile none\nStrictModes no\n"
        f"AuthorizedKeysFile {tmp_path}/user.pub\nAuthenticationMethods publickey\n"
    )
    (tmp_path / "known").write_text(f"[127.0.0.1]:{port} {(tmp_path / 'host.pub').read_text()}")
    (tmp_path / "ssh_config").write_text(
        f"Port {port}\nIdentityFile {tmp_path}/user\nIdentitiesOnly yes\nIdentityAgent none\n"
        f"UserKnownHostsFile {tmp_path}/known\n"
    )
    with subprocess.Popen([SSHD, "-D", "-f", tmp_path / "sshd_config", "-E", log]) as server:
        try:
            eventually(lambda: log.exists() and "listening" in log.read_text())
            login = ["ssh", "-F", tmp_path / "ssh_config", "-oBatchMode=yes", "127.0.0.1", "true"]
            if subprocess.run(login).returncode:
                pytest.skip("sshd does not let this account log in")
            yield f'ssh = ["ssh", "-F", "{tmp_path}/ssh_config"]'
        finally:
            server.terminate()


def test_a_run_outlives_a_host_and_a_restart_over_ssh(tmp_path, ssh_settings, etcd_program):
    program, data = synthetic(tmp_path / "job.toml", 150), tmp_path / "data"
    access = tmp_path / "lab.state/access.pem"
    with (
        cluster_file(tmp_path, "abc", f"stand_in = true\n{ssh_settings}") as file,
        ThreadPoolExecutor() as pool,
    ):
        expected = pool.submit(lockstep, "run", program, "--inline")
        started = lockstep("cluster", "start", file).stdout
        assert "3 nodes" in started and "stand in for machines" in started
        assert (tmp_path / "sshd.log").read_text().count("Accepted publickey") >= 4
        findings = json.loads(lockstep("doctor", file, "--json").stdout)
        assert {each["host"] for each in findings if each["check"] == "ledger"} == set("abc")

        shared = api.connect(access)
        run = shared.submit(program)
        eventually(lambda: run.status().record.published >= 3)
        lost = data / shared.status().leader
        everything = processes_in(lost)
        psutil.Process(int((lost / "lock").read_text().split()[1])).kill()
        eventually(lambda: not alive(everything))
        shutil.rmtree(lost)
        reached = run.status().record.published
        eventually(lambda: run.status().record.published >= reached + 5)
        assert "reachability" in lockstep("doctor", "--cluster", access, check=False).stdout

        assert "3 nodes" in lockstep("cluster", "start", file).stdout
        everything = processes_in(data)
        lockstep("cluster", "stop", file)
        eventually(lambda: not alive(everything))
        lockstep("cluster", "start", file)
        run.fetch(tmp_path / "out", follow=True)
        assert (tmp_path / "out/results.jsonl").read_text() == expected.result().stdout
        lockstep("cluster", "stop", file, "--erase")
        assert list(data.iterdir()) == []


def test_an_etcd_member_that_stops_following_is_replaced_before_it_is_needed(
    tmp_path, etcd_program
):
    def etcds(host):
        """Not `etcd --version`, which a member runs before it rejoins."""
        found = []
        for each in alive(processes_in(data / host)):
            with contextlib.suppress(psutil.NoSuchProcess):
                if any(word.startswith("--data-dir") for word in each.cmdline()):
                    found.append(each)
        return found

    data = tmp_path / "data"
    with cluster_file(tmp_path, "abc", "stand_in = true") as file:
        lockstep("cluster", "prepare", file)
        for share in tmp_path.glob("lab.state/hosts/*.json"):
            lockstep("cluster", "host", "start", share)
        shared = api.connect(tmp_path / "lab.state/access.pem")
        shared.status()
        [stuck] = eventually(lambda: etcds("c"))
        stuck.suspend()
        eventually(lambda: not alive([stuck]) and etcds("c"))
        lockstep("cluster", "host", "stop", data / "a/share.json")
        run = shared.submit(synthetic(tmp_path / "job.toml", 3))
        eventually(lambda: run.status().record.published == 2)


def test_hosts_start_by_themselves_on_an_existing_etcd(tmp_path, etcd_program):
    """Neither names a stand-in machine, so they are one."""
    with Etcd(tmp_path / "etcd", 1) as etcd:
        pem = etcd.credential.path
        ledger = f'ledger = "{etcd.url}/lab?ca={pem}&cert={pem}&key={pem}"'
        with cluster_file(tmp_path, "ab", ledger) as file:
            lockstep("cluster", "prepare", file)
            for share in tmp_path.glob("lab.state/hosts/*.json"):
                assert share.stat().st_mode & 0o077 == 0
                assert "not running" in refusal("cluster", "host", "check", share)
                lockstep("cluster", "host", "start", share)
                lockstep("cluster", "host", "check", share)
            access = tmp_path / "lab.state/access.pem"
            eventually(lambda: len(api.connect(access).status().nodes) == 2)
            doctor = lockstep("doctor", "--cluster", access, "--data", tmp_path, check=False)
            assert doctor.returncode == 1 and "2 on 1 machine" in doctor.stdout

            file.write_text(file.read_text().replace("cores = 2", "cores = 3"))
            assert "other settings" in refusal("cluster", "start", file)


@pytest.mark.parametrize(
    ("setting", "words"),
    [('etcd = "/no/etcd"', "a (there is no /no/etcd"), ('python = "/no/python"', "/no/python")],
)
def test_a_host_that_cannot_start_is_named(tmp_path, setting, words):
    with cluster_file(tmp_path, "ab", setting) as file:
        assert words in refusal("cluster", "start", file)
        assert lockstep("doctor", file, check=False).returncode == 1


def test_a_run_goes_on_after_a_start_on_other_ports(tmp_path, etcd_program):
    program = synthetic(tmp_path / "job.toml", 40)
    for is_last in (False, True):
        with cluster_file(tmp_path, "abc", "stand_in = true") as file:
            lockstep("cluster", "prepare", file)
            for share in tmp_path.glob("lab.state/hosts/*.json"):
                lockstep("cluster", "host", "start", share)
            shared = api.connect(tmp_path / "lab.state/access.pem")
            if not is_last:
                run = shared.submit(program)
                eventually(lambda run=run: run.status().record.published >= 3)
                run.pause()
                continue
            run = shared.run(run.id)
            run.resume()
            run.fetch(tmp_path / "out", follow=True)
    expected = lockstep("run", program, "--inline").stdout
    assert (tmp_path / "out/results.jsonl").read_text() == expected
