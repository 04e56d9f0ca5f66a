"""The random generators that a program has seeded while it loaded, and those that it has not.

Each forked process gets new seeds for the unseeded ones and for the two global ones, or all tasks
would draw the same noise. A gang's ranks then take the program's own seeds of the global ones back,
and so begin as they would under `mpiexec`.
"""

import gc
import random
import sys
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy as np

from lockstep.bundle.fingerprint import fingerprint, is_unseeded

_restorers: dict[str, Callable[[], None]] = {}
_unseeded = weakref.WeakSet[random.Random]()
_unseeded_bits: list[Any] = []  # NumPy's.


@contextmanager
def noting() -> Iterator[None]:
    """Within this, load a program or warm it up."""
    kind: Any = random.Random
    before = fingerprint(np.random.get_state(legacy=False))
    has_seeded = seeds_random()

    # The state of `random` does not show a seed. Its functions must stay, since Numba knows them.
    def watch(generator: object, name: str, value: Any) -> None:
        nonlocal has_seeded
        frame = sys._getframe(1)
        if frame.f_code.co_name in ("seed", "setstate") and isinstance(generator, random.Random):
            has_seeded |= generator is vars(random)["_inst"]
            own: Any = type(generator)
            if own.seed is kind.seed and own.__hash__ is kind.__hash__:  # Subclasses too.
                is_fresh = frame.f_locals.get("a", ...) is None
                (_unseeded.add if is_fresh else _unseeded.discard)(generator)
        object.__setattr__(generator, name, value)

    outer, kind.__setattr__ = kind.__setattr__, watch
    try:
        with _noting_entropy():
            yield
    finally:
        kind.__setattr__ = outer
    if has_seeded:
        _restorers["random"] = partial(random.setstate, random.getstate())
    if not is_unseeded() and fingerprint(state := np.random.get_state(legacy=False)) != before:
        _restorers["numpy"] = partial(np.random.set_state, state)


@contextmanager
def _noting_entropy() -> Iterator[None]:
    """Finds NumPy's generators that have got their seeds from the system."""
    module: Any = np.random.bit_generator
    outer, drawn = module.randbits, list[int]()

    def draw(bits: int) -> int:
        drawn.append(outer(bits))
        return drawn[-1]

    module.randbits = draw
    try:
        yield
    finally:
        module.randbits = outer
    for each in gc.get_objects() if drawn else ():
        if issubclass(type(each), np.random.BitGenerator):
            entropy = getattr(each.seed_seq, "entropy", None)
            if type(entropy) is int and entropy in drawn and _follows_its_seed(each):
                _unseeded_bits.append(each)


def _follows_its_seed(bits: Any) -> bool:
    """The program may have set its state. Draws change no `inc` of a PCG, nor Philox's `key`."""
    if type(bits).__module__.partition(".")[0] != "numpy":
        return False
    now, first = bits.state["state"], type(bits)(bits.seed_seq).state["state"]
    lasting = {"inc", "key"} & now.keys() or now.keys()
    return all(np.array_equal(now[name], first[name]) for name in lasting)


def renew() -> None:
    """As for a new process."""
    np.random.seed()
    random.seed()
    for generator in _unseeded:
        generator.seed()
    entropies = defaultdict[int, Any](lambda: np.random.SeedSequence().entropy)
    # Those with one seed get one again. `spawn` draws on `seed_seq`, which cannot be replaced.
    for bits, old in [(bits, bits.seed_seq.state) for bits in _unseeded_bits]:
        np.random.SeedSequence.__init__(
            bits.seed_seq, **old | {"entropy": entropies[old["entropy"]]}
        )
        bits.state = type(bits)(bits.seed_seq).state


def seeds_random() -> bool:
    return "random" in _restorers


def forget() -> None:
    """For a process that goes on to another program."""
    for noted in (_restorers, _unseeded, _unseeded_bits):
        noted.clear()


def restore() -> None:
    """Puts back the generators that the program has seeded, as they were once it had loaded."""
    for each in _restorers.values():
        each()
