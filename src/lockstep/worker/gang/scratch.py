"""A gang's folder in memory, which has its MPI library's shared memory too. No kill leaves it."""

import contextlib
import os
import re
import shutil
import subprocess
from pathlib import Path

from lockstep import locks
from lockstep.folders import remove_tree
from lockstep.linux import lineage, memory_folder
from lockstep.protocol.confinement import MEMORY_VARIABLE

_ROOT, _PREFIX = Path(os.environ.get(MEMORY_VARIABLE) or memory_folder.root()), "lockstep-gang-"
_FULL_BYTES = 16 << 20


class Scratch:
    """The nodes of one host share it."""

    def __init__(self, gang: str) -> None:
        self.path = _ROOT / f"{_PREFIX}{gang}"
        # Their janitors were killed with them, as at a job's end.
        locks.remove_unheld(set(_ROOT.glob(f"{_PREFIX}*")) - {self.path})
        # It outlives a kill of the run's process group, and acts once all ranks have let go.
        self._janitor = subprocess.Popen(
            ["/bin/sh", "-c", 'read _; exec rm -rf "$0"', self.path],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd="/",
            env={"PATH": os.defpath},
            start_new_session=True,
            preexec_fn=lineage.leave_family,
        )
        self._lock = locks.hold_folder(self.path)

    def is_lost(self) -> bool:
        """Whether something has removed it, as logind may when the account's last session ends."""
        try:
            return not os.path.samestat(os.fstat(self._lock), self.path.stat())
        except OSError:
            return True

    def shortage(self) -> str:
        """A remark for a crash. A page that a mapped file cannot get is a bus error."""
        is_full = shutil.disk_usage(_ROOT).free < _FULL_BYTES
        return f"\nThe file system of {_ROOT}, with the ranks' shared memory, is full" * is_full

    def remove(self) -> None:
        assert self._janitor.stdin is not None
        remove_tree(self.path, ignore_errors=True)
        os.close(self._lock)
        self._janitor.kill()
        self._janitor.stdin.close()
        self._janitor.wait()


def remove_segments(pid: int) -> None:
    """Those of a process's MPICH, if it lacks the library that puts them in the gang's folder."""
    with contextlib.suppress(OSError):
        maps = Path(f"/proc/{pid}/maps").read_text(errors="replace")
        for name in re.findall(rf"(?m){memory_folder.SHARED_MEMORY}/mpich_\w+$", maps):
            Path(name).unlink(missing_ok=True)
