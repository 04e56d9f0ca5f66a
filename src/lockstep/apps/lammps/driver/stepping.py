"""Takes one replica's LAMMPS through its steps, and saves and restores it between them."""

import contextlib
import functools
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Struct, msgpack, structs

from lockstep import ProgramError
from lockstep.apps.atoms.history import History
from lockstep.apps.atoms.snapshot import FIRST_ATOMS, FIRST_BOX, FIRST_IDS_NOW, STARTS, first_box
from lockstep.apps.lammps import image
from lockstep.apps.lammps.driver import (
    edits,
    failures,
    interpreter,
    ramps,
    replay,
    upgrade,
)
from lockstep.apps.lammps.driver.failures import FAILED, QUIT
from lockstep.apps.lammps.driver.interpreter import Cursor, Interpreter, Run
from lockstep.apps.lammps.driver.single_columns import SingleColumns
from lockstep.apps.lammps.image import Image, Instance, Piece, Span, ranks
from lockstep.apps.lammps.start.survey import Survey
from lockstep.apps.lammps.system import (
    atoms,
    final_state,
    jumps,
    newcomers,
    per_atom,
    renumbering,
    whole_state,
)
from lockstep.apps.lammps.system.changes import Changes
from lockstep.apps.lammps.system.sample import Counted
from lockstep.apps.lammps.text.script import unquoted
from lockstep.apps.lammps.vectorised.bindings import Catalogue
from lockstep.apps.lammps.vectorised.stand_ins import StandIns

FORMAT = 9
_ONLY_ADDED_FIELDS = tuple((earlier, 9) for earlier in range(2, 9))
STATE = ("pages", "state")
SEEN = (*atoms.BLOCKS, "per_atom", whole_state.BLOCK)
_LOOKED_AT = ("renumbered", "report", *SEEN, "jumps")
PIECES = "pieces"

_MINIMISING = "minimising"
_LASTING = ("timestep", QUIT, FAILED)
_PAUSING = ("cg", "sd", "quickmin", "fire")  # Other minimisers keep state on the stack.
_WITH_FURTHER_FREEDOMS = ("electron", "wavepacket")
_AHEAD, _CHECK_EVERY = 2, 100
"""So many timesteps are computed twice to check a snapshot, about once in so many."""


class Replica(Struct, frozen=True):
    script: str
    variables: dict[str, str]
    files: dict[str, Path]
    allowed: list[str]
    replay_may_differ: bool
    survey: Survey
    timesteps_per_step: int
    last_step: int  # In which the script runs.
    may_stop_early: bool
    steps: int  # Of the run, whose other replicas may be longer.
    minimised_per_step: int | None  # Atoms times iterations, if minimisations are cut.
    per_atom: tuple[str, ...] = ()  # The script's own values that the analysis uses.
    remembered: tuple[str, ...] = ()  # Those whose evaluation LAMMPS keeps.
    views: tuple[str, ...] = ()  # Of the analysis.
    follows_atoms: bool = False  # The analysis does.
    scripts: edits.Scripts = {}  # Those that a resume may bring edited.
    edit: int = 0  # How often it has.
    kernels: Catalogue | None = None


class Report(Struct, frozen=True):
    box: atoms.Box | None  # None if there is nothing to analyse.
    timestep: int
    values: dict[str, Any]
    time: float | None = None
    kinds: atoms.Kinds | None = None
    original_names: dict[str, str] = {}  # Of the columns that the script has renamed.
    sample: Counted | None = None  # If a `clear` has ended the first system.
    history: History | None = None  # Not noted before format 8.

    def idle(self) -> "Report":
        """For a later step in which the script computes nothing, and so has no thermo line."""
        kept = {name: each for name, each in self.values.items() if name in _LASTING}
        return Report(None, self.timestep, {"timestep": self.timestep} | kept)


class _Head(Struct):
    format: int
    contents: bytes = b""


