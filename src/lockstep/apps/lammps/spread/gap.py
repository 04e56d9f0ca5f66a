"""The commands between two runs, or after the last. md must be able to do them all itself."""

import re
from typing import Any

from lockstep.apps.lammps.driver.interpreter import Interpreter
from lockstep.apps.lammps.spread import (
    fixes,
    formulas,
    membership,
    plan,
    reports,
    timings,
)
from lockstep.apps.lammps.spread.checks import Entry, Probe, Shot, Tables
from lockstep.apps.lammps.spread.definitions import Definitions
from lockstep.apps.lammps.spread.fixes import Spacing, Unfit, options
from lockstep.apps.lammps.spread.plan import Data, Kept, Text
from lockstep.apps.lammps.spread.reports import Dump
from lockstep.apps.lammps.text.script import (
    Line,
    Substitution,
    substitutions,
    unquoted,
    words_of,
)

CHANGING, WRITING = ("velocity", "group"), ("write_data", "write_dump")
_INHERITED_BYTES_MAX = 1 << 20  # They become part of the plan.
_TOO_LATE = "the run before it may have been published. Move it after the next `run`"


class Gap:
    def __init__(
        self,
        player: Interpreter,
        defined: Definitions,
        runs: list[plan.PlannedRun],
        script: list[Entry],
    ) -> None:
        self._player, self._defined, self._runs, self._script = player, defined, runs, script
        self.line = Line("", 0, "")
        self.written: list[plan.Output] = []
        self.opening: dict[str, Any] = {}  # Keys for the next stage.
        self.changed_by: Line | None = None  # The first line that changes atoms.
        self.is_added = False  # Its lines, after the run before them may have been published.

    def _add_velocity(self, group: str, words: list[str], spacing: Spacing) -> None:
        match words:
            case ["set", *rest]:
                chosen = options(rest[3:], units="lattice box", sum="no yes")
                scale = spacing if chosen["units"] == "lattice" else (1.0, 1.0, 1.0)
                key = "add" if chosen["sum"] == "yes" else "set"
                change: dict[str, Any] = {key: fixes.vector(rest[:3], scale)}
            case ["scale", temperature]:
                change = {"scale_to": fixes.number(temperature)}
            case _:
                raise Unfit("md can only set or scale velocities")
        self.opening.setdefault("velocities", []).append({"group": group, **change})

    def takes_results(self, line: Line) -> bool:
        """Deals with a line into which `$` puts the result of a run."""
        vocabulary, text, words = self._defined.vocabulary, line.code, words_of(line.code) or [""]
        if reports.MARK[:-3] in text:
            raise Unfit("md cannot read back a file that has results")
        if words[0] == "if":  # Its branches come later, as lines of their own.
            text = " ".join(words[at + 1] for at, w in enumerate(words[:-1]) if w in ("if", "elif"))
        found = substitutions(text, depth=int(words[0] in ("if", "print", "include")))
        if not (taken := [each for each in found if not vocabulary.is_foreseen(each.formula)]):
            return False
        if self.is_added:
            raise Unfit(_TOO_LATE)
        is_variable = words[0] == "variable" and words[2:3] == ["equal"] and "$" not in words[1]
        if not (is_variable or words[0] == "print"):
            raise Unfit("it depends on the results of a run")
        probe, text = self._with_results(line, taken, is_variable)
        expanded = words_of(self._player.instance.expand(text))
        self._player.execute(expanded)  # LAMMPS does not evaluate the variable.
        self._defined.note(line, [*map(unquoted, expanded)])
        self._script += [probe, *[line] * is_variable]
        return True

    def _with_results(
        self, line: Line, taken: list[Substitution], is_variable: bool
    ) -> tuple[Probe, str]:
        vocabulary, text, probe = self._defined.vocabulary, line.code, Probe(line, {})
        if not is_variable and "$" in "".join(words_of(text)[2:]):
            raise Unfit("md cannot choose a file by a result")
        with vocabulary.without_effect():  # The last run must not sum over a later group.
            names = formulas.names_in(*(vocabulary.parse(each.formula) for each in taken))
        is_of_box = all(re.match("lengths|origin|volume|kept", name) for name in names)
        if self.opening and not (is_of_box and "s" not in self._defined.boundary):
            raise Unfit("md has results only as a run has left them")
        for start, end, words, form in taken[::-1]:
            formula = vocabulary.parse(words)
            probe.formulas[words] = value = [formulas.AFTER, len(self._runs) - 1, formula]
            if not is_variable:
                name = self._defined.marks.add(value, form)
            elif form in ("%.15g", "%.20g"):
                name = f"result{len(vocabulary.results)}"
                vocabulary.results[name] = [*value[:2], f"kept.{name}"]
                self._runs[-1].after.append(Kept(name, formula))
            else:
                raise Unfit("md does not round results")
            text = text[:start] + name + text[end:]
        return probe, text

    def write(self, words: list[str]) -> None:
        defined = self._defined
        if self.is_added:
            raise Unfit(_TOO_LATE)
        if any(fix.style == "property/atom" for fix in defined.fixes.values()):
            raise Unfit("md does not write what `fix property/atom` holds")
        if words[0] == "write_data":  # It wraps the atoms.
            defined.vocabulary.faces.stray = 0.0
        written = self._written(words)
        self._take_pieces()
        if isinstance(written, Shot):
            self.written.append(written.frame)
            return self._script.append(written)
        self.written.append(written)
        warnings = [Text(defined.log, b"")] if defined.log else []
        self.written += warnings
        return self._script.append(Tables(written, warnings))

    def _written(self, words: list[str]) -> Data | Shot:
        if self.opening or self._player.instance.timestep != self._runs[-1].last:
            raise Unfit("md writes atoms only as a run has left them")
        match words:
            case ["write_data", file, *rest] if {*rest} <= {"nocoeff", "nofix", "pair", "ii", "ij"}:
                is_atomic = self._player.lammps.extract_global("atom_style") == "atomic"
                if is_atomic and not re.search(r"\*|\.gz$", file):
                    return Data(reports.file_name(file), rest)
            case ["write_dump", group, style, *rest]:
                at = rest.index("modify") if "modify" in rest else len(rest)
                types = self._player.lammps.extract_setting("ntypes")
                dump = Dump(self.line, [group, style, "0", *rest[:at]], types, rest[at + 1 :])
                frame = (shot := dump.shot(self._defined.vocabulary)).frame
                now = [formulas.AFTER, len(self._runs) - 1]
                parts = formulas.parts(["row", frame.where, *frame.columns])
                if any(isinstance(each, list) and each[:2] == now for each in parts):
                    raise Unfit("a frame has only the results of earlier runs")
                frame.opens_at = self._runs[-1].last
                return shot
        raise Unfit("md has no equivalent of this command")

    def change(self, words: list[str], plain: list[str]) -> None:
        """LAMMPS fills a group here too. That holds unless the group is `late`."""
        defined, (command, name, *rest) = self._defined, plain
        self._script.append(words)
        if command == "velocity":
            self.changed_by = self.changed_by or self.line
            return self._add_velocity(name, rest, defined.spacing())
        if self._player.lammps.has_id("group", name):
            raise Unfit("md cannot change a group after a run")
        self._player.execute(words)
        if not self._is_foreseen(rest):
            if rest[0] == "region":
                defined.vocabulary.faces.check_region(*defined.regions[rest[1]])
            table = membership.table_of(rest, defined.regions)
            self.opening.setdefault("groups", {})[name] = table
            defined.groups.add_late(name, table, is_shape=rest[0] == "region")
        return None

    def _is_foreseen(self, group: list[str]) -> bool:
        if group[0] in ("union", "subtract", "intersect"):
            return self._defined.vocabulary.late.isdisjoint(group[1:])
        return group[0] in ("id", "empty", "type")

    def close(self) -> None:
        self._take_pieces()
        self._runs[-1].after += [] if self.is_added else self.written

    def end_edition(self) -> None:
        """What is `written` from here on goes with the next run's first timestep."""
        self.close()
        self.written, self.is_added = self.written * self.is_added, True

    def _take_pieces(self) -> None:
        files = self._player.instance.files
        if sum(files.inherited.values()) > _INHERITED_BYTES_MAX:
            raise plan.Obstacle("md appends only to small files after a run")
        # LAMMPS has counted these groups where the atoms were before the first run.
        counts = re.compile(
            rf"(?m)^\d+ atoms in group ({'|'.join(self._defined.vocabulary.late)})\n".encode()
        )
        self.written += [
            Text(each.name, counts.sub(b"", each.own_bytes), each.continues)
            for each in timings.zeroed(files)
        ]
