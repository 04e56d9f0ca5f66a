"""The ledger of a cluster on one machine."""

import asyncio
import logging
import sqlite3
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

from lockstep.errors import LockstepError
from lockstep.ledger.interface import Unavailable

T = TypeVar("T")

LEDGER_FORMAT = 2
_FORMAT_MAX = 127  # The header has no checksum, and no release has a higher one.
_STARTS_WITH = "key >= ?1 AND substr(key, 1, length(?1)) = ?1"
_LOCK_WAIT_S = 1.0

log = logging.getLogger(__name__)


class SqliteLedger:
    """Processes may share the file, but one that is paused in a swap then blocks the others.

    Controllers that must outlast each other's pauses go through `lockstep.ledger.service`.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._thread = ThreadPoolExecutor(1, "ledger")
        self._connection: sqlite3.Connection | None = None

    async def read(self, prefix: str) -> dict[str, bytes]:
        query = f"SELECT key, value FROM ledger WHERE {_STARTS_WITH}"
        return await self._call(lambda database: dict(database.execute(query, (prefix,))))

    async def swap(
        self, expect: Mapping[str, bytes | None], put: Mapping[str, bytes | None]
    ) -> bool:
        expect, put = dict(expect), dict(put)
        return await self._call(lambda database: _swap(database, expect, put))

    async def maintain(self) -> str:
        """SQLite reuses freed pages, and folds its log back by itself."""
        return ""

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._thread, self._disconnect)
        self._thread.shutdown()

    async def _call(self, work: Callable[[sqlite3.Connection], T]) -> T:
        def attempt() -> T:
            try:
                self._connection = self._connection or _connect(self._path)
                return work(self._connection)
            except sqlite3.DatabaseError as error:
                self._disconnect()
                raise Unavailable(f"{self._path}: {error}") from None

        return await asyncio.get_running_loop().run_in_executor(self._thread, attempt)

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None


def set_aside_if_damaged(path: Path) -> None:
    """For the file's only user. A leader that finds an empty ledger rebuilds it from the nodes."""
    try:
        database = _connect(path)
        try:
            if database.execute("PRAGMA integrity_check").fetchone() == ("ok",):
                return
        finally:
            database.close()
    except sqlite3.OperationalError:
        return  # Locked, or a full disk: no sign of damage.
    except sqlite3.DatabaseError:
        pass
    log.error("%s is damaged, so the ledger starts empty", path)
    for suffix in ("-wal", "-shm"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)
    path.replace(f"{path}.damaged")


def try_to_put(path: Path, key: str) -> None:
    """Before any process uses the file. The one that serves it says what is wrong with it."""
    with suppress(sqlite3.Error, LockstepError), closing(_connect(path)) as database:
        _swap(database, {}, {key: b"1"})


def _connect(path: Path) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=_LOCK_WAIT_S, isolation_level=None)
    database.text_factory = lambda key: key.decode(errors="replace")  # A key may rot too.
    try:
        (found,) = database.execute("PRAGMA user_version").fetchone()
        if found > _FORMAT_MAX:
            raise sqlite3.DatabaseError(f"its format, {found}, is damaged")
        if found > LEDGER_FORMAT:
            raise LockstepError(
                f"{path} has format {found}, which needs a newer Lockstep. If none has used it, "
                "it is damaged: remove it, and it is rebuilt from the nodes"
            )
        database.execute("PRAGMA journal_mode = WAL")
        database.execute("PRAGMA synchronous = FULL")
        if found < LEDGER_FORMAT:
            database.executescript(
                "BEGIN IMMEDIATE;"
                "CREATE TABLE IF NOT EXISTS ledger (key TEXT PRIMARY KEY, value BLOB NOT NULL);"
                f"PRAGMA user_version = {LEDGER_FORMAT}; COMMIT"
            )
    except BaseException:
        database.close()
        raise
    return database


def _swap(
    database: sqlite3.Connection,
    expect: Mapping[str, bytes | None],
    put: Mapping[str, bytes | None],
) -> bool:
    with database:
        database.execute("BEGIN IMMEDIATE")
        for key, value in expect.items():
            row = database.execute("SELECT value FROM ledger WHERE key = ?", (key,)).fetchone()
            if (row[0] if row else None) != value:
                return False
        for key, value in put.items():
            if value is None:
                which = _STARTS_WITH if key.endswith("/") else "key = ?1"
                database.execute(f"DELETE FROM ledger WHERE {which}", (key,))
            else:
                database.execute("REPLACE INTO ledger VALUES (?, ?)", (key, value))
    return True
