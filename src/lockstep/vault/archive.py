"""One run's results, in SQLite: opening it and finding a step cost the same at any length."""

import contextlib
import errno
import itertools
import logging
import sqlite3
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
import xxhash

from lockstep import durable
from lockstep.protocol.bulk import CHUNK_BYTES, Chunk, Damaged, Manifest
from lockstep.protocol.record import Key, Kind, RunRecord
from lockstep.protocol.result import Kept, receipt_of
from lockstep.vault import rules
from lockstep.vault.files import DISK_FORMAT, check_format, uncache
from lockstep.vault.rules import Urgency
from lockstep.vault.space import Space
from lockstep.vault.store import Missing, Store

_JOURNAL_BYTES = 8 << 20
_SETTINGS = f"""
PRAGMA locking_mode = EXCLUSIVE;  -- No shared memory file, so network file systems work.
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA journal_size_limit = {_JOURNAL_BYTES};
PRAGMA cache_size = -512;
"""
_SCHEMA = f"""
BEGIN;
CREATE TABLE results (step INTEGER, generation INTEGER, checksum BLOB, manifest BLOB, data BLOB);
CREATE UNIQUE INDEX by_step ON results (step, generation);
CREATE TABLE progress (complete INTEGER);
INSERT INTO progress VALUES (-1);
PRAGMA user_version = {DISK_FORMAT};
COMMIT;
"""
_SELECT = "SELECT checksum, manifest, data FROM results WHERE step = ? AND generation = ?"
_DELETE = "DELETE FROM results WHERE step = ? AND generation = ?"
_SCAN_STEPS = 256
_IDLE_S = 30.0

log = logging.getLogger(__name__)


class Row:
    """A result in memory: a slot on its way in, or shared by its readers on the way out."""

    data_offset = 0

    def __init__(self, manifest: Manifest, data: bytes | bytearray) -> None:
        self.manifest = manifest
        self.data = data

    def write(self, chunk: Chunk) -> None:
        self.data += chunk

    def release(self) -> None:
        pass


