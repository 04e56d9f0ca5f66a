"""Lets a saved script go on as its user has since edited it, if what has run is unchanged.

See journal/editing-scripts.md.
"""

import hashlib
import itertools
import re
from collections.abc import Iterable, Mapping

from msgspec import structs

from lockstep.apps.lammps.driver.failures import InDoubt
from lockstep.apps.lammps.driver.interpreter import Cursor, RunCommand
from lockstep.apps.lammps.driver.past import Past
from lockstep.apps.lammps.image import plain_name
from lockstep.apps.lammps.text.file_names import FileNames
from lockstep.apps.lammps.text.script import Line, words_of

Scripts = Mapping[str, list[Line]]

_SET_UP = "script before its first run"
_REST = f"script from step {2**40}"  # An entry of that form may change. `take_on` judges it.
_RUN = re.compile(r"run\s+(\d+)(\s+upto)?(?:\s+(?:pre|post)\s+\w+)*")
_ANY_RUN = re.compile(rf"{_RUN.pattern}(?:\s+start\s+(\d+)\s+stop\s+(\d+))?")
_SEQUEL = re.compile(r"run (\d+) start \d+")
_ONLY_WRITES = re.compile(r"(write_\w+|print)\b(?!.*\bappend\b).*", re.DOTALL)
_OF_THE_RUN = re.compile(r"\b(ramp\s*\(|elapsed\b)")
_MOVES_FILES = re.compile(r"\bshell\s+(cd|cp|mv)\b")
_ADVICE = "Put it back, and add what is new at the end. Or choose another output folder"
NOT_KEPT = (
    "the script may now read {}, which the run has published and not kept, since no line was to "
    "read it. Write it again under a new name and read that, or start a new run from whole/"
)
NO_BONDS = (
    "the snapshot lacks the bonds that {} reads. Define that compute just before a `run`, "
    "which may be `run 0`"
)


def editable(names: FileNames, earlier: Mapping[str, str]) -> set[str]:
    """The scripts that stay as they are while they run. Before 0.8.0, no run noted its past."""
    lines = itertools.chain(*names.scripts.values())
    if (earlier and _SET_UP not in earlier) or any(_MOVES_FILES.search(e.text) for e in lines):
        return set()
    written = names.written()
    return {name for name in names.scripts if name not in written}


def only_writes(line: Line) -> bool:
    return bool(_ONLY_WRITES.fullmatch(line.code))


def is_plain_run(line: Line) -> bool:
    return bool(_RUN.fullmatch(line.code))


def number_of(scripts: Scripts, earlier: Mapping[str, str]) -> int:
    """How often the run's scripts have been edited. Each time may cost two further steps."""
    digest, _, number = earlier.get(_REST, "").partition(", edit ")
    return int(number) + (digest != _digest(itertools.chain(*scripts.values()))) if digest else 0


def identity_of(scripts: Scripts, set_up: Iterable[Line], number: int) -> dict[str, str]:
    rest = _digest(itertools.chain(*scripts.values()))
    return {_SET_UP: _digest(set_up), _REST: f"{rest}, edit {number}"} if scripts else {}


def take_on(cursor: Cursor, scripts: Scripts) -> bool:
    """Puts the scripts as they are now into a saved cursor. Returns whether it had others."""
    past = cursor.past
    edited = {
        name: [line._replace(file=name) for line in scripts.get(plain_name(name), old)]
        for name, old in past.scripts.items()
    }
    if past.run and (run := past.run[0]).file not in past.files and _grows(past, run, edited):
        _reenter(cursor, run.file)
    for name, old in past.scripts.items():
        if edited[name] != old:
            _replace(cursor, past, name, old, edited[name])
    before, past.edition = past.edition, dict(scripts)
    return bool(before) and before != past.edition


def _grows(past: Past, run: Line, edited: Scripts) -> bool:
    pairs = zip(past.scripts[run.file], edited[run.file], strict=False)
    return any(was == run and _growth(was, now) for was, now in pairs)


def _reenter(cursor: Cursor, name: str) -> None:
    """Goes back to the end of an included file, if all that has followed it only wrote files."""
    past, pending = cursor.past, list[list[Line]]()
    outer = [file for file, _ in past.includes]
    if not outer or past.files != outer[: len(past.files)]:
        return
    for file, number in past.includes:
        include, *rest = (line for line in past.scripts[file] if line.number >= number)
        done = (line for line in rest if line.number <= past.furthest[file])
        is_plain = include.code.startswith("include")
        if not (is_plain and all(_ONLY_WRITES.fullmatch(line.code) for line in done)):
            return
        pending.append(rest[::-1])
    cursor.pending[:], past.files = [*pending, []], [*outer, name]
    past.furthest |= dict(past.includes)
    past.left = [file for file in past.left if file not in past.files]


