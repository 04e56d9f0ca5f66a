"""Goes through a text file's lines, with errors that name the line."""

import bz2
import functools
import gzip
import lzma
import os
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import lockstep
from lockstep.apps.atoms.formats.lines import read_blocks, scan
from lockstep.apps.atoms.formats.shuffle import Scratch
from lockstep.apps.atoms.formats.table import InputError, Span, Table, is_number

T = TypeVar("T")

_CODECS: dict[str, Any] = {".gz": gzip, ".bz2": bz2, ".xz": lzma}
_ROWS_IN_MEMORY_MAX = 10_000


@contextmanager
def reading(path: Path, name: str | None = None) -> Iterator["Text"]:
    """`name` is what the user calls the file."""
    with path.open("rb") as file:
        yield Text(path, file, name or path.name)


class Text:
    """Iterating gives the lines that are neither blank nor comments."""

    def __init__(self, path: Path, file: Any, name: str) -> None:
        self._path, self._file, self.name = path, file, name
        self._codec = _CODECS.get(Path(name).suffix.lower())
        self._blocks = read_blocks(self._codec.open(file) if self._codec else file)
        self._block, self._at = scan(b"", 0), 0
        self.line = 0

    def __iter__(self) -> Iterator[str]:
        while self._has_more():
            if (line := self.raw()) and line[0] != "#":
                yield line

    def raw(self) -> str:
        if not self._has_more():
            return ""
        self._skip_to(self._at + 1)
        return self._block.line(self._at - 1).strip()

    def expect(self, what: str) -> str:
        for line in self:
            return line
        raise self.error(f"the file is cut off: it ends before {what}")

    def numbers(self, words: list[str], count: int | None = None) -> list[float]:
        if count is not None and len(words) != count:
            raise self.error(f"expected {count} numbers, not {' '.join(words)[:80]!r}")
        for word in words:
            if not is_number(word):
                raise self.error(f"{word[:80]!r} is not a finite number")
        return [float(word) for word in words]

    def count(self, word: str) -> int:
        if not (word.isascii() and word.isdigit()):
            raise self.error(f"expected a count, not {word[:80]!r}")
        return int(word)

    def table(self, count: int, what: str, ends: Callable[[str], bool] | None = None) -> Table:
        """Passes over the next `count` lines. `ends` knows a line that starts something else."""
        table, done = Table(self.name), 0
        spool = Scratch() if self._codec and count > _ROWS_IN_MEMORY_MAX else None
        while done < count:
            if not self._has_more():
                raise self.error(f"the file is cut off after {done} of {count} {what}")
            block, first = self._block, self._at
            rows = block.content[block.content.searchsorted(first) :][: count - done]
            end = int(rows[-1]) + 1 if len(rows) else block.lines
            for at in block.worded[slice(*block.worded.searchsorted([first, end]))]:
                if ends is not None and ends(line := block.line(at).strip()):
                    self._skip_to(int(at) + 1)
                    done += int(rows.searchsorted(at))
                    raise self.error(f"{line[:80]!r} comes after only {done} of {count} {what}")
            if len(rows):
                read = self._keep(int(block.starts[first]), int(block.starts[end]), spool)
                table.spans.append(Span(read, self.line + 1, len(rows)))
                table.is_open = block.data[block.starts[end] - 1] > ord(" ")
            self._skip_to(end)
            done += len(rows)
        table.final_line = self.line if self._at == self._block.lines else 0
        return table

    def error(self, problem: str, line: int | None = None) -> InputError:
        return InputError(f"{self.name}, line {line or max(self.line, 1)}: {problem}")

    def pick(self, frames: Iterator[T], frame: int) -> T:
        """One frame of a trajectory, counted as Python counts."""
        kept: list[T] = []
        count = 0
        for count, each in enumerate(frames, 1):
            if count == frame + 1:
                return each
            kept = [*kept, each][frame:] if frame < 0 else []
        if len(kept) != -frame or frame >= 0:
            raise InputError(f"{self.name} has {count} frames, so there is no frame {frame}")
        return kept[0]

    def _skip_to(self, at: int) -> None:
        self.line += at - self._at
        self._at = at

    def _has_more(self) -> bool:
        while self._at == self._block.lines:
            try:
                block = next(self._blocks, None)
            except EOFError:
                raise self.error("the compressed file is cut off after this line") from None
            except (OSError, lzma.LZMAError, zlib.error) as error:
                state = "is damaged, or not compressed that way" if self._codec else "is unreadable"
                raise self.error(f"the file {state} ({error})") from None
            if block is None:
                return False
            self._block, self._at = block, 0
            if block.offset > len(block.data):
                size = os.fstat(self._file.fileno()).st_size
                lockstep.show_progress(f"Reading {self.name}", self._file.tell() / size)
        return True

    def _keep(self, start: int, end: int, spool: Scratch | None) -> Callable[[], bytes]:
        """How to read a part of this block again. A compressed file cannot be entered midway."""
        if not self._codec:
            return functools.partial(_read, self._path, self._block.offset + start, end - start)
        data = self._block.data[start:end]
        if spool is None:
            return lambda: data
        return functools.partial(spool.read, spool.append(data), len(data))


def _read(path: Path, offset: int, nbytes: int) -> bytes:
    with path.open("rb") as file:
        return os.pread(file.fileno(), nbytes, offset)
