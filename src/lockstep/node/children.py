"""Starts the agent's child processes, each on a socket of its own and unable to outlive it."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Coroutine, Sequence
from typing import Any, Protocol

from lockstep.linux import lineage, syscalls
from lockstep.net.link import Link

STOPPED_FOR_S = 2.0
"""A child that a signal has stopped for this long is killed, so that its work is redone."""


class Tasks(Protocol):
    def create_task(self, coro: Coroutine[Any, Any, Any], /) -> asyncio.Task[Any]: ...


class Family:
    """All processes below one child, in whatever session. None outlives the agent."""

    def __init__(self) -> None:
        self.mark = lineage.new_family()
        self._reaper = subprocess.Popen(
            ["/bin/sh", "-c", 'read _ || exec "$PYTHON" -IS "$SCRIPT" "$0"', str(self.mark or 0)],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd="/",
            env=os.environ | {"PYTHON": sys.executable, "SCRIPT": lineage.__file__},
            start_new_session=True,
            preexec_fn=lambda: syscalls.signal_after_parent(signal.SIGCONT),
        )

    def is_apart(self, pid: int) -> bool:
        """Whether a process has left it, to clean up after the others."""
        return self.mark is not None and lineage.has_left(pid, self.mark)

    async def end(self, has_strays: bool) -> None:
        """The search for strays reads all of the machine's processes."""
        assert self._reaper.stdin is not None
        if not has_strays:
            self._reaper.kill()
        self._reaper.stdin.close()
        self._reaper.send_signal(signal.SIGCONT)  # It may have been stopped with the others.
        await _exit_of(self._reaper)


def spawn(
    module: str,
    arguments: Sequence[object],
    fds: Sequence[int],
    wrapper: Sequence[str] = (),
    family: Family | None = None,
    **options: Any,
) -> tuple[subprocess.Popen[bytes], socket.socket]:
    """Runs `python -m module SOCKET_FD *arguments`, in a process group of its own."""
    ours, theirs = socket.socketpair()
    python = [*wrapper, sys.executable, "-P"]
    agent = os.getpid()

    def prepare() -> None:
        syscalls.die_with_parent(agent)
        if family and family.mark:
            lineage.join_family(family.mark)

    with theirs:
        process = subprocess.Popen(
            [*python, "-m", module, str(theirs.fileno()), *map(str, arguments)],
            pass_fds=[theirs.fileno(), *fds],
            stdin=subprocess.DEVNULL,
            process_group=0,
            preexec_fn=prepare,
            **options,
        )
    syscalls.kill_group_with(process, process.pid)
    return process, ours


async def attach(link: Link[Any], connection: socket.socket) -> None:
    await asyncio.get_running_loop().create_unix_connection(lambda: link, sock=connection)


async def reap(process: subprocess.Popen[bytes]) -> int:
    """Kills a child with all that it started, and returns its exit code."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    return await _exit_of(process)


async def _exit_of(process: subprocess.Popen[bytes]) -> int:
    while (code := process.poll()) is None:
        await asyncio.sleep(0.005)
    return code


class Watchdog:
    def __init__(self) -> None:
        self._stopped_since: dict[int, float] = {}

    def check(self, pids: Sequence[int], now: float) -> None:
        since = self._stopped_since
        stopped = [pid for pid in pids if syscalls.Thread(pid).is_stopped()]
        self._stopped_since = {pid: since.get(pid, now) for pid in stopped}
        for pid, stopped_at in self._stopped_since.items():
            if now - stopped_at >= STOPPED_FOR_S:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
