"""Makes the files that a result only names, from its step's written copies in any order."""

import functools
import itertools
import os
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

import xxhash
from msgspec import UNSET, structs

from lockstep.errors import LockstepError
from lockstep.file_system import LOCAL
from lockstep.protocol.bulk import Chunk, Damaged, Manifest, describe
from lockstep.protocol.result import Extent, Result

Write = Callable[[str, Chunk, int], None]
"""Given a file's path in the output folder, some bytes and their place in it."""


class _Place(NamedTuple):
    extent: Extent
    file: str
    at: int


class Joining:
    """Several threads may `add` at once."""

    def __init__(self, result: Result, write: Write) -> None:
        self.step = result.step
        self.lacking = defaultdict[int, list[_Place]](list)  # By partition.
        self._write = write
        for file, parts in (result.joined or {}).items():
            starts = itertools.accumulate(map(len, parts), initial=0)
            for part, at in zip(parts, starts, strict=False):
                if isinstance(part, Extent):
                    self.lacking[part.partition].append(_Place(part, file, at))
                else:
                    write(file, part, at)

    @property
    def incomplete(self) -> set[str]:
        return {place.file for places in self.lacking.values() for place in places}

    def add(self, manifest: Manifest, chunks: Iterable[Chunk]) -> None:
        """Reads all chunks, and then raises `Damaged` unless they had what the result names."""
        sizes = (blob.nbytes for blob in manifest.blobs.values())
        blocks = dict(zip(manifest.blobs, itertools.accumulate(sizes, initial=0), strict=False))
        places = self.lacking[manifest.key.partition]
        starts = [blocks.get(each.extent.block, 0) + each.extent.offset for each in places]
        states = [xxhash.xxh3_128() for _ in places]
        ahead, begun, at = deque(sorted(range(len(places)), key=starts.__getitem__)), [], 0
        for chunk in chunks:
            end = at + len(chunk)
            while ahead and starts[ahead[0]] < end:
                begun.append(ahead.popleft())
            for index in begun:
                place, start = places[index], starts[index]
                data = memoryview(chunk)[max(start - at, 0) : start + place.extent.nbytes - at]
                states[index].update(data)
                self._write(place.file, data, place.at + max(at - start, 0))
            begun, at = [n for n in begun if starts[n] + places[n].extent.nbytes > end], end
        if [each.digest() for each in states] != [each.extent.digest for each in places]:
            raise Damaged(f"{describe(manifest.key)} is not what its result names")
        del self.lacking[manifest.key.partition]


Fill = Callable[[Joining], str]
"""Adds the copies that can be had. If it leaves any out, it says why."""


def in_memory(result: Result, fill: Fill) -> Result:
    """The result as if it held all its files itself."""
    if not result.joined:
        return result
    files = {file: bytearray(sum(map(len, parts))) for file, parts in result.joined.items()}

    def write(file: str, data: Chunk, at: int) -> None:
        memoryview(files[file])[at : at + len(data)] = data

    if trouble := fill(Joining(result, write)):
        raise LockstepError(trouble)
    whole = {file: bytes(files.pop(file)) for file in result.joined}
    return structs.replace(result, files=result.files | whole, joined=UNSET)


def on_disk(result: Result, drafts: dict[str, Path]) -> Joining:
    for draft in drafts.values():
        draft.write_bytes(b"")
    return Joining(result, functools.partial(_write_draft, drafts))


def _write_draft(drafts: dict[str, Path], file: str, data: Chunk, at: int) -> None:
    with LOCAL.open(drafts[file], os.O_RDWR) as draft:  # A step may have thousands of files.
        draft.write_at(data, at)
        draft.uncache(at, len(data))  # Starts the write to disk.
