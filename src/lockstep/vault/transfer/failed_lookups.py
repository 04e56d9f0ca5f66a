"""Remembers whom a vault has asked in vain for the copies that it lacks. It does no I/O."""

from collections.abc import Callable, Iterable

from lockstep.protocol.control import Search
from lockstep.protocol.record import RunRecord


def homes_serial(record: RunRecord) -> int:
    return record.plan.homes.serial


def plan_serial(record: RunRecord) -> int:
    return record.plan.serial


class Searches:
    """A source may not have heard of a step yet, so a search counts once it has been repeated."""

    def __init__(self, serial_of: Callable[[RunRecord], int] = homes_serial) -> None:
        self.serial_of = serial_of  # It changes with the holders and the sources.
        self.repeated: dict[str, Search] = {}  # By run.
        self._last: dict[str, Search] = {}

    def note(
        self,
        kept: RunRecord,
        failed: Iterable[str],
        unsure: Iterable[str],
        stored: bool,
        in_vain: bool = True,
    ) -> None:
        """After a pass over all that `kept` makes due. `stored`: all that came is on the disk."""
        if not stored:
            self.forget(kept.id)
            return
        search = Search(self.serial_of(kept), kept.published, (*failed,), in_vain, (*unsure,))
        last, self._last[kept.id] = self._last.get(kept.id), search
        if last is not None and last.serial == search.serial:
            failed = tuple(sorted({*last.failed, *search.failed}))
            unsure = tuple(sorted({*last.unsure, *search.unsure}))
            through = min(last.through, search.through)
            self.repeated[kept.id] = Search(last.serial, through, failed, in_vain, unsure)

    def forget(self, run: str) -> None:
        self.repeated.pop(run, None)
        self._last.pop(run, None)
