"""What a running task may ask of the runtime. Outside a worker, each call does the plain thing."""

import math
import time
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray


class Context:
    cores = 1

    def empty(self, shape: int | Sequence[int], dtype: DTypeLike) -> NDArray[Any]:
        return np.empty(shape, dtype)

    def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def progress(self, fraction: float) -> None:
        """Nobody listens outside a worker."""


current = OUTSIDE = Context()


def empty(shape: int | Sequence[int], dtype: DTypeLike = float) -> NDArray[Any]:
    """An unfilled array. Return a large one, or its first rows, and nothing is copied."""
    return current.empty(shape, dtype)


def cores() -> int:
    """How many cores this task holds: 1, unless it is wide."""
    return current.cores


def sleep(seconds: float) -> None:
    """Holds the task's core without using it. On virtual cores, a timer does the waiting."""
    if not 0 <= seconds < math.inf:
        raise ValueError(f"a task cannot sleep for {seconds} seconds")
    current.sleep(float(seconds))  # The agent is told, and knows no NumPy numbers.


def progress(fraction: float) -> None:
    """Marks that another `fraction` of this partition's work for this step is done.

    Finished tasks are counted anyway. Marks help when tasks are few and long.
    """
    current.progress(fraction)