class _State(_Head, kw_only=True):
    cursor: Cursor
    ahead: list[float] | None  # The fingerprint that the saving instance had, `_AHEAD` later.


class _Live(Interpreter):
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
    halted_run: Run | None = None  # If `fix halt` has ended one in this step.
    _latest: Run | None = None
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

    def begin(self, run: Run) -> None:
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
            self.begin(Run(self._line, first, first + int(words[3]), {}, " ".join(words)))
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
            self.seen = _without_atoms(report, *self.changes, whole)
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


class Stepper:
    is_exact = True
    """Whether it was restored to the last bit. Another build of LAMMPS may round otherwise."""
    failed_scripts: edits.Scripts | None = None
    """As they were when it failed."""

    def __init__(self, instance: Instance, replica: Replica) -> None:
        self._instance, self._replica = instance, replica
        instance.needs_scratch = replica.survey.needs_scratch
        self._cursor, self._has_failed = Cursor([]), False
        self._ahead: list[float] | None = None
        self._pieces: list[Piece] = []  # Of the present step.
        self._first: _Live | None = None  # While it takes step 0.

    def restore(self, steps: int, saved: Mapping[str, Any]) -> dict[str, str]:
        """From the blocks of the last of so many steps. Returns values for the next to publish."""
        instance, replica = self._instance, self._replica
        self._ahead, self._has_failed = None, False
        if "state" not in saved:
            self._cursor = _without_image(instance, replica, steps, saved).cursor
        elif saved["state"] is None:
            self._has_failed = True
        elif can_load(saved["state"]):
            state = msgpack.decode(saved["state"], type=_State)
            instance.load(Image(saved["pages"], state.contents))
            self._cursor, self._ahead = state.cursor, state.ahead
        else:
            return self._replay(steps, saved)
        return {}

    def _replay(self, steps: int, saved: Mapping[str, Any]) -> dict[str, str]:
        """Arrives where this build of LAMMPS would have, with the script as it then was."""
        was = msgpack.decode(saved["state"], type=_State).cursor
        progress = replay.Progress(FORMAT, saved["pages"], saved["state"])
        live = _from_start(self._instance, self._replica, steps, progress, was.past.edition)
        if was.has_ended:
            _finishes(live, self._replica, is_last=True)
            self._instance.files.take_pieces()
        progress.remove()
        live.cursor.closing = was.closing
        found, self._cursor = dict(zip(_LOOKED_AT, live.seen, strict=True)), live.cursor
        difference, self.is_exact = replay.compare(saved, found)
        return self.judge(difference)

    def judge(self, difference: str) -> dict[str, str]:
        return replay.judge(self._replica.script, difference, self._replica.replay_may_differ)

    @property
    def has_edits(self) -> bool:
        return self._cursor.past.edition not in ({}, self._replica.scripts)

    @property
    def has_ended(self) -> bool:
        return self._cursor.has_ended

    def take_on_edits(self) -> None:
        """Not within a replay, which repeats the script as it was."""
        replica = self._replica
        if self.has_edits and ramps.has_pair_thermostat(self._instance):
            self._cursor.past.note_pair_thermostat()
        if edits.take_on(self._cursor, replica.scripts):
            if (run := self._cursor.run) and run.cut_at is not None:
                edits.check_cut(run, self._instance.timestep)
                self._ahead = None
            read_later = _read_later(_live(self._instance, self._cursor, replica), replica)
            lacking = ranks.broadcast(ranks.gather(self._instance.files.lacking(read_later)))
            if name := next((names[0] for names in lacking if names), None):
                raise failures.InDoubt(edits.NOT_KEPT.format(name))

    def take(self, step: int, before: Mapping[str, Any], wants_state: bool) -> dict[str, Any]:
        """Its blocks, with `PIECES` in place of those that publish files.

        An error of the script ends it. The step then has the last atoms that were seen.
        """
        live = _live(self._instance, self._cursor, self._replica)
        live.follows_atoms, live.wanted = not live.cursor.is_preparing, self._replica.per_atom
        live.may_be_kept, live.changes = wants_state, Changes.unpacked(live.cursor.unseen)
        last: Report = before.get("report") or Report(None, 0, {})
        live.seen = unseen = _without_atoms(last.idle())
        self._pieces, self._first = self.reopen_files(), None if step else live
        try:
            blocks = self._take(live, step, self._pieces, wants_state)
        except ProgramError as error:
            if live.seen is unseen:
                return self.fail(error, before)
            blocks = dict(zip(_LOOKED_AT, live.seen, strict=True))
            return blocks | self.fail(error, blocks)
        if blocks["report"] is unseen[1] and "report" in before:  # As for an added `write_data`.
            blocks |= {name: before[name] for name in SEEN if name in before}
            blocks = {name: before[name] for name in final_state.BLOCKS if name in before} | blocks
            blocks["last report"] = before.get("last report") or last
        return blocks

    def reopen_files(self) -> list[Piece]:
        """The pieces that take back what closed the files, if a script goes on after its end."""
        closing, self._cursor.closing = self._cursor.closing, {}
        return [Piece(name, b"", True, takes_back=size) for name, size in closing.items()]

    def fail(self, error: ProgramError, seen: Mapping[str, Any]) -> dict[str, Any]:
        """Ends the script within a step, and returns that step's blocks."""
        if not failures.is_of_the_script(error) or self._was_unrehearsed(error):
            raise error
        self.failed_scripts = self._cursor.past.edition
        self._cursor, self._ahead, self._has_failed = Cursor([]), None, True
        last: Report = seen.get("report") or Report(None, 0, {})
        values = last.values | {"timestep": self._instance.timestep, FAILED: str(error)}
        blocks = dict(zip(_LOOKED_AT, _without_atoms(last), strict=True))
        blocks |= {name: seen[name] for name in SEEN if name in seen}
        self._instance.call_exit_handlers()
        self._instance.flush_cpp_streams()
        pieces = self._pieces + self._instance.files.take_pieces()
        return blocks | {"report": structs.replace(last, values=values), PIECES: pieces}

    def _was_unrehearsed(self, error: ProgramError) -> bool:
        """Whether a rehearsal with all atoms would have refused it. Then no step is published.

        So the corrected script can have the same output folder, whichever line or file was wrong.
        """
        if not (self._first and self._replica.survey.is_thinned) or image.EXITED in str(error):
            return False
        return not ranks.anywhere(self._first.has_moved)

    def _take(
        self, live: _Live, step: int, pieces: list[Piece], wants_state: bool
    ) -> dict[str, Any]:
        instance, replica = self._instance, self._replica
        _run_one_step(live, replica, self._ahead)
        is_last = step >= replica.last_step
        while is_last and not replica.may_stop_early and live.advance():
            _run_one_step(live, replica, None)  # Its length depends on its results.
        starts, box, seen = live.starts, live.first_box, live.seen
        pieces += instance.files.take_pieces()
        _drop_published(live, replica)
        _look_at_halt(live, replica)
        self._cursor, self._ahead = live.cursor, None
        bookmark = _Bookmark(live, replica)
        if not self.has_ended:
            may_end = replica.survey.may_be_shorter or step + 1 >= replica.survey.steps
            may_end &= live.cursor.run is None or live.has_halted
            self._ahead = _look_ahead(live, replica, bookmark)
            if may_end:
                bookmark.leave()
            if may_end and _finishes(live, replica, is_last):  # As after `write_data`.
                starts, box, seen = live.starts, live.first_box, live.seen
                pieces += instance.files.take_pieces()
                bookmark = _Bookmark(live, replica)
            else:
                bookmark.go_back()
        final = live.final() if live.cursor.has_ended else {}
        if live.cursor.has_ended:
            pieces += _close_files(live, replica)
        self._cursor = bookmark.cursor()
        blocks = {PIECES: pieces, STARTS: starts, **dict(zip(_LOOKED_AT, seen, strict=True))}
        blocks |= final
        blocks |= {} if starts is None or self._cursor.is_preparing else {FIRST_BOX: box}
        if wants_state:
            blocks |= bookmark.blocks(self._ahead)
        if live.status:
            blocks["report"].values[QUIT] = live.status
            self.failed_scripts = self._cursor.past.edition
        if starts is not None and (pairs := blocks["renumbered"]) is not None:
            pairs = ranks.broadcast(pairs)
            blocks |= {FIRST_ATOMS: starts, FIRST_IDS_NOW: renumbering.ids_now(starts[:, 0], pairs)}
            starts = renumbering.renumber_starts(starts, pairs)
            blocks |= {STARTS: starts, "renumbered": None}
        return blocks

    def state(self) -> dict[str, Any]:
        """The blocks `pages` and `state`, between two steps. A script that has failed has none."""
        if self._has_failed:
            return {}
        live = _live(self._instance, self._cursor, self._replica)
        return _Bookmark(live, self._replica).blocks(self._ahead)


