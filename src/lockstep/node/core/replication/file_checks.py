"""Holds back what tasks have made, until the program's files are known to have been good.

A task may read them at any time, so only a check that began after its end speaks for it. A step
needs a piece from each of its owners, so what they sent each other meanwhile needs no check, unless
a task fails on it. A result needs no such piece, and is left to `vouching`.
"""

from collections.abc import Callable

from lockstep.node.core.effects import AskVault, Effect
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

    @property
    def busy(self) -> bool:
        return bool(self._covered or self._waiting)

    def after(self, then: Callable[[], None]) -> None:
        self._waiting.append(then)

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
