"""Getting and starting etcd, on hosts that have none, an old one or a new one."""

import functools
import hashlib
import http.server
import platform
import sys
import tarfile
import threading

import pytest
from click.testing import CliRunner

from lockstep.cli.doctor import install_etcd
from lockstep.cluster import etcd_install
from lockstep.cluster.etcd_program import checked_version, find_etcd
from lockstep.errors import LockstepError
from tests.ledger.rig import Etcd
from tests.waiting import eventually

NAME = f"etcd-{etcd_install.RELEASE}-linux-any"


def script(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)
    return path


def fake_etcd(path, version, serve=""):
    return script(path, f'[ "$1" = --version ] && echo "etcd Version: {version}" && exit\n{serve}')


@pytest.fixture
def release(tmp_path, monkeypatch):
    """A host with an environment and nothing on its PATH, and a release on a loopback server."""
    archive = tmp_path / "site" / etcd_install.RELEASE / f"{NAME}.tar.gz"
    archive.parent.mkdir(parents=True)
    with tarfile.open(archive, "w:gz") as files:
        files.add(fake_etcd(tmp_path / "built", "3.5.25"), f"{NAME}/etcd")
    checksum = hashlib.sha256(archive.read_bytes()).hexdigest()
    monkeypatch.setattr(etcd_install, "ARCHIVES", {platform.machine(): ("any", checksum)})
    monkeypatch.setattr(sys, "executable", str(script(tmp_path / "venv/bin/python", "")))
    monkeypatch.setattr(sys, "prefix", str(tmp_path / "venv"))
    for name, value in (("PATH", tmp_path / "bin"), ("XDG_DATA_HOME", tmp_path), ("no_proxy", "*")):
        monkeypatch.setenv(name, str(value))
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path / "site")
    with http.server.HTTPServer(("127.0.0.1", 0), handler) as server:
        monkeypatch.setattr(etcd_install, "RELEASES_URL", f"http://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield archive
        server.shutdown()


def install(*arguments):
    return CliRunner().invoke(install_etcd, arguments, catch_exceptions=False).stdout


def test_a_host_without_apt_gets_the_release_once(release, tmp_path):
    with pytest.raises(LockstepError, match="lockstep install-etcd"):
        find_etcd()
    assert install() == f"{tmp_path}/venv/bin/etcd is etcd 3.5.25.\n"
    release.unlink()
    assert install() == f"{find_etcd()} is etcd 3.5.25.\n"
    assert {path.name for path in (tmp_path / "venv/bin").iterdir()} == {"etcd", "python"}


@pytest.mark.parametrize(("offered", "taken"), [("3.3.25", (3, 5, 25)), ("3.4.30", (3, 4, 30))])
def test_the_distributions_etcd_is_taken_only_if_it_is_good(release, tmp_path, offered, taken):
    fake_etcd(tmp_path / "deb/usr/bin/etcd", offered)
    script(tmp_path / "bin/apt-get", ": > etcd-server_1.deb")
    script(tmp_path / "bin/dpkg-deb", f'/bin/cp -r {tmp_path}/deb "$3"')
    install()
    assert checked_version(find_etcd()) == taken


def test_an_old_etcd_is_neither_used_nor_replaced(release, tmp_path):
    old = fake_etcd(tmp_path / "venv/bin/etcd", "3.4.16")
    with pytest.raises(LockstepError, match=r"3\.4\.16, which can lose writes"):
        find_etcd()
    install(str(release))
    assert find_etcd() == tmp_path / "lockstep/bin/etcd" and "3.4.16" in old.read_text()


def test_a_damaged_or_missing_download_leaves_nothing(release, tmp_path):
    release.write_bytes(release.read_bytes()[:-1])
    with pytest.raises(LockstepError, match=r"is damaged.*its SHA-256 is"):
        install()
    release.unlink()
    with pytest.raises(LockstepError, match=r"cannot get .*install-etcd FILE"):
        install()
    assert [path.name for path in (tmp_path / "venv/bin").iterdir()] == ["python"]


@pytest.mark.parametrize(
    ("version", "prefix"), [("3.5.21", "ETCD_EXPERIMENTAL"), ("3.6.0", "ETCD"), ("3.7.1", "ETCD")]
)
def test_each_etcd_is_given_one_spelling_of_the_renamed_flag(tmp_path, version, prefix):
    given = tmp_path / "given"
    serve = f'(env; echo "$@") > {given}.new; mv {given}.new {given}; exec sleep 600'
    with Etcd(tmp_path, 1, fake_etcd(tmp_path / "etcd", version, serve)):
        eventually(given.exists)
    settings = [line for line in given.read_text().splitlines() if line.startswith("ETCD_")]
    assert settings == [f"{prefix}_PEER_SKIP_CLIENT_SAN_VERIFICATION=true"]
    assert "--experimental" not in given.read_text()