class Archive(Store[Row]):
    def __init__(
        self,
        folder: Path,
        make_folder: Callable[[Path], None],
        space: Space,
        on_loss: Callable[[], None],
    ) -> None:
        self.complete = -1  # It has every published result up to here, as of `advance`.
        self._path = folder / "results.db"
        self._make_folder = make_folder
        self._space = space
        self._on_loss = on_loss
        self._lock = threading.RLock()
        self._connection: sqlite3.Connection | None = None
        self._progress_read = False
        self._eras: tuple[tuple[int, int], ...] = ()  # For which `complete` is known to hold.
        self._used_at = 0.0
        self._shared: weakref.WeakValueDictionary[Key, Row] = weakref.WeakValueDictionary()
        self._recent: deque[Row] = deque(maxlen=8)  # Viewers all ask for the newest steps.

    def reserve(self, manifest: Manifest, urgency: Urgency) -> Row:
        """Results only grow, so a large archive stops its own run before it starves the others."""
        with contextlib.suppress(FileNotFoundError):
            share = self._path.stat().st_size // 8
            jump = min(share, _JOURNAL_BYTES)  # A checkpoint grows the file by this much at once.
            self._space.demand(manifest.nbytes + share + jump, urgency)
        return Row(manifest, bytearray())

    def holds(self, manifest: Manifest) -> bool:
        return False  # Writing it again is as cheap as checking.

    def commit(self, slots: Sequence[Row]) -> None:
        with self._database() as database, database:
            for row in slots:
                key, packed = row.manifest.key, msgspec.msgpack.encode(row.manifest)
                database.execute(
                    "REPLACE INTO results VALUES (?, ?, ?, ?, ?)",
                    (key.step, key.generation, xxhash.xxh3_64_digest(packed), packed, row.data),
                )
            database.execute("UPDATE progress SET complete = ?", (self.complete,))
        for row in slots:
            self._share(row)

    @contextlib.contextmanager
    def read(self, key: Key) -> Iterator[tuple[Manifest, Iterator[Chunk]]]:
        row = self.get(key)
        yield row.manifest, iter([row.data] if row.data else [])

    def get(self, key: Key) -> Row:
        """A checked result. Raises `Damaged` if there is none."""
        if row := self._shared.get(key):  # Without the lock, which a commit holds for its fsync.
            return row
        with self._lock:
            if not (row := self._shared.get(key) or self._select(key) or self.salvage(key)):
                raise Missing(key)
            self._share(row)
            return row

    def read_back(self, key: Key) -> int:
        """Checks a result on disk, even if readers share it in memory. Returns its size."""
        with self._lock:
            row = self._select(key)
        return len(row.data) if row else 0

    def unpublished(self, kept: RunRecord) -> list[Kept]:
        """The results beyond the record that its attempt, or a later one, made. Each is checked."""
        rows, found = [], []
        if self._path.exists():
            with contextlib.suppress(OSError), self._database() as database:
                query = "SELECT step, generation FROM results WHERE step > ? AND generation >= ?"
                rows = database.execute(query, (kept.published, kept.attempt)).fetchall()
        for step, generation in rows:
            with self._lock, contextlib.suppress(msgspec.DecodeError):
                if row := self._select(Key(kept.id, step, Kind.RESULT, 0, generation)):
                    found.append(Kept(generation, receipt_of(memoryview(row.data))))
        return found

    def uncache(self) -> None:
        with self._lock:
            self.close()  # Closing any other descriptor of the file would drop SQLite's lock.
            uncache(self._path)

    def salvage(self, key: Key) -> Row | None:
        """Looks in the files that were set aside. Most of a damaged one is usually readable."""
        for path in self._path.parent.glob("damaged-*.db"):
            with (
                self._lock,
                contextlib.suppress(sqlite3.Error),
                contextlib.closing(sqlite3.connect(path)) as database,
            ):
                database.execute("PRAGMA writable_schema = ON")  # Reads a truncated file too.
                if row := _checked(key, database.execute(_SELECT, _row_id(key)).fetchone()):
                    return row
        return None

    def advance(self, kept: RunRecord) -> bool:
        """Moves `complete` on, and returns whether it has reached the published step."""
        with self._lock:
            if not self._progress_read and self._path.exists():
                with self._database():
                    pass
            self.complete = min(self.complete, kept.published)
            if kept.eras != self._eras:
                self.complete = rules.still_complete(kept, self.complete, self._has_row)
                self._eras = kept.eras
            self.complete = max(self.complete, kept.first_result - 1)
            while self.complete < kept.published:
                gaps, last = self.gaps(kept, self.complete + 1)
                self.complete = gaps[0].step - 1 if gaps else last
                if gaps:
                    return False
            return True

    def gaps(self, kept: RunRecord, first: int) -> tuple[list[Key], int]:
        """The results that it lacks in a stretch of steps, and the last step of the stretch."""
        last = min(first + _SCAN_STEPS - 1, kept.published)
        held: set[Key] = set()
        if self._path.exists():
            with self._database() as database, database:
                query = "SELECT step, generation FROM results WHERE step BETWEEN ? AND ?"
                rows = database.execute(query, (first, last))
                held = {Key(kept.id, step, Kind.RESULT, 0, made) for step, made in rows}
                for key in held:
                    if rules.may_delete(kept, key):
                        database.execute(_DELETE, _row_id(key))
        wanted = (rules.result_key(kept, step) for step in range(first, last + 1))
        return [key for key in wanted if key and key not in held], last

    def rest(self) -> None:
        """Closes the file if nobody has used it for a while."""
        if self._connection is not None and time.monotonic() - self._used_at > _IDLE_S:
            with contextlib.suppress(OSError):
                self.commit([])
            self.close()

    def close(self) -> None:
        with self._lock:
            self._recent.clear()
            if self._connection is not None:
                self._connection.close()
                self._connection = None

    def _share(self, row: Row) -> None:
        self._shared[row.manifest.key] = row
        if len(row.data) <= CHUNK_BYTES:
            self._recent.append(row)

    def _has_row(self, key: Key) -> bool:
        with self._database() as database:
            query = "SELECT 1 FROM results WHERE step = ? AND generation = ?"
            return database.execute(query, _row_id(key)).fetchone() is not None

    def _select(self, key: Key) -> Row | None:
        row = None
        if self._path.exists():
            with contextlib.suppress(OSError), self._database() as database, database:
                found = database.execute(_SELECT, _row_id(key)).fetchone()
                if found and not (row := _checked(key, found)):
                    log.warning("dropped the damaged result of step %d in %s", key.step, self._path)
                    database.execute(_DELETE, _row_id(key))
                    database.execute("UPDATE progress SET complete = ?", (self._lose(key.step),))
        if row is None and key.step <= self.complete:
            self._lose(key.step)
        return row

    def _lose(self, step: int) -> int:
        self.complete = min(self.complete, step - 1)
        self._on_loss()
        return self.complete

    @contextlib.contextmanager
    def _database(self) -> Iterator[sqlite3.Connection]:
        """Turns SQLite's errors into `OSError`."""
        with self._lock:
            self._used_at = time.monotonic()
            try:
                yield self._connection or self._connect()
            except sqlite3.Error as error:
                code = getattr(error, "sqlite_errorcode", 0) & 0xFF
                if code == sqlite3.SQLITE_FULL:
                    raise OSError(errno.ENOSPC, str(error)) from None
                self.close()
                if code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR):
                    self._set_aside(error)
                    raise OSError(errno.EAGAIN, f"{self._path}: {error}") from None
                raise OSError(errno.EIO, f"{self._path}: {error}") from None

    def _connect(self) -> sqlite3.Connection:
        self._make_folder(self._path.parent)
        self._connection = database = sqlite3.connect(self._path, check_same_thread=False)
        try:
            database.executescript(_SETTINGS)
            if version := database.execute("PRAGMA user_version").fetchone()[0]:
                check_format(version, self._path)
            else:
                database.executescript(_SCHEMA)
                if self._progress_read:  # The file that `complete` describes is gone.
                    self._lose(0)
            durable.sync(self._path.parent)
            if not self._progress_read:
                self.complete = database.execute("SELECT complete FROM progress").fetchone()[0]
                self._progress_read = True
        except BaseException:
            self.close()
            raise
        return database

    def _set_aside(self, error: sqlite3.Error) -> None:
        names = (self._path.with_name(f"damaged-{number}.db") for number in itertools.count())
        aside = next(path for path in names if not path.exists())
        log.warning("%s is damaged (%s), and is now %s", self._path, error, aside.name)
        for suffix in ("-wal", ""):
            with contextlib.suppress(FileNotFoundError):
                Path(f"{self._path}{suffix}").rename(f"{aside}{suffix}")
        self._lose(0)


def _row_id(key: Key) -> tuple[int, int]:
    return key.step, key.generation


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
