"""Holds a result back until every node that had a part in it has found its program's files
good, and has got its written copies to their homes.

A recovery may publish a stored result with nothing else to go by. The nodes' word travels up the
tree to the owner of partition 0.
"""

import functools

from lockstep.node.core.replication.copies import Copies
from lockstep.node.core.replication.file_checks import FileChecks
from lockstep.node.core.replication.tree import Words, place_of
from lockstep.protocol.graph import Blob, Side
from lockstep.protocol.peer import Vouch
from lockstep.protocol.record import Kind


class Vouching:
    """For one generation."""

    def __init__(self, here: str, copies: Copies, checks: FileChecks, words: Words) -> None:
        self._here = here
        self._copies = copies
        self._checks = checks
        self._words = words
        self._results: dict[int, Blob] = {}
        self._checked: set[int] = set()  # On this node, which has yet to vouch for them.

    def analysed(self, step: int, result: Blob | None, is_last: bool) -> None:
        """One partition has ended, and may be the last of this node's."""
        if result is not None:
            self._results[step] = result
        if is_last:
            checked = functools.partial(self._on_checked, step)
            self._checks.after_step(Side.ANALYSIS, step, checked)

    def on_written(self, step: int) -> None:
        """One of this node's written copies is on its homes."""
        self._pass_on(step)

    def on_vouch(self, node: str, word: Vouch) -> None:
        if self._words.hear(node, word.step, word):
            self._pass_on(word.step)

    def _on_checked(self, step: int) -> None:
        self._checked.add(step)
        self._pass_on(step)

    def _pass_on(self, step: int) -> None:
        if step not in self._checked or not self._copies.is_written(step):
            return
        record = self._copies.record
        place = place_of(self._here, record.plan, step)
        if not self._words.have_come(step, Vouch, place.owners):
            return
        self._checked.remove(step)
        if place.parent:
            self._words.tell(place.parent, step, Vouch(record.id, record.generation, [], step))
        elif (result := self._results.pop(step, None)) is not None:
            self._copies.store(
                record.key(Kind.RESULT, step, 0), {"result": result}, is_checked=True
            )
