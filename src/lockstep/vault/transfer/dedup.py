"""Blocks that a partner has from an earlier step do not cross the network again.

The partner copies them from its own disk, and checks the whole copy as always. So every copy
still stands alone, and if the earlier one has gone or rotted, the sender just sends it all.
"""

import contextlib
from collections.abc import Iterator

from lockstep.protocol import bulk
from lockstep.protocol.bulk import CHUNK_BYTES, Chunk, Damaged, Manifest, Unchanged
from lockstep.vault.store.segment_store import SegmentStore
from lockstep.vault.transfer.wire import Wire

_BLOCK_BYTES_MIN = 1 << 12


def since(earlier: Manifest | None, manifest: Manifest) -> Unchanged | None:
    """`earlier` is the last copy of the same partition that the partner has confirmed."""
    if earlier is None or earlier.key.step >= manifest.key.step:
        return None
    names = frozenset(
        name
        for name, blob in manifest.blobs.items()
        if blob.nbytes >= _BLOCK_BYTES_MIN and earlier.blobs.get(name) == blob
    )
    return Unchanged(earlier.key, names) if names else None


def sent_bytes(manifest: Manifest, unchanged: Unchanged | None) -> int:
    names = unchanged.names if unchanged else ()
    return sum(blob.nbytes for name, blob in manifest.blobs.items() if name not in names)


def chunks(
    manifest: Manifest,
    unchanged: Unchanged,
    shelf: SegmentStore,
    wire: Wire[bulk.Request],
    more: int,
) -> Iterator[Chunk]:
    """A copy's bytes. Whatever the disk does, all that was sent of it is taken from the link.

    `more` bytes follow the copy on the link.
    """
    more += sent_bytes(manifest, unchanged)
    for name, blob in manifest.blobs.items():
        if name not in unchanged.names:
            more -= blob.nbytes
            yield from wire.chunks(blob.nbytes, more)
            continue
        left = blob.nbytes
        with contextlib.suppress(Damaged, OSError):
            for chunk in shelf.read_block(unchanged.key, name, blob.nbytes):
                left -= len(chunk)
                yield chunk
        for start in range(0, left, CHUNK_BYTES):
            yield bytes(min(CHUNK_BYTES, left - start))  # Zeros, which the checksum then judges.
