"""Copies that stay until their run is deleted. Finding one costs the same at any length.

A database lists them all and holds the small ones. Each large one is a file beside it.
"""

import contextlib
import errno
import logging
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import xxhash

from lockstep.file_system import FileSystem
from lockstep.protocol import homes
from lockstep.protocol.bulk import CHUNK_BYTES, Chunk, Damaged, Manifest, describe
from lockstep.protocol.record import Key, Kind, RunRecord
from lockstep.protocol.result import Kept, receipt_of
from lockstep.vault import rules
from lockstep.vault.rules import Urgency
from lockstep.vault.store.database import JOURNAL_BYTES, WHERE_KEY, Database, row_id
from lockstep.vault.store.interface import Missing, Store, Unreadable
from lockstep.vault.store.large_files import Draft, LargeFiles
from lockstep.vault.store.space import Space

ROW_BYTES_MAX = CHUNK_BYTES
_SCAN_STEPS = 256
_AHEAD_BYTES = 1 << 14
_END = 1 << 62  # Beyond any step.

log = logging.getLogger(__name__)


class Row:
    """A small copy in memory: a slot on its way in, or shared by its readers on the way out."""

    data_offset = 0

    def __init__(self, manifest: Manifest, data: bytes | bytearray) -> None:
        self.manifest = manifest
        self.data = data

    def write(self, chunk: Chunk) -> None:
        self.data += chunk

    def release(self) -> None:
        pass


class Unpublished(NamedTuple):
    good: list[Kept]
    has_others: bool
    unread: list[Key]  # Those of the others for which the disk gave an error.


