"""Feeds a script to LAMMPS one command at a time, so that it can pause within any `run`.

LAMMPS evaluates everything. Only the flow of control is kept here, in a `Cursor`.
"""

import contextlib
import itertools
import math
import re
from collections.abc import Collection, Iterator, Sequence
from typing import Any

from msgspec import Struct, field

from lockstep import LockstepError, ProgramError
from lockstep.apps.lammps.driver.columns import Columns
from lockstep.apps.lammps.driver.failures import InDoubt
from lockstep.apps.lammps.driver.past import Past
from lockstep.apps.lammps.image import Instance, Span, ascii_name, gist, plain_name, ranks
from lockstep.apps.lammps.system import atoms
from lockstep.apps.lammps.system.boxes import BoxWatch
from lockstep.apps.lammps.system.sample import Succession
from lockstep.apps.lammps.text import commands, shell
from lockstep.apps.lammps.text.script import (
    Line,
    is_label,
    read_lines,
    survives_parsing,
    unquoted,
    without_comment,
    words_of,
)
from lockstep.apps.lammps.vectorised.stand_ins import StandIns

COMMANDS_MAX = 1_000_000
"""Without a `run`, `minimize` or `next`. More is taken for a loop that never ends."""
_OPTIONS = {"start": r"\+?\d+", "stop": r"\+?\d+", "pre": r"\w+", "post": r"\w+"}
LEAPFROG = "fire leapfrog"
"""It sets all velocities whenever it is entered, and then iterates as `eulerimplicit` does."""
_FIRE = ("fire", LEAPFROG)
_NEXT_TURN, _AFTER_RUN = "# next turn", "# after run"  # In place of commands, in a `Loop`.
_VERBATIM = "lockstep_words"  # A variable.
SCREEN = "screen.log"
"""Takes the place of the log after `log none`, since no screen shows what LAMMPS prints."""


class RunCommand(Struct, frozen=True):
    line: Line
    first: int
    last: int
    options: dict[str, str]
    minimize: str = ""  # The command, if it is that. Its iterations count as timesteps.
    is_unflagged: bool = False  # A turn of a `Loop` that LAMMPS no longer counts as going on.
    cut_at: int | None = None  # An edit has made it end there. LAMMPS still plans for `last`.

    @property
    def end(self) -> int:
        return self.last if self.cut_at is None else self.cut_at

    @property
    def span(self) -> Span:
        start, stop = self.options.get("start", self.first), self.options.get("stop", self.last)
        return Span(self.first, self.last, int(start), int(stop))


class Loop(Struct):
    """A `run ... every`, which is a series of runs with commands after each."""

    line: Line
    left: int  # Timesteps.
    every: int
    options: dict[str, str]
    commands: list[str]
    latest: Span | None = None  # The run that LAMMPS counts as going on while the commands do.
    turns: int = 0


class Cursor(Struct):
    pending: list[list[Line]]  # What is left of each open file, the innermost last, in reverse.
    run: RunCommand | None = None  # One that has timesteps left.
    skip_jump: bool = False
    columns: Columns = field(default_factory=Columns)
    loops: list[Loop] = []  # The innermost last. Each has a line `_NEXT_TURN` in `pending`.
    is_preparing: bool = False  # Its first run is still to come.
    min_style: str = "cg"
    has_suffix: bool = False  # The script's own, such as `opt`.
    past: Past = field(default_factory=Past)
    systems: Succession = field(default_factory=Succession)
    closing: dict[str, int] = {}  # So many bytes of each file are there only for the script's end.
    unseen: bytes = b""  # The `Changes` to the atoms since the analysis last saw them.
    lacks_scratch: bool = False  # Its image, so ReaxFF has no bonds until it computes forces again.
    idle_reader: Line | None = None  # A compute that would read them meanwhile.
    boxes: BoxWatch = field(default_factory=BoxWatch)
    has_plugins: bool = False  # The installed ones.

    @property
    def has_ended(self) -> bool:
        return self.run is None and not any(self.pending)

    def lines_left(self) -> list[Line]:
        return [*itertools.chain(*self.pending), *(loop.line for loop in self.loops)]


