"""Lines and tables of a text file, with errors that name the line."""

import bz2
import gzip
import lzma
import math
import re
import zlib
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TextIO, TypeVar

import numpy as np

import lockstep
from lockstep.apps.md.kernel import Reals

T = TypeVar("T")

_OPENERS: dict[str, Any] = {".gz": gzip.open, ".bz2": bz2.open, ".xz": lzma.open}
_DECIMALS = re.compile(r"[-+]?\d*\.(\d+(?:[eE][-+]?\d*)?)")
_ROWS_COMPARED = 100


class InputError(lockstep.ProgramError):
    """An input file is damaged, or holds something that is not supported."""


@contextmanager
def reading(path: Path, name: str | None = None) -> Iterator["Text"]:
    """`name` is what the user calls the file."""
    name = name or path.name
    opener = _OPENERS.get(Path(name).suffix.lower(), open)
    with opener(path, "rt", encoding="utf-8-sig", errors="replace") as stream:
        text = Text(stream, name)
        try:
            yield text
        except EOFError:
            raise text.error("the compressed file is cut off after this line") from None
        except (OSError, lzma.LZMAError, zlib.error) as error:
            state = "cannot be read" if opener is open else "is damaged, or not compressed that way"
            raise text.error(f"the file {state} ({error})") from None


class Text:
    """Iterating gives the lines that are neither blank nor comments."""

    def __init__(self, stream: TextIO, name: str) -> None:
        self._stream = stream
        self.name = name
        self.line = 0
        self.open_line = 0
        """The last line, if the file ends right after a word of it."""

    def __iter__(self) -> Iterator[str]:
        for line in self._stream:
            self.line += 1
            if not line[-1].isspace():
                self.open_line = self.line
            if (line := line.strip()) and line[0] != "#":
                yield line

    def raw(self) -> str:
        line = self._stream.readline()
        self.line += bool(line)
        return line.strip()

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

    def rows(self, count: int, what: str, ends: Callable[[str], bool] | None = None) -> "Rows":
        """The next `count` lines. `ends` knows a line that starts something else."""
        rows, lines = Rows(self), iter(self)
        for done in range(count):
            line = next(lines, None)
            if line is None:
                raise self.error(f"the file is cut off after {done} of {count} {what}")
            if ends is not None and line[0].isalpha() and ends(line):
                raise self.error(f"{line[:80]!r} comes after only {done} of {count} {what}")
            rows.lines.append(line)
            rows.numbers.append(self.line)
        return rows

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


@dataclass
class Rows:
    text: Text
    lines: list[str] = field(default_factory=list)
    numbers: list[int] = field(default_factory=list)

    def words(self, row: int) -> list[str]:
        return self.lines[row].partition("#")[0].split()

    def table(self, width: int, readers: Mapping[Any, Callable[[str], float]] = {}) -> Reals:
        """`readers` turn the words of some columns into numbers, or raise ValueError."""
        try:
            table: Reals = np.loadtxt(self.lines, ndmin=2, converters=dict(readers) or None)
            if table.shape[1] == width and np.isfinite(table).all():
                return table
        except (ValueError, IndexError):
            pass
        for row in range(len(self.lines)):
            words = self.words(row)
            if len(words) != width:
                cut = len(words) < width and self.numbers[row] == self.text.line
                hint = "; is the file cut off?" if cut else ""
                raise self.error(row, f"expected {width} values, not {len(words)}{hint}")
            for column, word in enumerate(words):
                if not is_number(word, readers.get(column, float)):
                    raise self.error(row, f"{word[:80]!r} is not a finite number")
        raise self.error(0, "the table that starts here has a number in a strange form")

    def require_ending(self, always_ends_lines: bool) -> None:
        """Refuses a last value that may have lost digits, where the file has no final line end.

        People save whole files that way too, so the other rows' decimals are the evidence.
        """
        if self.numbers[-1] != self.text.open_line or "#" in self.lines[-1]:
            return
        *others, last = (
            len(found[1]) if (found := _DECIMALS.fullmatch(self.words(row)[-1])) else 0
            for row in range(len(self.lines))[-_ROWS_COMPARED:]
        )
        if always_ends_lines:
            doubtful = last == 0 or {*others} != {last}
        else:
            doubtful = len(others) > 2 and min(others) > max(last, 1)
        if doubtful:
            raise self.error(
                -1,
                f"the file has no line end after {self.words(-1)[-1][:80]!r}, so it may be cut off "
                "inside that value; if it is whole, add a line end",
            )

    def require(self, good: Any, problem: str) -> None:
        if not good.all():
            raise self.error(int(good.argmin()), problem)

    def error(self, row: int, problem: str) -> InputError:
        return self.text.error(problem, self.numbers[row])


def is_number(word: str, reader: Callable[[str], float] = float) -> bool:
    try:
        return math.isfinite(reader(word)) and ("_" not in word or reader is not float)
    except ValueError:
        return False