class _Bookmark:
    """The instance as it is now. That is copied only if it is saved, or left for a while."""

    def __init__(self, live: _Live, replica: Replica) -> None:
        self._live, self._replica, self._is_away = live, replica, False

    @functools.cached_property
    def _saved(self) -> tuple[Image, bytes]:
        live = self._live
        return live.instance.save(_read_later(live, self._replica)), msgpack.encode(live.cursor)

    def cursor(self) -> Cursor:
        return msgpack.decode(self._saved[1], type=Cursor) if self._is_away else self._live.cursor

    def leave(self) -> None:
        """What the instance does from here on is thrown away by `go_back`."""
        self.go_back()
        self._is_away = bool(self._saved)

    def go_back(self) -> None:
        if self._is_away:
            self._live.instance.load(self._saved[0])
            self._live.cursor, self._is_away = self.cursor(), False

    def blocks(self, ahead: list[float] | None) -> dict[str, Any]:
        pages, contents = self._saved[0]
        state = _State(FORMAT, contents, cursor=self.cursor(), ahead=ahead)
        return {"pages": pages, "state": msgpack.encode(state)}


def _finishes(live: _Live, replica: Replica, is_last: bool) -> bool:
    """Does the rest of the script, unless that has timesteps or iterations for a further step."""
    has_had_its_share, done = _MINIMISING in live.seen[1].values, 0
    try:
        while run := live.advance():
            if not run.minimize:
                if not live.has_halted:
                    return False
                live.run(1)
                continue
            left = 0 if has_had_its_share else _iterations(live, replica) - done
            if left <= 0 or not (live.can_pause or run.last - run.first <= left):
                return False
            done += live.minimise(left)
    except ProgramError:
        if is_last:
            raise
        return False  # The next step will report it.
    return True