def start(instance: Instance, variables: dict[str, str], has_omp: bool) -> None:
    arguments = ["-screen", "none", "-nocite"]
    for name, value in variables.items():
        arguments += ["-var", name, value]
    instance.start(arguments + ["-package", "omp", "1"] * has_omp)


class Interpreter:
    status = 0  # With which the script has quit.
    has_quit = False
    has_atom_energies = True  # Some styles refuse to tally them.
    plugins: Sequence[str] = ()  # Installed ones, which it loads once it lacks a style.
    _line = Line("", 0, "")  # The one that is being executed.

    def __init__(self, instance: Instance, cursor: Cursor, allowed: Collection[str]) -> None:
        self.instance, self.cursor, self.allowed = instance, cursor, allowed
        self.stand_ins = StandIns(instance, None)

    @property
    def lammps(self) -> Any:
        return self.instance.lammps

    @property
    def _amid(self) -> Span | None:
        return self.cursor.loops[-1].latest if self.cursor.loops else None

    def include(self, name: str) -> None:
        name = self.instance.files.full_name(name)
        self.cursor.pending.append(self.read(name)[::-1])
        self.cursor.past.files.append(name)

    def advance(self) -> RunCommand | None:
        """Executes commands up to a `run` that has timesteps to do; `None` at the script's end."""
        pending, self._idle_commands = self.cursor.pending, 0
        while True:
            while pending[1:] and not pending[-1] and not self.cursor.run:
                pending.pop()
                self.cursor.past.leave()
            if self.cursor.run or not any(pending):
                break
            line = pending[-1].pop()
            is_ours = line.text in (_NEXT_TURN, _AFTER_RUN)
            with blamed_on(self.cursor.loops[-1].line if is_ours else line):
                self._idle_commands += 1
                if self._idle_commands > COMMANDS_MAX:
                    raise ProgramError(
                        f"{COMMANDS_MAX:,} commands went by without a `run`, `minimize` or `next`"
                    )
                if is_ours:
                    self._go_on_with_loop(line)
                else:
                    self.interpret(line)
        return self.cursor.run

    def run(self, timesteps: int, prints_thermo: bool = False) -> None:
        """Does at most so many timesteps of the present run."""
        run, now = self.cursor.run, self.instance.timestep
        assert run is not None
        timesteps = min(timesteps, run.end - now)
        if is_cut := now == run.cut_at:  # A last part, without timesteps.
            prints_thermo = self.lammps.last_thermo_step != now
            self.lammps.clearstep_compute()
        options = {k: v for k, v in run.options.items() if k != "pre" or now == run.first}
        command = run.minimize or " ".join(_words_of(run, options))
        with blamed_on(run.line):
            self.ask_for_energies(now + timesteps)
            span, style = range(run.first, now if is_cut else run.last), self.cursor.min_style
            is_cg = bool(run.minimize) and style == "cg"
            if goes_on_leaping := run.minimize and now > run.first and style == LEAPFROG:
                self._integrate_by("eulerimplicit")
            self.stand_ins.begin_run()
            with self.cursor.boxes.running(self.instance, run.line):
                if self.instance.run_part(
                    command, span, timesteps, prints_thermo, is_cg, run.is_unflagged
                ):
                    self.cursor.run = None
                    self.stand_ins.end_run()
            if goes_on_leaping:
                self._integrate_by("leapfrog")
        if self.cursor.run and self.instance.timestep == run.cut_at:
            self.run(0)

    def ask_for_energies(self, timestep: int) -> None:
        atoms.ask_for_energies(self.lammps, timestep, self.has_atom_energies)

    def _integrate_by(self, name: str) -> None:
        with self.instance.files.streams.unwritten():  # Its echo would lie within the log's table.
            self.instance.command(f"min_modify integrator {name}")

    def interpret(self, line: Line) -> None:
        self._line = line
        cursor, words = self.cursor, words_of(self.instance.expand(line.code, self._amid))
        plain = [unquoted(word) for word in words]
        words[:1] = plain[:1]
        self.check(plain)
        cursor.past.note(line, plain)
        match plain:
            case ["run", *_] if "every" in plain:
                cursor.loops.append(self._plan_loop(line, plain))
                cursor.pending[-1].append(line._replace(text=_NEXT_TURN))
            case ["run", *arguments]:
                self.begin(run := self._plan_run(line, arguments))
                cursor.past.note_run(line, run.first)
            case ["include", file]:
                self.include(self.instance.expand(file, self._amid))
            case ["log", "none", *_]:
                with self.instance.files.at_home():
                    self.execute(["log", SCREEN, "append"])
            case ["jump", file, *label]:
                if not cursor.skip_jump:
                    self._jump(line, file, label)
                cursor.skip_jump = False
            case ["if", *_]:
                chosen = [without_comment(unquoted(each)) for each in self._choose(words)]
                cursor.pending[-1] += [line._replace(text=text) for text in chosen[::-1]]
            case ["quit", *status]:
                if status and not re.fullmatch(r"[+-]?\d+", status[0]):
                    raise ProgramError("`quit` needs a whole number as its status")
                self.quit(int(status[0]) if status else 0)
            case ["next", *variables]:
                self.execute(words)
                cursor.skip_jump |= not all(self.lammps.has_id("variable", v) for v in variables)
            case ["shell", *rest]:
                shell.perform(rest, self.instance.files)
            case ["suffix", style, *_] if self.heeds_suffix(style):
                self.execute(words)
                cursor.has_suffix = True
            case ["processors", *grid] if not _fits(grid[:3], ranks.count()):
                self.execute([words[0], *_loosened(grid[:3]), *words[4:]])
            case _ if not _is_ignored(plain):
                self.execute(words)

    def heeds_suffix(self, style: str) -> bool:
        if style in ("on", "off"):
            return self.cursor.has_suffix
        return style not in ("omp", "opt")

    def quit(self, status: int = 0) -> None:
        self.status, self.has_quit = status, True
        self.cursor.pending.clear()
        self.cursor.loops.clear()

    def check(self, words: list[str]) -> None:
        if not _is_ignored(words):
            self.stand_ins.take_over(words)
            self._provide_for(words)
            commands.check(words, self.lammps, self.allowed)

    def _provide_for(self, words: list[str]) -> None:
        if words[0] == "kim" or (words[0] == "pair_style" and "kim" in words):
            self.instance.provide("KIM_")
        match words:
            case ["dump", _, _, "netcdf", _, name, *_] | ["write_dump", _, "netcdf", name, *_]:
                if "*" not in name:
                    self.instance.files.keep_header(name)
        if self.cursor.has_plugins or not self.plugins:
            return
        if words[0] == "read_restart" or not commands.is_known(words, self.lammps):
            self.instance.load_plugins(self.plugins)
            self.cursor.has_plugins = True

    def execute(self, words: list[str]) -> None:
        if words[0] == "minimize" and len(words) > 3 and words[3].isdecimal():
            self.ask_for_energies(self.instance.timestep + int(words[3]))
        elif words[0] == "run":
            self.ask_for_energies(self.instance.timestep)
        if words[0] in ("run", "minimize", "next"):
            self._idle_commands = 0
        if words[0] in ("minimize", "clear"):
            self._leave_runs()
        amid = None if words[0] == "run" else self._amid
        plain = [unquoted(word) for word in words]
        with (
            self.cursor.boxes.executing(self.instance, self._line, plain),
            self.instance.files.streams.noting_headers(words[0] == "fix"),
            self.stand_ins.executing(plain),
        ):
            self.instance.command(" ".join([words[0], *self._passable(words[1:])]), amid)
        if words[0] in ("min_style", "clear"):
            self.cursor.min_style = unquoted(words[1]) if words[1:] else "cg"
        for key, value in itertools.pairwise(plain) if plain[0] == "min_modify" else ():
            if key == "integrator" and self.cursor.min_style in _FIRE:
                self.cursor.min_style = _FIRE[value == "leapfrog"]
        self.cursor.columns.note(plain)

    def read(self, name: str) -> list[Line]:
        """`name` starts at the script's own folder."""
        files, edition = self.instance.files, self.cursor.past.edition
        if (path := files.to_read(name)) is None:
            raise ProgramError(f"the file {name} does not exist")
        if plain_name(name) in edition and path.absolute() == files.input(name):
            # A replay must not see what has been edited since.
            lines = [line._replace(file=name) for line in edition[plain_name(name)]]
        else:
            lines = read_lines(path, name)
        lines = ranks.broadcast(lines)  # Rank 0 may have written it.
        self.cursor.past.scripts[name] = lines
        return lines

    def _passable(self, words: list[str]) -> list[str]:
        """What makes LAMMPS arrive at these words, although it parses them a second time."""
        words = [*map(self._with_ascii_name, words)]
        # LAMMPS garbles what is not ASCII in a line, but not in the value of a variable.
        is_garbled = any(not c.isascii() and c not in self._line.code for c in "".join(words))
        if all(map(survives_parsing, words)) and not is_garbled:
            return words
        with self.instance.files.streams.unwritten():
            self.lammps.command(f"variable {_VERBATIM} string none")
        self.lammps.set_string_variable(_VERBATIM, " ".join(words))
        return [f"${{{_VERBATIM}}}"]

    def _with_ascii_name(self, word: str) -> str:
        """An input file may have any name."""
        is_file = (
            not word.isascii() and len(word) < 250 and self.instance.files.find(unquoted(word))
        )
        return ascii_name(word) if is_file else word

    def _plan_run(self, line: Line, arguments: list[str]) -> RunCommand:
        options = [word for word in arguments[1:] if word != "upto"]
        values = dict(zip(options[::2], options[1::2], strict=False))
        now = self.instance.timestep
        if not arguments or not arguments[0].removeprefix("+").isdecimal():
            raise ProgramError("`run` needs whole numbers of timesteps")
        last = int(arguments[0]) + (0 if "upto" in arguments else now)
        is_valid = all(re.fullmatch(_OPTIONS.get(k, "$."), v) for k, v in values.items())
        if len(options) % 2 or not is_valid:
            raise ProgramError("this is no valid `run` command")
        if last < now:
            raise ProgramError(f"this `run` would end before the present timestep, {now}")
        return RunCommand(line, now, last, values)

    def begin(self, run: RunCommand) -> None:
        self._leave_runs()
        if run.last > run.first:
            self.cursor.run = run
        else:
            self.execute(_words_of(run, run.options))

    def _leave_runs(self) -> None:
        for loop in self.cursor.loops:
            loop.latest = None

    def _plan_loop(self, line: Line, words: list[str]) -> Loop:
        at = words.index("every")
        run, (every, *between) = self._plan_run(line, words[1:at]), words[at + 1 :] or [""]
        if not every.isdecimal() or not int(every) or not between:
            raise ProgramError("`every` needs a number of timesteps and a command")
        between = [] if between == ["NULL"] else list(map(without_comment, between))
        return Loop(line, run.last - run.first, int(every), run.options, between)

    def _go_on_with_loop(self, mark: Line) -> None:
        """Does what `Run::command` does around each run of the series."""
        loop, lines, now = self.cursor.loops[-1], self.cursor.pending[-1], self.instance.timestep
        if mark.text == _AFTER_RUN:
            lines += [mark._replace(text=text) for text in (_NEXT_TURN, *loop.commands[::-1])]
            if loop.commands:
                self.lammps.clearstep_compute()
        elif (loop.turns and not loop.left) or self.lammps.eval("is_timeout()"):  # By `fix halt`.
            self.cursor.loops.pop()
        else:
            last = now + min(loop.left, loop.every)
            loop.left -= last - now
            # The first run always sets up, and the last one always reports.
            dropped = {"pre": not loop.turns, "post": not loop.left}
            options = {key: value for key, value in loop.options.items() if not dropped.get(key)}
            lines.append(mark._replace(text=_AFTER_RUN))
            is_unflagged = bool(loop.turns) and loop.latest is None
            self.begin(run := RunCommand(loop.line, now, last, options, is_unflagged=is_unflagged))
            loop.latest = None if is_unflagged else run.span
            loop.turns += 1

    def _choose(self, words: list[str]) -> list[str]:
        """The commands of the branch that LAMMPS takes."""
        plain = [unquoted(word) for word in words]
        if len(words) < 4 or plain[2] != "then":
            raise ProgramError("`if` needs a condition, `then` and a command")
        starts = [0, *(at for at, word in enumerate(plain) if word in ("elif", "else"))]
        for start, end in itertools.pairwise([*starts, len(words)]):
            if plain[start] == "else":
                return words[start + 1 : end]
            mark = '"variable lockstep_if string {}"'.format
            condition = " ".join(self._passable(words[start + 1 : start + 2]))
            test = f"if {condition} then {mark('yes')} else {mark('no')}"
            self.instance.command(test, self._amid)
            if self.lammps.extract_variable("lockstep_if") == "yes":
                return words[start + (2 if start else 3) : end]
        return []

    def _jump(self, line: Line, file: str, label: list[str]) -> None:
        """The rest of an `if` or an `every` still happens, but a search for a label skips it."""
        lines, loops = self.cursor.pending[-1], self.cursor.loops
        rest = [*itertools.takewhile(lambda each: each[:2] == line[:2], reversed(lines))]
        if label:
            rest = [each for each in rest if each.text == _NEXT_TURN]
            for loop in loops[len(loops) - len(rest) :]:
                loop.commands = []
        past = self.cursor.past
        name = line.file if file == "SELF" else self.instance.files.full_name(file)
        # LAMMPS rewinds the open file, whatever has become of its name.
        is_open = file == "SELF" and name in past.scripts
        script = past.scripts[name] if is_open else self.read(name)
        self.cursor.pending[-1] = [*rest, *_after_label(script, label)][::-1]
        past.files[-1:] = [name]