class Archive(Store[Row | Draft]):
    """One run's copies of one kind."""

    def __init__(
        self,
        fs: FileSystem,
        folder: Path,
        make_folder: Callable[[Path], None],
        space: Space,
        on_loss: Callable[[], None],
    ) -> None:
        self.complete = -1  # A keeper has every result that it must up to here, as of `advance`.
        self._fs = fs
        self._space = space
        self._on_loss = on_loss
        path = folder / f"{folder.name}.db"
        self._database = Database(fs, path, make_folder, self._lose_all)
        self._files = LargeFiles(fs, folder, make_folder)
        self._file_bytes: int | None = None  # Counted when a copy first comes.
        self._lock = self._database.lock
        self._spread = -1  # Up to this step, a keeper need have no result.
        self._eras: tuple[tuple[int, int], ...] = ()  # For which `complete` is known to hold.
        self._shared: weakref.WeakValueDictionary[Key, Row] = weakref.WeakValueDictionary()
        self._unread: set[Key] = set()  # The disk gave an error for these, so they do not count.
        self._recent: deque[Row] = deque(maxlen=8)  # Viewers all ask for the newest steps.

    def reserve(self, manifest: Manifest, urgency: Urgency) -> Row | Draft:
        """Archives only grow, so a large one leaves the other runs the room for their steps."""
        spare = 0
        if share := self.nbytes() // 8:
            spare = min(share, self._space.due_to_others(manifest.key.run, urgency))
            spare += min(share, JOURNAL_BYTES)  # A checkpoint adds that much at once.
            self._space.demand(manifest.nbytes + spare, urgency)
        if manifest.nbytes <= ROW_BYTES_MAX:
            return Row(manifest, bytearray())
        with self._space.taking(manifest.nbytes + spare, urgency):
            return self._files.draft(manifest)

    def nbytes(self) -> int:
        """What it takes on the disk."""
        if self._file_bytes is None:
            self._file_bytes = self._files.total_bytes()
        with contextlib.suppress(FileNotFoundError):
            return self._fs.size(self._database.path) + self._file_bytes
        return 0

    def holds(self, manifest: Manifest) -> bool:
        return False  # Writing it again is as cheap as checking.

    def commit(self, slots: Sequence[Row | Draft]) -> None:
        drafts = [slot for slot in slots if isinstance(slot, Draft)]
        for draft in drafts:
            self._fs.sync(draft.path)
        with self._database.transaction(writes=True) as database:
            keys = [draft.manifest.key for draft in drafts]
            replaced = sum(map(self._files.nbytes, keys))
            self._files.commit(drafts)
            self._count(sum(map(self._files.nbytes, keys)) - replaced)
            for slot in slots:
                key, packed = slot.manifest.key, msgspec.msgpack.encode(slot.manifest)
                head = key.step, key.generation, xxhash.xxh3_64_digest(packed), packed
                data = slot.data if isinstance(slot, Row) else None
                database.execute(
                    "REPLACE INTO results VALUES (?, ?, ?, ?, ?, ?)", (*head, data, key.partition)
                )
        for slot in slots:
            self._unread.discard(slot.manifest.key)
            if isinstance(slot, Row):
                self._share(slot)

    @contextlib.contextmanager
    def read(self, key: Key) -> Iterator[tuple[Manifest, Iterator[Chunk]]]:
        # A shared row needs no lock, which a commit holds for its fsync.
        if row := self._shared.get(key) or self._find_row(key):
            yield row.manifest, iter([row.data] if row.data else [])
            return
        try:
            with self._files.read(key) as found:
                yield found
        except Unreadable:
            self._distrust(key)
            raise
        except Damaged:
            self._drop(key)
            raise

    def unlisted(self, keys: list[Key]) -> list[Key]:
        if self._database.has_remains():
            return keys
        has_files = self._files.exist()
        rows = {key for key in keys if key in self._shared or key in self._unread}
        return [key for key in keys if key in rows or (has_files and self._files.nbytes(key))]

    @contextlib.contextmanager
    def reading_ahead(self, keys: list[Key]) -> Iterator[None]:
        """Small rows share one transaction, which costs more than their bytes."""
        rows: list[Row] = []
        query = (
            f"SELECT checksum, manifest, data FROM results {WHERE_KEY} AND length(data) <= :most"
        )
        with contextlib.suppress(OSError):
            if keys[1:] and self._database.exists():
                with self._database.transaction() as database:
                    for key in keys:
                        values = row_id(key) | {"most": _AHEAD_BYTES}
                        if row := _checked(key, database.execute(query, values).fetchone()):
                            rows.append(self._shared.setdefault(key, row))
        yield

    def read_back(self, key: Key) -> Iterator[int]:
        """Checks a copy on disk, even if readers share it in memory. Yields each read's size."""
        with self._lock:
            self._shared.pop(key, None)
        self._files.uncache(key)
        with self.read(key) as (_, chunks):
            yield from map(len, chunks)
        self._unread.discard(key)

    def listed(self, run: str, kind: Kind, first: int, last: int) -> list[Key]:
        """What it has of a stretch of steps, in order and unchecked."""
        return [key for key, _ in self._rows(run, kind, first, last)]

    def present(self, run: str, kind: Kind, first: int, last: int) -> list[Key]:
        """Those of `listed` that count as copies: a large one has its file, and no read failed."""
        return [
            key
            for key, is_large in self._rows(run, kind, first, last)
            if key not in self._unread and (not is_large or self._files.nbytes(key))
        ]

    def remove(self, keys: Iterable[Key]) -> None:
        """A crash may leave a row without its file, which the next read or removal drops."""
        if not (keys := list(keys)):
            return
        with self._database.transaction(writes=True) as database:
            for key in keys:
                self._shared.pop(key, None)
                self._count(-self._files.nbytes(key))
                self._files.remove(key)
                database.execute(f"DELETE FROM results {WHERE_KEY}", row_id(key))

    def remove_void(self, kept: RunRecord, kind: Kind) -> None:
        """What earlier attempts made of unpublished steps, which may need that very room."""
        self.remove(filter(kept.is_obsolete, self.listed(kept.id, kind, kept.published + 1, _END)))

    def unpublished(self, kept: RunRecord) -> Unpublished:
        """The results beyond the record or its way back."""
        try:
            listed = self.listed(kept.id, Kind.RESULT, (kept.fallback or kept).published + 1, _END)
        except OSError as error:
            if error.errno != errno.EAGAIN:
                raise
            return Unpublished([], True, [])
        keys, found, unread = [key for key in listed if not kept.is_obsolete(key)], [], []
        for key in keys:
            try:
                with self._lock:
                    row = self._select(key)
                    data = memoryview(row.data) if row else self._files.mapped(self.verify(key))
                    found.append(Kept(key.generation, receipt_of(data)))
            except (Unreadable, OSError):
                unread.append(key)
            except (Damaged, msgspec.DecodeError):
                pass
        return Unpublished(found, len(found) < len(keys), unread)

    def last_step(self, kept: RunRecord, kind: Kind) -> int:
        """The last published step of which it lists a copy that counts, or -1."""
        step = kept.published
        while step >= 0 and self._database.exists():
            if not all(map(kept.is_obsolete, self.listed(kept.id, kind, step, step))):
                return step
            with self._database.transaction() as database:
                query = "SELECT coalesce(max(step), -1) FROM results WHERE step < ?"
                step = min(int(database.execute(query, (step,)).fetchone()[0]), step - 1)
        return -1

    def has(self, key: Key) -> bool:
        return key in self.present(key.run, key.kind, key.step, key.step)

    def lacks_latest(self, kept: RunRecord) -> bool:
        key = rules.result_key(kept, kept.published)
        with contextlib.suppress(OSError):
            return key is not None and not self.has(key)
        return True

    def advance(self, kept: RunRecord) -> bool:
        """Moves `complete` on, and returns whether it has reached the published step."""
        with self._lock:
            self.complete = min(self.complete, kept.published)
            if kept.eras != self._eras:
                self.complete = rules.still_complete(kept, self.complete, self._has_row)
                self._eras = kept.eras
            self._spread = homes.spread_through(kept)
            self.complete = max(self.complete, kept.first_result - 1, self._spread)
            while self.complete < kept.published:
                gaps, last = self.gaps(kept, self.complete + 1)
                self.complete = gaps[0].step - 1 if gaps else last
                if gaps:
                    return False
            return True

    def gaps(self, kept: RunRecord, first: int) -> tuple[list[Key], int]:
        """The results that it lacks in a stretch of steps, and the last step of the stretch."""
        last = min(first + _SCAN_STEPS - 1, kept.published)
        held = set(self.present(kept.id, Kind.RESULT, first, last))
        with contextlib.suppress(OSError):
            self.remove(key for key in held if rules.may_delete(kept, key))
        wanted = (rules.result_key(kept, step) for step in range(first, last + 1))
        return [key for key in wanted if key and key not in held], last

    def doubt(self, kept: RunRecord) -> None:
        """Looks again for the results that `complete` counts."""
        step = max(kept.first_result, homes.spread_through(kept) + 1)
        while step <= min(self.complete, kept.published):
            gaps, last = self.gaps(kept, step)
            if gaps:
                with self._lock:
                    self._lose(gaps[0].step)
            step = last + 1

    def shrink(self) -> None:
        self._database.shrink()

    def uncache(self) -> None:
        self._database.uncache()

    def rest(self, idle_s: float) -> None:
        """Closes the file if nobody has used it for so long."""
        if self._database.is_idle(idle_s):
            self.close()
        elif not idle_s:
            self._recent.clear()

    def close(self) -> None:
        with self._lock:
            self._recent.clear()
            self._database.close()

    def _count(self, nbytes: int) -> None:
        if self._file_bytes is not None:
            self._file_bytes = max(self._file_bytes + nbytes, 0)

    def _share(self, row: Row) -> None:
        self._shared[row.manifest.key] = row
        if len(row.data) <= ROW_BYTES_MAX:  # Format 1 had rows of any size.
            self._recent.append(row)

    def _rows(self, run: str, kind: Kind, first: int, last: int) -> list[tuple[Key, bool]]:
        if not self._database.exists():
            return []
        with self._database.transaction() as database:
            columns = "step, generation, partition, typeof(data) = 'null'"
            query = f"SELECT {columns} FROM results WHERE step BETWEEN ? AND ?"
            rows = database.execute(query, (first, last)).fetchall()
        sound = (row for row in rows if all(isinstance(number, int) for number in row))
        return sorted((Key(run, step, kind, at, made), large) for step, made, at, large in sound)

    def _has_row(self, key: Key) -> bool:
        with self._database.transaction() as database:
            query = f"SELECT 1 FROM results {WHERE_KEY}"
            return database.execute(query, row_id(key)).fetchone() is not None

    def _find_row(self, key: Key) -> Row | None:
        """None for a large copy."""
        if self._files.nbytes(key):
            return None
        with self._lock:
            try:
                row = self._shared.get(key) or self._select_or_drop(key)
                if not row and self._files.nbytes(key):
                    return None
                row = row or self._salvage(key)
            except OSError as error:
                raise Unreadable(key, error) from None
            if not row:
                raise Missing(key)
            self._share(row)
            return row

    def _select_or_drop(self, key: Key) -> Row | None:
        try:
            row = self._select(key)
        except OSError as error:
            if error.errno == errno.EAGAIN:  # The row has been set aside with its file.
                return None
            self._distrust(key)
            raise
        self._unread.discard(key)
        if not (row or self._files.nbytes(key)):
            self._drop(key)
        return row

    def _select(self, key: Key) -> Row | None:
        if not self._database.exists():
            return None
        with self._database.transaction() as database:
            query = f"SELECT checksum, manifest, data FROM results {WHERE_KEY}"
            return _checked(key, database.execute(query, row_id(key)).fetchone())

    def _salvage(self, key: Key) -> Row | None:
        return next(filter(None, (_checked(key, row) for row in self._database.salvage(key))), None)

    def _distrust(self, key: Key) -> None:
        """The disk's error may pass, so the copy stays. It counts again once it has been read."""
        with self._lock:
            if key not in self._unread:
                self._unread.add(key)
                self._space.bad_copies += 1
                self._lose(key.step)

    def _drop(self, key: Key) -> None:
        """For a copy that is bad or gone, listed or not."""
        with self._lock, contextlib.suppress(OSError):
            listed = self._database.exists() and self._has_row(key)
            if listed or self._spread < key.step <= self.complete:
                self._lose(key.step)
            if listed or self._files.nbytes(key):
                log.warning("dropped %s in %s: it is damaged", describe(key), self._database.path)
                self._space.bad_copies += 1
                self.remove([key])

    def _lose_all(self) -> None:
        self._space.bad_copies += 1
        self._lose(0)

    def _lose(self, step: int) -> None:
        self.complete = min(self.complete, step - 1)
        self._on_loss()


def _checked(key: Key, found: tuple[Any, Any, Any] | None) -> Row | None:
    if found is None or not all(isinstance(column, bytes) for column in found):
        return None
    checksum, packed, data = found
    if xxhash.xxh3_64_digest(packed) != checksum:
        return None
    manifest = msgspec.msgpack.decode(packed, type=Manifest)
    try:
        for _ in manifest.checked([data]):
            pass
    except Damaged:
        return None
    return Row(manifest, data) if manifest.key == key and len(data) == manifest.nbytes else None
