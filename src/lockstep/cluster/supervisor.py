"""Keeps a set of `lockstep` processes running, and lets none of them outlive this one."""

import contextlib
import logging
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path

from lockstep import beats
from lockstep.errors import LockstepError
from lockstep.linux.syscalls import PARENT_VARIABLE

_POLL_S = 0.1
_SETTLED_S = 10.0
"""A process that fails sooner than this counts as having failed to start."""
_FAILURES_MAX = 4
_BACKOFF_S_MAX = 3.0
_GRACE_S = 3.0
_LOG_BYTES_MAX = 16 << 20
_LOG_CHECK_S = 30.0

log = logging.getLogger(__name__)


class Tier(IntEnum):
    """In the order of stopping: no leader sees nodes go, and each can give its lease back."""

    CONTROLLER = 0
    NODE = 1
    LEDGER = 2


@dataclass(frozen=True)
class Service:
    name: str
    tier: Tier
    arguments: list[str]  # Of the `lockstep` command.
    niceness: int = 0


def arguments(command: str, options: Mapping[str, object]) -> list[str]:
    """Options that are None or False are left out."""
    given = {name: value for name, value in options.items() if value is not None}
    return command.split() + [
        f"--{name}" if value is True else f"--{name}={value}"
        for name, value in given.items()
        if value is not False
    ]


def lockstep_command(python: str = sys.executable) -> list[str]:
    return [python, "-P", "-m", "lockstep"]  # -P: the user's own `random.py` must not be ours.


def last_words(log_file: Path) -> str:
    try:
        with log_file.open("rb") as file:
            file.seek(max(0, log_file.stat().st_size - 2000))
            lines = file.read().decode(errors="replace").strip().splitlines()
    except OSError:
        lines = []
    return lines[-1].removeprefix("Error: ") if lines else "it said nothing"


class _Child:
    def __init__(self, service: Service, logs: Path) -> None:
        self.service = service
        self.log_file = logs / f"{service.name}.log"
        self.process: subprocess.Popen[bytes] | None = None
        self.started_at = self.due_at = 0.0
        self.failures = 0
        self.trouble = ""

    def start(self, environment: Mapping[str, str]) -> None:
        self.started_at = time.monotonic()
        try:
            with self.log_file.open("ab") as output:
                self.process = subprocess.Popen(
                    lockstep_command() + self.service.arguments,
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env=environment,
                    process_group=0,  # Ctrl-C is for the parent alone.
                )
            if niceness := self.service.niceness:
                ours = os.getpriority(os.PRIO_PROCESS, 0)
                os.setpriority(os.PRIO_PROCESS, self.process.pid, ours + niceness)
        except OSError as error:
            self._failed(str(error))

    def signal(self, number: int) -> None:
        if self.process is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.process.pid, number)  # Not yet reaped, so the id is still its own.

    def reap(self, kill: bool = False) -> int | None:
        """Ends what is left of its process group once it has exited, and returns its status."""
        if self.process is None:
            return None
        pid, peek = self.process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT
        with contextlib.suppress(ChildProcessError, ProcessLookupError):
            if not kill and os.waitid(os.P_PID, pid, peek) is None:
                return None
            os.killpg(pid, signal.SIGKILL)
        status, self.process = self.process.wait(), None
        return status

    def tend(self, environment: Mapping[str, str]) -> None:
        if time.monotonic() > self.started_at + _SETTLED_S:
            self.failures = 0
        if (status := self.reap()) is not None:
            log.info("%s ended with status %d, and starts again", self.service.name, status)
            if status not in (0, -signal.SIGKILL, -signal.SIGTERM):
                self._failed(last_words(self.log_file))
        if self.process is None and time.monotonic() >= self.due_at:
            self.start(environment)

    def trim_log(self) -> None:
        with contextlib.suppress(OSError):
            if self.log_file.stat().st_size > _LOG_BYTES_MAX:
                shutil.copyfile(self.log_file, f"{self.log_file}.1")
                os.truncate(self.log_file, 0)

    def _failed(self, trouble: str) -> None:
        self.due_at = time.monotonic() + min(0.1 * 2 ** min(self.failures, 10), _BACKOFF_S_MAX)
        self.failures += 1
        self.trouble = trouble


class Supervisor:
    """A context manager. Its one thread makes every child, as the kernel ties them to it."""

    def __init__(
        self, services: Iterable[Service], logs: Path, variables: Mapping[str, str] = {}
    ) -> None:
        self._variables = variables
        logs.mkdir(parents=True, exist_ok=True)
        self._children = [_Child(service, logs) for service in services]
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._run, name="supervisor", daemon=True)

    def __enter__(self) -> "Supervisor":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        self._thread.join()

    def pids(self) -> dict[str, int]:
        running = ((child.service.name, child.process) for child in self._children)
        return {name: process.pid for name, process in running if process is not None}

    def check(self) -> None:
        """Raises if a process keeps failing to start. It is still tried again."""
        for child in self._children:
            if child.failures >= _FAILURES_MAX:
                raise LockstepError(
                    f"{child.service.name} cannot start: {child.trouble} (see {child.log_file})"
                )

    def _run(self) -> None:
        environment = {**os.environ, **self._variables, PARENT_VARIABLE: str(os.getpid())}
        trim_at = 0.0
        try:
            while True:
                trim = time.monotonic() >= trim_at
                for child in self._children:
                    if self._stopping.is_set():
                        return
                    child.tend(environment)
                    if trim:
                        child.trim_log()
                        trim_at = time.monotonic() + _LOG_CHECK_S
                self._stopping.wait(beats.wait_s(_POLL_S))
        finally:
            for tier in Tier:
                _stop([child for child in self._children if child.service.tier is tier])


def _stop(children: list[_Child]) -> None:
    for child in children:
        child.signal(signal.SIGTERM)
        child.signal(signal.SIGCONT)
    deadline = time.monotonic() + _GRACE_S
    while children := [child for child in children if child.process and child.reap() is None]:
        if time.monotonic() > deadline:
            break
        time.sleep(0.005)
    for child in children:
        child.signal(signal.SIGKILL)
    for child in children:
        child.reap(kill=True)
