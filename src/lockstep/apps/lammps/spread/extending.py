"""Lets a script that md runs get a longer last `run`, or further lines. See journal/branching.md.

md translates a script that has all earlier editions as its beginnings, so their steps stay valid.
"""

import hashlib
import re

from msgspec import Struct

from lockstep.apps.lammps.driver import edits
from lockstep.apps.lammps.text.script import Line, words_of

END = "# the end of an earlier edition"
"""In place of a command."""


class Part(Struct, frozen=True, array_like=True):
    """Some lines of the script. The first may be a `run`, which then gets this number."""

    first: int
    end: int
    timesteps: int | None = None


class Editions(Struct, frozen=True, array_like=True):
    """It is in the run's identity, so it is a stored format."""

    parts: list[list[Part]]  # What each has added.
    count: int  # Of the latest one's lines.
    digest: str  # Of those, without the number of a `run` that may grow.
    growing: tuple[int, int] | None  # That run's line, and its number.


def first_of(lines: list[Line]) -> Editions:
    return _with([], lines, 0, [])


def extended(earlier: Editions, lines: list[Line]) -> Editions | None:
    """None if the lines have changed in any other way."""
    at, before = earlier.growing or (-1, 0)
    if len(lines) < earlier.count or _digest(lines[: earlier.count], at) != earlier.digest:
        return None
    if (now := _number(lines[at]) if earlier.growing else 0) < before:
        return None
    if now == before and len(lines) == earlier.count:
        return earlier
    if now == before:
        return _with(earlier.parts, lines, earlier.count, [])
    is_absolute = "upto" in words_of(lines[at].code)
    sequel = Part(at, earlier.count, now if is_absolute else now - before)
    return _with(earlier.parts, lines, earlier.count, [sequel])


def script_of(editions: Editions, lines: list[Line]) -> tuple[list[Line], set[Line]]:
    """With the runs that only make an earlier one longer."""
    script, sequels, seen = list[Line](), set[Line](), set[int]()
    for number, parts in enumerate(editions.parts):
        script += [Line(lines[0].file, -number, END)] * bool(number)
        for part in parts:
            own = lines[part.first : part.end]
            if part.timesteps is not None:
                own[0] = own[0]._replace(
                    text=re.sub(r"\d+", str(part.timesteps), own[0].code, count=1)
                )
                sequels |= {own[0]} if part.first in seen else set()
                seen.add(part.first)
            script += own
    return script, sequels


def _with(earlier: list[list[Part]], lines: list[Line], done: int, added: list[Part]) -> Editions:
    at = len(lines) - 1
    while at >= 0 and edits.only_writes(lines[at]):
        at -= 1
    growing = (at, _number(lines[at])) if at >= 0 and edits.is_plain_run(lines[at]) else None
    if growing and at >= done:
        added = [*added, Part(done, at), Part(at, len(lines), growing[1])]
    else:
        added = [*added, Part(done, len(lines))]
    return Editions([*earlier, added], len(lines), _digest(lines, at if growing else -1), growing)


def _number(run: Line) -> int:
    return int(words_of(run.code)[1])


def _digest(lines: list[Line], growing: int) -> str:
    words = [words_of(each.code) for each in lines]
    if growing >= 0 and edits.is_plain_run(lines[growing]):
        words[growing][1] = ""
    return hashlib.sha256(repr(words).encode()).hexdigest()[:24]
