"""Feeds a script to LAMMPS one command at a time, so that it can stop within any `run`.

LAMMPS evaluates everything. Only the flow of control is kept here, in a `Cursor`.
"""

import contextlib
import itertools
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self

from msgspec import Struct

from lockstep import LockstepError, ProgramError
from lockstep.apps.lammps import commands, library
from lockstep.apps.lammps.script import Line, read_lines, unquoted, words_of

COMMANDS_MAX = 100_000
"""Between two runs. More is taken for a loop that never ends."""

_FILE_NAME = re.compile(r"(?![-+.\d]+$)[^\n\0~][^\n\0]{0,250}")
_IN_A_FOLDER = re.compile(r"([\w.-]{1,100}/)+[^\s/]+")

FindFile = Callable[[str], Path | None]


class Run(Struct):
    line: Line
    end: int
    start: int  # Ramps, such as a thermostat's, go from this timestep to `stop`.
    stop: int


class Cursor(Struct):
    """With a restart file, all that is needed to go on."""

    pending: list[list[Line]]  # What is left of each open file, the innermost last, in reverse.
    journal: list[Line] = []  # The settings made so far, with their variables substituted.
    box_at: int | None = None  # Where in the journal the box was made.
    run: Run | None = None  # The latest.
    skip_jump: bool = False


