"""What a reader finds in a file before any atom is parsed."""

import functools
import zlib
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.atoms.formats.table import Places, Rows, Table
from lockstep.apps.atoms.formats.text import Text
from lockstep.apps.atoms.prism import is_tilt
from lockstep.apps.kernels.kernel import Reals

Columns = dict[str, Any]
"""By name: `position`, and any of `id`, `type`, `velocity`, `image`, `mass` and `charge`.

`fixed` is true for an atom that may not move.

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


def upright_box(text: Text, edges: Any, origin: Any, line: int | None = None) -> Reals:
    """The corners of a box that is given by the vectors of its edges."""
    lengths = np.diagonal(edges)
    refuse_tilt(text, is_tilt(edges - np.diag(lengths), lengths), line)
    return np.array([origin, origin + lengths])


def refuse_tilt(text: Text, is_tilted: bool, line: int | None = None) -> None:
    if is_tilted:
        raise text.error("the box is tilted (triclinic); only orthogonal boxes are supported", line)
