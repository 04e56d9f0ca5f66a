"""A copy that the agent wants stored, here or elsewhere."""

from collections.abc import Iterator
from dataclasses import dataclass

from lockstep.board import Window
from lockstep.protocol.bulk import CHUNK_BYTES, Chunk, Manifest, Unchanged
from lockstep.protocol.graph import Blob
from lockstep.protocol.record import Key
from lockstep.vault.store.run import Respond

_SLICE_BYTES = 8 << 20  # Each costs a turn at the GIL, and no memory.


@dataclass(eq=False, slots=True)
class Job:
    key: Key
    blobs: dict[str, Blob] | None  # None for a copy on this disk.
    respond: Respond
    arena: Window | None = None  # None if the blobs have no bytes.
    manifest: Manifest | None = None
    nbytes: int = 4 * CHUNK_BYTES  # A guess, for a copy on disk.
    offered: bool = False
    unchanged: Unchanged | None = None  # What its target need not be sent.
    failing_since: float | None = None
    links_used: int = 0  # Since its last verdict.
    met_silence: bool = False  # One of those stopped acknowledging.

    def __post_init__(self) -> None:
        if self.blobs is not None:
            self.manifest = Manifest.of(self.key, self.blobs)
            self.nbytes = self.manifest.nbytes

    def weigh(self) -> tuple[int, int]:
        return self.key.step, self.nbytes

    def chunks(self) -> Iterator[Chunk]:
        assert self.blobs is not None
        for name, blob in self.blobs.items():
            if self.unchanged and name in self.unchanged.names:
                continue
            data = memoryview(self.arena.span(blob.offset, blob.nbytes) if self.arena else b"")
            for start in range(0, len(data), _SLICE_BYTES):
                yield data[start : start + _SLICE_BYTES]
