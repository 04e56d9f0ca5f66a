"""A script within a step. It notes what the analysis is to see, and which files must stay."""

import contextlib
from collections.abc import Callable, Collection, Iterator, Mapping
from pathlib import PurePath
from typing import Any

import numpy as np

from lockstep import ProgramError
from lockstep.apps.lammps.driver import edits, failures, interpreter
from lockstep.apps.lammps.driver.interpreter import Cursor, Interpreter, RunCommand
from lockstep.apps.lammps.driver.replica import Replica, Report
from lockstep.apps.lammps.driver.single_columns import SingleColumns
from lockstep.apps.lammps.image import Instance, Span
from lockstep.apps.lammps.system import (
    atoms,
    final_state,
    jumps,
    per_atom,
    renumbering,
    whole_state,
)
from lockstep.apps.lammps.system.changes import Changes
from lockstep.apps.lammps.text.script import unquoted
from lockstep.apps.lammps.vectorised.stand_ins import StandIns

_LONG_BYTES = 1 << 20
_PAUSING = ("cg", "sd", "quickmin", "fire")  # Other minimisers keep state on the stack.
_WITH_FURTHER_FREEDOMS = ("electron", "wavepacket")


class Live(Interpreter):
    seen: list[Any]  # The blocks from `renumbered` on, as of the last run or minimisation.
    changes = Changes()  # Since the step before was seen.
    follows_atoms = False
    wanted: tuple[str, ...] = ()
    starts: Any = None  # Where the atoms were when the first run began, if it has just done so.
    first_box: Any = None  # Theirs.
    cuts_minimize = may_normalise = lacks_sample = False
    remembered: tuple[str, ...] = ()  # Of the `wanted` values.
    may_be_kept = True  # This step's snapshot. So may the one with which a run ends.
    features: Collection[str] = ()
    halted_run: RunCommand | None = None  # If `fix halt` has ended one in this step.
    _latest: RunCommand | None = None
    _final: Mapping[str, Any] = {}
    _may_have_changed = False  # The system, since it was last read.
    _moving_from: int | None = None  # The timestep at which a run or minimisation is being done.
    _has_moved = False

    @property
    def has_moved(self) -> bool:
        """Whether it has begun a timestep or an iteration."""
        return self._has_moved or self._moving_from not in (None, self.instance.timestep)

    @contextlib.contextmanager
    def _moving(self) -> Iterator[None]:
        self._moving_from = self.instance.timestep
        yield
        self._has_moved, self._moving_from = self.has_moved, None

    def heeds_suffix(self, style: str) -> bool:
        if style == "opt":  # A release before 0.8.0 may have begun with `omp` in its place.
            return not self.instance.may_use_threads
        return super().heeds_suffix(style)

    def begin(self, run: RunCommand) -> None:
        self._latest = run
        self._note_system(is_dynamics=run.last > run.first and not run.minimize)
        super().begin(run)

    def _note_system(self, is_dynamics: bool = False) -> None:
        if self.lammps.extract_setting("box_exist"):
            systems, is_preparing = self.cursor.systems, self.cursor.is_preparing
            is_loose = self.lacks_sample and is_preparing and not systems.is_provisional
            is_loose = is_loose and not all(atoms.read_box(self.lammps).periodic)
            with (
                whole_state.shrink_wrapped(self.instance) if is_loose else contextlib.nullcontext()
            ):
                systems.note_run(self.lammps, is_preparing, is_dynamics, self.lacks_sample)

    def run(self, timesteps: int, prints_thermo: bool = False) -> None:
        run, now = self.cursor.run, self.instance.timestep
        self._latest = run
        may_halt = run is not None and not run.minimize and "fix halt" in self.features
        for timestep in range(now + timesteps, now, -1) if may_halt else ():
            self.ask_for_energies(timestep)  # Any of them may be its last.
        with self._moving():
            super().run(timesteps, prints_thermo)
        if may_halt and self.instance.timestep > now:
            has_ended_early = self.cursor.run is None and run and self.instance.timestep < run.last
            self.halted_run = run if has_ended_early or self.has_halted else None

    def execute(self, words: list[str]) -> None:
        is_cut = self.cuts_minimize and words[0] == "minimize" and len(words) == 5
        is_ignored = words[0] in ("run", "minimize") and self.has_halted
        if is_cut and words[3].isdecimal() and int(words[3]) and not is_ignored:
            first = self.instance.timestep
            self.begin(RunCommand(self._line, first, first + int(words[3]), {}, " ".join(words)))
            return
        self._guard_bonds(words)
        if words[0] == "clear":
            self.final()
        self._may_have_changed |= final_state.may_change(words[0]) and not is_ignored
        if self.follows_atoms and jumps.may_cause(plain := [*map(unquoted, words)]):
            placed = jumps.Placed.read(self.lammps)
            super().execute(words)
            self._follow(Changes(jumps=jumps.since(placed, plain, self.lammps)))
        elif self.follows_atoms and words[0] in renumbering.COMMANDS:
            box = atoms.read_box(self.lammps) if self.lammps.get_natoms() else None
            before = renumbering.places_of(self.lammps, box)
            super().execute(words)
            after = renumbering.places_of(self.lammps, box)
            self._follow(Changes(renumbering.between(before, after)))
        else:
            with self._moving() if words[0] == "minimize" else contextlib.nullcontext():
                super().execute(words)
        self.cursor.systems.note_command(words[0], self.lammps)
        if words[0] == "clear":  # The next system counts from its own first run.
            self.cursor.is_preparing, self.follows_atoms = True, False
        if words[0] == "minimize":
            self._latest = None
        if words[0] in ("run", "minimize") and not is_ignored:
            self.look()

    def _guard_bonds(self, words: list[str]) -> None:
        """LAMMPS evaluates a new compute once a command such as `write_data` has initialised it."""
        cursor, command = self.cursor, words[0]
        may_initialise = command.startswith("write_") or final_state.may_change(command)
        if command == "clear":
            cursor.lacks_scratch, cursor.idle_reader = False, None
        elif cursor.lacks_scratch and command == "compute" and "reaxff/atom" in words:
            cursor.idle_reader = self._line
        elif cursor.idle_reader and may_initialise and command not in ("run", "minimize"):
            raise failures.InDoubt(edits.NO_BONDS.format(cursor.idle_reader))

    def _follow(self, latest: Changes) -> None:
        """The cursor keeps them too, since the script may end here and be extended later."""
        self.changes = self.changes.then(latest)
        self.cursor.unseen = Changes.unpacked(self.cursor.unseen).then(latest).packed()

    @property
    def has_halted(self) -> bool:
        """By `fix halt`. LAMMPS then ignores runs."""
        return bool(self.lammps.eval("is_timeout()"))

    def minimise(self, most: int) -> int:
        """Does so many iterations if it can pause, or else all. Returns how many it has done."""
        run, begin = self.cursor.run, self.instance.timestep
        assert run is not None
        self.stand_ins.check_at(begin + most if self.can_pause else run.last)
        self.run(most if self.can_pause else run.last - begin)
        self.look()
        if self.cursor.is_preparing:  # No atom counts as displaced yet.
            self.starts, self.first_box = atoms.read_starts(self.lammps), None
        return self.instance.timestep - begin

    @property
    def can_pause(self) -> bool:
        style, kind = self.cursor.min_style, self.lammps.extract_global("atom_style")
        if style == interpreter.LEAPFROG:  # A halt at the end of a part would enter it again.
            style = "" if "fix halt" in self.features else "fire"
        return style in _PAUSING and kind not in _WITH_FURTHER_FREEDOMS

    def final(self) -> Mapping[str, Any]:
        """The blocks of `final_state`, if commands may have changed what was `seen`."""
        lammps, timestep = self.lammps, self.instance.timestep
        if self._may_have_changed and lammps.extract_setting("box_exist"):
            blocks: dict[str, Any] = {}
            if obstacle := atoms.obstacle_to_analysis(lammps):
                blocks["report"] = Report(None, timestep, {"not_analysed": obstacle})
            else:
                box = atoms.read_box(lammps)
                blocks["report"] = Report(box, timestep, {}, kinds=atoms.read_kinds(lammps))
                blocks |= zip(atoms.EXPORTED, atoms.read_atoms(lammps, box), strict=True)
                blocks["per_atom"] = atoms.read_more(lammps)
            blocks[whole_state.BLOCK] = whole_state.read(self.instance, self.features)
            self._final, self._may_have_changed = final_state.renamed(blocks), False
        return self._final

    def look(self) -> None:
        self._note_system()
        self._final, self._may_have_changed = {}, False
        self.cursor.lacks_scratch, self.cursor.idle_reader = not self.instance.needs_scratch, None
        lammps, timestep = self.lammps, self.instance.timestep
        values = {"timestep": timestep, "atoms": lammps.get_natoms(), **self.thermo()}
        values["threads"], self.cursor.unseen = 1, b""
        if failure := self.stand_ins.failed_check():
            values["not_vectorised"] = failure
        names = self.cursor.columns.published([*(lammps.last_thermo() or ())])
        renamed = {name: original for name, original in names.items() if name != original}
        is_wanted = self.may_be_kept or self.cursor.run is None or self.has_halted
        whole = whole_state.read(self.instance, self.features) if is_wanted else None
        if obstacle := atoms.obstacle_to_analysis(lammps):
            values["not_analysed"] = obstacle
            report = Report(None, timestep, values, original_names=renamed)
            self.seen = without_atoms(report, *self.changes, whole)
        else:
            box = atoms.read_box(lammps)
            span = self._latest.span if self._latest else Span(*[timestep] * 4)
            time, kinds = atoms.read_time(lammps), atoms.read_kinds(lammps)
            sample, history = self.cursor.systems.latest, self.cursor.boxes.history
            self.seen = [
                self.changes.renumbered,
                Report(box, timestep, values, time, kinds, renamed, sample, history),
                *atoms.read_atoms(lammps, box),
                atoms.read_energies(lammps),
                atoms.read_more(lammps)
                | per_atom.read(self.instance, self.wanted, span, self.remembered),
                whole,
                self.changes.jumps,
            ]

    def line(self) -> dict[str, Any]:
        """The latest thermo line, if it is that of the present timestep."""
        is_current = self.lammps.last_thermo_step == self.instance.timestep
        return (is_current and self.lammps.last_thermo()) or {}

    def thermo(self) -> dict[str, Any]:
        line = self.line()
        return {name: line[own] for name, own in self.cursor.columns.published([*line]).items()}


