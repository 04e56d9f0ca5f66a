"""Cuts a stream of bytes into blocks of whole lines, and finds those lines at NumPy's speed."""

from collections.abc import Iterator
from io import BufferedIOBase
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

BLOCK_BYTES = 4 << 20

_BOM = b"\xef\xbb\xbf"
_SPACE, _LETTER = np.zeros((2, 256), bool)
_SPACE[list(b" \t\v\f")] = True
_LETTER[[code for code in range(128) if chr(code).isalpha()]] = True


class Block(NamedTuple):
    data: bytes
    offset: int  # In the stream.
    starts: NDArray[np.intp]  # Of each line, and then where the last one ends.
    content: NDArray[np.intp]  # The lines that are neither blank nor comments.
    worded: NDArray[np.intp]  # Those that begin with three letters, as no element does.

    @property
    def lines(self) -> int:
        return len(self.starts) - 1

    def line(self, index: int) -> str:
        return self.data[self.starts[index] : self.starts[index + 1]].decode(errors="replace")


def read_blocks(stream: BufferedIOBase) -> Iterator[Block]:
    """The lines before a read error come before that error."""
    parts: list[bytes] = []
    size, offset = 0, 0
    try:
        while part := stream.read1(BLOCK_BYTES):
            parts.append(part)
            size += len(part)
            # A carriage return at the very end may be the first half of a line end.
            if size >= BLOCK_BYTES and (end := _after_last_line(part, len(part) - 1)):
                yield scan(b"".join([*parts[:-1], memoryview(part)[:end]]), offset)
                offset += size - len(part) + end
                parts, size = [part[end:]], len(part) - end
            elif size > 4 * BLOCK_BYTES + (1 << 20):
                raise OSError("a line is megabytes long")
    except Exception:
        data = b"".join(parts)
        yield scan(data[: _after_last_line(data, len(data))], offset)
        raise
    yield scan(b"".join(parts), offset)


def scan(data: bytes, offset: int) -> Block:
    if offset == 0 and data.startswith(_BOM):
        data, offset = data[len(_BOM) :], len(_BOM)
    codes = np.frombuffer(data, np.uint8)
    ends = codes == ord("\n")
    if b"\r" in data:
        ends[:-1] |= (codes[:-1] == ord("\r")) & ~ends[1:]
    ends[-1:] = True
    starts = np.concatenate([[0], np.flatnonzero(ends) + 1])

    firsts, lasts = starts[:-1].copy(), starts[1:] - 1
    indented = np.flatnonzero(_SPACE[codes[firsts]])
    while len(indented := indented[firsts[indented] < lasts[indented]]):
        firsts[indented] += 1
        indented = indented[_SPACE[codes[firsts[indented]]]]
    first = codes[firsts]
    content = np.flatnonzero((first > ord(" ")) & (first != ord("#")))
    worded = np.flatnonzero(_LETTER[first])
    for place in (1, 2):
        worded = worded[_LETTER[codes.take(firsts[worded] + place, mode="clip")]]
    return Block(data, offset, starts, content, worded)


def _after_last_line(data: bytes, returns_before: int) -> int:
    return data.rfind(b"\n") + 1 or data.rfind(b"\r", 0, returns_before) + 1
