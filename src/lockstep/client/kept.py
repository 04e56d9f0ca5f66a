"""Brings a run's kept snapshots from their homes into an output folder, a chunk at a time."""

import functools
import itertools
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path

from lockstep.client import gaps, lanes
from lockstep.client.feed import TICK_S
from lockstep.client.leader import PATIENCE_S, Leader
from lockstep.client.links import LinkFailed, Links
from lockstep.output import snapshots
from lockstep.output.snapshots import Writer
from lockstep.protocol import homes
from lockstep.protocol.bulk import Chunk, Damaged, Manifest
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import Key, Kind, Member, RunRecord

_RETRY_S = 0.25
_TIMEOUT_S = 3.0  # It doubles with each round, to pass a frozen node and yet wait for a busy one.
_KEYS_AT_ONCE = 256
_DENIALS = 8  # A copy that is on its way to a new home may slip past a round.


class Stopped(Exception):
    """The caller no longer wants the snapshot."""


class Patience:
    """When to give up on copies that no node gives. A silent node is waited for only once."""

    def __init__(self) -> None:
        self.awaited: set[str] = set()  # Silent nodes that have had their time.
        self._denials_max = _DENIALS
        self.begin()

    def begin(self) -> None:
        self.timeout_s, self._moved_at, self._denials = _TIMEOUT_S, time.monotonic(), 0

    def gives_up(self, has_moved: bool, silent: set[str]) -> bool:
        """After a round of all nodes that has left something out."""
        if has_moved:
            self._moved_at, self._denials = time.monotonic(), 0
        if time.monotonic() - self._moved_at > PATIENCE_S:
            self.awaited |= silent
        self._denials = self._denials + 1 if silent <= self.awaited else 0
        if self._denials < self._denials_max:
            return False
        self.begin()
        self._denials_max = 2  # One fault takes many copies, and each need not wait anew.
        return True

    def pause(self, say: Callable[[], None]) -> None:
        """Before the next round."""
        if self._denials_max == _DENIALS or not self._denials:
            say()
            time.sleep(_RETRY_S)
            self.timeout_s = min(2 * self.timeout_s, PATIENCE_S)


class Downloader:
    """A piece that cannot be had withholds no other piece, and no result."""

    def __init__(self, leader: Leader, run: str, out: Path, go_on: Callable[[str], bool]) -> None:
        """`go_on` is asked often, and told what the download waits for."""
        self._leader = leader
        self._run = run
        self._out = out
        self._go_on = go_on
        self._ask_at = 0.0
        self._patience = Patience()

    def download(self, step: int, digest: bytes | None) -> None:
        """`digest` is the snapshot's, if the step's result is there to name it."""
        with snapshots.writing(self._out, step) as writer:
            spec = self._fill(step, writer).spec
            writer.finish(step, digest, spec.name, spec.identity)

    def has_news_of(self, step: int, reason: str) -> bool:
        """Whether a node has a piece that the folder lacks, or all that were silent now answer."""
        record, silent = self._inspect(), set[str]()
        held = snapshots.surviving_pieces(self._out, step)
        lacking = (each for each in range(record.spec.partitions) if each not in held)
        found = False
        for keys in _by_homes(record, step, lacking):
            for member in self._sources(record, keys[0], silent):
                try:
                    found = found or any(self._copies(member, keys, _TIMEOUT_S))
                except LinkFailed:
                    silent.add(member.name)
        self._patience.awaited |= silent
        return found or (gaps.may_return(reason) and not silent)

    def _fill(self, step: int, writer: Writer) -> RunRecord:
        if writer.is_first_try:
            self._take_what_comes(step, writer)
        (patience := self._patience).begin()
        while True:
            record, before = self._inspect(), writer.pieces
            silent, end = self._round(record, step, writer, patience.timeout_s)
            if writer.pieces == record.spec.partitions:
                return record
            piece = f"partition {writer.pieces} of the kept snapshot of step {step}"
            trouble = gaps.absence(piece, sorted(silent))
            if patience.gives_up(writer.pieces > before, silent):
                writer.skip(end, trouble)
            else:
                trouble = trouble if silent else f"looking for {piece}"
                patience.pause(functools.partial(self._ask, trouble))

    def _take_what_comes(self, step: int, writer: Writer) -> None:
        record, awaited = self._inspect(), self._patience.awaited

        def sources(partition: int) -> tuple[Key, list[Member]]:
            key, member = record.key(Kind.KEPT, step, partition), record.plan.member
            names = (name for name in homes.homes_of(record, key) if name not in awaited)
            return key, [member[name] for name in names if name in member]

        tick = functools.partial(self._ask, "")
        lanes.take_what_comes(self._leader, writer, record.spec.partitions, sources, tick)

    def _round(
        self, record: RunRecord, step: int, writer: Writer, timeout_s: float
    ) -> tuple[set[str], int]:
        """Goes on until a piece is on no node that answers.

        Returns the nodes that did not answer, and the next piece that may be had.
        """
        silent: set[str] = set()
        end = partitions = record.spec.partitions
        while (before := writer.add_surviving()) < partitions:
            wanted = itertools.takewhile(writer.lacked, range(before, partitions))
            keys = next(_by_homes(record, step, wanted))
            end = keys[-1].partition + 1
            for member in self._sources(record, keys[0], silent):
                try:
                    end = min(end, self._take(member, keys, writer, timeout_s))
                    self._patience.awaited.discard(member.name)
                except LinkFailed:
                    silent.add(member.name)
                if writer.pieces > before:
                    break
            else:
                break
        return silent, end

    def _sources(self, record: RunRecord, key: Key, silent: set[str]) -> Iterator[Member]:
        """A node that has had its time counts as silent, unless it is a home of the piece."""
        for name in homes.sources(record, key):
            if name in self._patience.awaited and name not in homes.homes_of(record, key):
                silent.add(name)
            elif name in record.plan.member and name not in silent:
                yield record.plan.member[name]

    def _take(self, member: Member, keys: list[Key], writer: Writer, timeout_s: float) -> int:
        """As many of `keys` as the node has without a gap. Returns the next that it may have."""
        with suppress(Damaged):
            for manifest, chunks in self._copies(member, keys, timeout_s):
                if manifest.key.partition != writer.pieces:
                    return manifest.key.partition
                writer.add(manifest, chunks)
            return keys[-1].partition + 1
        return writer.pieces + 1

    def _copies(
        self, member: Member, keys: list[Key], timeout_s: float
    ) -> Iterator[tuple[Manifest, Iterator[Chunk]]]:
        with closing(Links(self._leader)) as links:
            for copy in links.read(member, keys, timeout_s):
                yield copy
                self._ask("")

    def _inspect(self) -> RunRecord:
        return self._leader.ask(Inspect(self._run)).record

    def _ask(self, trouble: str) -> None:
        if trouble or time.monotonic() >= self._ask_at:
            self._ask_at = time.monotonic() + TICK_S
            if not self._go_on(trouble):
                raise Stopped


def _by_homes(record: RunRecord, step: int, partitions: Iterable[int]) -> Iterator[list[Key]]:
    """The keys of these pieces, in short lists that have the same homes."""
    keys = (record.key(Kind.KEPT, step, partition) for partition in partitions)
    for _, group in itertools.groupby(keys, lambda key: homes.homes_of(record, key)):
        while some := list(itertools.islice(group, _KEYS_AT_ONCE)):
            yield some
