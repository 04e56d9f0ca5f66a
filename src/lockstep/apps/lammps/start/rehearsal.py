"""Rehearses a script without its dynamics: checks it, and finds its files, system and length.

From the first skipped run on it only estimates, and refuses only what no result could make valid.
So it does from the line on that makes the system too large for more than a miniature.
"""

import contextlib
import functools
import itertools
import math
import mmap
import os
import re
from collections import Counter
from collections.abc import Callable
from concurrent.futures.process import BrokenProcessPool
from pathlib import PurePath
from typing import NamedTuple

from msgspec import Struct, structs

import lockstep
from lockstep import ProgramError
from lockstep.apps.lammps import children, image
from lockstep.apps.lammps.driver import interpreter, outputs
from lockstep.apps.lammps.driver.interpreter import RunCommand, blamed_on
from lockstep.apps.lammps.image import gist
from lockstep.apps.lammps.start import unreached
from lockstep.apps.lammps.start.inputs import Inputs, has_earlier_inputs
from lockstep.apps.lammps.start.miniature import Miniature
from lockstep.apps.lammps.start.survey import ScriptSurvey
from lockstep.apps.lammps.system import atoms, newcomers, per_atom
from lockstep.apps.lammps.system.sample import Sample
from lockstep.apps.lammps.text import commands, mistakes
from lockstep.apps.lammps.text.result_dependence import Foresight
from lockstep.apps.lammps.text.script import Line, commands_in, unquoted, words_of
from lockstep.apps.lammps.vectorised.bindings import Catalogue
from lockstep.apps.lammps.vectorised.making import Maker
from lockstep.apps.lammps.vectorised.stand_ins import StandIns

RUNS_MAX, COMMANDS_MAX = 100_000, 100_000
"""After so many runs, or so many commands since the last, it leaves the script's length open."""
_TURNS_MAX = 20
"""Of a loop that only a result can end. It is then taken to end there."""
_MINIMISED_MAX = 2_000_000
"""Atoms times iterations, where the length of a later `run ... upto` depends on them."""

_RESTARTS_MAX = 100  # Of those that one run would write, the rehearsal writes the last so many.
_IN_RESTARTS = ("atom", "pair", "bond", "angle", "dihedral", "improper")  # Styles.
_TILTING = re.compile(r"(?<! couple) (xy|xz|yz|tri) ")
_REMEMBERING = {"voronoi/atom": "occupation", "chunk/atom": "once"}  # By their keywords.
_FLOW = ("if", "jump", "include")
_STATELESS = ("variable", "print", "next", *_FLOW)
_OF_ATOMS = ("set", "velocity", "displace_atoms", "delete_atoms", "create_bonds", "delete_bonds")
_ATOMIC_BYTES, _MOLECULAR_BYTES = 500, 3700  # Of an image, in a metal and in a solvated protein.
_GAP_SPACINGS = 1.35  # Where the first shell of neighbours ends in a dense crystal.
_MAKING = re.compile(r"compute|fix|dump|\w+_style|read_(restart|data|dump)")
_LIST_BYTES_MAX = 1 << 20  # Of a file that may name others.
_COUNTED = ("index", "loop", "file", "uloop", "universe")  # The variables that `next` takes.
_latest_line = mmap.mmap(-1, 300)  # It outlives a crash of the child process.


class Request(Struct, frozen=True):
    script: str
    timesteps_per_step: int
    steps: int | None
    allowed: list[str]
    files: list[str] = []
    whole_max: int | None = None  # Atoms. Of more, it takes a miniature.
    is_vectorised: bool = False


_NO_SYSTEM = Sample(atoms.Box((0, 0, 0), (9, 9, 9), (True,) * 3), (1.0,), "lj", 1.0, None)


class Found(NamedTuple):
    surveys: list[ScriptSurvey]
    kernels: Catalogue


def survey_all(request: Request, replicas: list[dict[str, str]]) -> Found:
    """Only where the run is submitted. The nodes get the result, if they have the same LAMMPS."""
    key = "rehearsal", image.build_id(), request, replicas
    return lockstep.computed_once(key, lambda: _survey_all(request, replicas), Found)


