"""An archive's SQLite file: opened on use, and set aside if it is damaged.

See docs/internals/formats.md.
"""

import contextlib
import errno
import itertools
import logging
import math
import sqlite3
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from lockstep.file_system import FileSystem
from lockstep.protocol.bulk import CHUNK_BYTES
from lockstep.protocol.record import Key
from lockstep.vault.util import threads
from lockstep.vault.util.files import uncache

ARCHIVE_FORMAT = 2
JOURNAL_BYTES = 8 << 20
WHERE_KEY = "WHERE step = :step AND generation = :generation AND partition = :partition"

_Row = tuple[Any, Any, Any]
_RowNumbers = dict[tuple[Any, ...], list[int]]  # By step, generation and partition.

_SELECT_ROW = "SELECT checksum, manifest, data FROM results"
_BAD_ROWS_MAX = 30_000  # In a row. Fewer lie below one inner page of the table.
_SCAN_AGAIN_FACTOR = 10  # A scan that met the disk's errors counts for so many times its length.
_SHRINK_FROM_BYTES = 32 << 20  # More than a keeper frees with each stripe.
_COPIED_BYTES_MAX = 256 << 20
_ERRORS = (sqlite3.Error, UnicodeDecodeError)  # A message may quote a rotten byte.
_PASSING = (
    *(sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_PERM),
    *(sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_PROTOCOL),
)
"""These say nothing about the file's contents. Damage can show as any other error."""
_UNWRITABLE = (*_PASSING, sqlite3.SQLITE_READONLY, sqlite3.SQLITE_FULL)

_SETTINGS = f"""
PRAGMA locking_mode = EXCLUSIVE;  -- No shared memory file, so network file systems work.
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA journal_size_limit = {JOURNAL_BYTES};
PRAGMA cache_size = -512;
"""
_UPGRADES = (  # From each format to the next. A new file goes through them all.
    """
    CREATE TABLE results (
        step INTEGER, generation INTEGER, checksum BLOB, manifest BLOB, data BLOB
    );
    CREATE UNIQUE INDEX by_step ON results (step, generation);
    CREATE TABLE progress (complete INTEGER);
    INSERT INTO progress VALUES (-1);
    """,
    """
    ALTER TABLE results ADD COLUMN partition INTEGER DEFAULT 0;
    DROP INDEX by_step;
    CREATE UNIQUE INDEX by_key ON results (step, generation, partition);
    ALTER TABLE progress ADD COLUMN file_bytes INTEGER DEFAULT 0;
    """,
)

log = logging.getLogger(__name__)


def row_id(key: Key) -> dict[str, int]:
    """The values for `WHERE_KEY`."""
    return {"step": key.step, "generation": key.generation, "partition": key.partition}


class _Scan(NamedTuple):
    """Of a file that was set aside."""

    rows: _RowNumbers
    error: OSError | None = None  # The disk's, so the file may have further rows.
    until: float = math.inf


