"""Who may use how much of the disk."""

import contextlib
import errno
import math
from collections.abc import Callable, Iterator
from pathlib import Path

from lockstep.file_system import REPLACE, FileSystem
from lockstep.protocol.vault import floor_bytes
from lockstep.vault.rules import Urgency
from lockstep.vault.util import threads
from lockstep.vault.util.batch_pool import RETRY_S
from lockstep.vault.util.files import is_full
from lockstep.vault.util.meter import Meter

_BALLAST_BYTES = 2 << 20
_FULL_FOR_S = 1.0
"""Writes that wait try again more often than this."""


class Space:
    """Headroom guards against our own later steps. A ballast file guards against strangers."""

    def __init__(self, fs: FileSystem, folder: Path) -> None:
        self.writing = Meter()
        self.bad_copies = 0  # That have been found on the disk.
        self.claims: dict[str, int] = {}  # By active run: what one step of it needs here.
        self._fs = fs
        self._folder = folder
        self._ballast = folder / "ballast"
        self._lock = threads.lock()
        self._promised = 0
        self._refused_at = -math.inf
        self._starved_at: dict[str, float] = {}
        self.volume = fs.volume(folder)
        self._floor = floor_bytes(fs.usage(folder)[0])

    @property
    def full(self) -> bool:
        return threads.now() - self._refused_at < _FULL_FOR_S

    def free_bytes(self) -> int:
        return self._fs.usage(self._folder)[1]

    def starved(self) -> set[str]:
        """The runs that cannot move on for lack of space."""
        with self._lock:
            since = threads.now() - _FULL_FOR_S
            self._starved_at = {run: at for run, at in self._starved_at.items() if at > since}
            return set(self._starved_at)

    def demand(self, nbytes: int, urgency: Urgency) -> None:
        """Raises as a full disk would, unless `nbytes` are to spare."""
        headroom = (0, self._floor, self._floor + sum(self.claims.copy().values()))[urgency]
        if self.free_bytes() - self._promised - nbytes < headroom:
            raise OSError(errno.ENOSPC, "the disk is full")

    def due_to_others(self, run: str, urgency: Urgency) -> int:
        """What the other runs need for their next steps, beyond the headroom of `urgency`."""
        if urgency is Urgency.LATER:  # That headroom has their pieces, but not their archives.
            return self._floor * bool(self.claims)
        claims = sum(nbytes for each, nbytes in self.claims.copy().items() if each != run)
        return claims + self._floor * (urgency is Urgency.ESSENTIAL)

    @contextlib.contextmanager
    def taking(self, nbytes: int, urgency: Urgency) -> Iterator[None]:
        """Allocate inside this, so that nobody else counts on the same bytes."""
        with self._lock:
            self.demand(nbytes, urgency)
            self._promised += nbytes
        try:
            yield
        finally:
            with self._lock:
                self._promised -= nbytes

    def refuse(self, run: str, urgency: Urgency) -> None:
        """Notes that a write has to wait."""
        with self._lock:
            self._refused_at = threads.now()
            if urgency is not Urgency.LATER:
                self._starved_at[run] = self._refused_at
        if urgency is Urgency.ESSENTIAL:
            self._fs.remove(self._ballast)

    def insist(self, run: str, write: Callable[[], None]) -> None:
        """Repeats an essential write until there is room for it."""
        while True:
            try:
                with self.writing:
                    return write()
            except OSError as error:
                if not is_full(error):
                    raise
            self.refuse(run, Urgency.ESSENTIAL)
            threads.sleep(RETRY_S)

    def keeps_waiting(self, run: str) -> bool:
        """For a task, whose writes are not ours. Waits a little if there is no room for it."""
        if is_short := self.free_bytes() < self._floor:
            self.refuse(run, Urgency.OLDEST)
            threads.sleep(_FULL_FOR_S / 2)
        return is_short

    def lay_ballast(self) -> None:
        with contextlib.suppress(OSError):
            if self.full or self._fs.exists(self._ballast):
                return
            with (
                self.taking(_BALLAST_BYTES, Urgency.OLDEST),
                self._fs.open(self._ballast, REPLACE) as file,
            ):
                file.allocate(0, _BALLAST_BYTES)
