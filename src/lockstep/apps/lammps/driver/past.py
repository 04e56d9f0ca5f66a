"""Notes how far a script has come, so that `edits` can tell whether a change lies ahead of it."""

import itertools
import re

from msgspec import Struct

from lockstep.apps.lammps.driver import ramps
from lockstep.apps.lammps.text.script import Line

_PAIR_STYLE = "pair style"  # Among the `ramps`. No fix has such an id.


class Past(Struct):
    scripts: dict[str, list[Line]] = {}  # As they were read.
    edition: dict[str, list[Line]] = {}  # All that may be edited, as they were last taken on.
    files: list[str] = []  # Those that are open, as in `Cursor.pending`.
    furthest: dict[str, int] = {}  # The highest number of a line that has been executed.
    left: list[str] = []  # The files whose end has been passed.
    ramps: dict[str, Line] = {}  # By their ids, the fixes that may depend on the run's length.
    run: tuple[Line, int] | None = None
    """The latest, with its first timestep, if the script has not gone back since."""
    has_gone_back: bool = False  # To the present line.
    includes: list[tuple[str, int]] = []  # The files and lines that led to that run's file.
    pair_style: tuple[Line, bool] | None = None
    """The line that has set it, and whether that shows it to be steady. Not noted up to 0.9.0."""

    def note(self, line: Line, words: list[str]) -> None:
        self.has_gone_back = line.number <= self.furthest.get(line.file, 0)
        if not self.has_gone_back:
            self.furthest[line.file] = line.number
        elif not self._is_sequel(line):
            self.run = None
        if words == ["clear"]:
            self.ramps.clear()
        elif words[:1] in (["pair_style"], ["read_restart"]):
            self.ramps.pop(_PAIR_STYLE, None)
            self.pair_style = line, ramps.is_pair_style_steady(words)
        elif words[1:] and words[0] in ("fix", "unfix"):
            self.ramps.pop(words[1], None)
            if words[3:] and not ramps.is_steady(words[3], words[4:]):
                self.ramps[words[1]] = line

    def note_pair_thermostat(self) -> None:
        """The present pair style has one. It may ramp, unless a line shows that it does not."""
        if self.pair_style:
            setting = [self.pair_style]
        else:  # Any of these may have set it. 0.9.0 has noted a ramp of `pair_style` itself.
            lines = itertools.chain(*self.scripts.values())
            found = (e for e in lines if re.search(r"pair_style.*tstat|read_restart", e.code))
            setting = [(each, ramps.is_pair_style_steady(each.code.split())) for each in found]
        if setting and not any(is_steady for _, is_steady in setting):
            self.ramps[_PAIR_STYLE] = setting[-1][0]

    def leave(self) -> None:
        """The innermost file."""
        self.left = sorted({*self.left, *self.files[-1:]})
        del self.files[-1:]

    def note_run(self, line: Line, first: int) -> None:
        if not self.has_gone_back:
            self.run = line, first
            self.includes = [(name, self.furthest.get(name, 0)) for name in self.files[:-1]]

    def _is_sequel(self, line: Line) -> bool:
        """The further run by which `edits` makes the latest one longer."""
        return bool(self.run and line[:2] == self.run[0][:2] and line != self.run[0])