def _replace(cursor: Cursor, past: Past, name: str, old: list[Line], new: list[Line]) -> None:
    reached = _count_passed(cursor, name, old)
    pairs = [*itertools.zip_longest(old, new)][: reached + (name in past.left)]
    sequel = None
    for at, (was, now) in enumerate(pairs):
        if was and now and words_of(was.text) == words_of(now.text):
            continue
        if now and at == reached - 1 and _shorten(cursor, old[at], now):
            continue
        if not (was and now and (sequel := _sequel(past, old[at:reached], now))):
            raise InDoubt(f"{was or now}: the run has passed this, and it has changed. {_ADVICE}")
        reached = at + 1  # What follows it has only written files, and does so again.
        break
    moved = {was.number: now for was, now in zip(old[:reached], new, strict=False)}
    for file, lines in zip(past.files, cursor.pending, strict=False):
        if file == name:
            left = _count_left(lines, old)
            begun = [
                e._replace(number=moved[e.number].number) if e.file == name else e
                for e in lines[left:]
            ]
            rest = [sequel, *new[reached:]] if sequel else new[len(old) - left :]
            lines[:] = [*reversed(rest), *begun]
    if past.run and past.run[0].file == name:
        past.run = moved[past.run[0].number], past.run[1]
    past.includes = [
        (file, moved[number].number if file == name and number in moved else number)
        for file, number in past.includes
    ]
    past.scripts[name], past.furthest[name] = new, new[reached - 1].number if reached else 0


def _count_passed(cursor: Cursor, name: str, script: list[Line]) -> int:
    """The lines that were executed or jumped over. After a jump to the end, none is executed."""
    past = cursor.past
    if name in past.left:
        return len(script)
    places = (e for file, e in zip(past.files, cursor.pending, strict=False) if file == name)
    executed = sum(line.number <= past.furthest.get(name, 0) for line in script)
    return max([executed, *(len(script) - _count_left(each, script) for each in places)])


def _count_left(pending: list[Line], script: list[Line]) -> int:
    return sum(a == b for a, b in zip(pending, reversed(script), strict=False))


def _shorten(cursor: Cursor, was: Line, now: Line) -> bool:
    """Whether the run that is under way `was` that line, and has `now` been made shorter."""
    run, past = cursor.run, cursor.past
    before, after = _ANY_RUN.fullmatch(was.text), _ANY_RUN.fullmatch(now.text)
    if not (past.run and past.run[0] == was and before and after):
        return False
    own = (each for each in cursor.lines_left() if each[:2] == was[:2])
    if sequels := [int(found[1]) for each in own if (found := _SEQUEL.fullmatch(each.text))]:
        if not (less := _growth(now, was)):
            return False
        more, lines = sum(sequels) - less, cursor.pending[-1]
        rest = was._replace(text=f"run {more} start {past.run[1]}")
        lines[:] = [each for each in lines if each[:2] != was[:2]] + [rest] * (more > 0)
        if more >= 0:
            return True
    end = int(after[1]) + (0 if after[2] else past.run[1])
    if not run or end >= run.last:
        return False
    *_, start, stop = run.span
    keeps_ramps = after.group(3, 4) == (str(start), str(stop))
    if not keeps_ramps and (before[3] or after[3] or ramps_of(past)):
        raise InDoubt(
            f"{now}: this is shorter, and a fix may ramp over its length. "
            f"Add `start {start} stop {stop}`, which keeps what has run"
        )
    cursor.run = structs.replace(run, line=now, cut_at=end)
    return True


def check_cut(run: RunCommand, timestep: int) -> None:
    if run.end < timestep:
        raise InDoubt(
            f"{run.line}: this ends at timestep {run.end}, and the run has reached {timestep}. "
            "Let it end there or later"
        )


def ramps_of(past: Past) -> list[Line]:
    """What may depend on the length of the latest run."""
    lines = itertools.chain(*past.scripts.values())
    return [*past.ramps.values(), *(each for each in lines if _OF_THE_RUN.search(each.text))]


def _sequel(past: Past, since: list[Line], now: Line) -> Line | None:
    """A further run, if the first of the lines `since` a change is the latest run, `now` longer.

    The run itself cannot grow: its set-up has planned dumps and restart files for its old length.
    """
    if not (past.run and since[:1] == [past.run[0]] and past.files[-1:] == [now.file]):
        return None
    more = _growth(since[0], now)
    if not (more and all(_ONLY_WRITES.fullmatch(each.code) for each in since[1:])):
        return None
    if ramps := ramps_of(past):
        raise InDoubt(f"{now}: this is longer, and {ramps[0]} may depend on its length. {_ADVICE}")
    return now._replace(text=f"run {more} start {past.run[1]}")


def _growth(was: Line, now: Line) -> int:
    """The timesteps that an edit adds to a run."""
    before, after = _RUN.fullmatch(was.code), _RUN.fullmatch(now.code)
    if not (before and after) or words_of(was.code)[2:] != words_of(now.code)[2:]:
        return 0
    return max(0, int(after[1]) - int(before[1]))


def _digest(lines: Iterable[Line]) -> str:
    words = repr([(line.file, words_of(line.text)) for line in lines])
    return "sha256:" + hashlib.sha256(words.encode()).hexdigest()
