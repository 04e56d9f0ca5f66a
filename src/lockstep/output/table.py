"""values.csv: the scalar values of results.jsonl, which it can always be rebuilt from."""

import csv
import json
import logging
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, TextIO

from lockstep.output import folder, whole_files
from lockstep.protocol import not_finite

log = logging.getLogger(__name__)

COLUMNS_MAX = 1_000
_FILES = (folder.VALUES, folder.RESULTS)
_FORMULA_STARTS = ("=", "+", "-", "@", "\t", "\r")

Row = dict[str, Any]


class _Entry(str):
    """The name of a dictionary's. Those may vary without end, so they leave half the columns."""

    __slots__ = ()


class Table:
    def __init__(self, path: Path) -> None:
        self._folder = path
        self._columns: dict[str, None] = {}
        self._has_warned = False

    def extend(self, lines: Iterable[bytes]) -> None:
        """Takes lines that results.jsonl already has."""
        rows = [_scalars(line) for line in lines]
        if self._widen(rows):
            return self.rebuild()
        with (self._folder / folder.VALUES).open("a", encoding="utf-8", newline="") as file:
            self._write(file, rows)
        return None

    def rebuild(self) -> None:
        self._columns = {}
        self._widen(rows(self._folder))
        draft = self._folder / folder.HIDDEN / folder.VALUES
        with draft.open("w", encoding="utf-8", newline="") as file:
            self._write(file, [{name: name for name in self._columns}])
            self._write(file, rows(self._folder))
        draft.replace(self._folder / folder.VALUES)

    def _widen(self, rows: Iterable[Row]) -> bool:
        before = len(self._columns)
        for row in rows:
            for name in row:
                if len(self._columns) < COLUMNS_MAX // (1 + isinstance(name, _Entry)):
                    self._columns.setdefault(name)
                elif name not in self._columns and not self._has_warned:
                    log.warning("%s is full, so only %s has %s", *_FILES, name)
                    self._has_warned = True
        return len(self._columns) > before

    def _write(self, file: TextIO, rows: Iterable[Row]) -> None:
        csv.writer(file).writerows([cell(row.get(name)) for name in self._columns] for row in rows)


def rows(out: Path) -> Iterator[Row]:
    lines = folder.whole_lines(out / folder.RESULTS)
    return (_scalars(line) for line in lines if folder.step_of(line) is not None)


def _scalars(line: bytes) -> Row:
    """Without the parts of files in whole/, since each step may bring new names of those."""
    values = not_finite.restored(json.loads(line))
    parts = whole_files.names_of_parts(values)
    own = {k: v for k, v in values.items() if k not in parts and not isinstance(v, list | dict)}
    tables = (e for e in values.items() if isinstance(e[1], dict) and not whole_files.is_note(e[0]))
    return own | {_Entry(k): v for each in tables for k, v in _entries(*each) if k not in own}


def _entries(name: str, table: dict[str, Any]) -> Iterator[tuple[str, Any]]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from _entries(f"{name}.{key}", value)
        elif not isinstance(value, list):
            yield f"{name}.{key}", value


def cell(value: Any) -> Any:
    """A spreadsheet must not take text for a formula."""
    return f"'{value}" if isinstance(value, str) and value.startswith(_FORMULA_STARTS) else value
