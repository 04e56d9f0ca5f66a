"""Compares what a node holds of one run and kind with what its record asks. It does no I/O."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from lockstep.protocol import homes
from lockstep.protocol.record import Key, Kind, RunRecord

_STRETCH_STEPS = {Kind.RESULT: 256, Kind.KEPT: 16, Kind.WRITTEN: 16}


class Stretch(NamedTuple):
    """What is amiss in some consecutive steps."""

    lacking: list[Key]
    surplus: list[Key]
    obsolete: list[Key]


class _Reviewed(NamedTuple):
    basis: object = None  # What the steps below were judged by.
    filled: int = -1  # Nothing is lacking up to this step.
    clean: int = -1  # Nothing at all is amiss up to this one.
    caught_up: bool = False  # Since the first step was judged, it has once lacked nothing.
    has_surplus: bool = True  # Until a whole review has left none. Keepers have what comes later.


class Share:
    """One thread at a time may `review`. Any may call the rest."""

    def __init__(self, node: str, kind: Kind, listed: Callable[[int, int], list[Key]]) -> None:
        """`listed` gives the copies that are here, from a first step to a last."""
        self.kind = kind
        self._node = node
        self._listed = listed
        self._doubts = 0
        self._vouched: tuple[object, set[Key]] = None, set()
        self._spare: int | None = None  # From this step on, copies were not yet known to stay.
        self._reviewed = _Reviewed()

    def doubt(self) -> None:
        """A copy may have gone, so the next review starts from the first step."""
        self._doubts += 1

    def is_due(self, kept: RunRecord) -> bool:
        return self._valid(kept).clean < homes.due_through(kept, self.kind)

    def is_catching_up(self, kept: RunRecord) -> bool:
        """Whether it may lack copies that it once had, and not just the latest ones."""
        return homes.due_through(kept, self.kind) >= 0 and not self._valid(kept).caught_up

    def is_handing_over(self, kept: RunRecord) -> bool:
        """Whether it may have a copy that belongs to other homes, and that one has yet to read."""
        return homes.due_through(kept, self.kind) >= 0 and self._valid(kept).has_surplus

    def overlook(self, kept: RunRecord, keys: list[Key]) -> None:
        """Both homes have read these, and this disk does not let them be deleted yet."""
        self._vouched = _basis(kept, self._doubts, -1), self._overlooked(kept).union(keys)

    def are_vouched(self, kept: RunRecord, keys: list[Key]) -> bool:
        """Whether these only wait for this disk to delete them."""
        return self._overlooked(kept).issuperset(keys)

    def filled(self, kept: RunRecord) -> int:
        """The last published step up to which no copy is lacking."""
        filled = self._valid(kept).filled
        return kept.published if filled >= homes.due_through(kept, self.kind) else filled

    def review(self, kept: RunRecord) -> Iterator[Stretch]:
        """The caller mends what it can of each. One that stays amiss holds up no later one."""
        doubts, (_, filled, clean, caught_up, had_surplus) = self._doubts, self._valid(kept)
        if self._spare is not None:
            clean = min(clean, self._spare - 1)
        self._spare = (
            kept.spare[0] if self.kind is Kind.KEPT and kept.spec.keep_on_request else None
        )
        first, end = max(clean + 1, kept.first_result), homes.due_through(kept, self.kind)
        filled, clean = max(filled, first - 1), first - 1
        has_surplus = False
        while True:
            caught_up |= filled >= end
            found = filled, clean, caught_up, had_surplus and (has_surplus or first <= end)
            self._reviewed = _Reviewed(_basis(kept, doubts, filled), *found)
            if first > end:
                return
            last = min(first + _STRETCH_STEPS[self.kind] - 1, end)
            if any(stretch := self._look(kept, first, last)):
                yield stretch
                stretch = self._look(kept, first, last)
            has_surplus |= not self.are_vouched(kept, stretch.surplus)
            if filled >= first - 1:
                filled = stretch.lacking[0].step - 1 if stretch.lacking else max(filled, last)
            if clean == first - 1 and not any(stretch):
                clean = last
            first = last + 1

    def _valid(self, kept: RunRecord) -> _Reviewed:
        reviewed = self._reviewed
        same = reviewed.basis == _basis(kept, self._doubts, reviewed.filled)
        return reviewed if same else _Reviewed()

    def _overlooked(self, kept: RunRecord) -> set[Key]:
        basis, keys = self._vouched
        return keys if basis == _basis(kept, self._doubts, -1) else set()

    def _look(self, kept: RunRecord, first: int, last: int) -> Stretch:
        held = dict.fromkeys(self._listed(first, last))
        counting = (key for key in held if key == kept.key(key.kind, key.step, key.partition))
        return Stretch(
            [key for key in homes.due(kept, self._node, self.kind, first, last) if key not in held],
            [key for key in counting if homes.is_surplus(kept, self._node, key)],
            [key for key in held if kept.is_obsolete(key)],
        )


def _basis(kept: RunRecord, doubts: int, through: int) -> object:
    """All that decides which copies belong here, up to a step. A recovery adds a later era."""
    changes = (kept.eras, kept.keeping)
    past = [[each for each in history if each[0] <= through] for history in changes]
    return doubts, kept.plan.homes.serial, kept.plan.homes.pairs, past
