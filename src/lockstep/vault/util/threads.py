"""The vault's threads, locks, clock and chance.

They come from the scheduler of the calling context. That is the operating system's, except in the
simulation, which runs one thread at a time in an order that its seed decides.
"""

import threading
import time
from collections.abc import Callable
from contextvars import ContextVar
from random import Random
from typing import Any


class Scheduler:
    random = Random()
    now = staticmethod(time.monotonic)
    sleep = staticmethod(time.sleep)
    ident = staticmethod(threading.get_ident)
    lock = staticmethod(threading.Lock)
    rlock = staticmethod(threading.RLock)
    condition = threading.Condition
    event = threading.Event

    def spawn(self, work: Callable[..., object], *arguments: object) -> None:
        threading.Thread(target=work, args=arguments, daemon=True).start()


SCHEDULER = ContextVar("scheduler", default=Scheduler())  # noqa: B039  # All threads share it.


def spawn(work: Callable[..., object], *arguments: object) -> None:
    SCHEDULER.get().spawn(work, *arguments)


def ident() -> int:
    return SCHEDULER.get().ident()


def now() -> float:
    return SCHEDULER.get().now()


def sleep(seconds: float) -> None:
    SCHEDULER.get().sleep(seconds)


def random() -> Random:
    return SCHEDULER.get().random


def lock() -> threading.Lock:
    return SCHEDULER.get().lock()


def rlock() -> threading.RLock:
    return SCHEDULER.get().rlock()


def condition(shared: Any = None) -> threading.Condition:
    """Over a lock of its own, which is not reentrant, unless it is given one."""
    return SCHEDULER.get().condition(shared or lock())


def event() -> threading.Event:
    return SCHEDULER.get().event()
