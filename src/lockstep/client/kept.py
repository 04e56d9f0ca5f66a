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
_DENIALS = 8  # A copy that is on its way to a new home may slip past a round.


class Stopped(Exception):
    """The caller no longer wants the snapshot."""


class _Gone(Exception):
    """Every node that ever had a piece has said that it lacks it."""


class _LinkFailed(Exception):
    """Unlike an `OSError` of the output folder's disk, this is reason to try another node."""


class Downloader:
    def __init__(self, leader: Leader, out: Path, go_on: Callable[[str], bool]) -> None:
        """`go_on` is asked often, and told what the download waits for."""
        self._leader = leader
        self._out = out
        self._go_on = go_on
        self._ask_at = 0.0
        self._lost: list[str] = []

    def kept_among(self, known: RunRecord, steps: list[int]) -> list[int]:
        """The indices of the published `steps` that have a snapshot."""
        if steps and steps[-1] > known.published and known.phase is not Phase.RUNNING:
            known = self._inspect(known.id)  # It has resumed, perhaps with another `keep_every`.
        return [index for index, step in enumerate(steps) if known.keeps(step)]

    def download(self, run: str, result: Result, follow: bool) -> None:
        """To `follow` is to wait for a silent home for as long as the run goes on."""
        step = result.step
        try:
            with snapshots.writing(self._out, step) as writer:
                spec = self._fill(run, step, writer, follow).spec
                writer.finish(step, result.snapshot, spec.name, spec.identity)
        except _Gone as gone:  # That is no reason to withhold the step's result, or later ones.
            snapshots.note_lost(self._out, step, str(gone))
            self._lost.append(str(gone))

    def require_all(self) -> None:
        if self._lost:
            raise LockstepError(f"{few(self._lost, 2)}. Everything else is in {self._out}")

    def _fill(self, run: str, step: int, writer: Writer, follow: bool) -> RunRecord:
        timeout_s, moved_at, denials = _TIMEOUT_S, time.monotonic(), 0
        while True:
            record, before = self._inspect(run), writer.pieces
            silent = self._round(record, step, writer, timeout_s)
            if writer.pieces == record.spec.partitions:
                return record
            piece = f"partition {writer.pieces} of the kept snapshot of step {step}"
            denials = 0 if silent or writer.pieces > before else denials + 1
            if denials == _DENIALS:
                raise _Gone(f"{piece} is gone: no node has a good copy")
            trouble = f"{piece} is on no node that is up, but may be on {few(silent)}"
            if writer.pieces > before or (follow and not record.phase.stopped):
                moved_at = time.monotonic()
            elif silent and time.monotonic() - moved_at > PATIENCE_S:
                raise LockstepError(
                    f"{trouble}. To get the later steps, fetch into a new folder "
                    f"with --from-step {step + 1} (in Python, start={step + 1})"
                )
            self._ask(trouble if silent else f"looking for {piece}")
            time.sleep(_RETRY_S)
            timeout_s = min(2 * timeout_s, PATIENCE_S)

    def _round(self, record: RunRecord, step: int, writer: Writer, timeout_s: float) -> list[str]:
        """Goes on until a piece is on no node that answers. Returns those that did not."""
        silent: list[str] = []
        while (before := writer.pieces) < record.spec.partitions:
            keys = _neighbours(record, step, before)
            for name in homes.sources(record, keys[0]):
                if writer.pieces == before and name in record.plan.member and name not in silent:
                    try:
                        self._take(record.plan.member[name], keys, writer, timeout_s)
                    except _LinkFailed:
                        silent.append(name)
            if writer.pieces == before:
                break
        return silent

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