class Database:
    def __init__(
        self,
        fs: FileSystem,
        path: Path,
        make_folder: Callable[[Path], None],
        on_loss: Callable[[], None],
    ) -> None:
        """`on_loss` is called when the rows that were here before are gone."""
        self.path = path
        self.lock = threads.rlock()
        self._fs = fs
        self._make_folder = make_folder
        self._on_loss = on_loss
        self._connection: sqlite3.Connection | None = None
        self._only_reads = False
        self._opened_before = False
        self._scans: dict[Path, _Scan] = {}
        self._used_at = 0.0

    def exists(self) -> bool:
        return self._fs.exists(self.path)

    def is_idle(self, for_s: float) -> bool:
        """Whether it is open, and yet has not been used for so long."""
        return self._connection is not None and threads.now() - self._used_at >= for_s

    @contextlib.contextmanager
    def transaction(self, writes: bool = False) -> Iterator[sqlite3.Connection]:
        """Turns SQLite's errors into `OSError`. With `EAGAIN`, the file has been set aside."""
        with self.lock:
            self._used_at = threads.now()
            if writes and self._only_reads:
                self.close()
            try:
                with self._connection or self._open(writes) as connection:
                    yield connection
            except _ERRORS as error:
                if _code(error) == sqlite3.SQLITE_FULL:
                    raise OSError(errno.ENOSPC, str(error)) from None
                self.close()
                if _code(error) not in _PASSING:
                    self._set_aside(error)
                    raise OSError(errno.EAGAIN, f"{self.path}: {error}") from None
                raise OSError(errno.EIO, f"{self.path}: {error}") from None

    def has_remains(self) -> bool:
        return bool(self._remains())

    def _remains(self) -> list[Path]:
        return [*self._fs.glob(self.path.parent, "damaged-*.db")]

    def salvage(self, key: Key) -> Iterator[_Row]:
        """What may be a key's row in the files that were set aside, which are mostly readable.

        After the last, it raises `OSError` if the disk's errors may have hidden another.
        """
        doubt = None
        for path in self._remains():
            rows: list[_Row] = []
            with contextlib.suppress(*_ERRORS), self._opened(path) as connection:
                rows += _by_index(connection, key)
            yield from rows
            rows, scan = [], self._scan(path)  # The damage may lie in the index.
            doubt = doubt or scan.error
            for number in scan.rows.get((key.step, key.generation, key.partition), ()):
                try:
                    with self._opened(path) as connection:
                        rows += connection.execute(f"{_SELECT_ROW} WHERE rowid = ?", (number,))
                except _ERRORS as error:
                    doubt = doubt or self._fault_of_disk(path, error)
            yield from rows
        if doubt:
            raise doubt

    @contextlib.contextmanager
    def _opened(self, path: Path) -> Iterator[sqlite3.Connection]:
        with self.lock, contextlib.closing(self._fs.connect_to_read(path)) as connection:
            connection.execute("PRAGMA writable_schema = ON")  # Reads a truncated file too.
            yield connection

    def _scan(self, path: Path) -> _Scan:
        began = threads.now()
        if path not in self._scans or began >= self._scans[path].until:
            rows: _RowNumbers = {}
            try:
                with self._opened(path) as connection:
                    _scan_into(rows, connection)
                fault = None
            except _ERRORS as error:
                fault = self._fault_of_disk(path, error)
            until = began + _SCAN_AGAIN_FACTOR * (threads.now() - began) if fault else math.inf
            self._scans[path] = _Scan(rows, fault, until)
        return self._scans[path]

    def _fault_of_disk(self, path: Path, error: Exception) -> OSError | None:
        """SQLite reports a read's `EIO` as damage, so only a plain read tells the two apart."""
        if _code(error) in _PASSING:
            return OSError(errno.EIO, f"{path}: {error}")
        try:
            with self._fs.open(path) as file:
                while file.read(CHUNK_BYTES):
                    pass
        except OSError as fault:
            return fault
        return None

    def shrink(self) -> None:
        """Returns a mostly empty file's space. Commits wait while the rest is copied."""
        if not self.exists():
            return
        with self.transaction(writes=True) as connection:
            names = ("page_size", "page_count", "freelist_count")
            size, pages, free = (connection.execute(f"PRAGMA {n}").fetchone()[0] for n in names)
            used_bytes, free_bytes = size * (pages - free), size * free
            if free_bytes > max(used_bytes, _SHRINK_FROM_BYTES) and used_bytes < _COPIED_BYTES_MAX:
                connection.executescript("VACUUM; PRAGMA wal_checkpoint(TRUNCATE);")

    def uncache(self) -> None:
        with self.lock:
            self.close()  # Closing any other descriptor of the file would drop SQLite's lock.
            self._scans.clear()
            uncache(self._fs, self.path)

    def close(self) -> None:
        with self.lock:
            if self._connection is not None:
                self._connection.close()
                self._connection, self._only_reads = None, False

    def _open(self, writes: bool) -> sqlite3.Connection:
        """A disk that takes no new file, or no write at all, can still be read."""
        try:
            return self._connect()
        except (OSError, *_ERRORS) as error:
            if writes or not (isinstance(error, OSError) or _code(error) in _UNWRITABLE):
                raise
        self._connection, self._only_reads = self._fs.connect_to_read(self.path), True
        if not (found := _format(self._connection)):  # Nothing was ever committed to it.
            self._connection.close()
            self._connection = sqlite3.connect(":memory:", check_same_thread=False)
            self._connection.executescript("".join(_UPGRADES))
        elif found != ARCHIVE_FORMAT:
            self.close()
            raise OSError(errno.EROFS, f"{self.path} cannot be brought to the latest format")
        return self._connection

    def _connect(self) -> sqlite3.Connection:
        self._make_folder(self.path.parent)
        self._connection = connection = self._fs.connect(self.path)
        try:
            connection.executescript(_SETTINGS)
            found = _format(connection)
            if not 0 <= found <= ARCHIVE_FORMAT:  # A later release shows in the run's record.
                raise sqlite3.DatabaseError(f"it claims to have format {found}")
            if script := "".join(_UPGRADES[found:]):
                done = f"PRAGMA user_version = {ARCHIVE_FORMAT};"
                connection.executescript(f"BEGIN; {script} {done} COMMIT;")
            if not found and self._opened_before:
                self._on_loss()
            self._fs.sync(self.path.parent)
            self._opened_before = True
        except BaseException:
            self.close()
            raise
        return connection

    def _set_aside(self, error: Exception) -> None:
        names = (self.path.with_name(f"damaged-{number}.db") for number in itertools.count())
        aside = next(path for path in names if not self._fs.exists(path))
        log.warning("%s is damaged (%s), and is now %s", self.path, error, aside.name)
        for suffix in ("-wal", ""):
            with contextlib.suppress(FileNotFoundError):
                self._fs.rename(Path(f"{self.path}{suffix}"), Path(f"{aside}{suffix}"))
        self._on_loss()


def _code(error: Exception) -> int:
    return int(getattr(error, "sqlite_errorcode", 0)) & 0xFF


def _format(connection: sqlite3.Connection) -> int:
    version: int = connection.execute("PRAGMA user_version").fetchone()[0]
    return version


def _by_index(connection: sqlite3.Connection, key: Key) -> Iterator[_Row]:
    where = WHERE_KEY if _format(connection) > 1 else WHERE_KEY.rpartition(" AND ")[0]
    yield from connection.execute(f"{_SELECT_ROW} {where}", row_id(key)).fetchall()


def _scan_into(found: _RowNumbers, connection: sqlite3.Connection) -> None:
    """Row by row, so as to get past a bad page. At its end it raises the first error."""
    partition = "partition" if _format(connection) > 1 else "0"
    query = f"SELECT rowid, step, generation, {partition} FROM results NOT INDEXED WHERE rowid >= ?"
    number, errors, first = 1, 0, None
    while errors < _BAD_ROWS_MAX:
        try:
            if not (row := connection.execute(f"{query} LIMIT 1", (number,)).fetchone()):
                break
        except _ERRORS as error:
            number, errors, first = number + 1, errors + 1, first or error
        else:
            found.setdefault(row[1:], []).append(row[0])
            number, errors = max(row[0], number) + 1, 0
    if first:
        raise first
