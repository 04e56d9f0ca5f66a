"""The global generators of NumPy and of `random`, which a program may seed while it loads.

Each forked process gets a seed of its own, or all tasks would draw the same noise. A gang's ranks
then take the program's seeds back, and so begin as they would under `mpiexec`.
"""

import random
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy as np

from lockstep.bundle.fingerprint import fingerprint, is_unseeded

_restorers: dict[str, Callable[[], None]] = {}


@contextmanager
def noting() -> Iterator[None]:
    """Within this, load a program or warm it up."""
    kind: Any = random.Random
    before = fingerprint(np.random.get_state(legacy=False))
    has_seeded = seeds_random()

    # The state of `random` does not show a seed. Its functions must stay, since Numba knows them.
    def watch(generator: object, name: str, value: Any) -> None:
        nonlocal has_seeded
        is_seeding = sys._getframe(1).f_code.co_name in ("seed", "setstate")
        has_seeded |= is_seeding and generator is vars(random)["_inst"]
        object.__setattr__(generator, name, value)

    outer, kind.__setattr__ = kind.__setattr__, watch
    try:
        yield
    finally:
        kind.__setattr__ = outer
    if has_seeded:
        _restorers["random"] = partial(random.setstate, random.getstate())
    if not is_unseeded() and fingerprint(state := np.random.get_state(legacy=False)) != before:
        _restorers["numpy"] = partial(np.random.set_state, state)


def seeds_random() -> bool:
    return "random" in _restorers


def forget() -> None:
    """For a process that goes on to another program."""
    _restorers.clear()


def restore() -> None:
    """Puts back the generators that the program has seeded, as they were once it had loaded."""
    for each in _restorers.values():
        each()
