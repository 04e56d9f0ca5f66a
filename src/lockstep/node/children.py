"""Starts the agent's child processes, each on a socket of its own and unable to outlive it."""

import asyncio
import contextlib
import functools
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Coroutine, Sequence
from typing import Any, Protocol

from lockstep.linux import syscalls
from lockstep.net.link import Link

STOPPED_FOR_S = 2.0
"""A child that a signal has stopped for this long is killed, so that its work is redone."""


class Tasks(Protocol):
    def create_task(self, coro: Coroutine[Any, Any, Any], /) -> asyncio.Task[Any]: ...


def spawn(
    module: str,
    arguments: Sequence[object],
    fds: Sequence[int],
    wrapper: Sequence[str] = (),
    **options: Any,
) -> tuple[subprocess.Popen[bytes], socket.socket]:
    """Runs `python -m module SOCKET_FD *arguments`, in a process group of its own."""
    ours, theirs = socket.socketpair()
    python = [*wrapper, sys.executable, "-P"]
    with theirs:
        process = subprocess.Popen(
            [*python, "-m", module, str(theirs.fileno()), *map(str, arguments)],
            pass_fds=[theirs.fileno(), *fds],
            stdin=subprocess.DEVNULL,
            process_group=0,
            preexec_fn=functools.partial(syscalls.die_with_parent, os.getpid()),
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
