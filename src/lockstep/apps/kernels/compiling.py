"""Shares a first run's compiling among a machine's cores. See journal/compiling-in-parallel.md.

A process claims each kernel that it compiles, and passes over those that others have claimed. The
results meet in the `store`. A helper or a claim that goes wrong costs only time.
"""

import contextlib
import errno
import functools
import gc
import hashlib
import os
import signal
import socket
import threading
import time
import warnings
from collections.abc import Callable, Sequence
from typing import Any

from numba.core import event

import lockstep
from lockstep.apps.kernels import kernel_cache, store

Job = Callable[[], object]

_HELPERS_MAX = 7  # With more, all would wait for the ray tracer.
_PATIENCE_S, _POLL_S = 60.0, 0.2
_OBJECTS_PER_COLLECTION = 100_000  # With the usual 700, collecting takes a sixth of the time.


class Taken(BaseException):
    """Another process is compiling the kernel."""


def for_nodes(*jobs: Job) -> Callable[[], None]:
    """A program's `warm_up`. A client does the jobs first, and sends their kernels to a cluster."""
    store.send_along(warming := functools.partial(warm_up, *jobs))
    return warming


def warm_up(*jobs: Job) -> None:
    """Runs jobs that load or call kernels, and that may be repeated. The longest comes first."""
    with contextlib.ExitStack() as helpers:
        unborn = [*range(min(lockstep.parallel_processes() - 1, _HELPERS_MAX))]

        def call_for_help() -> None:
            while unborn:
                unborn.pop()
                with contextlib.suppress(OSError):
                    helpers.callback(_end, _fork(jobs))

        if _share(jobs, call_for_help):
            return
    for job in jobs:
        job()


def fill_cache(*jobs: Job, meanwhile: Job = lambda: None) -> None:
    """Has helpers do the jobs, since a node that finds no kernels compiles them on one core."""
    if (count := min(lockstep.parallel_processes(), _HELPERS_MAX + 1)) <= 2:
        return
    deadline = time.monotonic() + _PATIENCE_S
    with contextlib.ExitStack() as helpers, contextlib.suppress(OSError):
        for _ in range(count):
            helpers.callback(_end, last := _fork(jobs))
        meanwhile()
        while time.monotonic() < deadline:
            if os.waitid(os.P_PID, last, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                return
            time.sleep(_POLL_S / 4)


def _share(jobs: Sequence[Job], before_compiling: Job) -> bool:
    """Returns whether all kernels have come in time."""
    deadline, usual = time.monotonic() + _PATIENCE_S, gc.get_threshold()
    gc.set_threshold(_OBJECTS_PER_COLLECTION)
    try:
        while time.monotonic() < deadline:
            if _Turn(before_compiling).run(jobs):
                return True
            time.sleep(_POLL_S)
        return False
    finally:
        gc.set_threshold(*usual)


class _Turn(event.Listener):  # type: ignore[misc]
    """One try at all jobs."""

    def __init__(self, before_compiling: Job) -> None:
        self._before_compiling, self._thread = before_compiling, threading.current_thread()
        self._process, self._claim, self._is_complete = os.getpid(), contextlib.ExitStack(), True

    def run(self, jobs: Sequence[Job]) -> bool:
        """Returns whether no kernel was passed over."""
        with self._claim, event.install_listener("numba:compile", self):
            for job in jobs:
                with contextlib.suppress(Taken):
                    job()
        return self._is_complete

    def on_start(self, started: Any) -> None:
        compiled = started.data["dispatcher"]
        is_own = (os.getpid(), threading.current_thread()) == (self._process, self._thread)
        if not (is_own and isinstance(compiled._cache, kernel_cache.Cache)):
            return
        self._claim.close()
        self._before_compiling()
        is_claimed = self._try_claim(f"{store.own_folder()}/{compiled.py_func.__qualname__}")
        # Another process may have saved it since Numba looked.
        if not is_claimed or compiled._cache.has(started.data["args"], compiled.targetctx):
            self._is_complete = False
            raise Taken

    def _try_claim(self, name: str) -> bool:
        """Linux frees an abstract address when its process ends, and it needs no folder."""
        try:
            claim = self._claim.enter_context(socket.socket(socket.AF_UNIX))
            claim.bind(f"\0lockstep-kernel-{hashlib.sha256(os.fsencode(name)).hexdigest()}")
        except OSError as error:
            return error.errno != errno.EADDRINUSE
        return True

    def on_end(self, ended: Any) -> None:
        """The claim stays, because Numba has yet to save the kernel."""


def _fork(jobs: Sequence[Job]) -> int:
    # If another thread's lock stops the helper, its parent goes on without it.
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
        if helper := os.fork():
            return helper
    try:
        gc.freeze()  # Or a forgotten file might close a descriptor that is in use again.
        signal.set_wakeup_fd(-1)
        nowhere = os.open(os.devnull, os.O_RDWR)
        for stream in range(3):
            os.dup2(nowhere, stream)
        os.closerange(3, 2**31 - 1)  # The parent's sockets and locks must end with it.
        _share(jobs, lambda: None)
    finally:
        os._exit(0)


def _end(helper: int) -> None:
    with contextlib.suppress(ChildProcessError):
        if not os.waitpid(helper, os.WNOHANG)[0]:
            os.kill(helper, signal.SIGKILL)
            os.waitpid(helper, 0)
