"""Rehearses a script without its dynamics: checks it, and finds its files, system and length."""

import functools
import itertools
import math
import mmap
import multiprocessing
import os
import re
from collections import Counter
from collections.abc import Callable, Collection
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path, PurePath

from msgspec import Struct

import lockstep
from lockstep import ProgramError
from lockstep.apps.lammps import atoms, commands, image, interpreter, library
from lockstep.apps.lammps.foresight import Foresight
from lockstep.apps.lammps.interpreter import Cursor, Interpreter, Run, blamed_on
from lockstep.apps.lammps.script import Line, unquoted, words_of

RUNS_MAX = 100_000
_TURNS_MAX = 20
"""Of a loop that only a result can end. It is then taken to end there."""
_MINIMISED_MAX = 2_000_000
"""Atoms times iterations, where the length of a later `run ... upto` depends on them."""
_BYTES_PER_NUMBER = 10  # In a dump.
_GROWTH = 4  # Of a written file, once its numbers are no longer those of a lattice at rest.
_READERS = re.compile(r"read_\w+|molecule|\w+_coeff|pair_style|include|jump")
_WRONG_NAME = "Unknown|Unrecognized|Could not find|not exist"
_MISTAKE = (
    f"{_WRONG_NAME}|Illegal|Expected|Incorrect|Invalid|Cannot use|[Mm]ust |requires|compatible|"
    "not set|missing argument|syntax"
)
"""In LAMMPS's messages: the script is wrong whatever its results, or wherever its atoms are."""
_STATELESS = ("variable", "print", "if", "jump", "include", "next")
_latest_line = mmap.mmap(-1, 300)  # It outlives a crash of the child process.


class Request(Struct, frozen=True):
    script: str
    timesteps_per_step: int
    steps: int | None
    allowed: list[str]
    output_bytes: int


class Sample(Struct, frozen=True):
    """The system as it first runs."""

    box: atoms.Box
    masses: tuple[float, ...]
    units: str
    dt: float


class Survey(Struct):
    steps: int = 0
    has_ended: bool = False  # Within them.
    unpublished_bytes: int = 0  # Of written files, after those steps.
    files: dict[str, str] = {}  # From the script's name for a file to the name for `input_file`.
    read: set[str] = set()  # Files that it reads, and may have written before.
    sample: Sample | None = None
    obstacle: str | None = None  # To the analysis, with its line.
    atoms: int = 0  # The most.
    memory_bytes: int = 0
    features: dict[str, Line] = {}  # With the line that first uses each.
    names_omp: bool = False

    @property
    def obstacle_to_threads(self) -> Line | None:
        serial = self.features.keys() - commands.listed("threaded")
        return next((line for name, line in self.features.items() if name in serial), None)


def survey_all(request: Request, replicas: list[dict[str, str]]) -> list[Survey]:
    """In a child process, because workers fork from this one, and MPI must not have started."""
    image.prepare()
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        try:
            return [pool.submit(_survey, request, variables).result() for variables in replicas]
        except BrokenProcessPool:
            line = _latest_line[:].partition(b"\0")[0].decode(errors="ignore")
            raise ProgramError(
                f"{line}: LAMMPS crashed while Lockstep checked the script with `run 0` in "
                "place of each run. Run it in plain LAMMPS"
            ) from None


def _survey(request: Request, variables: dict[str, str]) -> Survey:
    survey = Survey()
    # The wheel's own potentials are on every node. A lab's collection has to travel.
    potentials = map(PurePath, filter(None, os.environ.get("LAMMPS_POTENTIALS", "").split(":")))
    folders = [PurePath(request.script).parent]
    folders += [each for each in potentials if each != library.shared_folder() / "potentials"]

    def find_file(name: str) -> Path | None:
        for folder in folders:
            try:
                path = lockstep.input_file(folder / name)
            except (ProgramError, OSError):
                continue
            survey.files[name] = str(folder / name)
            return path
        return None

    with image.session(find_file, cores=1) as instance:
        lammps_has_omp = instance.has_package("OPENMP")
        rehearsal = _Rehearsal(instance, request, survey)
        try:
            rehearsal.perform(variables, has_omp=False)
        except _NeedsOmp:
            survey.names_omp = True
            survey.steps = survey.unpublished_bytes = 0
            _Rehearsal(instance, request, survey).perform(variables, has_omp=lammps_has_omp)
        if not lammps_has_omp:
            survey.features["no OPENMP package"] = Line(request.script, 1, "")
        survey.read = instance.files.read
    if survey.sample is None:
        raise ProgramError(
            f"{request.script} has no `run` and no `minimize`, so it computes nothing"
        )
    return survey


