"""A small computation that all ranks make alike, so that one with wrong numbers stands out."""

import math
import os
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import xxhash

from lockstep.protocol.gang import Probed

_FUNCTIONS = (
    *(math.sqrt, math.cbrt, math.exp, math.log, math.erfc),
    *(math.sin, math.cos, math.tanh, math.acos, math.atan),
    lambda x: x**x,
)


def run(own: Callable[[int], Any] | None, number: int) -> Probed:
    """Tries the vector units, the C library's functions, and the program's `own` probe."""
    began, digest = time.thread_time(), xxhash.xxh3_64()
    values = np.arange(number + 1, number + 513) * 0.6180339887498949 % 0.99 + 0.005
    for each in (values, values.astype(np.float32)):
        digest.update((np.sqrt(each * each[::-1] + each) / (2 - each)).tobytes())
    digest.update(np.array([f(x) for x in values[:24].tolist() for f in _FUNCTIONS]).tobytes())
    if own is not None:
        try:
            digest.update(np.asarray(own(number), float).tobytes())
        except Exception as error:  # Its input is made up, so it must not fail the run.
            digest.update(type(error).__name__.encode())
    library = os.confstr("CS_GNU_LIBC_VERSION") or ""
    return Probed(digest.digest(), library, time.thread_time() - began)
