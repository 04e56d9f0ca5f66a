"""Takes one replica's LAMMPS through its steps, and saves and restores it between them."""

import contextlib
import functools
from collections.abc import Mapping
from typing import Any

import numpy as np
from msgspec import Struct, msgpack, structs

from lockstep import ProgramError
from lockstep.apps.atoms.snapshot import FIRST_ATOMS, FIRST_BOX, FIRST_IDS_NOW, STARTS, first_box
from lockstep.apps.lammps import image
from lockstep.apps.lammps.driver import (
    edits,
    failures,
    ramps,
    replay,
    upgrade,
)
from lockstep.apps.lammps.driver.failures import FAILED, QUIT
from lockstep.apps.lammps.driver.interpreter import Cursor, RunCommand
from lockstep.apps.lammps.driver.live import (
    Live,
    compute_columns,
    drop_published,
    files_read_later,
    fingerprint,
    live_of,
    started,
    without_atoms,
)
from lockstep.apps.lammps.driver.replica import Replica, Report
from lockstep.apps.lammps.image import Image, Instance, Piece, ranks
from lockstep.apps.lammps.system import (
    atoms,
    final_state,
    newcomers,
    renumbering,
    whole_state,
)
from lockstep.apps.lammps.system.changes import Changes

FORMAT = 10
_ONLY_ADDED_FIELDS = tuple((earlier, 10) for earlier in range(2, 10))
STATE = ("pages", "state")
SEEN = (*atoms.BLOCKS, "per_atom", whole_state.BLOCK)
_LOOKED_AT = ("renumbered", "report", *SEEN, "jumps")
PIECES = "pieces"

_MINIMISING = "minimising"
_FINISHING, _CLOSING = 1, 2  # The turns of pieces after a step's timesteps.
_AHEAD, _CHECK_EVERY = 2, 100
"""So many timesteps are computed twice to check a snapshot, about once in so many."""


class _Head(Struct):
    format: int
    contents: bytes = b""


class _State(_Head, kw_only=True):
    cursor: Cursor
    ahead: list[float] | None  # The fingerprint that the saving instance had, `_AHEAD` later.


class Stepper:
    is_exact = True
    """Whether it was restored to the last bit. Another build of LAMMPS may round otherwise."""
    failed_scripts: edits.Scripts | None = None
    """As they were when it failed."""

    def __init__(self, instance: Instance, replica: Replica) -> None:
        self._instance, self._replica = instance, replica
        instance.needs_scratch = replica.survey.needs_scratch
        instance.files.left_behind = replica.survey.left_behind
        self._cursor, self._has_failed = Cursor([]), False
        self._ahead: list[float] | None = None
        self._pieces: list[Piece] = []  # Of the present step.
        self._first: Live | None = None  # While it takes step 0.
        self._image: Image | None = None  # Of the instance, if the last step has made one.

    def restore(self, steps: int, saved: Mapping[str, Any]) -> dict[str, str]:
        """From the blocks of the last of so many steps. Returns values for the next to publish."""
        instance, replica = self._instance, self._replica
        self._ahead, self._image, self._has_failed = None, None, False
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
            self._image = None
            if (run := self._cursor.run) and run.cut_at is not None:
                edits.check_cut(run, self._instance.timestep)
                self._ahead = None
            read_later = files_read_later(live_of(self._instance, self._cursor, replica), replica)
            lacking = ranks.broadcast(ranks.gather(self._instance.files.lacking(read_later)))
            if name := next((names[0] for names in lacking if names), None):
                raise failures.InDoubt(edits.NOT_KEPT.format(name))

    def take(self, step: int, before: Mapping[str, Any], wants_state: bool) -> dict[str, Any]:
        """Its blocks, with `PIECES` in place of those that publish files.

        An error of the script ends it. The step then has the last atoms that were seen.
        If a kernel fails its check, LAMMPS's own code computes the whole step again.
        """
        instance, replica = self._instance, self._replica
        live = live_of(instance, self._cursor, replica)
        if not live.stand_ins.can_fail:
            return self._try(live, step, before, wants_state, [])
        pieces, cursor = instance.files.take_pieces(), msgpack.encode(self._cursor)
        start = self._image or instance.save(files_read_later(live, replica))
        blocks = self._try(live, step, before, wants_state, pieces)
        if not (failure := live.stand_ins.failed_check()):
            return blocks
        instance.load(start)
        self._cursor, self._has_failed = msgpack.decode(cursor, type=Cursor), False
        self._ahead, self.failed_scripts = None, None
        (live := live_of(instance, self._cursor, replica)).stand_ins.distrust(failure)
        return self._try(live, step, before, wants_state, pieces)

    def _try(
        self,
        live: Live,
        step: int,
        before: Mapping[str, Any],
        wants_state: bool,
        pieces: list[Piece],
    ) -> dict[str, Any]:
        self._image = None
        live.follows_atoms, live.wanted = not live.cursor.is_preparing, self._replica.per_atom
        live.may_be_kept, live.changes = wants_state, Changes.unpacked(live.cursor.unseen)
        last: Report = before.get("report") or Report(None, 0, {})
        live.seen = unseen = without_atoms(last.idle())
        self._pieces, self._first = self.reopen_files() + pieces, None if step else live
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
        blocks = dict(zip(_LOOKED_AT, without_atoms(last), strict=True))
        blocks |= {name: seen[name] for name in SEEN if name in seen}
        self._instance.call_exit_handlers()
        self._instance.flush_cpp_streams()
        pieces = self._pieces + self._instance.files.take_pieces(_CLOSING)
        return blocks | {"report": structs.replace(last, values=values), PIECES: pieces}

    def _was_unrehearsed(self, error: ProgramError) -> bool:
        """Whether a rehearsal with all atoms would have refused it. Then no step is published.

        So the corrected script can have the same output folder, whichever line or file was wrong.
        """
        if not (self._first and self._replica.survey.is_thinned) or image.EXITED in str(error):
            return False
        return not ranks.anywhere(self._first.has_moved)

    def _take(
        self, live: Live, step: int, pieces: list[Piece], wants_state: bool
    ) -> dict[str, Any]:
        instance, replica = self._instance, self._replica
        _run_one_step(live, replica, self._ahead)
        is_last = step >= replica.last_step
        while is_last and not replica.may_stop_early and live.advance():
            _run_one_step(live, replica, None)  # Its length depends on its results.
        starts, box, seen = live.starts, live.first_box, live.seen
        pieces += instance.files.take_pieces()
        drop_published(live, replica)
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
                pieces += instance.files.take_pieces(_FINISHING)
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
        self._image = bookmark.image if live.stand_ins.can_fail else None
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
        live = live_of(self._instance, self._cursor, self._replica)
        return _Bookmark(live, self._replica).blocks(self._ahead)