class _NeedsOmp(BaseException):
    """The script names an `omp` style, whose package must be set up before the box."""


class _Rehearsal(Interpreter):
    def __init__(self, instance: image.Instance, request: Request, survey: Survey) -> None:
        super().__init__(instance, Cursor([]), request.allowed)
        self._request, self._survey, self._foresight = request, survey, Foresight()
        self._scripts: dict[str, list[Line]] = {}
        self._line = Line(request.script, 1, "")
        self._dumps: dict[str, tuple[Line, float]] = {}  # Bytes for each timestep.
        self._turns: Counter[Line] = Counter()
        self._has_skipped = False  # Dynamics, so that its results are not the true ones.
        self._has_failed = False  # A command, which later ones may need.
        self._rehearsed: set[tuple[Line, int]] = set()  # Runs, with their numbers of atoms.
        self._has_branched = False  # On such a result.

    def perform(self, variables: dict[str, str], has_omp: bool) -> None:
        request, survey = self._request, self._survey
        interpreter.start(self.instance, variables, 1, has_omp)
        self.include(PurePath(request.script).name)
        for _ in range(RUNS_MAX):
            run = self.advance()
            survey.unpublished_bytes += self._written() * (_GROWTH if self._has_skipped else 1)
            if run is None or survey.steps >= (request.steps or math.inf):
                break
            self._skip(run)
        else:
            raise ProgramError(
                f"{request.script} has over {RUNS_MAX:,} runs; set `steps` to end it"
            )
        survey.has_ended = run is None and survey.steps <= (request.steps or math.inf)
        if self._has_branched:
            self._check_all_branches()

    def read(self, name: str) -> list[Line]:
        self._scripts[name] = super().read(name)
        return self._scripts[name]

    def interpret(self, line: Line) -> None:
        self._line, words = line, words_of(line.text)
        _latest_line[:] = str(line).encode().ljust(len(_latest_line), b"\0")[: len(_latest_line)]
        if not words:
            return None
        if words[0] == "next":
            self._turns.clear()
        depends = self._foresight.depends_on_results(line.text)
        if not self._has_skipped:
            return super().interpret(line)
        if depends and words[0] in ("if", "jump", "include"):
            self._has_branched = True
            self._turns[line] += 1
            if self._turns[line] > _TURNS_MAX and self._request.steps is None:
                return self.cursor.pending.clear()
        act, changes = functools.partial(super().interpret, line), words[0] not in _STATELESS
        if not self._attempt(act, depends, undo=depends and changes):
            self._has_failed |= changes and words[0] != "run"
            self._survey.steps += words[0] == "run"
            if words[0] == "variable" and not self.lammps.has_id("variable", words[1]):
                self.lammps.command(f"variable {words[1]} equal 1")
        return None

    def check(self, words: list[str]) -> None:
        super().check(words)
        if words[:2] == ["suffix", "off"]:
            self._survey.features.setdefault("suffix off", self._line)
        elif words[:1] not in ([], ["suffix"], ["package"], ["shell"]):
            for feature in commands.features_of(words, self.lammps):
                self._survey.features.setdefault(feature, self._line)
        if any(word.endswith("/omp") for word in words) and not self._survey.names_omp:
            raise _NeedsOmp

    def execute(self, words: list[str]) -> None:
        match words:
            case ["minimize", *tolerances, iterations, evaluations] if iterations.isdecimal():
                lines = (line for each in self._scripts.values() for line in each)
                matters = not self._has_skipped and any("upto" in line.text for line in lines)
                most = matters * _MINIMISED_MAX // max(1, self.lammps.get_natoms())
                shortened = ["minimize", *tolerances, str(min(most, int(iterations))), evaluations]
                self._set_up(shortened)
                self._has_skipped = True
            case ["run", *_]:
                self._set_up(words)
            case _:
                super().execute(words)
                self._note_dumps(words)

    def _skip(self, run: Run) -> None:
        request, survey = self._request, self._survey
        options = [f"{key} {run.options[key]}" for key in ("start", "stop") if key in run.options]
        is_new = (key := (run.line, self.lammps.get_natoms())) not in self._rehearsed
        self._rehearsed.add(key)
        with blamed_on(run.line):
            if is_new:  # Setting up each turn of a loop would take long, and tell little.
                self._set_up(["run", "0", *options, "post", "no"])
            self.instance.timestep, self.cursor.run, self._has_skipped = run.last, None, True
            # Commands after a run may ask for the energy, which only a set-up makes current.
            if is_new and any(self.cursor.pending):
                again = functools.partial(super().execute, ["run", "0", "post", "no"])
                self._attempt(again, depends=True, undo=True)
        self._written()
        timesteps = min(request.timesteps_per_step, run.last - run.first)
        dumped = int(timesteps * sum(size for _, size in self._dumps.values()))
        if dumped > request.output_bytes:
            raise ProgramError(
                f"{max(self._dumps.values(), key=lambda each: each[1])[0]}: dumps would write "
                f"about {dumped:,} bytes in a step, and a step publishes {request.output_bytes:,}. "
                "Lower timesteps_per_step, or dump less often"
            )
        steps = math.ceil((run.last - run.first) / request.timesteps_per_step)
        survey.steps += steps
        spare = steps * (request.output_bytes - dumped)
        survey.unpublished_bytes = max(
            -(request.output_bytes - dumped), survey.unpublished_bytes - spare
        )

    def _set_up(self, words: list[str]) -> None:
        survey, lammps, execute = self._survey, self.lammps, super().execute
        if self._has_skipped:
            self._attempt(lambda: execute(words), depends=False, undo=True)
            lammps = self.lammps
        else:
            execute(words)
        if (obstacle := atoms.obstacle_to_analysis(lammps)) and lammps.get_natoms():
            survey.obstacle = survey.obstacle or f"{self._line}: {obstacle}"
        if lammps.get_natoms() > survey.atoms:
            survey.atoms, survey.memory_bytes = lammps.get_natoms(), self.instance.image_bytes()
        units, dt = lammps.extract_global("units"), lammps.extract_global("dt")
        survey.sample = survey.sample or Sample(
            atoms.read_box(lammps), atoms.read_masses(lammps), units, dt
        )
        masses = atoms.read_masses(lammps)
        if len(masses) > len(survey.sample.masses):  # After a `clear`.
            survey.sample = Sample(survey.sample.box, masses, units, dt)

    def _attempt(self, act: Callable[[], None], depends: bool, undo: bool) -> bool:
        """What fails on atoms that never moved, or on results that `depends` on them, may work."""
        saved = self.instance.save(self.instance.files.names()) if undo else None
        try:
            act()
        except Exception as error:
            if not interpreter.is_from_lammps(error) and not (depends and "`run`" in str(error)):
                raise
            message = str(error).partition("Last input line")[0]
            if "Cannot open" in message:
                raise ProgramError(
                    f"{message}. Lockstep checks a script without its dynamics, so it can read "
                    "back what `write_restart` or `write_dump` wrote, but not `restart` or `dump`"
                ) from None
            if re.search(_WRONG_NAME if depends else _MISTAKE, message) and not self._has_failed:
                raise
            if saved:
                self.instance.load(saved)
            return False
        return True

    def _written(self) -> int:
        return sum(len(each.data) for each in self.instance.files.take_pieces())

    def _note_dumps(self, words: list[str]) -> None:
        match words:
            case ["dump", name, group, style, every, _, *columns] if every.isdecimal() and int(
                every
            ):
                numbers = {"image": 0, "xtc": 1}.get(style, len(columns) or 5)
                frame = self.lammps.eval(f"count({group})") * numbers * _BYTES_PER_NUMBER
                self._dumps[name] = (self._line, frame / int(every))
            case ["undump", name]:
                self._dumps.pop(name, None)
            case ["clear"]:
                self._dumps.clear()

    def _check_all_branches(self) -> None:
        """The true results may lead to any line, so each is checked, and its files travel."""
        seen: set[str] = set()
        while unseen := self._scripts.keys() - seen:
            seen.add(name := min(unseen))
            for line in self._scripts[name]:
                self._line = line
                with blamed_on(line):
                    self._check_text(line.text, seen)

    def _check_text(self, text: str, seen: Collection[str]) -> None:
        words = [unquoted(word) for word in words_of(text)]
        self.check(words)
        if words[:1] == ["if"]:
            for before, word in itertools.pairwise(words[1:]):
                if word not in ("then", "elif", "else") and before != "elif":
                    self._check_text(word, seen)
        elif words and _READERS.fullmatch(words[0]):
            for word in words[1:2] if words[0] in ("include", "jump") else words[1:]:
                is_found = not re.fullmatch(r"[-+.*\d]+", word) and self.instance.files.find(word)
                if is_found and words[0] in ("include", "jump") and word not in seen:
                    self.read(word)