def _survey_all(request: Request, replicas: list[dict[str, str]]) -> Found:
    """A crash may be for want of some atoms, or from comparing a kernel with LAMMPS."""
    choices = ([request.whole_max, None], [request.is_vectorised, False])
    for whole_max, is_vectorised in dict.fromkeys(itertools.product(*choices)):
        tried = structs.replace(request, whole_max=whole_max, is_vectorised=is_vectorised)
        with children.child() as pool, contextlib.suppress(BrokenProcessPool):
            found = pool.submit(_survey_each, tried, replicas).result()
            if is_vectorised != request.is_vectorised:
                found.kernels.lacking = "the rehearsal has crashed with Lockstep's kernels"
            return found
    line = _latest_line[:].partition(b"\0")[0].decode(errors="ignore")
    raise ProgramError(
        f"{line}: LAMMPS crashed while Lockstep checked the script with `run 0` in "
        "place of each run. Run it in plain LAMMPS"
    )


def _survey_each(request: Request, replicas: list[dict[str, str]]) -> Found:
    kernels = Catalogue()
    surveys = [_survey(request, variables, kernels) for variables in replicas]
    for survey, variables in zip(surveys, replicas, strict=True):
        is_unseen = request.is_vectorised and survey.may_reach_unseen_styles
        if request.steps and (is_unseen or (survey.has_biases and not survey.has_ended)):
            with contextlib.suppress(ProgramError):  # Or digits and files would depend on `steps`.
                whole = _survey(structs.replace(request, steps=None), variables, kernels)
                survey.read_back = whole.read_back
    return Found(surveys, kernels)


def _survey(request: Request, variables: dict[str, str], kernels: Catalogue) -> ScriptSurvey:
    try:
        return _survey_of(request, variables, kernels)
    except _NeedsAllAtoms:
        return _survey_of(structs.replace(request, whole_max=None), variables, kernels)


def _survey_of(request: Request, variables: dict[str, str], kernels: Catalogue) -> ScriptSurvey:
    inputs = Inputs(request.script, variables, request.files)
    survey = ScriptSurvey(names=inputs.names, paths=outputs.paths_in(inputs.names))
    with image.session(inputs) as instance:
        while True:
            try:
                has_omp = survey.names_omp and instance.has_package("OPENMP")
                rehearsal = _Rehearsal(instance, request, survey)
                if request.is_vectorised:
                    rehearsal.stand_ins = StandIns(instance, Maker(instance, kernels))
                rehearsal.perform(variables, has_omp)
                break
            except _BeginAgain:
                survey.set_up = []
                survey.steps = survey.iterations = 0
    inputs.settle(survey.earliest or 0, instance.files.visited)
    inputs.refuse_large(instance.files.continued)
    inputs.refuse_aliases(instance.files.wanted)
    lines = itertools.chain(*inputs.names.scripts.values())
    survey.names_norm = any(re.search(r"\bnorm\b", line.code) for line in lines)
    survey.files, survey.appended = inputs.given, inputs.appended
    survey.left_behind = inputs.beside() if survey.has_biases else set()
    if not survey.set_up:
        raise ProgramError(f"{request.script} has no commands")
    if survey.sample is None:
        survey.obstacle = f"{request.script} has no `run` and no `minimize` for its atoms"
        survey.sample = _NO_SYSTEM
    return survey


def _may_be_name(word: str) -> bool:
    return word.isprintable() and not re.fullmatch(r"[-+.\deE]+", word)


class _BeginAgain(BaseException):
    """The rehearsal has learnt something that counts from the script's first line on."""


class _NeedsAllAtoms(BaseException):
    """A miniature has not come to the first run, or cannot show what that needs."""


