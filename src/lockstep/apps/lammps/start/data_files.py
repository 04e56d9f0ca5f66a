"""Takes some atoms from all over a large data file, without parsing the others."""

import collections
import gzip
import itertools
import re
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_COUNT = re.compile(rb"\s*(\d+)\s+(atoms|bonds|angles|dihedrals|impropers)\s*(#|$)")
_SHAPES = re.compile(rb"\s*0*[1-9]\d*\s+(ellipsoids|lines|triangles|bodies)\b")
_TITLE = re.compile(rb"\s*([A-Z][A-Za-z0-9 ]*?)\s*(#|$)")
_HEADER_LINES_MAX = 1000


class Extract(NamedTuple):
    text: bytes
    """A data file with the same box and tables, but without velocities or bonds."""
    weight: float
    """How many atoms each of its own stands for."""


def extract(path: Path, more_than: float, kept: int) -> Extract | None:
    """If it has `more_than` so many atoms, and they can do without its other sections."""
    try:
        with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
            return _extract(file, more_than, kept)
    except (OSError, EOFError, zlib.error):  # LAMMPS will say what is wrong with it.
        return None


def _extract(file: Iterator[bytes], more_than: float, kept: int) -> Extract | None:
    text, counts = [next(file, b"")], dict[bytes, int]()
    for line in itertools.islice(file, _HEADER_LINES_MAX):
        if _SHAPES.match(line):
            return None
        if _TITLE.match(line):
            break
        if found := _COUNT.match(line):
            counts[found[2].title()] = int(found[1])
        else:
            text.append(line)
    if (total := counts.get(b"Atoms", 0)) <= more_than:
        return None
    counts[b"Velocities"], stride = total, total // kept
    text.insert(1, b"%d atoms\n" % (taken := len(range(0, total, stride))))
    text[1:1] = [b"1 extra bond per atom\n"] * bool(counts.get(b"Bonds"))  # So it has lists.
    text += _sections(itertools.chain([line], file), counts, stride)
    return Extract(b"".join(text), total / taken)


def _sections(lines: Iterator[bytes], counts: dict[bytes, int], stride: int) -> Iterator[bytes]:
    for line in lines:
        title = found[1] if (found := _TITLE.match(line)) else b""
        if title not in counts:
            yield line
            continue
        rows = itertools.islice(lines, 1, counts[title] + 1, stride)
        if title == b"Atoms":
            yield line + b"\n"
            yield from (re.sub(rb"\d+", b"%d" % at, row, count=1) for at, row in enumerate(rows, 1))
        else:
            collections.deque(rows, 0)
