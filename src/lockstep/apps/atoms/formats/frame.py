"""What a reader finds in a file before any atom is parsed."""

import functools
import zlib
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from lockstep.apps.atoms.formats.table import Places, Rows, Table
from lockstep.apps.atoms.formats.text import Text
from lockstep.apps.kernels.kernel import Reals

Columns = dict[str, Any]
"""By name: `position`, and any of `id`, `type`, `velocity`, `image`, `mass` and `charge`.

`names` is what `Names` saw, and `name` has its codes.
"""


class Batch(NamedTuple):
    """Consecutive atoms, few enough for one process."""

    atoms: int
    load: Callable[[], tuple[Places, Columns]]


@dataclass
class Frame:
    name: str
    box: Reals  # The low and the high corner.
    atoms: list[Batch]
    velocities: list[Batch] = field(default_factory=list)  # `id` and `velocity`, if apart.
    known: dict[str, Any] = field(default_factory=dict)  # Fields of `Summary`.


def batches(table: Table, parse: Callable[[Rows], Columns]) -> list[Batch]:
    def load(index: int) -> tuple[Places, Columns]:
        rows = table.rows(table.spans[index])
        return rows, parse(rows)

    return [Batch(span.rows, functools.partial(load, at)) for at, span in enumerate(table.spans)]


class Names(dict[str, int]):
    """Reads a column of names, such as elements, as codes on which all processes agree."""

    def __missing__(self, word: str) -> int:
        self[word] = zlib.crc32(word.encode()) >> 1
        return self[word]


def refuse_tilt(text: Text, is_tilted: bool, line: int | None = None) -> None:
    if is_tilted:
        raise text.error("the box is tilted (triclinic); only orthogonal boxes are supported", line)
