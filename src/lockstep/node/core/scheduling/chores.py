"""Spreads what is done for each partition over the agent's turns, so that its reports go on."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any

CALLS_MAX = 500
"""At a time: some 20 ms."""


class Chores:
    def __init__(self, ask_for_turn: Callable[[], None]) -> None:
        self._ask_for_turn = ask_for_turn
        self._waiting: deque[tuple[Callable[..., None], Iterator[tuple[Any, ...]]]] = deque()

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def add(self, function: Callable[..., None], calls: Iterable[tuple[Any, ...]]) -> None:
        """Calls it with each of these arguments, in order, and at once if they are few."""
        self._waiting.append((function, iter(calls)))
        if len(self._waiting) == 1:
            self.do_some()

    def do_some(self) -> None:
        for _ in range(CALLS_MAX):
            if not self._waiting:
                return
            function, calls = self._waiting[0]
            if (arguments := next(calls, None)) is None:
                self._waiting.popleft()
            else:
                function(*arguments)
        self._ask_for_turn()
