"""Feeds a script to LAMMPS one command at a time, so that it can pause within any `run`.

LAMMPS evaluates everything. Only the flow of control is kept here, in a `Cursor`.
"""

import contextlib
import itertools
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

from msgspec import Struct, field

from lockstep import LockstepError, ProgramError
from lockstep.apps.lammps import atoms, commands
from lockstep.apps.lammps.columns import Columns
from lockstep.apps.lammps.image import Instance, ascii_name
from lockstep.apps.lammps.script import Line, read_lines, unquoted, words_of

COMMANDS_MAX = 1_000_000
"""Between two runs. More is taken for a loop that never ends."""


class Run(Struct, frozen=True):
    line: Line
    first: int
    last: int
    options: dict[str, str]


class Cursor(Struct):
    pending: list[list[Line]]  # What is left of each open file, the innermost last, in reverse.
    run: Run | None = None  # One that has timesteps left.
    skip_jump: bool = False
    columns: Columns = field(default_factory=Columns)


def start(instance: Instance, variables: dict[str, str], threads: int, has_omp: bool) -> None:
    """With one thread, LAMMPS computes exactly what it does alone."""
    arguments = ["-screen", "none", "-nocite"]
    for name, value in variables.items():
        arguments += ["-var", name, value]
    if has_omp or threads > 1:
        arguments += ["-package", "omp", str(threads)]
    if threads > 1:
        arguments += ["-suffix", "omp"]
    instance.start(arguments, threads)