def _close_files(live: _Live, replica: Replica) -> list[Piece]:
    """What styles write as LAMMPS ends, such as a C++ stream's buffer. A copy of it does that."""
    instance, compressed = live.instance, live.instance.files.compressed()
    (bookmark := _Bookmark(live, replica)).leave()
    instance.command("log none")
    echo = instance.files.take_pieces()
    empty = {each.name: len(each.data) for each in echo if each.name in compressed}
    if not live.has_quit:  # `quit` destroys no style.
        instance.command("clear")
    instance.call_exit_handlers()
    pieces = [e for e in instance.files.take_pieces() if len(e.data) != empty.get(e.name)]
    bookmark.go_back()
    live.cursor.closing = {each.name: len(each.data) for each in pieces}
    return pieces


def iterations_per_step(atoms: int, timesteps_per_step: int, minimised_per_step: int) -> int:
    return max(timesteps_per_step, minimised_per_step // max(1, atoms))


def _iterations(live: _Live, replica: Replica) -> int:
    """By the atoms that there are now, since `steps` decides how far a rehearsal sees."""
    count, most = live.lammps.get_natoms(), replica.minimised_per_step or 0
    return iterations_per_step(count, replica.timesteps_per_step, most)


def can_load(state: bytes) -> bool:
    """Whether a step can go on from this block `state`, and need not replay the script."""
    head = msgpack.decode(state, type=_Head)
    if head.format > FORMAT:
        raise ProgramError(f"the snapshot has format {head.format}: upgrade Lockstep")
    is_known = head.format == FORMAT or (head.format, FORMAT) in _ONLY_ADDED_FIELDS
    return is_known and image.fits(head.contents)


def failure_of(replicas: Sequence[Replica], number: int, report: Report) -> str | None:
    """Why the replica with that number has failed, if it has."""
    if not report.values.keys() & {QUIT, FAILED}:
        return None
    own = replicas[number].variables.items()
    varied = (f"{k} = {v}" for k, v in own if any(each.variables[k] != v for each in replicas))
    which = f" in replica {number}" + "".join(f", {each}" for each in varied)
    return failures.describe(replicas[0].script, report.values, which * (len(replicas) > 1))


def _without_image(
    instance: Instance, replica: Replica, steps: int, saved: Mapping[str, Any]
) -> _Live:
    if saved:
        live = _start(instance, replica)
        with contextlib.suppress(ProgramError):
            upgrade.restore(live, saved["restart"], saved["cursor"], steps)
            return live
    return _from_start(instance, replica, steps, None, {})


def _from_start(
    instance: Instance,
    replica: Replica,
    steps: int,
    progress: replay.Progress | None,
    edition: edits.Scripts,
) -> _Live:
    """The script after so many steps, whose files have been published already."""
    done, files = 0, instance.files
    if progress and (found := progress.load()):
        done, saved, cursor = found
        instance.load(saved)
        live = _live(instance, cursor, replica)
    else:
        live = _start(instance, replica)
        live.cursor.past.edition = dict(edition)
        live.include(replica.script)
        live.cursor.is_preparing = True
    live.seen = _without_atoms(Report(None, 0, {}))
    for step in replay.steps(replica.script, done, steps) if steps else ():
        _run_one_step(live, replica, None)
        files.take_pieces()
        _drop_published(live, replica)
        if progress and step + 1 < steps and progress.is_due():
            progress.save(step + 1, instance.save(_read_later(live, replica)), live.cursor)
    return live


def _start(instance: Instance, replica: Replica) -> _Live:
    interpreter.start(instance, replica.variables, replica.survey.names_omp)
    return _live(instance, Cursor([]), replica)


def _live(instance: Instance, cursor: Cursor, replica: Replica) -> _Live:
    live = _Live(instance, cursor, replica.allowed)
    live.stand_ins = StandIns(instance, replica.kernels)
    live.cuts_minimize = replica.minimised_per_step is not None
    live.features, live.remembered = replica.survey.features, replica.remembered
    live.may_normalise = replica.survey.names_norm
    live.plugins = replica.survey.plugins
    live.lacks_sample = replica.survey.is_sample_rough
    live.has_atom_energies = replica.survey.lacks_atom_energies_at is None
    return live


def _run_one_step(live: _Live, replica: Replica, ahead: list[float] | None) -> None:
    iterations = 0
    live.instance.begin_step()
    while run := live.advance():
        begin = live.instance.timestep
        if run.minimize:
            iterations += live.minimise(max(1, (most := _iterations(live, replica)) - iterations))
            if iterations < most:
                continue
            live.seen[1].values[_MINIMISING] = True
            break
        if live.cursor.is_preparing:
            if sample := replica.survey.sample:
                rehearsed = sample, replica.survey.sampled_atoms
                live.cursor.systems.note_first_run(live.lammps, rehearsed)
            live.starts, live.follows_atoms = atoms.read_starts(live.lammps), True
            box, history = atoms.read_box(live.lammps), live.cursor.boxes.history
            live.first_box = first_box(box.prism, box.imaged, live.instance.timestep, history)
            live.cursor.is_preparing = False
            # Starts replace an earlier system's origins. Without any, those must be dropped.
            live.changes = Changes(np.empty((2, 0), np.int64) if live.starts is None else None)
        with newcomers.watched(live.instance, live.features, replica.follows_atoms) as watch:
            if ahead:
                _check_ahead(live, run, ahead)
                ahead = None
            if live.cursor.run and (
                left := begin + replica.timesteps_per_step - live.instance.timestep
            ):
                live.run(left)
        if (ids := watch.stayers) is not None:
            live.changes = live.changes.then(Changes(renumbering.between((ids, ids), (ids, ids))))
        if live.instance.timestep > begin:  # LAMMPS ignores runs after a `fix halt`.
            live.look()
            break


def _check_ahead(live: _Live, run: Run, ahead: list[float]) -> None:
    live.run(_AHEAD)
    # Other threads round otherwise, and in a crystal at rest all motion is rounding.
    if ranks.anywhere(not np.allclose(_fingerprint(live), ahead, rtol=1e-7, atol=1e-14 * ahead[1])):
        raise failures.InDoubt(
            f"{run.line}: the saved LAMMPS does not go on as the one that saved it did. "
            "A style of this script keeps state outside LAMMPS: run it in plain LAMMPS"
        )


def _without_atoms(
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


def _look_ahead(live: _Live, replica: Replica, bookmark: _Bookmark) -> list[float] | None:
    """Completes the report's columns. Returns a fingerprint, if the next step is to check one."""
    run, now, ahead = live.cursor.run, live.instance.timestep, None
    if not run or now <= run.first:
        return None
    has_thermo, length = live.lammps.last_thermo_step == now, replica.timesteps_per_step
    is_due = (now - run.first - 1) % max(_CHECK_EVERY, length) < length
    if is_due and not run.minimize and min(run.end - now, length) >= _AHEAD:
        bookmark.leave()
        with contextlib.suppress(ProgramError):  # The next step will report it.
            live.run(_AHEAD)
            ahead = _fingerprint(live)
    if not has_thermo:
        bookmark.leave()
        if not live.has_halted:
            _compute_columns(live, run)
    return ahead


def _look_at_halt(live: _Live, replica: Replica) -> None:
    """LAMMPS prints no line where `fix halt` fires, so a copy of it computes that timestep's."""
    if (run := live.halted_run) and live.lammps.last_thermo_step != live.instance.timestep:
        (bookmark := _Bookmark(live, replica)).leave()
        live.instance.command("timer timeout off")
        _compute_columns(live, run)
        bookmark.go_back()


def _compute_columns(live: _Live, run: Run) -> None:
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


def _read_later(live: _Live, replica: Replica) -> Callable[[list[str]], set[str]]:
    def choose(written: list[str]) -> set[str]:
        if not written:  # As on most ranks.
            return set()
        chosen = replica.survey.names.read(live.cursor.lines_left()).choose(written)
        return chosen | _of_biases(live, replica, written) if replica.survey.has_biases else chosen

    return choose


def _of_biases(live: _Live, replica: Replica, written: list[str]) -> set[str]:
    """PLUMED and Colvars move a file aside, or read it, whenever they open it again."""
    names = replica.survey.names
    is_set_again = names.may_use(live.cursor.lines_left(), ("plumed", "colvars", "fix_modify"))
    left_open = set[str]() if is_set_again else live.instance.files.being_written()
    return {name for name in written if name not in names.written()} - left_open


def _drop_published(live: _Live, replica: Replica) -> None:
    """Leaves of the files what an image holds. A whole trajectory would fill the disk."""
    live.instance.files.load(live.instance.files.save(_read_later(live, replica)))


def _fingerprint(live: _Live) -> list[float]:
    """The timestep, the size of the positions, and that of the moves in one timestep."""
    x, v = (np.nan_to_num(np.linalg.norm(atoms.read(live.lammps, name))) for name in "xv")
    return [live.instance.timestep, float(x), float(v * live.lammps.extract_global("dt"))]
