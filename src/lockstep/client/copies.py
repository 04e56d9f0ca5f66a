"""Brings one copy for each partition of a step, from whichever nodes have them, several at once.

A *round* asks each copy's planned holders, and then all other nodes for what is left.
Rounds follow until nothing is left, or patience has ended. See journal/getting-bytes-out.md.
"""

import contextlib
import threading
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from concurrent import futures
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from lockstep.client import gaps
from lockstep.client.feed import TICK_S
from lockstep.client.leader import PATIENCE_S, Leader
from lockstep.client.links import LinkFailed, Links
from lockstep.protocol import homes
from lockstep.protocol.bulk import Chunk, Damaged, Manifest
from lockstep.protocol.record import Key, Kind, Member, RunRecord

LANES = 8
_RETRY_S = 0.25
_TIMEOUT_S = 3.0  # It doubles with each round, to pass a frozen node and yet wait for a busy one.
_DENIALS = 8  # A copy that is on its way to a new home may slip past a round.


class Stopped(Exception):
    """The caller no longer wants the copies."""


class Sink(Protocol):
    """Takes copies from several threads at once."""

    @property
    def lacking(self) -> Collection[int]:
        """Partitions."""

    def add(self, manifest: Manifest, chunks: Iterable[Chunk]) -> None:
        """It may wait until all lower partitions have been begun, or passed over."""

    def pass_over(self, partition: int) -> None:
        """Its holders have been asked."""


class Places(NamedTuple):
    """Where the copies of one step may be."""

    key: Callable[[int], Key]
    holders: Callable[[int], Sequence[str]]
    everyone: Sequence[str]  # The likeliest first.
    members: Mapping[str, Member]  # The others count as silent.

    @classmethod
    def at_homes(cls, record: RunRecord, kind: Kind, step: int) -> "Places":
        def key(partition: int) -> Key:
            return record.key(kind, step, partition)

        known = record.plan.member
        everyone = [name for name in homes.sources(record, key(0)) if name in known]
        return cls(key, lambda partition: homes.homes_of(record, key(partition)), everyone, known)


@dataclass
class _Round:
    places: Places
    sink: Sink
    timeout_s: float
    silent: set[str] = field(default_factory=set)
    ended: threading.Event = field(default_factory=threading.Event)


class Fetcher:
    """A copy that cannot be had withholds no other. It waits only once for a silent node."""

    def __init__(self, leader: Leader, go_on: Callable[[str], bool]) -> None:
        """`go_on` is asked often, and told what the download waits for. Close it after use."""
        self._go_on = go_on
        self._lanes = [Links(leader, share=2 * LANES) for _ in range(LANES)]
        self._failed: set[str] = set()  # Their last link did, so they are asked last.
        self._awaited: set[str] = set()  # Silent nodes that have had their time.
        self._denials_max = _DENIALS

    def close(self) -> None:
        for links in self._lanes:
            links.close()

    def fill(
        self, sink: Sink, locate: Callable[[], Places], name: Callable[[], str], waits: bool = True
    ) -> str:
        """Says why, if it leaves any out. `name` says what is lacking."""
        timeout_s, moved_at, denials = _TIMEOUT_S, time.monotonic(), 0
        while True:
            before = len(sink.lacking)
            silent = self._round(_Round(locate(), sink, timeout_s))
            if not sink.lacking:
                return ""
            if len(sink.lacking) < before:
                moved_at, denials = time.monotonic(), 0
            if time.monotonic() - moved_at > PATIENCE_S:
                self._awaited |= silent
            denials = denials + 1 if silent <= self._awaited else 0
            trouble = gaps.absence(name(), sorted(silent))
            if denials >= self._denials_max or not waits:
                self._denials_max = 2  # One fault takes many copies, and each need not wait anew.
                return trouble
            if self._denials_max == _DENIALS or not denials:
                self._ask(trouble if silent else f"looking for {name()}")
                time.sleep(_RETRY_S)
                timeout_s = min(2 * timeout_s, PATIENCE_S)

    def has_any(self, places: Places, partitions: Collection[int]) -> tuple[bool, bool]:
        """Whether some node offers one of those, and whether any is silent. It waits for none."""
        silent = self._round(_Round(places, sink := _Look({*partitions}), _TIMEOUT_S))
        self._awaited |= silent
        return sink.has_seen, bool(silent)

    def _round(self, now: _Round) -> set[str]:
        """Returns the nodes that did not answer."""
        places, wanted = now.places, iter(sorted(now.sink.lacking))

        def ask_holders(links: Links) -> None:
            for partition in wanted:  # The lanes share it.
                # Neighbours have the same holders, which so share the reading.
                holders = places.holders(partition)[:: 1 if partition % 2 else -1]
                try:
                    for name in sorted(holders, key=self._failed.__contains__):
                        self._get(now, links, name, [partition])
                finally:
                    now.sink.pass_over(partition)

        def ask_others(links: Links) -> None:
            for name in places.everyone:
                left = [
                    each for each in sorted(now.sink.lacking) if name not in places.holders(each)
                ]
                if left and name in self._awaited:
                    now.silent.add(name)
                self._get(now, links, name, left)

        self._in_lanes(now, ask_holders, self._lanes[: len(now.sink.lacking)])
        self._in_lanes(now, ask_others, self._lanes[: bool(now.sink.lacking)])
        self._failed |= now.silent
        return now.silent

    def _in_lanes(self, now: _Round, work: Callable[[Links], None], lanes: list[Links]) -> None:
        with futures.ThreadPoolExecutor(LANES) as pool:
            try:
                working = {pool.submit(work, links) for links in lanes}
                while working:
                    done, working = futures.wait(working, TICK_S, futures.FIRST_EXCEPTION)
                    for each in done:
                        each.result()
                    self._ask("")
            except BaseException:
                now.ended.set()
                raise

    def _get(self, now: _Round, links: Links, name: str, partitions: list[int]) -> None:
        def unless_ended(chunk: Chunk) -> Chunk:
            if now.ended.is_set():
                raise Stopped
            return chunk

        keys = [now.places.key(each) for each in partitions if each in now.sink.lacking]
        if keys and name not in now.places.members:
            now.silent.add(name)
        if not keys or name in now.silent:
            return
        unless_ended(b"")
        try:
            for manifest, chunks in links.read(now.places.members[name], keys, now.timeout_s):
                with contextlib.suppress(Damaged):
                    now.sink.add(manifest, map(unless_ended, chunks))
                for _ in chunks:  # The link goes on behind them.
                    pass
        except LinkFailed:
            now.silent.add(name)
        else:
            self._failed.discard(name)
            self._awaited.discard(name)

    def _ask(self, trouble: str) -> None:
        if not self._go_on(trouble):
            raise Stopped


@dataclass
class _Look:
    lacking: set[int]
    has_seen: bool = False

    def add(self, manifest: Manifest, chunks: Iterable[Chunk]) -> None:
        self.has_seen, self.lacking = True, set()

    def pass_over(self, partition: int) -> None:
        pass