class Interpreter:
    def __init__(self, instance: Instance, cursor: Cursor, allowed: Collection[str]) -> None:
        self.instance, self.cursor, self.allowed = instance, cursor, allowed

    @property
    def lammps(self) -> Any:
        return self.instance.lammps

    def include(self, name: str) -> None:
        self.cursor.pending.append(self.read(name)[::-1])

    def advance(self) -> Run | None:
        """Executes commands up to a `run` that has timesteps to do; `None` at the script's end."""
        pending = self.cursor.pending
        for count in itertools.count():
            while pending and not pending[-1]:
                pending.pop()
            if self.cursor.run or not pending:
                break
            line = pending[-1].pop()
            with blamed_on(line):
                if count > COMMANDS_MAX:
                    raise ProgramError(f"{COMMANDS_MAX:,} commands went by without a run")
                self.interpret(line)
        return self.cursor.run

    def run(self, timesteps: int, prints_thermo: bool = False) -> None:
        """Does at most so many timesteps of the present run."""
        run, now = self.cursor.run, self.instance.timestep
        assert run is not None
        timesteps = min(timesteps, run.last - now)
        options = {k: v for k, v in run.options.items() if k != "pre" or now == run.first}
        command = " ".join(["run", str(run.last - run.first), *itertools.chain(*options.items())])
        with blamed_on(run.line):
            atoms.ask_for_energies(self.lammps, now + timesteps)
            if self.instance.run_part(
                command, range(run.first, run.last), timesteps, prints_thermo
            ):
                self.cursor.run = None

    def interpret(self, line: Line) -> None:
        cursor, words = self.cursor, words_of(self.lammps.expand(line.text) or "")
        plain = [unquoted(word) for word in words]
        self.check(plain)
        match plain:
            case ["run", *_] if "every" in plain:
                cursor.pending[-1] += self._split_run(line, words)[::-1]
            case ["run", *arguments]:
                run = self._plan_run(line, arguments)
                if run.last > run.first:
                    cursor.run = run
                else:
                    self.execute(words)
            case ["include", file]:
                self.include(file)
            case ["jump", file, *label]:
                if not cursor.skip_jump:
                    cursor.pending[-1] = self._after_label(line, file, label)[::-1]
                cursor.skip_jump = False
            case ["if", *_]:
                chosen = [line._replace(text=unquoted(each)) for each in self._choose(words)]
                cursor.pending[-1] += chosen[::-1]
            case ["quit", *_]:
                cursor.pending.clear()
            case ["next", variable, *_]:
                self.execute(words)
                cursor.skip_jump = not self.lammps.has_id("variable", variable)
            case _ if not _is_ignored(plain):
                self.execute(words)

    def check(self, words: list[str]) -> None:
        if not _is_ignored(words):
            commands.check(words, self.lammps, self.allowed)

    def execute(self, words: list[str]) -> None:
        if words[0] == "dump" and len(words) > 5 and unquoted(words[5]).endswith(".gz"):
            # zlib's state cannot be saved. The plain styles write the same through gzip.
            words = [*words[:3], words[3].removesuffix("/gz"), *words[4:]]
        elif words[0] == "minimize" and len(words) > 3 and words[3].isdecimal():
            atoms.ask_for_energies(self.lammps, self.instance.timestep + int(words[3]))
        elif words[0] == "run":
            atoms.ask_for_energies(self.lammps, self.instance.timestep)
        self.lammps.command(" ".join(map(self._passable, words)))
        self.cursor.columns.note([unquoted(word) for word in words])

    def read(self, name: str) -> list[Line]:
        path = self.instance.files.find(name)
        if path is None:
            raise ProgramError(f"the file {name} does not exist")
        return read_lines(Path(path), name)

    def _passable(self, word: str) -> str:
        """LAMMPS garbles all but ASCII."""
        is_file = (
            not word.isascii() and len(word) < 250 and self.instance.files.find(unquoted(word))
        )
        return ascii_name(word) if is_file else word

    def _plan_run(self, line: Line, arguments: list[str]) -> Run:
        options = [word for word in arguments[1:] if word != "upto"]
        values = dict(zip(options[::2], options[1::2], strict=False))
        now = self.instance.timestep
        if not arguments or not arguments[0].removeprefix("+").isdecimal():
            raise ProgramError("`run` needs whole numbers of timesteps")
        last = int(arguments[0]) + (0 if "upto" in arguments else now)
        if len(options) % 2 or set(values) - {"start", "stop", "pre", "post"} or last < now:
            raise ProgramError("this is no valid `run` command")
        return Run(line, now, last, values)

    def _split_run(self, line: Line, words: list[str]) -> list[Line]:
        """`run ... every` is a series of runs. This gives the first, and the rest as one line."""
        at = words.index("every")
        run, (every, *between) = self._plan_run(line, words[1:at]), words[at + 1 :] or [""]
        if not every.isdecimal() or not int(every) or not between:
            raise ProgramError("`every` needs a number of timesteps and a command")
        left = run.last - run.first - int(every)
        options = list(itertools.chain(*run.options.items()))
        texts = [" ".join(["run", str(int(every) + min(left, 0)), *options])]
        texts += [unquoted(each) for each in between if each != "NULL"]
        if left > 0:
            texts.append(" ".join(["run", str(left), *options, *words[at:]]))
        return [line._replace(text=text) for text in texts]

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
        lines = self.read(line.file if file == "SELF" else file)
        if not label:
            return lines
        for index, each in enumerate(lines):
            if words_of(each.text) == ["label", *label]:
                return lines[index + 1 :]
        raise ProgramError(f"there is no label {label[0]}")


def _is_ignored(words: list[str]) -> bool:
    """Threads are the runtime's to choose, and folders are made when a file is written there."""
    match words:
        case [] | ["label", _] | ["shell", "mkdir", *_] | ["package", "omp", *_]:
            return True
        case ["suffix", "omp" | "opt" | "on" | "off"]:
            return True
    return False


@contextlib.contextmanager
def blamed_on(line: Line, when: str = "") -> Iterator[None]:
    """Names the script's line in an error. LAMMPS raises a plain `Exception` for its own."""
    try:
        yield
    except UnicodeDecodeError as error:  # Its message quotes what LAMMPS has garbled.
        message = _gist(error.object.decode(errors="replace"))
        raise ProgramError(f"{line}: {when}{message}; LAMMPS garbles all but ASCII") from None
    except Exception as error:
        if not is_from_lammps(error) and not isinstance(error, LockstepError):
            raise
        raise ProgramError(f"{line}: {when}{_gist(str(error))}") from None


def is_from_lammps(error: Exception) -> bool:
    return type(error) is Exception or type(error).__module__ == "lammps.core"


def _gist(message: str) -> str:
    return " ".join(message.partition("Last input line")[0].split())
