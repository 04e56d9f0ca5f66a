"""A node's data folder: its lock, its term, the cluster's settings and its runs."""

import contextlib
import errno
from collections.abc import Callable
from pathlib import Path

from lockstep.errors import LockstepError
from lockstep.file_system import REPLACE, FileSystem
from lockstep.protocol.bulk import RUN_ID
from lockstep.protocol.deletions import Deletions
from lockstep.protocol.drains import Drains
from lockstep.protocol.orders import OrderRegister
from lockstep.protocol.record import Term
from lockstep.vault import rules
from lockstep.vault.store.run import StoredRun
from lockstep.vault.store.space import Space
from lockstep.vault.util import threads
from lockstep.vault.util.files import Register, is_full, make_folder

_LOCK_WAIT_S = 5.0


class DataFolder:
    def __init__(
        self, fs: FileSystem, root: Path, node: str, mend: Callable[[StoredRun], None]
    ) -> None:
        self.node = node
        self._fs = fs
        self._root = root = root.absolute()
        self._mend = mend
        self._check_path = root / "check"
        _make_root(fs, root)
        _lock(fs, root)
        for folder in (root / "records", root / "runs"):
            make_folder(fs, folder)
            fs.sync(folder)
        self.space = Space(fs, root)
        self.term: Register[Term] = Register(fs, root / "term", Term)
        self.revoked: Register[frozenset[str]] = Register(fs, root / "revoked", frozenset[str])
        self.orders: Register[OrderRegister] = Register(fs, root / "orders", OrderRegister)
        self.drains: Register[Drains] = Register(fs, root / "drains", Drains)  # Before 0.8.0.
        self._deleted: Register[Deletions] = Register(fs, root / "deletions", Deletions)
        self.deletions = self._deleted.load() or Deletions()  # On disk.
        self.forgotten = 0  # Runs, since the service last freed their memory.
        self._runs: dict[str, StoredRun] = {}
        self._added = threads.condition()
        for path in (*fs.glob(root / "records", "*"), *fs.glob(root / "runs", "*")):
            if RUN_ID.fullmatch(path.stem):
                self.run(path.stem)

    def check(self) -> None:
        """Raises unless a write reaches the disk, or only lacks room."""
        try:
            with self._fs.open(self._check_path, REPLACE, 0o600) as file:
                self._fs.remove(self._check_path)
                file.write_at(b"check", 0)
                file.sync()
                file.uncache()
                file.read_at(1, 0)
        except OSError as error:
            if not is_full(error):
                raise

    def keep_deletions(self, deletions: Deletions) -> None:
        if (deletions := self.deletions | deletions) != self.deletions:
            self._deleted.save(deletions, twice=True)
            self.deletions = deletions

    def forget_deleted(self) -> bool:
        """Removes what is left of the runs among `deletions`. False if some of it must wait."""
        done = True
        for run in self.runs():
            if (latest := run.latest) is None or latest.serial not in self.deletions:
                continue
            if not rules.is_deleted(run.kept):
                run.keep(latest.tombstone(), lambda reply: None)
            with contextlib.suppress(OSError):
                if run.erase():
                    with self._added:
                        del self._runs[run.id]
                        self.forgotten += 1
                    continue
            done = False
        return done

    def runs(self) -> list[StoredRun]:
        with self._added:
            return list(self._runs.values())

    def run(self, name: str) -> StoredRun:
        """For nodes, whose copies may come before the run's record does."""
        if run := self._runs.get(name):
            return run
        if not RUN_ID.fullmatch(name):
            raise LockstepError(f"{name[:80]!r} is not a run id")
        with self._added:
            if name not in self._runs:
                run = StoredRun(self._fs, name, self._root, self.node, self.space, self._mend)
                self._runs[name] = run
                self._added.notify_all()
            return self._runs[name]

    def has_heard_of(self, name: str) -> bool:
        """If so, it may have copies of the run, even without its record."""
        return name in self._runs

    def find(self, name: str, timeout_s: float) -> StoredRun | None:
        """For clients: a run whose record is on disk, or gets there in time."""
        deadline = threads.now() + timeout_s
        with self._added:
            run = self._added.wait_for(lambda: self._runs.get(name), timeout_s)
        if run is None:
            return None
        with run.changed:
            run.changed.wait_for(lambda: run.kept, deadline - threads.now())
        return run if run.kept else None


def _make_root(fs: FileSystem, root: Path) -> None:
    """A predecessor may have made any of these folders, and died before syncing its name."""
    for folder in (*reversed(root.parents), root):
        if not fs.exists(folder):
            make_folder(fs, folder)
            continue
        try:
            fs.sync(folder.parent)
        except OSError as error:  # The system's own folders may be unreadable or read-only.
            if error.errno == errno.EIO:
                raise


def _lock(fs: FileSystem, root: Path) -> None:
    """A predecessor that was just killed may take a moment."""
    deadline = threads.now() + _LOCK_WAIT_S
    while not fs.lock(root / "lock"):
        if threads.now() > deadline:
            raise LockstepError(f"another node is using the data folder {root}")
        threads.sleep(0.05)