class _Rehearsal(Miniature):
    def __init__(self, instance: image.Instance, request: Request, survey: ScriptSurvey) -> None:
        super().__init__(instance, {*request.allowed, *survey.only_printed}, request.whole_max)
        self._request, self._survey, self._foresight = request, survey, Foresight(True, True)
        self._scripts: dict[str, list[Line]] = {}
        self._is_printed: dict[str, bool] = {}  # By the script itself, for each of those.
        self._restarts: dict[int, tuple[int, list[str]]] = {}  # By the number of their names.
        self._read = survey.names.read()
        self._line = Line(request.script, 1, "")
        self._commands = 0
        self._reached: set[unreached.Command] = set()
        self.has_atom_energies = survey.lacks_atom_energies_at is None
        self._turns: Counter[Line] = Counter()
        self._has_skipped = False  # Dynamics, so that its results are not the true ones.
        self._has_moved = False  # The present system has had timesteps.
        self._reboxed: tuple[Line, int] | None = None  # It counts once a run follows.
        self._has_failed = False  # A command, which later ones may need.
        self._rehearsed: set[tuple[Line, int]] = set()  # Runs, with their numbers of atoms.
        self._followed: set[str] = set()  # Files that have been searched for names.
        self._has_branched = False  # On such a result.
        self._has_given_up = False
        self._made: set[Line] = set()  # Those that have worked since the first skipped run.
        self._doubt, self._may_have_branched = Foresight(False, False), False
        self._early_doubt, self._is_clock_true = Foresight(True, False), True
        self.plugins = image.installed_plugins()

    @property
    def _estimates(self) -> bool:
        return self._has_skipped or self.is_thinned

    def perform(self, variables: dict[str, str], has_omp: bool) -> None:
        request, survey = self._request, self._survey
        interpreter.start(self.instance, variables, has_omp)
        for each in (self._foresight, self._doubt, self._early_doubt):
            each.texts |= variables
        self.include(PurePath(request.script).name)
        for _ in range(RUNS_MAX):
            run = self.advance()
            self.instance.files.take_pieces()
            if run is None or survey.steps >= (request.steps or math.inf):
                break
            self._skip(run)
        else:
            self._give_up()
        survey.is_thinned = self.is_thinned
        survey.plugins = [*self.plugins]
        if self.is_thinned and survey.open_at and survey.sample is None:
            raise _NeedsAllAtoms
        survey.has_ended = run is None and survey.steps <= (request.steps or math.inf)
        survey.has_ended &= not self._has_given_up
        if self._has_branched or self._may_have_branched or not survey.has_ended:
            self._check_all_lines()
            if request.is_vectorised:
                lines = itertools.chain(*(survey.names.scripts | self._scripts).values())
                unreached.bind_styles(self, [*lines], self._reached)

    def read(self, name: str) -> list[Line]:
        self._scripts[name] = super().read(name)
        if self._estimates and name not in self._is_printed:
            self._is_printed[name] = name in self._survey.names.reported()
        return self._scripts[name]

    def interpret(self, line: Line) -> None:
        self._line, words = line, words_of(line.code)
        _latest_line[:] = str(line).encode().ljust(len(_latest_line), b"\0")[: len(_latest_line)]
        if not words:
            return None
        self._reached.add((line.file, line.number, *map(unquoted, words)))
        if words[0] == "next":
            self._turns.clear()
        depends = self._foresight.depends_on_results(
            line.code, self._is_printed.get(line.file, False)
        )
        is_doubtful = self._doubt.depends_on_results(line.code)
        if not self._has_skipped:
            self._survey.set_up += [line] * (words[0] != "run")
        self._is_clock_true &= not (self._has_skipped or "fix dt/reset" in self._survey.features)
        if self._is_clock_true:
            is_doubtful = self._early_doubt.depends_on_results(line.code) or depends
            self._is_clock_true = not (is_doubtful and words[0] == "timestep")
        if not self._estimates:
            return super().interpret(line)
        self._commands += 1
        if self._commands > COMMANDS_MAX:
            return self._give_up()
        self._may_have_branched |= is_doubtful and words[0] in _FLOW
        if words[0] == "next":  # A result may have set the loop's number of turns.
            counters = " ".join(f"v_{name}" for name in words[1:])
            self._may_have_branched |= self._doubt.depends_on_results(counters)
        depends |= words[0] == "run" and "upto" in words and self._is_clock_unsure()
        if self._may_lengthen(words, depends or is_doubtful):
            self._survey.open_at = self._survey.open_at or line
        if depends and words[0] in _FLOW:
            self._has_branched = True
            self._turns[line] += 1
            if self._turns[line] > _TURNS_MAX and self._request.steps is None:
                return self.quit()
        act, changes = functools.partial(super().interpret, line), words[0] not in _STATELESS
        # A command that fails while it makes an object leaves LAMMPS unusable.
        is_fragile = bool(_MAKING.fullmatch(words[0])) and line not in self._made
        self._made.add(line)
        if not self._attempt(act, depends, undo=changes and (depends or is_fragile)):
            self._made.discard(line)
            self._go_on_without(words)
        return None

    def _go_on_without(self, words: list[str]) -> None:
        """For a command that has failed here, and may work with the true results."""
        survey = self._survey
        match words:
            case ["variable", name, style, *_]:
                stand_in = f"variable {name} {'index' if style in _COUNTED else 'equal'} 1"
                if not self.lammps.has_id("variable", name):
                    self._attempt(lambda: self.lammps.command(stand_in), depends=True, undo=False)
                return
            case ["print", _, *options] if {"file", "append"}.isdisjoint(options):
                return
            case ["print", *_]:
                self._has_failed = True
                return
            case [command, *_] if self.is_thinned and command in _OF_ATOMS:
                return
            case ["run", *arguments]:
                survey.steps += 1
                survey.has_timesteps |= arguments[:1] != ["0"]
            case _:
                self._has_failed = True
                self.cursor.skip_jump |= words[0] == "next"
        survey.open_at = survey.open_at or self._line

    def _give_up(self) -> None:
        self._survey.open_at, self._has_given_up = self._survey.open_at or self._line, True
        self.quit()

    def quit(self, status: int = 0) -> None:
        super().quit(status)
        if status:  # A further step fails, once this one has published its files.
            self._survey.open_at = self._survey.open_at or self._line

    def check(self, words: list[str]) -> None:
        super().check(words)
        self._note_features(words)
        if self.is_thinned and self._survey.has_biases:
            raise _NeedsAllAtoms
        if self._survey.earliest is None and {*words[:1]} & {"run", "minimize", "write_dump"}:
            may_go_back = self._survey.names.may_set_clock([self._line, *self.cursor.lines_left()])
            self._survey.earliest = 0 if may_go_back else self.instance.timestep
        if words[:1] == ["fix"] and self.lammps.extract_setting("triclinic"):
            self._survey.may_tilt |= bool(_TILTING.search(" ".join(words[3:])))
        if any(word.endswith("/omp") for word in words) and not self._survey.names_omp:
            self._survey.names_omp = True  # Its package must be set up before the box.
            raise _BeginAgain

    def execute(self, words: list[str]) -> None:
        match words:
            case ["minimize", *tolerances, iterations, evaluations] if iterations.isdecimal():
                limits = (each for each in (iterations, evaluations) if each.isdecimal())
                self._survey.iterations += min(map(int, limits)) + 1
                lines = (line for each in self._scripts.values() for line in each)
                matters = not self._estimates and any("upto" in line.text for line in lines)
                most = matters * _MINIMISED_MAX // max(1, self.lammps.get_natoms())
                shortened = ["minimize", *tolerances, str(min(most, int(iterations))), evaluations]
                self._set_up(shortened)
                self._has_skipped = True
            case ["run", *_]:
                self._set_up(words)
            case _:
                before = self.cursor.boxes.history.reboxings
                super().execute(words)
                self._note_reading()
                if self._survey.has_biases and words[0] in ("fix", "fix_modify"):
                    self._rehearsed.clear()  # Colvars reads its input when a run is set up.
                is_sure = not (self._has_branched or self._may_have_branched)
                if self._has_moved and is_sure and self.cursor.boxes.history.reboxings > before:
                    self._reboxed = self._line, self._survey.steps
                self._has_moved &= words[0] != "clear"
                self._note_restarts([unquoted(word) for word in words])
                if words[0] == "read_restart":
                    self._note_restored_styles()

    def _skip(self, run: RunCommand) -> None:
        request, survey = self._request, self._survey
        survey.reboxed, self._commands = self._reboxed, 0
        if run.last > run.first:
            survey.has_timesteps = self._has_moved = True
        options = [f"{key} {run.options[key]}" for key in ("start", "stop") if key in run.options]
        is_new = (key := (run.line, self.lammps.get_natoms())) not in self._rehearsed
        self._rehearsed.add(key)
        with blamed_on(run.line):
            if is_new:  # Setting up each turn of a loop would take long, and tell little.
                self._set_up(["run", "0", *options, "post", "no"])
            else:
                self._attempt(self.stand_ins.begin_run, depends=True, undo=False)
            survey.defined |= per_atom.named_in(self.lammps)
            survey.may_tilt |= any(atoms.read_box(self.lammps).tilts)
            self._write_restarts(run)
            if (names := self.instance.files.streams.unjoinable()) and not has_earlier_inputs():
                raise ProgramError(
                    f"{names[0]} would be written over several steps, and its format cannot be "
                    "continued. End its name in .xz or .gz"
                )
            self.instance.timestep, self.cursor.run, self._has_skipped = run.last, None, True
            # Commands after a run may ask for the energy, which only a set-up makes current.
            if is_new and any(self.cursor.pending):
                again = functools.partial(super().execute, ["run", "0", "post", "no"])
                self._attempt(again, depends=True, undo=True)
        self.instance.files.take_pieces()
        survey.steps += math.ceil((run.last - run.first) / request.timesteps_per_step)

    def _set_up(self, words: list[str]) -> None:
        survey, execute = self._survey, super().execute
        if self.is_too_thin and not survey.steps:
            raise _NeedsAllAtoms

        def set_up() -> None:
            try:
                execute(words)
            except Exception as error:
                if self.has_atom_energies and mistakes.NO_ATOM_ENERGIES.search(gist(str(error))):
                    survey.lacks_atom_energies_at = self._line
                    raise _BeginAgain from None
                if image.EXITED in str(error) and not (self._estimates or survey.exits_at_once):
                    survey.exits_at_once = True
                    raise _BeginAgain from None
                raise

        if self._estimates or survey.exits_at_once:
            is_unknown = self.is_thinned and self.has_atom_energies
            is_unknown &= not self._attempt(set_up, depends=False, undo=True)
            if is_unknown and any(map(mistakes.MAY_LACK_ATOM_ENERGIES.match, survey.features)):
                raise _NeedsAllAtoms
        else:
            set_up()
        self._note_reading()
        lammps = self.lammps
        if (obstacle := atoms.obstacle_to_analysis(lammps)) and lammps.get_natoms():
            survey.obstacle = survey.obstacle or f"{self._line}: {obstacle}"
        self._note_sample(is_analysed=not obstacle)
        survey.may_tilt |= any(atoms.read_box(lammps).tilts)
        survey.reboxed = self._reboxed
        if self.atoms > survey.atoms:
            self.instance.needs_scratch = survey.needs_scratch
            each = _MOLECULAR_BYTES if lammps.extract_setting("nbondtypes") else _ATOMIC_BYTES
            left_out = (self.atoms - lammps.get_natoms()) * each
            survey.atoms, survey.memory_bytes = self.atoms, self.instance.image_bytes() + left_out
            self.instance.needs_scratch = True  # A later line may.
        if not newcomers.free_bits(lammps):
            survey.has_all_groups_at = survey.has_all_groups_at or self._line
        survey.defined |= per_atom.defined_in(lammps)

    def _note_reading(self) -> None:
        """Of the files that no line names, but that a library has opened."""
        files, survey = self.instance.files, self._survey
        for name in (each for each in files.take_read_back() if each not in self._read):
            survey.read_back.setdefault(name, set()).add((self._line.file, self._line.number))
        # One may list others that are opened only later, as the registry of Colvars's walkers does.
        queue = [*files.wanted - self._followed] if survey.has_biases else []
        while queue:
            if (name := queue.pop()) in self._followed:
                continue
            self._followed.add(name)
            path = None if name in self._read else files.contents(name)
            if path and path.is_file() and path.stat().st_size <= _LIST_BYTES_MAX:
                uncommented = re.sub(rb"(?<!\S)#.*", b"", path.read_bytes())
                words = {os.fsdecode(each) for each in uncommented.split()}
                queue += [files.full_name(e) for e in sorted(words) if _may_be_name(e)]

    def _note_sample(self, is_analysed: bool) -> None:
        """A unit cell that is relaxed and then replicated must not set the analysis's distances."""
        survey, lammps, first = self._survey, self.lammps, self._survey.sample
        units = lammps.extract_global("units")
        box, masses, count = atoms.read_box(lammps), atoms.read_masses(lammps), self.atoms
        # Only up to the first run, since `steps` decides how much further a rehearsal sees.
        if first and is_analysed and count > survey.atoms and not survey.steps:
            masses += first.masses[len(masses) :]
            first, survey.density = None, 0
        if first is None:
            survey.is_sample_rough = self.is_thinned
            first = Sample.read(lammps, is_analysed and not self.is_thinned)
            if self.is_thinned:  # With these, no setting is refused that the true atoms allow.
                bonded = range(1, len(masses) + 1) if lammps.extract_setting("nbondtypes") else ()
                gap = _GAP_SPACINGS * box.spacing(count)
                first = structs.replace(first, gap=gap, bonded_types=tuple(bonded))
            survey.sample = first = structs.replace(first, masses=masses)
        if len(masses) > len(first.masses):  # After a `clear`.
            survey.sample = structs.replace(first, masses=masses)
        if units == first.units and count:
            survey.density = max(survey.density, count / math.prod(box.lengths))

    def _attempt(self, act: Callable[[], None], depends: bool, undo: bool) -> bool:
        """What fails on atoms that never moved, or on results that `depends` on them, may work."""
        saved = self.instance.save(list) if undo else None
        try:
            act()
        except Exception as error:
            if self._is_mistake(error, depends):
                raise
            said = gist(str(error))
            if not (depends or self._has_failed) and mistakes.LIKELY.search(said):
                self._survey.suspicion = self._survey.suspicion or f"{self._line}: {said}"
            if saved:
                self.instance.load(saved)
            return False
        return True

    def _is_mistake(self, error: Exception, depends: bool) -> bool:
        """Whether the true run would meet this error too, whatever its results."""
        message = gist(str(error))
        is_sure = not (self._has_failed or self._has_branched)  # That the same commands precede it.
        if not self._has_skipped and mistakes.is_blind(self._line.code) and not depends:
            return is_sure and not self._may_have_branched
        if mistakes.NO_FILE.search(message):
            return is_sure and not (depends or self._may_have_written(str(error)))
        if not interpreter.is_from_lammps(error):
            return not (depends and "`run`" in message)
        if mistakes.OFF_PERIOD.search(message):
            is_foreseen = self._survey.open_at is None and "minimize" not in self._survey.features
            return is_foreseen and not (depends or self._is_clock_unsure())
        has_wrong_words = not depends and mistakes.WRONG_WORDS.search(message)
        is_wrong = bool(has_wrong_words or mistakes.WRONG_NAME.search(message))
        return is_wrong and is_sure and not self._may_have_branched

    def _may_lengthen(self, words: list[str], is_doubtful: bool) -> bool:
        match words:
            case ["next", *names]:  # A result may have set a loop's number of turns.
                return self._foresight.depends_on_results(" ".join(f"v_{e}" for e in names))
            case ["if", *_] if is_doubtful:
                _, *branches = commands_in(" ".join(words))
                return not all(re.match("print|write_", each[0]) for each in branches)
            case ["run", *rest] if "upto" in rest and "minimize" in self._survey.features:
                return True
        return is_doubtful and words[0] in (*_FLOW, "run", "minimize", "reset_timestep", "quit")

    def _is_clock_unsure(self) -> bool:
        return self._has_branched or self._has_failed or "fix halt" in self._survey.features

    def _may_have_written(self, message: str) -> bool:
        """Whether the file that LAMMPS misses is one that the skipped dynamics would have made."""
        written = self._survey.names.written()
        words = message.replace("*", "0").split()
        return any(word.strip(":\"'") in written for word in words)

    def _write_restarts(self, run: RunCommand) -> None:
        """Those of `restart` that the script may read, since the rest of it needs a system."""
        for every, names in self._restarts.values():
            due = range(run.last - run.last % every, run.first, -every)[:_RESTARTS_MAX]
            files = {names[at // every % len(names)].replace("*", str(at)): at for at in due[::-1]}
            for name in sorted(self._read.choose(each.replace("%", "base") for each in files)):
                given = next(each for each in files if each.replace("%", "base") == name)
                self.instance.timestep = files[given]
                write = functools.partial(super().execute, ["write_restart", f'"{given}"'])
                self._attempt(write, depends=True, undo=False)

    def _note_restarts(self, words: list[str]) -> None:
        match words:
            case ["restart", "0"]:
                self._restarts.clear()
            case ["restart", every, *names]:
                period = int(every) if every.isdecimal() else 1  # A variable may choose any.
                names = names if len(names) == 2 else names[:1]
                is_plain = len(names) == 1 and "*" not in names[0]
                self._restarts[len(names)] = period, [f"{names[0]}.*"] if is_plain else names
            case ["clear"]:
                self._restarts.clear()

    def _note_features(self, words: list[str]) -> None:
        if words[:1] not in ([], ["suffix"], ["package"], ["shell"]):
            for feature in commands.features_of(words, self.lammps):
                self._survey.features.setdefault(feature, self._line)
        match words:
            case ["compute", _, _, style, *rest]:
                self._survey.remembers |= style in _REMEMBERING and _REMEMBERING[style] in rest

    def _note_restored_styles(self) -> None:
        """A restart file brings styles that no line names. Those within a hybrid stay unknown."""
        for name in (f"{kind}_style" for kind in _IN_RESTARTS):
            style = self.lammps.extract_global(name) or "none"
            self._note_features([name, style])

    def _check_all_lines(self) -> None:
        """The true results, or more `steps`, may lead to any of them."""
        for lines in (self._survey.names.scripts | self._scripts).values():
            for self._line in lines:
                with blamed_on(self._line):
                    for words in commands_in(self._line.code):
                        if self._has_branched and not words[0].startswith("$"):
                            self.check(words)
                        else:  # It may well be a branch for another machine.
                            self._note_features(words)
