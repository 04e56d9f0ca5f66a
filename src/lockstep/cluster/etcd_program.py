"""Finds an etcd that can be trusted with the ledger."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from lockstep.errors import LockstepError

Version = tuple[int, ...]

_ADVICE = (
    "run `lockstep install-etcd`, which needs no root, "
    "or name a running etcd as `ledger` in the cluster file"
)


def own_folders() -> tuple[Path, Path]:
    """Beside this Python, and in the user's home."""
    data = os.environ.get("XDG_DATA_HOME") or Path.home() / ".local" / "share"
    return Path(sys.executable).parent, Path(data) / "lockstep" / "bin"


def find_etcd(named: Path | None = None) -> Path:
    """The named program, or else the first good one in Lockstep's own folders or on the PATH."""
    places = [*map(str, own_folders()), *os.get_exec_path()]
    found = (shutil.which(named or "etcd", path=place) for place in places)
    troubles = []
    for program in map(Path, dict.fromkeys(filter(None, found))):
        try:
            checked_version(program)
            return program
        except LockstepError as error:
            troubles.append(str(error))
    trouble = troubles[0] if troubles else f"there is no {named or 'etcd'} on this host"
    raise LockstepError(f"{trouble}: {_ADVICE}")


def checked_version(program: Path) -> Version:
    try:
        output = subprocess.run([program, "--version"], capture_output=True).stdout
    except OSError as error:
        raise LockstepError(f"{program} does not run ({error.strerror})") from None
    if not (match := re.search(rb"etcd Version: ((\d+)\.(\d+)\.(\d+))", output)):
        raise LockstepError(f"{program} does not run as etcd")
    version = tuple(map(int, match.groups()[1:]))
    if version < (3, 4, 22) or (3, 5, 0) <= version < (3, 5, 6):
        raise LockstepError(f"{program} is etcd {match[1].decode()}, which can lose writes")
    return version
