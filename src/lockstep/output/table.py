"""values.csv: the scalar values of results.jsonl, which it can always be rebuilt from."""

import csv
import io
import itertools
import json
import logging
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from lockstep import durable
from lockstep.output import folder, parts
from lockstep.protocol import not_finite

log = logging.getLogger(__name__)

COLUMNS_MAX = 1_000
_FILES = (folder.VALUES, folder.RESULTS)
_FORMULA_STARTS = ("=", "+", "-", "@", "\t", "\r")

Row = dict[str, Any]

_known_right: dict[str, tuple[int, ...]] = {}  # The two files' stamps, when they last agreed.


class Entry(str):
    """The name of a dictionary's. Those may vary without end, so they leave half the columns."""

    __slots__ = ()


class Columns:
    def __init__(self, names: Iterable[str] = ()) -> None:
        """`names` come first, and take no room from the values."""
        self.names = dict.fromkeys(names)
        self._free = len(self.names)
        self.left_out = ""  # The first that had no room.

    def widen(self, rows: Iterable[Row]) -> bool:
        before = len(self.names)
        names = itertools.chain.from_iterable(rows)
        for name in itertools.filterfalse(self.names.__contains__, names):
            if len(self.names) - self._free < COLUMNS_MAX // (1 + isinstance(name, Entry)):
                self.names[name] = None
            else:
                self.left_out = self.left_out or name
        return len(self.names) > before

    def text_of(self, rows: Iterable[Row], with_head: bool = True) -> Iterator[bytes]:
        writer = csv.writer(text := io.StringIO(newline=""))
        for row in itertools.chain([{name: name for name in self.names}] * with_head, rows):
            writer.writerow(map(cell, map(row.get, self.names)))
            yield text.getvalue().encode()
            text.truncate(text.seek(0))


class Table:
    def __init__(self, path: Path) -> None:
        self._folder = path
        self._columns = Columns()
        self._has_warned = False

    def extend(self, lines: Iterable[bytes]) -> None:
        """Takes lines that results.jsonl already has."""
        rows = [_scalars(line) for line in lines]
        if self._columns.widen(rows):
            return self.rebuild()
        with (self._folder / folder.VALUES).open("ab") as file:
            file.writelines(self._columns.text_of(rows, with_head=False))
        return self._warn()

    def rebuild(self) -> None:
        self._columns, before = Columns(), _stamps(self._folder)
        self._columns.widen(rows(self._folder))
        durable.replace_file(
            self._folder / folder.VALUES, self._columns.text_of(rows(self._folder))
        )
        _known_right.update(_stamps(self._folder) | {folder.RESULTS: before[folder.RESULTS]})
        self._warn()

    def catch_up(self) -> None:
        if not is_current(self._folder):
            self.rebuild()

    def _warn(self) -> None:
        if self._columns.left_out and not self._has_warned:
            log.warning("%s is full, so only %s has %s", *_FILES, self._columns.left_out)
            self._has_warned = True


def is_current(out: Path, reads: bool = False) -> bool:
    """Unless it `reads`, it trusts files that are untouched since this process compared them.

    Releases up to 0.10.0 chose other columns, so only the rows of their tables are counted.
    """
    if folder.last_step(out) < 0:
        return True
    if not (path := out / folder.VALUES).is_file():
        return False
    if not (out / folder.DUE).exists():
        return sum(1 for _ in folder.whole_lines(path)) > sum(1 for _ in rows(out))
    if (stamps := _stamps(out)) == _known_right and not reads:
        return True
    (columns := Columns()).widen(rows(out))
    with path.open("rb") as file:
        if any(file.read(len(each)) != each for each in columns.text_of(rows(out))) or file.read(1):
            return False
    _known_right.update(stamps)
    return True


def _stamps(out: Path) -> dict[str, tuple[int, ...]]:
    return {name: folder.stamp_of(out / name) for name in _FILES}


def rows(out: Path) -> Iterator[Row]:
    lines = folder.whole_lines(out / folder.RESULTS)
    return (_scalars(line) for line in lines if folder.step_of(line) is not None)


def _scalars(line: bytes) -> Row:
    """Without the parts of files in whole/, since each step may bring new names of those."""
    values = _decoded(line)
    values = {name: each for name, each in values.items() if type(each) is not list}
    if dict not in map(type, values.values()):  # As in most lines.
        return values
    values = not_finite.restored(values)
    joined = parts.names_of_parts(values)
    own = {k: v for k, v in values.items() if k not in joined and not isinstance(v, dict)}
    tables = (
        e for e in values.items() if isinstance(e[1], dict) and not parts.is_note(e[0], values)
    )
    return own | {Entry(k): v for each in tables for k, v in _entries(*each) if k not in own}


def _decoded(line: bytes) -> Row:
    try:
        return msgspec.json.decode(line, type=Row)
    except ValueError:  # Only an edit makes a line that needs the more lenient reader.
        return dict(json.loads(line))


def _entries(name: str, table: dict[str, Any]) -> Iterator[tuple[str, Any]]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from _entries(f"{name}.{key}", value)
        elif not isinstance(value, list):
            yield f"{name}.{key}", value


def cell(value: Any) -> Any:
    """A spreadsheet must not take text for a formula."""
    return f"'{value}" if isinstance(value, str) and value.startswith(_FORMULA_STARTS) else value