def started(instance: Instance, replica: Replica) -> Live:
    interpreter.start(instance, replica.variables, replica.survey.names_omp)
    return live_of(instance, Cursor([]), replica)


def live_of(instance: Instance, cursor: Cursor, replica: Replica) -> Live:
    live = Live(instance, cursor, replica.allowed)
    live.stand_ins = StandIns(instance, replica.kernels)
    live.cuts_minimize = replica.minimised_per_step is not None
    live.features, live.remembered = replica.survey.features, replica.remembered
    live.may_normalise = replica.survey.names_norm
    live.plugins = replica.survey.plugins
    live.lacks_sample = replica.survey.is_sample_rough
    live.has_atom_energies = replica.survey.lacks_atom_energies_at is None
    return live


def without_atoms(
    report: Report, renumbered: Any = None, jumps: Any = None, whole: Any = None
) -> list[Any]:
    return [
        renumbered,
        Report(None, report.timestep, report.values, original_names=report.original_names),
        *[None] * len(atoms.BLOCKS),
        {},
        whole,
        jumps,
    ]


def compute_columns(live: Live, run: RunCommand) -> None:
    """It prints a line, so the instance must be thrown away afterwards."""
    live.cursor.run = run
    live.lammps.clearstep_compute()
    columns, names = live.cursor.columns, [*(live.lammps.last_thermo() or ())]
    singly = SingleColumns(live.instance, run.span, columns.formulas(names))
    try:
        live.run(0, prints_thermo=True)
        line = live.line()
    except ProgramError:
        line = singly.values(live.may_normalise)
    for name, original in columns.published(names).items():
        if original in line and original not in singly.lacking:
            live.seen[1].values[name] = line[original]


