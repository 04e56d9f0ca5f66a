"""The one way onto the disk: admit, fill, pass the fence, commit."""

import contextlib
import errno
import logging
from collections.abc import Callable, Collection, Iterable
from typing import Self

from lockstep.protocol.bulk import Chunk, Damaged, Manifest, Verdict, describe
from lockstep.protocol.record import Copy, Key, Kind
from lockstep.vault import rules
from lockstep.vault.store.interface import Slot
from lockstep.vault.store.piece_store import SplitSlot
from lockstep.vault.store.run import StoredRun
from lockstep.vault.util import threads
from lockstep.vault.util.files import is_full

Announce = Callable[[list[Copy]], None]

_METERED_BYTES = 1 << 14
_UNMETERED = contextlib.nullcontext()

log = logging.getLogger(__name__)


class WriteBatch:
    """A batch of copies of one run and kind. Their `verdicts` are final after `commit`."""

    def __init__(self, run: StoredRun, generation: int, manifests: list[Manifest]) -> None:
        self.verdicts = [Verdict.STORED] * len(manifests)
        self.writing_s = 0.0
        self._run = run
        self._generation = generation
        self._manifests = manifests
        self._to_fill = [*manifests]
        self._store = run.stores[manifests[0].key.kind]
        self._slots: dict[int, Slot] = {}
        self._kept = run.kept
        self._obsolete: dict[tuple[int, int], bool] = {}

    def __enter__(self) -> Self:
        for index, manifest in enumerate(self._manifests):
            self._admit(index, manifest)
        if self._manifests[0].key.kind is Kind.PIECE:
            self._run.claim_space()
        return self

    def __exit__(self, *_: object) -> None:
        while self._slots:
            self._slots.popitem()[1].release()
        oldest = min(manifest.key for manifest in self._manifests)
        if self._run.kept is not self._kept and rules.may_delete(self._run.kept, oldest):
            self._run.tidy()

    @property
    def wanted(self) -> list[bool]:
        return [index in self._slots for index in range(len(self._manifests))]

    def data_offset(self, index: int) -> int:
        return self._slots[index].data_offset if index in self._slots else 0

    def do_without(self, index: int, names: Collection[str]) -> Manifest:
        """What `fill` is to get: the copy, less those of these blocks that the disk already has."""
        if isinstance(slot := self._slots.get(index), SplitSlot):
            spared, whole = slot.do_without(names), self._manifests[index]
            blobs = {name: blob for name, blob in whole.blobs.items() if name not in spared}
            self._to_fill[index] = Manifest(whole.key, blobs)
        return self._to_fill[index]

    def fill(self, index: int, chunks: Iterable[Chunk], check: bool = True) -> None:
        """Always uses up `chunks`, so that a stream stays in step."""
        try:
            for chunk in self._to_fill[index].checked(chunks) if check else chunks:
                if index in self._slots:
                    self._write(index, chunk)
        except Damaged:
            if index in self._slots:
                self._drop(index, Verdict.CORRUPT)

    def commit(self, announce: Announce | None = None) -> None:
        run = self._run
        with run.changed:
            if rules.is_fenced(run.latest, self._generation):
                self.verdicts = [Verdict.FENCED] * len(self.verdicts)
                return
            run.committing.add(self)
        began = threads.now()
        try:
            if self._slots:
                with run.space.writing:
                    self._store.commit(list(self._slots.values()))
        except OSError as error:
            for index in list(self._slots):
                self._fail(index, error)
        finally:
            self.writing_s += threads.now() - began
            with run.changed:
                run.committing.discard(self)
                run.committed.notify_all()
                if announce and self._manifests[0].key.kind in (Kind.PIECE, Kind.CARRY):
                    announce(self._stored())

    def _stored(self) -> list[Copy]:
        return [
            manifest.copy
            for manifest, verdict in zip(self._manifests, self.verdicts, strict=True)
            if verdict is Verdict.STORED and not self._is_obsolete(manifest.key)
        ]

    def _is_obsolete(self, key: Key) -> bool:
        """Judged once for all partitions. If a record comes meanwhile, `__exit__` tidies."""
        group = key.step, key.generation
        if group not in self._obsolete:
            self._obsolete[group] = rules.may_delete(self._kept, key)
        return self._obsolete[group]

    def _admit(self, index: int, manifest: Manifest) -> None:
        latest = self._run.latest
        if rules.is_fenced(latest, self._generation):
            self.verdicts[index] = Verdict.FENCED
        elif not self._is_obsolete(manifest.key) and not self._store.holds(manifest):
            urgency = rules.urgency(latest, manifest.key)
            try:
                self._slots[index] = self._store.reserve(manifest, urgency)
            except OSError as error:  # A record may have come meanwhile, and made it more urgent.
                self._fail(index, error, urgency)

    def _write(self, index: int, chunk: Chunk) -> None:
        began = threads.now()
        try:
            with self._run.space.writing if len(chunk) > _METERED_BYTES else _UNMETERED:
                self._slots[index].write(chunk)
        except OSError as error:
            self._fail(index, error)
        self.writing_s += threads.now() - began

    def _fail(self, index: int, error: OSError, urgency: rules.Urgency | None = None) -> None:
        run, key = self._run, self._manifests[index].key
        if rules.is_fenced(run.latest, self._generation):
            self._drop(index, Verdict.FENCED)
        elif is_full(error):
            run.space.refuse(run.id, rules.urgency(run.latest, key) if urgency is None else urgency)
            self._drop(index, Verdict.FULL)
        elif error.errno == errno.EAGAIN:
            self._drop(index, Verdict.FULL)
        else:
            log.warning("could not store %s of run %s: %s", describe(key), run.id, error)
            self._drop(index, Verdict.DISK_ERROR)

    def _drop(self, index: int, verdict: Verdict) -> None:
        self.verdicts[index] = verdict
        if slot := self._slots.pop(index, None):
            slot.release()
