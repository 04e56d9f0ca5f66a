"""Tables in a text file. A long one stays on disk, as spans that processes parse side by side."""

import logging
import math
import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.atoms.formats.lines import scan
from lockstep.apps.kernels.kernel import Reals

log = logging.getLogger(__name__)

_DECIMALS = re.compile(r"[-+]?\d*\.(\d+(?:[eE][-+]?\d*)?)")
_ROWS_COMPARED = 100


class InputError(lockstep.ProgramError):
    """An input file is damaged, or holds something that is not supported."""


@dataclass
class Places:
    """The line of each of some rows, for errors."""

    name: str
    numbers: Any

    def require(self, good: Any, problem: str) -> None:
        if not good.all():
            raise InputError(f"{self.name}, line {self.numbers[~good].min()}: {problem}")

    def error(self, row: int, problem: str) -> InputError:
        return InputError(f"{self.name}, line {self.numbers[row]}: {problem}")


@dataclass
class Rows(Places):
    lines: list[str]
    final_line: int = 0  # The last one that was read of the file.

    def words(self, row: int) -> list[str]:
        return self.lines[row].partition("#")[0].split()

    def table(self, width: int, readers: Mapping[Any, Callable[[str], float]] = {}) -> Reals:
        """`readers` turn the words of some columns into numbers, or raise ValueError."""
        try:
            table: Reals = np.loadtxt(self.lines, ndmin=2, converters=dict(readers) or None)
            if table.shape == (len(self.lines), width) and np.isfinite(table).all():
                return table
        except (ValueError, IndexError):
            pass
        for row in range(len(self.lines)):
            words = self.words(row)
            if len(words) != width:
                cut = len(words) < width and self.numbers[row] == self.final_line
                hint = "; is the file cut off?" if cut else ""
                raise self.error(row, f"expected {width} values, not {len(words)}{hint}")
            for column, word in enumerate(words):
                if not is_number(word, readers.get(column, float)):
                    raise self.error(row, f"{word[:80]!r} is not a finite number")
        raise self.error(0, "the table that starts here has a number in a strange form")


class Span(NamedTuple):
    read: Callable[[], bytes]
    line: int
    rows: int


@dataclass
class Table:
    name: str
    spans: list[Span] = field(default_factory=list)
    final_line: int = 0  # Its last line, if the file ends there.
    is_open: bool = False  # The file ends right after its last word.

    def rows(self, *spans: Span) -> Rows:
        """Of those spans, or else of all."""
        lines: list[str] = []
        numbers = []
        for span in spans or self.spans:
            block = scan(span.read(), offset=1)
            if len(block.content) != span.rows:
                raise InputError(f"{self.name} changed while it was being read")
            text = block.data.decode(errors="replace")
            if "\r" in text:
                text = text.replace("\r\n", "\n").replace("\r", "\n")
            lines += map(text.split("\n").__getitem__, block.content.tolist())
            numbers.append(block.content + span.line)
        return Rows(self.name, np.concatenate(numbers), lines, self.final_line)

    def head(self) -> Rows:
        return self.rows(*self.spans[:2])

    def require_ending(self, always_ends_lines: bool) -> None:
        """Refuses a last value that may have lost digits, where the file has no final line end.

        People save whole files that way too, so the other rows' decimals are the evidence.
        They never prove that it is whole, so otherwise it says what it has read.
        """
        if not self.is_open or "#" in (rows := self.rows(*self.spans[-2:])).lines[-1]:
            return
        words = ["".join(rows.words(row)[-1:]) for row in range(len(rows.lines))[-_ROWS_COMPARED:]]
        *others, last = (len(m[1]) if (m := _DECIMALS.fullmatch(word)) else 0 for word in words)
        if always_ends_lines:
            doubtful = last == 0 or {*others} != {last}
        else:
            doubtful = len(others) > 2 and min(others) > max(last, 1)
        problem = (
            f"the file has no line end after {words[-1][:80]!r}, so it may be cut off "
            "inside that value; if it is whole, add a line end"
        )
        if doubtful:
            raise rows.error(-1, problem)
        if is_number(words[-1]):
            log.warning("%s", rows.error(-1, problem))


def is_number(word: str, reader: Callable[[str], float] = float) -> bool:
    try:
        return math.isfinite(reader(word)) and ("_" not in word or reader is not float)
    except ValueError:
        return False
