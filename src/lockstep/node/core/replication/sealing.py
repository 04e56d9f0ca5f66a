"""Leaves a result's receipt, its *seal*, on all disks of its step before it is published.

A seal exists only once the result and all carried state after it have their copies. So any one
disk shows a recovery that a missing copy was lost, and not merely cut short by a power cut. And
any one node that has stayed up, and lacks the seal, shows that no reader has seen the result.

Three words pass through the tree: `Carried` up, `Seal` down, and `Sealed` up. Only then does the
leader get the receipt. See journal/sealing-results.md.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from lockstep.node.core.effects import AskVault, Effect
from lockstep.node.core.replication.tree import Words, place_of
from lockstep.protocol.peer import Carried, Seal, Sealed
from lockstep.protocol.record import RunRecord
from lockstep.protocol.result import Kept, Receipt
from lockstep.protocol.vault import KeepSeal


@dataclass(slots=True)
class _Step:
    is_carried: bool = False  # This node's carried state is on both holders.
    receipt: Receipt | None = None  # At the root, once the result has its copies.
    is_kept: bool = False  # The seal is on this disk.


class Sealing:
    """For one generation. `announce` is called when there is a further one of `receipts`."""

    def __init__(
        self,
        here: str,
        record: RunRecord,
        words: Words,
        out: list[Effect],
        announce: Callable[[], None],
    ) -> None:
        self.receipts: list[Receipt] = []  # For the leader.
        self.requests = 0  # With the vault now.
        self._here = here
        self._record = record
        self._words = words
        self._out = out
        self._announce = announce
        self._steps = defaultdict[int, _Step](_Step)

    def update(self, record: RunRecord) -> None:
        self._record = record
        self.receipts = [each for each in self.receipts if each.step > record.published]
        for step in [step for step in self._steps if step <= record.published]:
            del self._steps[step]

    def carried(self, step: int) -> None:
        self._steps[step].is_carried = True
        self._pass_on_carried(step)

    def stored(self, receipt: Receipt) -> None:
        self._steps[receipt.step].receipt = receipt
        self._pass_on_carried(receipt.step)

    def kept(self, step: int) -> None:
        self.requests -= 1
        self._steps[step].is_kept = True
        self._pass_on_sealed(step)

    def on_peer(self, node: str, word: Carried | Seal | Sealed) -> None:
        if not self._words.hear(node, word.step, word):
            return
        if isinstance(word, Carried):
            self._pass_on_carried(word.step)
        elif isinstance(word, Seal):
            self._seal(word.receipt)
        else:
            self._pass_on_sealed(word.step)

    def _pass_on_carried(self, step: int) -> None:
        record, state = self._record, self._steps[step]
        if not state.is_carried:
            return
        place = place_of(self._here, record.plan, step)
        if not self._words.have_come(step, Carried, place.owners):
            return
        if place.parent:
            self._words.tell(place.parent, step, Carried(record.id, record.generation, [], step))
        elif state.receipt:
            self._seal(state.receipt)

    def _seal(self, receipt: Receipt) -> None:
        record, step = self._record, receipt.step
        for child in place_of(self._here, record.plan, step).children:
            self._words.tell(child, step, Seal(record.id, record.generation, [], step, receipt))
        self.requests += 1
        self._out.append(AskVault(KeepSeal(record.id, Kept(record.generation, receipt))))

    def _pass_on_sealed(self, step: int) -> None:
        record, state = self._record, self._steps[step]
        place = place_of(self._here, record.plan, step)
        if not (state.is_kept and self._words.have_come(step, Sealed, place.children)):
            return
        if place.parent:
            self._words.tell(place.parent, step, Sealed(record.id, record.generation, [], step))
        elif state.receipt:
            self.receipts.append(state.receipt)
            self._announce()
