"""Keeps the `History` of a script's box, which strain and vacancies follow."""

import contextlib
import functools
import itertools
import math
import re
from collections.abc import Iterator

import numpy as np
from msgspec import Struct, field, structs

from lockstep.apps.atoms.history import History, chained
from lockstep.apps.lammps.image import Instance, ranks
from lockstep.apps.lammps.system import atoms, jumps, renumbering
from lockstep.apps.lammps.system.jumps import Placed
from lockstep.apps.lammps.text.script import Line

_ROUNDING = 1e-9  # Of the box's size.
_REMAP_THEIR_GROUP = re.compile(r"deform|box/relax")
_TURNING = re.compile(r"/uef$")  # These turn the box and choose other edges, and tell nobody.


class BoxWatch(Struct):
    """All ranks make the same calls, and so have the same history."""

    history: History = field(default_factory=lambda: History(additions=0))
    loose_fixes: set[str] = set()  # If they change the box, they may not remap all atoms.
    turning_fixes: set[str] = set()
    has_run: bool = False  # The present system. Before that, no reference can have been taken.

    @contextlib.contextmanager
    def running(self, instance: Instance, line: Line) -> Iterator[None]:
        """Around timesteps or iterations."""
        before, self.has_run = atoms.read_box(instance.lammps), True
        instance.take_flips()  # Any of an instance that has been thrown away.
        yield
        self._set(flips=functools.reduce(chained, instance.take_flips(), self.history.flips))
        if _has_changed(before, atoms.read_box(instance.lammps)):
            self._note(line, reboxes=bool(self.turning_fixes), is_loose=bool(self.loose_fixes))

    @contextlib.contextmanager
    def executing(self, instance: Instance, line: Line, words: list[str]) -> Iterator[None]:
        lammps = instance.lammps
        count = lammps.get_natoms() if self.has_run else math.inf
        if words[0] in ("run", "minimize") and lammps.extract_setting("box_exist"):
            with self.running(instance, line):
                yield
        elif self.has_run and (jumps.may_cause(words) or words[0] == "replicate"):
            box, before = atoms.read_box(lammps), Placed.read(lammps)
            yield
            now, after = atoms.read_box(lammps), Placed.read(lammps)
            keeps_places, keeps_flags = ranks.broadcast(_compare(before, after, box.imaged))
            reboxes = box.imaged != now.imaged or (_has_changed(box, now) and not keeps_places)
            self._note(line, reboxes=reboxes, reimages=not keeps_flags)
        else:
            yield
            self._note_command(line, words)
        if self.has_run and words[0] in renumbering.COMMANDS:
            self._set(renumberings=self.history.renumberings + 1)
        if lammps.get_natoms() > count:
            self.note_additions()

    def note_additions(self) -> None:
        self._set(additions=(self.history.additions or 0) + 1)

    def _note_command(self, line: Line, words: list[str]) -> None:
        match words:
            case ["clear" | "read_dump" as command, *_]:  # Other atoms take the place of these.
                self._note(line, is_loose=True, reimages=True)
                if command == "clear":
                    self.loose_fixes, self.turning_fixes, self.has_run = set(), set(), False
            case ["set", _, _, *keywords] if {*"xyz"} & {*keywords}:  # The flags stay as they were.
                self._note(line, reimages=True)
            case ["unfix", name]:
                self.loose_fixes.discard(name)
                self.turning_fixes.discard(name)
            case ["fix", name, group, style, *rest]:
                self._note_command(line, ["unfix", name])
                options = dict(itertools.pairwise(rest))
                remapped = options.get(
                    "dilate", group if _REMAP_THEIR_GROUP.match(style) else "all"
                )
                if remapped != "all" or options.get("remap", "x") in ("v", "none", "no"):
                    self.loose_fixes.add(name)
                if _TURNING.search(style):
                    self.turning_fixes.add(name)

    def _note(
        self, line: Line, reboxes: bool = False, is_loose: bool = False, reimages: bool = False
    ) -> None:
        was = self.history
        self._set(
            reboxings=was.reboxings + reboxes,
            reboxed_by=str(line) if reboxes else was.reboxed_by,
            loose_changes=was.loose_changes + is_loose,
            reimagings=was.reimagings + reimages,
        )

    def _set(self, **fields: object) -> None:
        self.history = structs.replace(self.history, **fields)


def _has_changed(before: atoms.Box, after: atoms.Box) -> bool:
    """Along its periodic axes, so that it would carry some point elsewhere."""
    if before == after:
        return False
    corners = before.prism.origin + before.prism.shifts(np.eye(4, 3))
    moves = before.prism.carry(corners, after.prism, before.imaged) - corners
    return bool(np.abs(moves).max() > _ROUNDING * max(before.lengths))


def _compare(
    before: Placed | None, after: Placed | None, periodic: tuple[bool, ...]
) -> tuple[bool, bool]:
    """Whether all atoms have kept their places in the box, and whether their image flags say so."""
    if before is None or after is None:
        return False, False
    _, was, now = np.intersect1d(before.ids, after.ids, return_indices=True)
    start, end = before.unwrapped[was], after.unwrapped[now]
    # Along an open axis they may have moved with the box or not, which differs if that is tilted.
    for axes in (periodic, (True,) * 3):
        carried = before.prism.carry(start, after.prism, axes)
        laps = (after.prism.shares(end) - after.prism.shares(carried)) * periodic
        if np.abs(laps - np.rint(laps)).max(initial=0) < _ROUNDING:
            return True, not np.rint(laps).any()
    return False, False
