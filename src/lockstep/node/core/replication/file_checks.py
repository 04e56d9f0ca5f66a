"""Holds back what tasks have made, until the program's files are known to have been good.

A task may read them at any time, so only a check that began after its end speaks for it. A step
needs a piece from each of its owners, so what they sent each other meanwhile needs no check, unless
a task fails on it. A result needs no such piece, and is left to `vouching`.
"""

import functools
from collections.abc import Callable

from lockstep.node.core.effects import AskVault, Effect
from lockstep.protocol.graph import Side
from lockstep.protocol.vault import Verify


class FileChecks:
    """For one run on one node. One check is under way at a time, for all that ended before it."""

    def __init__(self, out: list[Effect]) -> None:
        self.request: Verify | None = None  # It names the files that tasks may have read.
        self._out = out
        self._asked: Verify | None = None
        self._covered: list[Callable[[], None]] = []
        self._waiting: list[Callable[[], None]] = []
        self._failed = False
        self._holds: list[tuple[Side, int]] = []
        self._held: list[tuple[Side, int, Callable[[], None]]] = []

    @property
    def busy(self) -> bool:
        return bool(self._covered or self._waiting or self._holds)

    def after(self, then: Callable[[], None]) -> None:
        self._waiting.append(then)

    def after_step(self, side: Side, step: int, then: Callable[[], None]) -> None:
        """Like `after`, and also waits for the holds on that step and those before it."""
        if self.is_held(side, step):
            self._held.append((side, step, then))
        else:
            self.after(then)

    def is_held(self, side: Side, step: int) -> bool:
        return any(side is held and first <= step for held, first in self._holds)

    def hold(self, side: Side, step: int) -> Callable[[], None]:
        """While one of a step's tasks is compared with other nodes'. Returns what ends that."""
        self._holds.append((side, step))
        return functools.partial(self._release, side, step)

    def _release(self, side: Side, step: int) -> None:
        self._holds.remove((side, step))
        held, self._held = self._held, []
        for each in held:
            self.after_step(*each)

    def vouch(self, then: Callable[[], None]) -> None:
        """Like `after`, for a node that may have loaded no program."""
        if self.request or self._failed:
            self.after(then)
        else:
            then()

    def ask(self) -> None:
        if self._waiting and self.request and not (self._asked or self._failed):
            self._asked, self._covered, self._waiting = self.request, self._waiting, []
            self._out.append(AskVault(self._asked))

    def answered(self, good: bool) -> None:
        covered, self._covered, self._asked = self._covered, [], None
        if good and not self._failed:
            for then in covered:
                then()
        else:
            self._waiting += covered

    def fail(self) -> None:
        """Nothing more of this attempt passes."""
        self._failed = True

    def end_attempt(self) -> None:
        self._covered, self._waiting, self._failed = [], [], False
        self._holds, self._held = [], []
