"""Brings one copy for each partition of a step, from whichever nodes have them, several at once.

A *round* asks each copy's planned holders, and then all other nodes for what is left.
Rounds follow until nothing is left, or patience has ended. See journal/getting-bytes-out.md.
"""

import contextlib
import math
import threading
import time
from collections import defaultdict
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
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import Key, Kind, Member, Phase, RunRecord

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

    def add(self, manifest: Manifest, chunks: Iterable[Chunk]) -> None: ...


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
    with_bytes: bool = True
    silent: set[str] = field(default_factory=set)
    ended: threading.Event = field(default_factory=threading.Event)


class Fetcher:
    """A copy that cannot be had withholds no other. It waits only once for a silent node."""

    def __init__(self, leader: Leader, go_on: Callable[[str], bool], followed: str = "") -> None:
        """`go_on` is asked often, and told what the download waits for. Close it after use.

        For as long as the run `followed` goes on, it waits for nodes that may come back.
        """
        self._leader, self._go_on, self._followed = leader, go_on, followed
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
            if denials >= self._denials_max and waits and self._stays_for(silent):
                self._awaited -= silent
                moved_at, denials = time.monotonic(), 0
            if denials >= self._denials_max or not waits:
                self._denials_max = 2  # One fault takes many copies, and each need not wait anew.
                return trouble
            if self._denials_max == _DENIALS or not denials:
                self._ask(trouble if silent else f"looking for {name()}")
                time.sleep(_RETRY_S)
                timeout_s = min(2 * timeout_s, PATIENCE_S)

    def _stays_for(self, silent: set[str]) -> bool:
        if not self._followed:
            return False
        phase = self._leader.ask(Inspect(self._followed)).record.phase
        if not silent:  # A node that has just started may not know yet what is published.
            return phase is Phase.RECOVERING
        return not (phase.stopped or gaps.are_forgotten(self._leader, silent))

    def heads(self, places: Places, partitions: Collection[int]) -> tuple[list[Manifest], bool]:
        """Those that one round finds, and whether any node was silent."""
        silent = self._round(_Round(places, found := _Heads({*partitions}), _TIMEOUT_S, False))
        return found.manifests, bool(silent)

    def give_up_on_silence(self) -> None:
        """Of the nodes that have failed so far."""
        self._awaited |= self._failed

    def _round(self, now: _Round) -> set[str]:
        """Returns the nodes that did not answer."""
        # Neighbours have the same holders, which so share the reading.
        holders = {
            each: sorted(
                now.places.holders(each)[:: 1 if each % 2 else -1], key=self._failed.__contains__
            )
            for each in sorted(now.sink.lacking)
        }
        for choice in range(max(map(len, holders.values()), default=0)):
            shares = defaultdict[str, list[int]](list)
            for partition in sorted(now.sink.lacking):
                for name in holders[partition][choice : choice + 1]:
                    shares[name].append(partition)
            parts = math.ceil(LANES / (len(shares) or 1)) if now.with_bytes else 1
            jobs = ((name, its[at::parts]) for at in range(parts) for name, its in shares.items())
            self._in_lanes(now, [job for job in jobs if job[1]])
        for name in now.places.everyone:  # One by one, or two might give the same copy at once.
            if left := [each for each in sorted(now.sink.lacking) if name not in holders[each]]:
                now.silent |= {name} & self._awaited
                self._in_lanes(now, [(name, left)])
        self._failed |= now.silent
        return now.silent

    def _in_lanes(self, now: _Round, jobs: list[tuple[str, list[int]]]) -> None:
        """Each asks one node for some partitions."""
        left = iter(jobs)

        def work(links: Links) -> None:
            for job in left:  # The lanes share it.
                self._get(now, links, *job)

        with futures.ThreadPoolExecutor(LANES) as pool:
            try:
                working = {pool.submit(work, links) for links in self._lanes[: len(jobs)]}
                while working:
                    done, working = futures.wait(working, TICK_S, futures.FIRST_EXCEPTION)
                    for each in done:
                        each.result()
                    if working:
                        self._ask("")
            except BaseException:
                now.ended.set()
                raise

    def _get(self, now: _Round, links: Links, name: str, partitions: list[int]) -> None:
        def unless_ended(chunk: Chunk) -> Chunk:
            if now.ended.is_set():
                raise Stopped
            return chunk

        if name not in now.places.members:
            now.silent.add(name)
        if name in now.silent:
            return
        unless_ended(b"")
        member, keys = now.places.members[name], [*map(now.places.key, partitions)]
        try:
            for manifest, chunks in links.read(member, keys, now.timeout_s, now.with_bytes):
                with contextlib.suppress(Damaged):
                    now.sink.add(manifest, map(unless_ended, chunks))
        except LinkFailed:
            now.silent.add(name)
        else:
            self._failed.discard(name)
            self._awaited.discard(name)

    def _ask(self, trouble: str) -> None:
        if not self._go_on(trouble):
            raise Stopped


@dataclass
class _Heads:
    lacking: set[int]
    manifests: list[Manifest] = field(default_factory=list)

    def add(self, manifest: Manifest, chunks: Iterable[Chunk]) -> None:
        self.manifests.append(manifest)
        self.lacking.discard(manifest.key.partition)
