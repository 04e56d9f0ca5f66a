"""Repeats a chore in a thread, while a job does something else."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager


@contextmanager
def repeating(chore: Callable[[], None], every_s: float) -> Iterator[None]:
    over = threading.Event()

    def attend() -> None:
        while not over.wait(every_s):
            chore()

    (thread := threading.Thread(target=attend, daemon=True)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()
