"""Keeps two jobs from writing to one output folder, also when Slurm could not end the first.

A job whose first host is cut off from Slurm lives on, and may still reach the shared file system.
Its successor never breaks the lock, since the job may be in the middle of a write. It leaves a
notice, on which the job exits. The lock of a host that is dead is freed by the file system.
"""

import fcntl
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from lockstep import locks
from lockstep.cluster.slurm import Start
from lockstep.errors import LockstepError

PATIENCE_S = 600.0
"""Several times as long as NFS and Lustre take to free the locks of a dead client."""
_LOOK_EVERY_S = 0.5


@contextmanager
def alone(jobs: Path, say: Callable[[str], None]) -> Iterator[None]:
    jobs.mkdir(parents=True, exist_ok=True)
    this, done = Start.this(), threading.Event()
    with (jobs / "lock").open("ab", buffering=0) as lock:
        _acquire(lock, jobs, say)
        for notice in jobs.glob("*.ended"):
            notice.unlink(missing_ok=True)
        lock.truncate(0)
        lock.write(msgspec.json.encode(this))
        os.fsync(lock.fileno())
        threading.Thread(target=_obey, args=(_notice(jobs, this), done), daemon=True).start()
        try:
            yield
        finally:
            done.set()


def _acquire(lock: BinaryIO, jobs: Path, say: Callable[[str], None]) -> None:
    ended, deadline = None, time.monotonic() + PATIENCE_S
    while not _try(lock, jobs):
        holder = _holder(jobs)
        if holder is None or (holder != ended and not holder.has_ended()):
            raise LockstepError(
                f"another job writes to {jobs.with_suffix('')}: "
                "chain jobs with --dependency=singleton"
            )
        if holder != ended:
            say(f"Slurm has ended job {holder.job}, whose process is now told to exit.")
            _notice(jobs, ended := holder).touch()
        if time.monotonic() > deadline:
            raise LockstepError(
                f"job {holder.job} has ended, but still holds {jobs / 'lock'}: "
                "have its first host rebooted, and submit the same job again"
            )
        time.sleep(_LOOK_EVERY_S)


def _try(lock: BinaryIO, jobs: Path) -> bool:
    try:
        locks.flock(lock.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB, jobs)
    except BlockingIOError:
        return False
    return True


def _holder(jobs: Path) -> Start | None:
    with suppress(msgspec.DecodeError):
        return msgspec.json.decode((jobs / "lock").read_bytes(), type=Start)
    return None


def _notice(jobs: Path, start: Start) -> Path:
    return jobs / f"{start.job}.{start.restarts}.ended"


def _obey(notice: Path, done: threading.Event) -> None:
    while not done.wait(_LOOK_EVERY_S):
        with suppress(OSError):
            notice.stat()
            os._exit(1)  # A job may be killed at any moment, and its hosts are no longer its own.
