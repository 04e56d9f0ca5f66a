"""One ledger key that the leader writes, one fenced compare-and-set at a time."""

import functools
from collections.abc import Callable, Mapping
from dataclasses import dataclass

import msgspec

from lockstep.controller.core.consensus.election import TERM_KEY
from lockstep.controller.core.effects import Effect, Swap
from lockstep.protocol.record import Term

_RETRY_S = 0.05


@dataclass(frozen=True)
class LeaderContext:
    """What every part of one leader shares."""

    term: Term
    out: list[Effect]
    deposed: Callable[[Term], None]
    unix_offset_s: float  # Turns the controller's clock into Unix time, for people.
    is_jobs: bool = False  # The cluster belongs to a batch job.


class Entry:
    """Every value is new, since it holds a revision, so comparing values compares revisions."""

    def __init__(self, context: LeaderContext, key: str, value: bytes | None) -> None:
        self._context = context
        self._key = key
        self._value = value
        self._fence = msgspec.msgpack.encode(context.term)
        self._writing: tuple[dict[str, bytes | None], Callable[[float], None]] | None = None
        self._retry_at: float | None = None
        self._can_wait = False

    @property
    def busy(self) -> bool:
        return self._writing is not None

    def write(
        self, value: object, landed: Callable[[float], None], beside: Mapping[str, object] = {}
    ) -> None:
        """None removes a key. Those `beside` it must be written only together with this one."""
        assert self._writing is None
        values = {**beside, self._key: value}.items()
        put = {key: None if each is None else msgspec.msgpack.encode(each) for key, each in values}
        self._writing = (put, landed)
        self._swap(doubtful=False)

    def tick(self, now: float) -> None:
        if self._retry_at is not None and now >= self._retry_at:
            self._retry_at = None
            self._swap(doubtful=True)

    def _swap(self, doubtful: bool) -> None:
        assert self._writing is not None
        expect = {TERM_KEY: self._fence, self._key: self._value}
        then = functools.partial(self._on_swapped, doubtful)
        self._context.out.append(Swap(expect, self._writing[0], then, self._can_wait))

    def _on_swapped(self, doubtful: bool, applied: bool | None, now: float) -> None:
        assert self._writing is not None
        value, landed = self._writing[0][self._key], self._writing[1]
        if applied:
            self._value, self._writing = value, None
            landed(now)
        elif applied is None:
            self._retry_at = now + _RETRY_S
        elif doubtful:
            # The repeat failed, perhaps because the first try had landed after all.
            then = functools.partial(self._on_swapped, False)
            expect = {TERM_KEY: self._fence, self._key: value}
            self._context.out.append(Swap(expect, {}, then, self._can_wait))
        else:
            self._context.deposed(self._context.term)
