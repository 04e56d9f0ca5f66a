"""A launcher that outlives its command: one to a folder, found by the lock that it holds."""

import contextlib
import fcntl
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from lockstep.cluster.supervisor import last_words, lockstep_command
from lockstep.errors import LockstepError
from lockstep.locks import flock, open_lock

FAILURE = "failure"
_START_S = 60.0
_STOP_S = 20.0
_POLL_S = 0.02
_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}


@contextlib.contextmanager
def claim(folder: Path) -> Iterator[None]:
    """Keeps every other launcher out of the folder. An error is left there for `trouble`."""
    make_private(folder)
    with hold(folder, f"another cluster is already running in {folder}"):
        for name in ("ready", FAILURE):
            (folder / name).unlink(missing_ok=True)
        try:
            yield
        except LockstepError as error:
            with contextlib.suppress(OSError):
                (folder / FAILURE).write_text(str(error))
            raise


@contextlib.contextmanager
def hold(folder: Path, refusal: str) -> Iterator[None]:
    """Makes this process the folder's `holder`."""
    with open_lock(folder / "lock") as lock:
        # Whoever asks for the holder takes the lock for an instant.
        if not _until(lambda: _try_lock(lock.fileno(), fcntl.LOCK_EX, folder), 0.2):
            raise LockstepError(refusal)
        lock.truncate(0)
        with contextlib.suppress(OSError):  # On a full disk, the lock still counts.
            os.write(lock.fileno(), f"{socket.gethostname()} {os.getpid()}".encode())
        yield


def make_private(folder: Path) -> None:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if folder.stat().st_uid != os.geteuid():
        raise LockstepError(f"{folder} belongs to another account, which could read its files")
    folder.chmod(folder.stat().st_mode & ~0o077)  # It may have been there before.


def holder(folder: Path) -> int | None:
    """The process that has claimed the folder."""
    with contextlib.suppress(FileNotFoundError), (folder / "lock").open() as lock:
        if _try_lock(lock.fileno(), fcntl.LOCK_SH, folder):
            return None
        host, _, pid = lock.read().partition(" ")
        if host and host != socket.gethostname():
            raise LockstepError(f"the cluster in {folder} runs on {host}: try again there")
        return int(pid) if pid else None
    return None


def watch(folder: Path, check: Callable[[], None]) -> None:
    """For the holder: returns on SIGTERM or Ctrl-C, and keeps `trouble` up to date until then."""
    stops: list[int] = []
    for number in _STOP_SIGNALS:
        signal.signal(number, lambda number, _: stops.append(number))
    told = None
    while not stops:
        try:
            check()
            now = ""
        except LockstepError as error:
            now = str(error)
        if now != told:
            with contextlib.suppress(OSError):
                (folder / "ready").write_text(told := now)
        time.sleep(0.1)


def trouble(folder: Path) -> str:
    """Why the folder's processes do not all run, or else nothing."""
    if holder(folder) is None:
        with contextlib.suppress(FileNotFoundError):
            return (folder / FAILURE).read_text()
        return f"not running: {last_words(folder / 'launcher.log')}"
    with contextlib.suppress(FileNotFoundError):
        return (folder / "ready").read_text()
    return ""


def detach(folder: Path, arguments: list[str]) -> None:
    """Starts `lockstep ARGUMENTS` on its own, and returns once that watches the folder."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    log = folder / "launcher.log"
    process = spawn(lockstep_command() + arguments, log)

    def settled() -> bool:
        watching = holder(folder) == process.pid and (folder / "ready").exists()
        return watching or process.poll() is not None

    if not _until(settled, _START_S):
        process.kill()
    if process.poll() is not None or not settled():
        raise LockstepError(last_words(log))


def spawn(command: list[str], log: Path) -> subprocess.Popen[bytes]:
    with log.open("ab") as output:
        return subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
        )


def stop(folder: Path) -> bool:
    """Ends the folder's launcher and so all its processes. False if there was none."""
    if (pid := holder(folder)) is None:
        return False
    for number in (signal.SIGTERM, signal.SIGKILL):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
            os.kill(pid, signal.SIGCONT)
        if _until(lambda: holder(folder) != pid, _STOP_S):
            return True
    raise LockstepError(f"process {pid} does not end, and still holds {folder}")


def _try_lock(descriptor: int, kind: int, folder: Path) -> bool:
    try:
        flock(descriptor, kind | fcntl.LOCK_NB, folder)
    except BlockingIOError:
        return False
    return True


def _until(condition: Callable[[], bool], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(_POLL_S)
    return True
