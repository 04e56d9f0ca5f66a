"""Runs a long-lived process's event loop: it stops on a signal, and crashes on a bug."""

import asyncio
import contextlib
import logging
import os
import signal
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any

import uvloop

from lockstep import beats
from lockstep.errors import LockstepError
from lockstep.linux import syscalls

_LONG_TURN_S = 0.2

log = logging.getLogger(__name__)


def run(main: Callable[[], Coroutine[Any, Any, None]]) -> None:
    syscalls.allow_all_descriptors()
    syscalls.ask_for_short_slices()
    try:
        uvloop.run(_until_signalled(main))
    except* LockstepError as group:
        raise group.exceptions[0] from None


def waker(work: Callable[[], None]) -> Callable[[], None]:
    """A call that has `work` done once, after all the events of this turn of the loop."""
    loop, awake = asyncio.get_running_loop(), False

    def wake() -> None:
        nonlocal awake
        if not awake:
            awake = True
            loop.call_soon(run_work)

    def run_work() -> None:
        nonlocal awake
        awake = False
        work()

    return wake


async def ticks(every_s: float) -> AsyncIterator[float]:
    """Gives the time, again and again. The log tells when the loop's own work has held one up."""
    while True:
        began, cpu_began = time.monotonic(), time.thread_time()
        yield began
        await asyncio.sleep(beats.wait_s(every_s))
        if (cpu_s := time.thread_time() - cpu_began) > _LONG_TURN_S:
            took_s = time.monotonic() - began
            log.info("a long turn: %.2f s of CPU time in %.2f s", cpu_s, took_s)


async def _until_signalled(main: Callable[[], Coroutine[Any, Any, None]]) -> None:
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(_crash)
    task = loop.create_task(main())
    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, task.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await task


def _crash(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """A core that raised may be in any state. A restart is a fault that the system survives."""
    error = context.get("exception")
    # uvloop's TLS layer may write to a socket that a reset has just closed. That ends one link.
    was_reset = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    if error is None or isinstance(error, OSError) or was_reset:
        log.debug("%s: %s", context["message"], error)
        return
    log.critical("%s", context["message"], exc_info=error)
    os._exit(70)
