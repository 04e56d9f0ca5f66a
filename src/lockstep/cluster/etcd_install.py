"""Gets an etcd without root: the distribution's if that is good, and else etcd's own release."""

import contextlib
import getpass
import hashlib
import http.client
import os
import platform
import shutil
import subprocess
import sys
import tarfile
import tempfile
import urllib.request
from pathlib import Path
from urllib.parse import urlsplit

from lockstep.cluster.etcd_program import checked_version, own_folders
from lockstep.errors import LockstepError

RELEASE = "v3.5.25"
RELEASES_URL = "https://github.com/etcd-io/etcd/releases/download"
ARCHIVES = {  # By machine: etcd's name for it, and the SHA-256 of the release's archive.
    "x86_64": ("amd64", "168af82b59772e1811a9af7b358d42f5c6df44e0d9767afb006ecf12c4bbd607"),
    "aarch64": ("arm64", "419dce0b679df31cc45201ef2449b7a6a48e9d241af01741957c9ac86a35badc"),
    "ppc64le": ("ppc64le", "0dee64e99a43a06dd9541a40a18b52c7309eb1682a2a32740d4bdf358296c007"),
}
_SILENCE_S = 30.0
_APT_S = 300.0


def install(source: str | None = None) -> Path:
    """`source` is the path or URL of a copy of the release's archive."""
    folder = _folder()
    folder.mkdir(parents=True, exist_ok=True)
    # Not in /tmp, from which many sites let no program run.
    with tempfile.TemporaryDirectory(prefix=".etcd-", dir=folder) as name:
        work = Path(name)
        program = (None if source else _from_apt(work)) or _from_release(source, work)
        return program.replace(folder / "etcd")


def _folder() -> Path:
    """An environment is best, since all hosts share it. A system's folders are left alone."""
    beside, home = own_folders()
    is_environment = sys.prefix != sys.base_prefix or Path(sys.prefix, "conda-meta").is_dir()
    is_free = os.access(beside, os.W_OK) and not (beside / "etcd").exists()
    return beside if is_environment and is_free else home


def _from_apt(work: Path) -> Path | None:
    """apt checks a package against the distribution's signed list of checksums."""

    def run(*command: str | Path) -> bool:
        return not subprocess.run(command, cwd=work, capture_output=True, timeout=_APT_S).returncode

    with contextlib.suppress(OSError, KeyError, subprocess.TimeoutExpired, LockstepError):
        apt = ["apt-get", f"-oAPT::Sandbox::User={getpass.getuser()}"]
        if not run(*apt, "download", "etcd-server"):
            # The system's package lists are missing or old, and only root may renew those.
            (work / "lists" / "partial").mkdir(parents=True)
            apt += [f"-oDir::State::Lists={work}/lists", f"-oDir::Cache={work}"]
            run(*apt, "-oDebug::NoLocking=1", "update")
            run(*apt, "download", "etcd-server")
        for package in work.glob("etcd-server_*.deb"):
            run("dpkg-deb", "--extract", package, "package")
            checked_version(program := work / "package/usr/bin/etcd")
            return program
    return None


def _from_release(source: str | None, work: Path) -> Path:
    if (machine := platform.machine()) not in ARCHIVES:
        raise LockstepError(f"Lockstep knows no etcd for {machine}: put one on the PATH")
    architecture, checksum = ARCHIVES[machine]
    name = f"etcd-{RELEASE}-linux-{architecture}"
    official = f"{RELEASES_URL}/{RELEASE}/{name}.tar.gz"
    source, program = source or official, work / "etcd"
    url = source if urlsplit(source).scheme else Path(source).absolute().as_uri()
    with tempfile.TemporaryFile(dir=work) as archive:
        try:
            with urllib.request.urlopen(url, timeout=_SILENCE_S) as download:
                shutil.copyfileobj(download, archive)
        except (OSError, http.client.HTTPException) as error:
            raise LockstepError(
                f"cannot get {source} ({getattr(error, 'reason', error)}): copy {official} "
                "to this host, and run `lockstep install-etcd FILE`"
            ) from None
        archive.seek(0)
        if (found := hashlib.file_digest(archive, "sha256").hexdigest()) != checksum:
            raise LockstepError(
                f"{source} is damaged, or is not {official}: its SHA-256 is {found}, not {checksum}"
            )
        archive.seek(0)
        with tarfile.open(fileobj=archive) as files, program.open("wb") as file:
            packed = files.extractfile(f"{name}/etcd")
            assert packed is not None
            shutil.copyfileobj(packed, file)
    program.chmod(0o755)
    checked_version(program)
    return program
