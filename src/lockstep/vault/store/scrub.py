"""Reads back what lies at rest, so that a copy that rots is mended while the other is still good.

It only reads. A store that meets a bad copy drops it, as on any read, and `repair` replaces it.
"""

import contextlib
import logging
from collections.abc import Callable, Iterator

from lockstep.protocol.bulk import CHUNK_BYTES, Damaged
from lockstep.protocol.record import Phase
from lockstep.vault import rules
from lockstep.vault.store.interface import Unreadable
from lockstep.vault.store.run import StoredRun
from lockstep.vault.store.space import Space
from lockstep.vault.util import threads

FIRST_AFTER_S = 600.0
EVERY_S = 86_400.0
BYTES_PER_S = 16 << 20
_READ_BYTES_MIN = 1 << 16  # A small read costs a disk about as much as this.
_STRETCH_STEPS = 64

log = logging.getLogger(__name__)


class Scrubber:
    def __init__(self, runs: Callable[[], list[StoredRun]], space: Space) -> None:
        self._runs, self._space = runs, space
        self._known_bad = 0
        self._due_at: float | None = _soon(FIRST_AFTER_S)  # None during a pass.

    def tick(self) -> None:
        """One bad copy is the best sign of more, so it brings the next pass forward."""
        is_suspect = self._space.bad_copies > self._known_bad
        if self._due_at is not None and (is_suspect or threads.now() >= self._due_at):
            self._due_at = None
            threads.spawn(self._pass)

    def _pass(self) -> None:
        """In random order, so that a node that often restarts neglects nothing."""
        runs, unpaid, is_whole = self._runs(), 0, True
        for run in threads.random().sample(runs, len(runs)):
            errors = list[Exception]()
            for nbytes in _read_back(run, errors):
                unpaid += max(nbytes, _READ_BYTES_MIN)
                if unpaid >= CHUNK_BYTES:
                    threads.sleep(unpaid / BYTES_PER_S)
                    unpaid = 0
            if errors:
                log.warning("could not check all of run %s: %s", run.id, errors[0])
                is_whole = False
        self._known_bad = self._space.bad_copies
        self._due_at = _soon(EVERY_S if is_whole else FIRST_AFTER_S)


def _soon(within_s: float) -> float:
    return threads.now() + within_s * threads.random().uniform(0.5, 1)


@contextlib.contextmanager
def _noting(errors: list[Exception]) -> Iterator[None]:
    """What cannot be read now is left for the next pass, and keeps nothing else from this one."""
    try:
        yield
    except (Unreadable, OSError) as error:
        errors[:] = errors or [error]
    except Damaged:
        pass


def _read_back(run: StoredRun, errors: list[Exception]) -> Iterator[int]:
    """Yields the size of each read, and notes the disk's first error."""
    kept = run.kept
    if kept is None or rules.is_deleted(kept) or kept.phase is Phase.UPLOADING:
        return
    with contextlib.suppress(OSError):
        run.drop_old_bundles()
    for shelf in (run.pieces, run.carried) if run.lies_still(kept) else ():
        with _noting(errors):
            yield from shelf.read_back(kept)
    if run.is_keeper:
        with contextlib.suppress(Damaged, OSError):
            yield from run.bundles.read_back(kept.spec.bundle)
    for kind, archive in run.archives.items():
        with _noting(errors):
            archive.uncache()
        stretches = range(kept.first_result, kept.published + 1, _STRETCH_STEPS)
        for first in threads.random().sample(stretches, len(stretches)):
            with _noting(errors):
                for key in archive.listed(run.id, kind, first, first + _STRETCH_STEPS - 1):
                    with _noting(errors):
                        yield from archive.read_back(key)
    if run.is_keeper and run.kept:
        with _noting(errors):
            run.archive.doubt(run.kept)
    run.doubt()  # A row that has vanished is not listed, and so was not read.
