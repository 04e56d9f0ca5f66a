"""Publishes what the script wrote in a step."""

import itertools
import re
from collections.abc import Iterable, Mapping
from pathlib import PurePath
from typing import Any

from msgspec import structs

import lockstep
from lockstep.apps.lammps.image import Piece, local_name
from lockstep.apps.lammps.text.file_names import FileNames

CONTINUED, HEADS, TAKEN_BACK, WHOLE_FILES = "continued", "heads", "taken_back", "whole_files"
PATCHES = "patches"
"""The values by which an output folder joins the parts of each file."""
_OF_A_VIEW = ("frame", "dump", "shown", "colour_range")


def paths_in(names: FileNames) -> list[str]:
    """Those that the script may write, as far as their published names could be equal."""
    return [local_name(each) for each in names.written().examples() if re.search("[./]", each)]


def names_of_views(views: Iterable[str], steering: Mapping[str, Any]) -> list[str]:
    """The values of the analysis that have a dot in their names, as files do."""
    return [
        f"{view}.{each}" for view in (*views, *(steering.get("views") or ())) for each in _OF_A_VIEW
    ]


def values_of(
    pieces: list[Piece], others: list[str], reserved: Iterable[str] = ()
) -> dict[str, Any]:
    """The values that publish them.

    With the `others` that the script may write, most files have the same name in every step.
    Only `whole_files` tells for sure which file a name stands for.
    """
    by_path = merged(pieces)
    names = published_names(sorted({*by_path, *others}), reserved)
    values: dict[str, Any] = {CONTINUED: []}
    for (name, suffix), piece in sorted((names[path], each) for path, each in by_path.items()):
        values[name] = lockstep.File(piece.data, suffix)
        values[CONTINUED] += [name] * piece.continues
        values.setdefault(WHOLE_FILES, {})[name] = piece.name
        if piece.head:
            values.setdefault(HEADS, {})[name] = piece.head.hex()
        if piece.patches:
            values.setdefault(PATCHES, {})[name] = [[at, data.hex()] for at, data in piece.patches]
        if piece.takes_back:
            values.setdefault(TAKEN_BACK, {})[name] = piece.takes_back
    return dict(sorted(values.items()))


def declare_stored(step: lockstep.AnalysisStep, *pieces: Any) -> Any:
    """From some lists of pieces, one for each file. Its bytes stay with this partition."""
    emptied, texts = _taken_apart([*pieces])
    return _put_together(emptied, step.store(texts))


@lockstep.task(outputs=2)
def _taken_apart(pieces: list[list[Piece] | None]) -> tuple[list[Piece], list[Any]]:
    found = merged(itertools.chain(*filter(None, pieces))).values()
    return [structs.replace(each, data=b"") for each in found], [each.data for each in found]


@lockstep.task
def _put_together(pieces: list[Piece], stored: list[lockstep.Stored]) -> list[Piece]:
    return [structs.replace(each, data=its) for each, its in zip(pieces, stored, strict=True)]


def of_ranks(pieces: list[list[Piece]]) -> list[Piece]:
    """A piece for each file of a step. Some styles open a file on every rank, and write on one."""
    found = [*itertools.chain(*(merged(each).values() for each in pieces))]
    filled = {(each.name, each.turn) for each in found if each.data}
    found.sort(key=lambda each: each.turn)
    return [e for e in found if e.data or e.takes_back or (e.name, e.turn) not in filled]


def taking_back(failed: list[Piece], backlog: list[Piece]) -> list[Piece]:
    """The pieces that undo those of a step which has `failed`, with this `backlog` before it."""
    waiting, undoing = merged(backlog), []
    for name, piece in merged(failed).items():
        undoing.append(Piece(name, b"", True, takes_back=len(piece.data)))
        if name in waiting and not piece.continues:  # That was never published.
            undoing.append(structs.replace(waiting[name], takes_back=0))
    return undoing


def merged(pieces: Iterable[Piece]) -> dict[str, Piece]:
    found: dict[str, Piece] = {}
    for piece in pieces:
        found[piece.name] = _joined(found[piece.name], piece) if piece.name in found else piece
    return found


def _joined(earlier: Piece, later: Piece) -> Piece:
    if not later.continues:  # What is void must stay so, in case the later is taken back too.
        return structs.replace(later, takes_back=earlier.takes_back + later.takes_back)
    head = later.head + earlier.head[len(later.head) :]
    kept = len(earlier.data) - later.takes_back
    data = earlier.own_bytes[: max(0, kept)] if later.takes_back else earlier.data
    data, void = data + later.data, earlier.takes_back + max(0, -kept)
    patches = earlier.patches + later.patches
    is_void = later.takes_back > 0 and kept <= 0
    return Piece(earlier.name, data, earlier.continues or is_void, head, void, patches, later.turn)


def published_names(paths: list[str], reserved: Iterable[str] = ()) -> dict[str, tuple[str, str]]:
    names, taken = {}, {*reserved}
    for path in paths:
        suffix = PurePath(path).suffix
        suffix = suffix if re.fullmatch(r"\.\w{1,16}", suffix) else ".txt"
        name = re.sub(r"^\W|[^\w .-]", "_", path)[-80:]
        name += "" if "." in name else suffix
        while name in taken:  # They differed only in what was replaced or cut.
            name = f"_{name}"
        taken.add(name)
        names[path] = (name, suffix)
    return names
