"""Brings a run's kept snapshots from their homes into an output folder, a chunk at a time."""

import itertools
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from lockstep.client import snapshots
from lockstep.client.feed import TICK_S
from lockstep.client.leader import PATIENCE_S, Leader
from lockstep.client.snapshots import Writer
from lockstep.errors import LockstepError
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.protocol import homes
from lockstep.protocol.bulk import Chunk, Damaged, Manifest
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import Key, Kind, Member, Phase, RunRecord
from lockstep.protocol.result import Result
from lockstep.words import few

_RETRY_S = 0.25
_TIMEOUT_S = 3.0  # It doubles with each round, to pass a frozen node and yet wait for a busy one.
_KEYS_AT_ONCE = 256


class Stopped(Exception):
    """The caller no longer wants the snapshot."""


class _LinkFailed(Exception):
    """Unlike an `OSError` of the output folder's disk, this is reason to try another node."""


class Downloader:
    def __init__(self, leader: Leader, out: Path, go_on: Callable[[str], bool]) -> None:
        """`go_on` is asked often, and told what the download waits for."""
        self._leader = leader
        self._out = out
        self._go_on = go_on
        self._ask_at = 0.0

    def kept_among(self, known: RunRecord, steps: list[int]) -> list[int]:
        """The indices of the published `steps` that have a snapshot."""
        if steps and steps[-1] > known.published and known.phase is not Phase.RUNNING:
            known = self._inspect(known.id)  # It has resumed, perhaps with another `keep_every`.
        return [index for index, step in enumerate(steps) if known.keeps(step)]

    def download(self, run: str, result: Result, follow: bool) -> None:
        """To `follow` is to wait for a silent home for as long as the run goes on."""
        step, timeout_s, moved_at = result.step, _TIMEOUT_S, time.monotonic()
        with snapshots.writing(self._out, step) as writer:
            while True:
                record, before = self._inspect(run), writer.pieces
                self._round(record, step, writer, timeout_s)
                if writer.pieces == record.spec.partitions:
                    break
                key = record.key(Kind.KEPT, step, writer.pieces)
                trouble = (
                    f"cannot get partition {key.partition} of the snapshot of step {step}, which "
                    f"is kept on {few(homes.homes_of(record, key))}"
                )
                if writer.pieces > before or (follow and not record.phase.stopped):
                    moved_at = time.monotonic()
                elif time.monotonic() - moved_at > PATIENCE_S:
                    raise LockstepError(
                        f"{trouble}. To get the later steps, fetch into a new folder "
                        f"with --from-step {step + 1} (in Python, start={step + 1})"
                    )
                self._ask(trouble)
                time.sleep(_RETRY_S)
                timeout_s = min(2 * timeout_s, PATIENCE_S)
            writer.finish(step, result.snapshot, record.spec.name, record.spec.identity)

    def _round(self, record: RunRecord, step: int, writer: Writer, timeout_s: float) -> None:
        """Goes on until a piece is on no node that answers. A silent one costs one timeout."""
        members = dict(record.plan.member)
        while writer.pieces < record.spec.partitions:
            before = writer.pieces
            for name in homes.sources(record, record.key(Kind.KEPT, step, before)):
                if name in members and writer.pieces == before:
                    keys = _neighbours(record, step, before)
                    try:
                        self._take(members[name], keys, writer, timeout_s)
                    except _LinkFailed:
                        del members[name]
            if writer.pieces == before:
                return

    def _take(self, member: Member, keys: list[Key], writer: Writer, timeout_s: float) -> None:
        """As many of `keys` as the node has without a gap."""
        for manifest, chunks in self._copies(member, keys, timeout_s):
            if manifest.key.partition != writer.pieces:
                return
            try:
                writer.add(manifest, chunks)
            except Damaged:
                return

    def _copies(
        self, member: Member, keys: list[Key], timeout_s: float
    ) -> Iterator[tuple[Manifest, Iterator[Chunk]]]:
        def watched(chunks: Iterator[Chunk]) -> Iterator[Chunk]:
            with _link():
                yield from chunks
            self._ask("")

        with _link(), VaultClient(self._leader.access.credential, member, timeout_s) as vault:
            for manifest, chunks in vault.open_copies(keys):
                yield manifest, watched(chunks)

    def _inspect(self, run: str) -> RunRecord:
        return self._leader.ask(Inspect(run)).record

    def _ask(self, trouble: str) -> None:
        if trouble or time.monotonic() >= self._ask_at:
            self._ask_at = time.monotonic() + TICK_S
            if not self._go_on(trouble):
                raise Stopped


@contextmanager
def _link() -> Iterator[None]:
    try:
        yield
    except (OSError, Unavailable) as error:
        raise _LinkFailed from error


def _neighbours(record: RunRecord, step: int, first: int) -> list[Key]:
    """The pieces from `first` on that have the same homes."""
    end = min(first + _KEYS_AT_ONCE, record.spec.partitions)
    keys = [record.key(Kind.KEPT, step, partition) for partition in range(first, end)]
    return list(next(itertools.groupby(keys, lambda key: homes.homes_of(record, key)))[1])
