"""Keeps two jobs from writing to one output folder, also when Slurm could not end the first.

A job whose first host is cut off or frozen lives on. It keeps its locks, and may wake in the middle
of a write. So a job reaches its folders only through symbolic links of its own. The next job fences
it off: it removes those links, and gives new inodes to the files that may still be open.
"""

import errno
import fcntl
import os
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from lockstep import durable, locks
from lockstep.client import checkpoint
from lockstep.cluster.slurm.slurm import Start
from lockstep.errors import LockstepError
from lockstep.output import output

PATIENCE_S = 65.0
"""For a fenced job to exit. By default, a client of NFS remembers a removed link for 60 s."""
_LOOK_EVERY_S = 0.5
_LINKS = "writer-"


def checkpoints_of(out: Path) -> Path:
    return Path(f"{out}.checkpoints")


def jobs_of(out: Path) -> Path:
    return Path(f"{out}.jobs")


def has_ended(out: Path) -> bool:
    """Whether jobs have written to `out`, and the last one has ended in order."""
    jobs = jobs_of(out.resolve())
    return (jobs / "lock").exists() and _holder(jobs) is None


def own_path(out: Path) -> Path:
    """A path to `out` that no other start of a job has. It works only within `alone`."""
    return jobs_of(out) / f"{_LINKS}{os.urandom(8).hex()}" / "out"


@contextmanager
def alone(out: Path, own: Path, say: Callable[[str], None]) -> Iterator[None]:
    jobs, done = jobs_of(out), threading.Event()
    with _acquire(out, say) as lock:
        _link(out, own)
        try:
            _fence(jobs, but=own.parent)
            if _holder(jobs):  # It did not end in order.
                output.fence(own)
                checkpoint.fence(checkpoints_of(own))
            lock.truncate(0)
            lock.write(msgspec.json.encode(Start.this()))
            os.fsync(lock.fileno())
            threading.Thread(target=_exit_once_fenced, args=(own, done), daemon=True).start()
            try:
                yield
            finally:
                lock.truncate(0)
        finally:
            done.set()
            shutil.rmtree(own.parent, ignore_errors=True)


def _acquire(out: Path, say: Callable[[str], None]) -> BinaryIO:
    path, ended, deadline = jobs_of(out) / "lock", None, 0.0
    while not (lock := _try(path)):
        holder = _holder(path.parent)
        if holder is None or (holder != ended and not holder.has_ended()):
            raise LockstepError(
                f"another job writes to {out}: chain jobs with --dependency=singleton"
            )
        if holder != ended:
            say(f"Slurm has ended job {holder.job}, whose process is now told to exit.")
            ended, deadline = holder, time.monotonic() + PATIENCE_S
            _fence(path.parent)
        if time.monotonic() > deadline:
            say("That process does not answer. It can no longer write, so this job goes on.")
            durable.replace_file(path, path.read_bytes(), racing=True)
        time.sleep(_LOOK_EVERY_S)
    return lock


def _try(path: Path) -> BinaryIO | None:
    lock = path.open("ab", buffering=0)
    try:
        locks.flock(lock.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB, path.parent)
    except BlockingIOError:
        lock.close()
        return None
    return lock


def _holder(jobs: Path) -> Start | None:
    with suppress(msgspec.DecodeError):
        return msgspec.json.decode((jobs / "lock").read_bytes(), type=Start)
    return None


def _link(out: Path, own: Path) -> None:
    own.parent.mkdir()
    for link, target in ((own, out), (checkpoints_of(own), checkpoints_of(out))):
        if not target.exists():
            target.mkdir()
            durable.sync(target.absolute().parent)
        link.symlink_to(target.absolute())


def _fence(jobs: Path, but: Path | None = None) -> None:
    for links in set(jobs.glob(f"{_LINKS}*")) - {but}:
        with suppress(FileNotFoundError):  # Its job has just ended.
            shutil.rmtree(links)


def _exit_once_fenced(own: Path, done: threading.Event) -> None:
    while not done.wait(_LOOK_EVERY_S):
        try:
            own.readlink()
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.EINVAL) and not done.is_set():
                os._exit(1)  # A job may be killed at any moment, and its hosts are another's now.
