"""Compares the files in whole/ with their parts, and writes nothing."""

import json
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path, PurePath
from typing import Any

import xxhash

from lockstep.output import compressed, folder, whole_files
from lockstep.output.compressed import chunks_of
from lockstep.output.parts import Part, files_in, has_paths, notes_of, parts_of, unbroken

_PAGE_BYTES = 1 << 20


def flaws(out: Path, reads: bool) -> Iterator[str]:
    """Unless it `reads`, it compares only sizes."""
    if not whole_files.is_wanted(out):
        return
    sizes = whole_files.noted_sizes(out)
    for path, parts in _joinable(out):
        target, name = out / folder.WHOLE / path, f"{folder.WHOLE}/{path}"
        try:
            size = sum((out / each.file).stat().st_size - each.cut for each in parts)
            if not os.path.isfile(target):  # noqa: PTH113 (a Path raises for a long name)
                if size or not parts[0].continues:  # Or even its start was taken back.
                    yield f"{name} is missing"
                continue
            found = target.stat().st_size
            if reads:
                is_right = _has_bytes(out, target, parts) or _has_text(out, target, parts)
            else:
                is_right = found == (sizes.get(path, found) if compressed.is_named(path) else size)
        except FileNotFoundError:
            continue  # A missing part is reported as such.
        if not is_right:
            yield f"{name} differs from its parts: move it away, and it is joined again"


def _joinable(out: Path) -> Iterator[tuple[str, list[Part]]]:
    """Each file whose every part the lines name, and whose place no later one has taken."""
    lines = _lines(out)
    files, folders = set[PurePath](), set[PurePath]()
    for at in reversed(range(len(lines))):
        for path, file in files_in(lines[at]):
            place = PurePath(path)
            is_taken = place in folders or not files.isdisjoint([place, *place.parents])
            files.add(place)
            folders.update(place.parents)
            if is_taken or place.is_absolute() or ".." in place.parts or not place.parts:
                continue
            try:
                yield path, parts_of(out, file, unbroken(lines[n] for n in range(at, -1, -1)))[0]
            except (OSError, ValueError, TypeError, AttributeError):
                continue


def _lines(out: Path) -> list[dict[str, Any]]:
    path = out / folder.RESULTS
    if not any(map(has_paths, folder.whole_lines(path))):
        return []
    sound = (line for line in folder.whole_lines(path) if folder.step_of(line) is not None)
    return [notes_of(json.loads(line)) for line in sound]


def _has_bytes(out: Path, target: Path, parts: list[Part]) -> bool:
    patches = defaultdict[int, list[tuple[int, bytes]]](list)  # By page, the latest last.
    for at, data in (patch for part in parts for patch in part.patches):
        for number in range(at // _PAGE_BYTES, (at + len(data) - 1) // _PAGE_BYTES + 1):
            patches[number].append((at, data))
    with target.open("rb") as file:
        for number, page in enumerate(_pages(_chunks(out, parts))):
            start = number * _PAGE_BYTES
            for at, data in patches[number]:
                piece = data[max(start - at, 0) : start + _PAGE_BYTES - at]
                page[max(at - start, 0) : max(at - start, 0) + len(piece)] = piece
            if file.read(len(page)) != page:
                return False
        return not file.read(1)


def _has_text(out: Path, target: Path, parts: list[Part]) -> bool:
    """For a compressed file, which is made anew of its parts' text."""

    def digest(chunks: Iterable[bytes], must_end: bool) -> bytes:
        state = xxhash.xxh3_128()
        for text in compressed.text_of(target.name, chunks, must_end):
            state.update(text)
        return state.digest()

    try:
        with target.open("rb") as file:
            return digest(chunks_of(file), True) == digest(_chunks(out, parts), False)
    except compressed.Unmergeable:
        return False


def _chunks(out: Path, parts: list[Part]) -> Iterator[bytes]:
    return (chunk for part in parts for chunk in part.read(out))


def _pages(chunks: Iterable[bytes]) -> Iterator[bytearray]:
    held = bytearray()
    for chunk in chunks:
        held += chunk
        while len(held) >= _PAGE_BYTES:
            yield held[:_PAGE_BYTES]
            del held[:_PAGE_BYTES]
    yield held