class _Bookmark:
    """The instance as it is now. That is copied only if it is saved, or left for a while."""

    def __init__(self, live: Live, replica: Replica) -> None:
        self._live, self._replica, self._is_away = live, replica, False

    @functools.cached_property
    def _saved(self) -> tuple[Image, bytes]:
        live = self._live
        return live.instance.save(files_read_later(live, self._replica)), msgpack.encode(
            live.cursor
        )

    @property
    def image(self) -> Image | None:
        """If it has been copied."""
        return self._saved[0] if "_saved" in vars(self) else None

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


def _finishes(live: Live, replica: Replica, is_last: bool) -> bool:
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


def _close_files(live: Live, replica: Replica) -> list[Piece]:
    """What styles write as LAMMPS ends, such as a C++ stream's buffer. A copy of it does that."""
    instance, compressed = live.instance, live.instance.files.compressed()
    (bookmark := _Bookmark(live, replica)).leave()
    instance.command("log none")
    echo = instance.files.take_pieces()
    empty = {each.name: len(each.data) for each in echo if each.name in compressed}
    if not live.has_quit:  # `quit` destroys no style.
        instance.command("clear")
    instance.call_exit_handlers()
    pieces = [e for e in instance.files.take_pieces(_CLOSING) if len(e.data) != empty.get(e.name)]
    bookmark.go_back()
    live.cursor.closing = {each.name: len(each.data) for each in pieces}
    return pieces


def iterations_per_step(atoms: int, timesteps_per_step: int, minimised_per_step: int) -> int:
    return max(timesteps_per_step, minimised_per_step // max(1, atoms))


def _iterations(live: Live, replica: Replica) -> int:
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


def _without_image(
    instance: Instance, replica: Replica, steps: int, saved: Mapping[str, Any]
) -> Live:
    if saved:
        live = started(instance, replica)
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
) -> Live:
    """The script after so many steps, whose files have been published already."""
    done, files = 0, instance.files
    if progress and (found := progress.load()):
        done, saved, cursor = found
        instance.load(saved)
        live = live_of(instance, cursor, replica)
    else:
        live = started(instance, replica)
        live.cursor.past.edition = dict(edition)
        live.include(replica.script)
        live.cursor.is_preparing = True
    live.seen = without_atoms(Report(None, 0, {}))
    for step in replay.steps(replica.script, done, steps) if steps else ():
        _run_one_step(live, replica, None)
        files.take_pieces()
        drop_published(live, replica)
        if progress and step + 1 < steps and progress.is_due():
            progress.save(step + 1, instance.save(files_read_later(live, replica)), live.cursor)
    return live


def _run_one_step(live: Live, replica: Replica, ahead: list[float] | None) -> None:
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
        live.stand_ins.check_at(min(begin + replica.timesteps_per_step, run.end))
        with newcomers.watched(live.instance, live.features, replica.follows_atoms) as watch:
            if ahead:
                _check_ahead(live, run, ahead)
                ahead = None
            if live.cursor.run and (
                left := begin + replica.timesteps_per_step - live.instance.timestep
            ):
                live.run(left)
        if newcomers.may_come(live.features):
            live.cursor.boxes.note_additions()
        if (ids := watch.stayers) is not None:
            live.changes = live.changes.then(Changes(renumbering.between((ids, ids), (ids, ids))))
        if live.instance.timestep > begin:  # LAMMPS ignores runs after a `fix halt`.
            live.look()
            break


def _check_ahead(live: Live, run: RunCommand, ahead: list[float]) -> None:
    live.run(_AHEAD)
    # Other threads round otherwise, and in a crystal at rest all motion is rounding.
    if ranks.anywhere(not np.allclose(fingerprint(live), ahead, rtol=1e-7, atol=1e-14 * ahead[1])):
        raise failures.InDoubt(
            f"{run.line}: the saved LAMMPS does not go on as the one that saved it did. "
            "A style of this script keeps state outside LAMMPS: run it in plain LAMMPS"
        )


def _look_ahead(live: Live, replica: Replica, bookmark: _Bookmark) -> list[float] | None:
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
            ahead = fingerprint(live)
    if not has_thermo:
        bookmark.leave()
        if not live.has_halted:
            compute_columns(live, run)
    return ahead


def _look_at_halt(live: Live, replica: Replica) -> None:
    """LAMMPS prints no line where `fix halt` fires, so a copy of it computes that timestep's."""
    if (run := live.halted_run) and live.lammps.last_thermo_step != live.instance.timestep:
        (bookmark := _Bookmark(live, replica)).leave()
        live.instance.command("timer timeout off")
        compute_columns(live, run)
        bookmark.go_back()
