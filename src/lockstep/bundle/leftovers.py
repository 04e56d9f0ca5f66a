"""What inline runs leave in the user's modules, such as a filled cache.

It is no setting of the script: on a node, the program does the same for itself.
"""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager

from lockstep.bundle import loading, variables
from lockstep.bundle.reach import Leftover, Reach, State, code_of, left_inline, warmed_up
from lockstep.model.program import Program

_FREE_S = 2.0


class Watch:
    """Looks before and after each step, since the script may make a setting between two.

    Past `_FREE_S`, it skips steps so as to take a tenth of their time. What those leave is refused.
    """

    def __init__(self, program: Program) -> None:
        self._program, self._spare_s = program, _FREE_S
        state = State.of(None, loading.script_inputs.values())
        self._reach = Reach(program if state.modules else None, state)

    @contextmanager
    def __call__(self, warms_up: bool = False) -> Iterator[None]:
        is_watched, environment = self._spare_s > 0, dict(os.environ)
        if warms_up:
            warmed_up[code_of(self._program.warm_up)] = self._program.warm_up
        before, began = self._look() if is_watched else {}, time.thread_time()
        try:
            yield
        finally:
            self._spare_s += (time.thread_time() - began) / 10
            variables.left_inline.update(os.environ.items() - environment.items())
            for at, digest in self._look().items() if is_watched else ():
                if (old := before.get(at, self._reach.digest(NotImplemented))) != digest:
                    last = left_inline.get(at)
                    first = last if last and last.after == old else Leftover(old, old, b"")
                    needs = code_of(self._program.warm_up) if warms_up else first.warm_up
                    left_inline[at] = Leftover(first.before, digest, needs)

    def _look(self) -> dict[tuple[str, str], bytes]:
        began = time.thread_time()
        digests = self._reach.again()
        self._spare_s -= time.thread_time() - began
        return digests
