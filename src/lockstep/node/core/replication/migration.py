"""Passes a partition to its next owner, from memory, as soon as its step here is computed.

What is in memory saves nothing, so a recovery need not know of it. The next owner only has to
keep copies in step order, and is told when the piece that it began from is on both holders.
"""

from collections import Counter
from collections.abc import Callable

from lockstep.node.core.replication.copies import Blobs, Copies
from lockstep.protocol.graph import Side
from lockstep.protocol.peer import Handover, PeerMessage, PieceStored
from lockstep.protocol.record import Key, Kind, RunRecord


class Handovers:
    def __init__(self, copies: Copies, send: Callable[[str, PeerMessage, int], None]) -> None:
        """`send` also takes the last step that needs the message."""
        self.bytes_moved = 0
        self._copies = copies
        self._send = send
        self._untold: dict[Key, str] = {}
        self._in_flight: Counter[int] = Counter()  # By step: those sent, less those received.

    @property
    def in_flight(self) -> int:
        return self._in_flight.total()

    def update(self, record: RunRecord) -> None:
        for step in [step for step in self._in_flight if step <= record.published]:
            del self._in_flight[step]

    def give(self, side: Side, step: int, partition: int, blobs: Blobs) -> None:
        """Sends what a step begins from: the piece before it, or the carried state."""
        record = self._copies.record
        node = record.plan.placement(step).owner(partition)
        where = (side, step, partition, list(blobs))
        self._send(node, Handover(record.id, record.generation, list(blobs.values()), *where), step)
        self._in_flight[step] += 1
        if side is Side.SIMULATION:
            self._untold[key := record.key(Kind.PIECE, step - 1, partition)] = node
            if not self._copies.is_saving(key):
                self.on_stored(key)

    def take(self, handover: Handover) -> Blobs:
        self._in_flight[handover.step] -= 1
        self.bytes_moved += sum(blob.nbytes for blob in handover.blobs)
        if handover.side is Side.SIMULATION:
            key = self._copies.record.key(Kind.PIECE, handover.step - 1, handover.partition)
            self._copies.saving_elsewhere(key)
        return dict(zip(handover.names, handover.blobs, strict=True))

    def on_stored(self, key: Key) -> None:
        if node := self._untold.pop(key, None):
            self._send(node, PieceStored(key.run, key.generation, [], key), key.step + 1)
