"""Keeps Ctrl-C out of native code, which turns a `KeyboardInterrupt` into errors of its own."""

import signal
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager


@contextmanager
def deferring_interrupts() -> Iterator[None]:
    """The signals that came meanwhile reach their handlers at the end of the block."""
    if threading.current_thread() is not threading.main_thread():  # No other runs handlers.
        yield
        return
    came: list[int] = []
    try:
        with ExitStack() as handlers:
            for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
                if callable(handler := signal.getsignal(number)):
                    handlers.callback(signal.signal, number, handler)
                    signal.signal(number, lambda each, _: came.append(each))
            yield
    finally:
        for each in came:
            signal.raise_signal(each)
