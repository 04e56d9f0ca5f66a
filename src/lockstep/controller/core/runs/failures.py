"""Believes that a task has failed, or has ended the run, only once all holders' files are good.

Halos travel before their maker's files are checked. A node that finds a bad file asks for a
recovery, which forgets the failure.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from lockstep.protocol.control import Fatal

_ASK_EVERY_S = 2.0  # A link may have been down.


@dataclass
class _Doubt:
    failures: list[Fatal]
    awaited: set[str]
    ask_at: float = 0.0


class Failures:
    """Of one generation."""

    def __init__(self) -> None:
        self._doubts: dict[int, _Doubt] = {}  # By step.

    @property
    def in_doubt(self) -> bool:
        return bool(self._doubts)

    def add(self, failure: Fatal, holders: Iterable[str]) -> None:
        doubt = self._doubts.setdefault(failure.step, _Doubt([], set(holders)))
        doubt.failures.append(failure)

    def ask(self, now: float, inspect: Callable[[str, int], None]) -> None:
        for step, doubt in self._doubts.items():
            if now >= doubt.ask_at:
                doubt.ask_at = now + _ASK_EVERY_S
                for name in sorted(doubt.awaited):
                    inspect(name, step)

    def inspected(self, node: str, steps: Iterable[int]) -> list[Fatal]:
        """Returns those that count from now on."""
        believed = []
        for step in sorted(self._doubts.keys() & steps):
            self._doubts[step].awaited.discard(node)
            if not self._doubts[step].awaited:
                believed += self._doubts.pop(step).failures
        return believed
