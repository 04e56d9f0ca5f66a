"""An archive's SQLite file: opened on use, and set aside if it is damaged.

See docs/internals/formats.md.
"""

import contextlib
import errno
import functools
import itertools
import logging
import sqlite3
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from lockstep.file_system import FileSystem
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
_SHRINK_FROM_BYTES = 32 << 20  # More than a keeper frees with each stripe.
_COPIED_BYTES_MAX = 256 << 20
_ERRORS = (sqlite3.Error, UnicodeDecodeError)  # A message may quote a rotten byte.
_PASSING = (
    *(sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_PERM),
    *(sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_PROTOCOL),
)
"""These say nothing about the file's contents. Damage can show as any other error."""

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
        self._opened_before = False
        self._scanned: dict[Path, _RowNumbers] = {}
        self._used_at = 0.0

    def exists(self) -> bool:
        return self._fs.exists(self.path)

    def is_idle(self, for_s: float) -> bool:
        """Whether it is open, and yet has not been used for so long."""
        return self._connection is not None and threads.now() - self._used_at >= for_s

    @contextlib.contextmanager
    def transaction(self) -> Iterator[sqlite3.Connection]:
        """Turns SQLite's errors into `OSError`."""
        with self.lock:
            self._used_at = threads.now()
            try:
                with self._connection or self._connect() as connection:
                    yield connection
            except _ERRORS as error:
                code = getattr(error, "sqlite_errorcode", 0) & 0xFF
                if code == sqlite3.SQLITE_FULL:
                    raise OSError(errno.ENOSPC, str(error)) from None
                self.close()
                if code not in _PASSING:
                    self._set_aside(error)
                    raise OSError(errno.EAGAIN, f"{self.path}: {error}") from None
                raise OSError(errno.EIO, f"{self.path}: {error}") from None

    def has_remains(self) -> bool:
        return bool(self._remains())

    def _remains(self) -> list[Path]:
        return [*self._fs.glob(self.path.parent, "damaged-*.db")]

    def salvage(self, key: Key) -> Iterator[_Row]:
        """What may be a key's row in the files that were set aside, which are mostly readable."""
        for path in self._remains():
            for search in (_by_index, functools.partial(self._by_scan, path)):
                rows: list[_Row] = []
                with (
                    self.lock,
                    contextlib.suppress(*_ERRORS),
                    contextlib.closing(self._fs.connect(path)) as connection,
                ):
                    connection.execute("PRAGMA writable_schema = ON")  # Reads a truncated file too.
                    rows += search(connection, key)
                yield from rows

    def _by_scan(self, path: Path, connection: sqlite3.Connection, key: Key) -> Iterator[_Row]:
        """The damage may lie in the index."""
        if not self._scanned.get(path):
            self._scanned[path] = _scan(connection)
        for number in self._scanned[path].get((key.step, key.generation, key.partition), ()):
            yield from connection.execute(f"{_SELECT_ROW} WHERE rowid = ?", (number,)).fetchall()

    def shrink(self) -> None:
        """Returns a mostly empty file's space. Commits wait while the rest is copied."""
        if not self.exists():
            return
        with self.transaction() as connection:
            names = ("page_size", "page_count", "freelist_count")
            size, pages, free = (connection.execute(f"PRAGMA {n}").fetchone()[0] for n in names)
            used_bytes, free_bytes = size * (pages - free), size * free
            if free_bytes > max(used_bytes, _SHRINK_FROM_BYTES) and used_bytes < _COPIED_BYTES_MAX:
                connection.executescript("VACUUM; PRAGMA wal_checkpoint(TRUNCATE);")

    def uncache(self) -> None:
        with self.lock:
            self.close()  # Closing any other descriptor of the file would drop SQLite's lock.
            uncache(self._fs, self.path)

    def close(self) -> None:
        with self.lock:
            if self._connection is not None:
                self._connection.close()
                self._connection = None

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


def _format(connection: sqlite3.Connection) -> int:
    version: int = connection.execute("PRAGMA user_version").fetchone()[0]
    return version


def _by_index(connection: sqlite3.Connection, key: Key) -> Iterator[_Row]:
    where = WHERE_KEY if _format(connection) > 1 else WHERE_KEY.rpartition(" AND ")[0]
    yield from connection.execute(f"{_SELECT_ROW} {where}", row_id(key)).fetchall()


def _scan(connection: sqlite3.Connection) -> _RowNumbers:
    """Row by row, so as to get past a bad page."""
    partition = "partition" if _format(connection) > 1 else "0"
    query = f"SELECT rowid, step, generation, {partition} FROM results NOT INDEXED WHERE rowid >= ?"
    found: _RowNumbers = {}
    number, errors = 1, 0
    while errors < _BAD_ROWS_MAX:
        try:
            if not (row := connection.execute(f"{query} LIMIT 1", (number,)).fetchone()):
                break
        except _ERRORS:
            number, errors = number + 1, errors + 1
        else:
            found.setdefault(row[1:], []).append(row[0])
            number, errors = max(row[0], number) + 1, 0
    return found
