"""A gang's folder in memory, which has its MPI library's shared memory too. No kill leaves it."""

import contextlib
import fcntl
import os
import re
import shutil
import subprocess
from pathlib import Path

from lockstep.errors import LockstepError

_ROOT, _PREFIX = Path("/dev/shm"), "lockstep-gang-"


class Scratch:
    """The nodes of one host share it."""

    def __init__(self, gang: str) -> None:
        self.path = _ROOT / f"{_PREFIX}{gang}"
        _sweep(but=self.path)
        # It outlives a kill of the run's process group, and acts once all ranks have let go.
        self._janitor = subprocess.Popen(
            ["/bin/sh", "-c", 'read _; exec rm -rf "$0"', self.path],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd="/",
            env={"PATH": os.defpath},
            start_new_session=True,
        )
        while (lock := _claim(self.path)) is None:
            pass
        self._lock = lock

    def remove(self) -> None:
        assert self._janitor.stdin is not None
        shutil.rmtree(self.path, ignore_errors=True)
        os.close(self._lock)
        self._janitor.kill()
        self._janitor.stdin.close()
        self._janitor.wait()


def remove_segments(pid: int) -> None:
    """Those of a process's MPICH, if it lacks the library that puts them in the gang's folder."""
    with contextlib.suppress(OSError):
        maps = Path(f"/proc/{pid}/maps").read_text(errors="replace")
        for name in re.findall(rf"(?m){_ROOT}/mpich_\w+$", maps):
            Path(name).unlink(missing_ok=True)


def _claim(path: Path) -> int | None:
    """None if another gang's sweep has taken it before it was locked."""
    path.mkdir(0o700, exist_ok=True)
    try:
        fd = os.open(path, os.O_DIRECTORY | os.O_NOFOLLOW)
    except FileNotFoundError:
        return None
    if os.fstat(fd).st_uid != os.getuid():
        raise LockstepError(f"{path} belongs to another user")
    fcntl.flock(fd, fcntl.LOCK_SH)
    if os.fstat(fd).st_nlink:
        return fd
    os.close(fd)
    return None


def _sweep(but: Path) -> None:
    """Removes the folders of gangs whose janitors were killed with them, as at a job's end."""
    for path in set(_ROOT.glob(f"{_PREFIX}*")) - {but}:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(os.close, fd := os.open(path, os.O_DIRECTORY | os.O_NOFOLLOW))
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(path)