def files_read_later(live: Live, replica: Replica) -> Callable[[list[str]], set[str]]:
    def choose(written: list[str]) -> set[str]:
        if not written:  # As on most ranks.
            return set()
        survey, lines = replica.survey, live.cursor.lines_left()
        chosen = survey.names.read(lines).choose(written) | survey.read_by(lines, written)
        return chosen | _of_biases(live, replica, written) if replica.survey.has_biases else chosen

    return choose


def _of_biases(live: Live, replica: Replica, written: list[str]) -> set[str]:
    """PLUMED and Colvars move a file aside, or read it, whenever they begin it again.

    So only a long file is dropped, which has stayed open and has no such copy.
    """
    names = replica.survey.names
    own = {name for name in written if name not in names.written()}
    if names.may_use(live.cursor.lines_left(), ("plumed", "colvars", "fix_modify")):
        return own
    long = live.instance.files.streams.being_written(_LONG_BYTES)
    return own - {e for e in long if not any(PurePath(e).name in other for other in own - {e})}


def drop_published(live: Live, replica: Replica) -> None:
    """Leaves of the files what an image holds. A whole trajectory would fill the disk."""
    live.instance.files.load(live.instance.files.save(files_read_later(live, replica)))


def fingerprint(live: Live) -> list[float]:
    """The timestep, the size of the positions, and that of the moves in one timestep."""
    x, v = (np.nan_to_num(np.linalg.norm(atoms.read(live.lammps, name))) for name in "xv")
    return [live.instance.timestep, float(x), float(v * live.lammps.extract_global("dt"))]