def _after_label(lines: list[Line], label: list[str]) -> list[Line]:
    if not label:
        return lines
    for index, each in enumerate(lines):
        if is_label(each, label):
            return lines[index + 1 :]
    raise ProgramError(f"there is no label {label[0]}")


def _words_of(run: RunCommand, options: dict[str, str]) -> list[str]:
    return ["run", str(run.last - run.first), *itertools.chain(*options.items())]


def _fits(grid: list[str], count: int) -> bool:
    """Whether the numbers of `processors` allow so many ranks."""
    given = max(1, math.prod(int(each) for each in grid if each.isdecimal()))
    return count % given == 0 if "*" in grid else count == given


def _loosened(grid: list[str]) -> list[str]:
    """An axis that the script does not divide stays whole, unless all would."""
    return [each if each == "1" and {*grid} != {"1"} else "*" for each in grid]


def _is_ignored(words: list[str]) -> bool:
    """By LAMMPS. A rank has one thread."""
    match words:
        case [] | ["label", _] | ["package", "omp", *_]:
            return True
        case ["suffix", "omp" | "opt" | "on" | "off"]:
            return True
    return False


@contextlib.contextmanager
def blamed_on(line: Line, when: str = "") -> Iterator[None]:
    """Names the script's line in an error. LAMMPS raises a plain `Exception` for its own."""
    ranks.blame.append(f"{line}: {when}")
    try:
        yield
    except UnicodeDecodeError as error:  # Its message quotes what LAMMPS has garbled.
        message = gist(error.object.decode(errors="replace"))
        raise ProgramError(f"{line}: {when}{message}; LAMMPS garbles all but ASCII") from None
    except Exception as error:
        if not is_from_lammps(error) and not isinstance(error, LockstepError):
            raise
        kind = InDoubt if isinstance(error, InDoubt) else ProgramError
        raise kind(f"{line}: {when}{gist(str(error))}") from None
    finally:
        ranks.blame.pop()


def is_from_lammps(error: Exception) -> bool:
    return type(error) is Exception or type(error).__module__ == "lammps.core"