class Interpreter:
    def __init__(self, lammps: Any, cursor: Cursor, find_file: FindFile) -> None:
        self.lammps = lammps
        self.cursor = cursor
        self._find_file = find_file

    @classmethod
    def at_start(cls, lammps: Any, script: str, find_file: FindFile) -> Self:
        interpreter = cls(lammps, Cursor([]), find_file)
        interpreter.cursor.pending.append(interpreter._read(script)[::-1])
        return interpreter

    @property
    def timestep(self) -> int:
        return int(self.lammps.extract_global("ntimestep"))

    def restore(self, restart: Path, step: int) -> None:
        """Makes the settings again, with the restart file in place of what made the atoms."""
        journal, box_at = self.cursor.journal, self.cursor.box_at
        for line in journal[:box_at]:
            self._replay(line, step)
        self.lammps.command(f'read_restart "{restart}"')
        # Pair styles that read potential files are not in a restart file.
        lost = self.lammps.extract_global("pair_style") == "none"
        for line in journal[:box_at]:
            if line.text.startswith(("pair_style", "pair_modify") if lost else "pair_modify"):
                self._replay(line, step)
        for line in journal[box_at:]:
            self._replay(line, step)

    def advance(self) -> Run | None:
        """Executes commands up to a `run` that has timesteps to do; `None` at the script's end."""
        pending = self.cursor.pending
        for count in itertools.count():
            while pending and not pending[-1]:
                pending.pop()
            if not pending:
                break
            line = pending[-1].pop()
            with blamed_on(line):
                if count > COMMANDS_MAX:
                    raise ProgramError(f"{COMMANDS_MAX:,} commands went by without a run")
                words = words_of(self.lammps.expand(line.text) or "")
                run = self._interpret(line, words) if words else None
            if run:
                self.cursor.run = run
                return run
        return None

    def execute(self, words: list[str]) -> None:
        words = list(words)
        for place in range(commands.first_file_place(words), len(words)):
            name = unquoted(words[place])
            if commands.is_output(words, place):
                if _IN_A_FOLDER.fullmatch(name) and _is_within(name):
                    Path(name).parent.mkdir(parents=True, exist_ok=True)
            elif _FILE_NAME.fullmatch(name) and (path := self._find_file(name)):
                words[place] = library.word_for(path)
        self.lammps.command(" ".join(words))

    def _interpret(self, line: Line, words: list[str]) -> Run | None:
        cursor = self.cursor
        match [unquoted(word) for word in words]:
            case ["run", *arguments]:
                return self._plan_run(line, arguments)
            case ["include", file]:
                cursor.pending.append(self._read(file)[::-1])
            case ["jump", file, *label]:
                if not cursor.skip_jump:
                    cursor.pending[-1] = self._after_label(line, file, label)[::-1]
                cursor.skip_jump = False
            case ["if", *_]:
                chosen = [line._replace(text=unquoted(each)) for each in self._choose(words)]
                cursor.pending[-1] += chosen[::-1]
            case ["quit", *_]:
                cursor.pending.clear()
            case ["label", _] | ["package", "omp", *_]:
                pass  # The thread count is the runtime's to set.
            case ["clear"]:
                raise ProgramError("`clear` is not supported: a run has one system")
            case ["shell", "mkdir", *folders] if all(map(_is_within, folders)):
                self._record(line, words)
            case [name, *_] if name in commands.UNSUPPORTED:
                raise ProgramError(f"`{name}` is not supported: {commands.UNSUPPORTED[name]}")
            case ["next", variable, *_]:
                self._record(line, words)
                cursor.skip_jump = not self.lammps.has_id("variable", variable)
            case _:
                self._record(line, words)
        return None

    def _record(self, line: Line, words: list[str]) -> None:
        self.execute(words)
        if words[0] in commands.MAKE_THE_BOX and self.cursor.box_at is None:
            self.cursor.box_at = len(self.cursor.journal)
        if commands.is_replayed(words):
            self.cursor.journal.append(line._replace(text=" ".join(words)))

    def _replay(self, line: Line, step: int) -> None:
        with blamed_on(line, "after a restart, "):
            self.execute(commands.reseeded(words_of(line.text), step))

    def _plan_run(self, line: Line, arguments: list[str]) -> Run | None:
        if "every" in arguments:
            raise ProgramError("`run ... every` is not supported; write the loop with `jump`")
        options = [word for word in arguments[1:] if word != "upto"]
        values = dict(zip(options[::2], options[1::2], strict=False))
        now = self.timestep
        try:
            end = int(arguments[0]) + (0 if "upto" in arguments else now)
            run = Run(line, end, int(values.get("start", now)), int(values.get("stop", end)))
        except (IndexError, ValueError):
            raise ProgramError("`run` needs whole numbers of timesteps") from None
        if len(options) % 2 or set(values) - {"start", "stop", "pre", "post"} or end < now:
            raise ProgramError("this is no valid `run` command")
        if end > now:
            return run
        self.execute(["run", *arguments])
        return None

    def _choose(self, words: list[str]) -> list[str]:
        """The commands of the branch that LAMMPS takes."""
        if len(words) < 4 or words[2] != "then":
            raise ProgramError("`if` needs a condition, `then` and a command")
        starts = [0, *(at for at, word in enumerate(words) if word in ("elif", "else"))]
        for start, end in itertools.pairwise([*starts, len(words)]):
            if words[start] == "else":
                return words[start + 1 : end]
            mark = '"variable lockstep_if string {}"'.format
            self.lammps.command(f"if {words[start + 1]} then {mark('yes')} else {mark('no')}")
            if self.lammps.extract_variable("lockstep_if") == "yes":
                return words[start + (2 if start else 3) : end]
        return []

    def _after_label(self, line: Line, file: str, label: list[str]) -> list[Line]:
        lines = self._read(line.file if file == "SELF" else file)
        if not label:
            return lines
        for index, each in enumerate(lines):
            if words_of(each.text) == ["label", *label]:
                return lines[index + 1 :]
        raise ProgramError(f"there is no label {label[0]}")

    def _read(self, name: str) -> list[Line]:
        path = self._find_file(name)
        if path is None:
            raise ProgramError(f"the file {name} does not exist")
        return read_lines(path, name)


@contextlib.contextmanager
def blamed_on(line: Line, when: str = "") -> Iterator[None]:
    """Names the script's line in an error. LAMMPS raises a plain `Exception` for its own."""
    try:
        yield
    except UnicodeDecodeError as error:  # Its message quotes what LAMMPS has garbled.
        message = _gist(error.object.decode(errors="replace"))
        raise ProgramError(f"{line}: {when}{message}; LAMMPS garbles all but ASCII") from None
    except Exception as error:
        is_from_lammps = type(error) is Exception or type(error).__module__ == "lammps.core"
        if not is_from_lammps and not isinstance(error, LockstepError):
            raise
        raise ProgramError(f"{line}: {when}{_gist(str(error))}") from None


def _gist(message: str) -> str:
    return " ".join(message.partition("Last input line")[0].split())


def _is_within(name: str) -> bool:
    return not Path(name).is_absolute() and ".." not in Path(name).parts
