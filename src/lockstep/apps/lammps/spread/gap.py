"""The commands between two runs, or after the last. md does them if it can do them all."""

import re
from typing import Any

from lockstep.apps.lammps.interpreter import Interpreter
from lockstep.apps.lammps.script import Line, command_of, unquoted, words_of
from lockstep.apps.lammps.spread import definitions, fixes, formulas, plan, reports, timings
from lockstep.apps.lammps.spread.checks import Entry, Probe, Shot
from lockstep.apps.lammps.spread.definitions import Definitions
from lockstep.apps.lammps.spread.fixes import Spacing, Unfit, options
from lockstep.apps.lammps.spread.formulas import Unknown
from lockstep.apps.lammps.spread.plan import Data, Frame, Handover, Text
from lockstep.apps.lammps.spread.reports import Dump

CHANGING = ("velocity", "group", "set", "displace_atoms", "minimize")
WRITING = ("write_data", "write_dump", "write_restart", "write_coeff", "run")


class Gap:
    """Otherwise LAMMPS does them, with the atoms and the definitions as the run has left them."""

    def __init__(
        self, player: Interpreter, defined: Definitions, runs: list[plan.Run], script: list[Entry]
    ) -> None:
        self._player, self._defined, self._runs, self._script = player, defined, runs, script
        self.line = Line("", 0, "")
        self.groups, self.definitions = defined.group_names(), defined.listed(True)
        self.commands: list[str] = []
        self.written: list[plan.Output] = []  # By md.
        self.opening: dict[str, Any] = {}  # Keys for the next stage.
        self.handed_over: Line | None = None  # The first line that needs LAMMPS.
        self.changed_by: Line | None = None  # The first that changes atoms or the thermo line.
        self.changes_atoms = False  # In a way that needs LAMMPS.
        self.prints_thermo, self.row_bytes = False, 0
        reopening, next_timestep = [], player.instance.timestep + 1
        for name, dump in defined.dumps.items():
            more = ["append", "yes", "first", "no", "delay", str(next_timestep)]
            reopening += [
                ["dump", name, *dump.words],
                ["dump_modify", name, *dump.modifiers, *more],
            ]
        reopening += [["log", defined.log, "append"]] if defined.log else []
        thermo = [
            ["thermo_style", *defined.thermo.words],
            ["thermo", defined.thermo_every[1]],
        ]
        thermo += [["thermo_modify", *words] for _, words in defined.thermo.modifiers]
        self.thermo, self.reopening = ([*map(command_of, each)] for each in (thermo, reopening))

    @property
    def has_changed(self) -> bool:
        return self.changes_atoms or bool(self.opening)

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

    def _add_group(
        self, name: str, words: list[str], regions: dict[str, tuple[list[str], Spacing]]
    ) -> None:
        match words:
            case ["region", region]:
                table = fixes.region_of(*regions[region])
            case ["union" | "intersect" as how, *others]:
                table = {"any_of" if how == "union" else "all_of": others}
            case ["subtract", whole, *others]:
                table = {"any_of": [whole], "without": others}
            case _:
                raise Unfit("md has no equivalent of this group")
        self.opening.setdefault("groups", {})[name] = table

    def takes_results(self, line: Line) -> bool:
        """Deals with a line into which `$` puts the result of a run."""
        vocabulary, text, words = self._defined.vocabulary, line.text, words_of(line.text) or [""]
        if reports.MARK[:-3] in text:
            raise Unfit("md cannot read back a file that has results")
        if words[0] == "if":  # Its branches come later, as lines of their own.
            text = " ".join(words[at + 1] for at, w in enumerate(words[:-1]) if w in ("if", "elif"))
        found = formulas.substitutions(text, in_quotes=words[0] in ("if", "print"))
        if not (taken := [each for each in found if not vocabulary.is_foreseen(each.formula)]):
            return False
        is_variable = words[0] == "variable" and words[2:3] == ["equal"] and "$" not in words[1]
        if not (is_variable or words[0] == "print"):
            raise Unfit("it depends on the results of a run")
        self.commands.append(text)
        self.prints_thermo = True
        try:
            probe, text = self._with_results(line, taken, is_variable)
        except (Unfit, Unknown):
            self._hand_over()
            if is_variable:  # Only the rest of this gap can use it.
                self._player.execute(["variable", words[1], "equal", "0"])
                vocabulary.variables[words[1]] = None
            return True
        expanded = words_of(self._player.instance.expand(text))
        self._player.execute(expanded)  # LAMMPS does not evaluate the variable.
        self._defined.note(line, [*map(unquoted, expanded)])
        self._script += [probe, *[words] * is_variable]
        return True

    def _with_results(
        self, line: Line, taken: list[formulas.Substitution], is_variable: bool
    ) -> tuple[Probe, str]:
        vocabulary, text, probe = self._defined.vocabulary, line.text, Probe(line, {})
        if not is_variable and "$" in "".join(words_of(text)[2:]):
            raise Unfit("md cannot choose a file by a result")
        for start, end, words, form in taken[::-1]:
            formula = vocabulary.parse(words)
            names = formulas.names_in(formula)
            is_of_box = all(name.startswith(("lengths", "origin", "volume")) for name in names)
            is_kept = is_of_box and "s" not in self._defined.boundary
            if self.has_changed and not is_kept:
                raise Unfit("md has results only as a run has left them")
            probe.formulas[words] = value = [formulas.AFTER, len(self._runs) - 1, formula]
            if not is_variable:
                name = self._defined.marks.add(value, form)
            elif form in ("%.15g", "%.20g"):
                vocabulary.results[name := f"result{len(vocabulary.results)}"] = value
            else:
                raise Unfit("md does not round results")
            text = text[:start] + name + text[end:]
        return probe, text

    def write(self, words: list[str]) -> None:
        self.row_bytes += definitions.row_bytes(words)
        if words[0] == "write_restart":
            self._defined.check_restart(self.line)
        if words[0] == "run":
            self.prints_thermo, self.changed_by = True, self.changed_by or self.line
            if any(fix.style in ("print", "ave/time") for fix in self._defined.fixes.values()):
                raise Unfit("md has no equivalent of `run 0` with a fix that writes")
        else:
            reports.file_name(words[3 if words[0] == "write_dump" else 1])
        if any(fix.style == "property/atom" for fix in self._defined.fixes.values()):
            raise Unfit("md does not write what `fix property/atom` holds")
        try:
            written = self._written(words)
        except (Unfit, Unknown):
            return self._hand_over()
        self._take_pieces()
        self.written.append(written)
        return self._script.append(
            written if isinstance(written, Data) else Shot(self.line, written)
        )

    def _written(self, words: list[str]) -> Data | Frame:
        if self.has_changed or self._player.instance.timestep != self._runs[-1].last:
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
                frame = dump.frame(self._defined.vocabulary)
                frame.opens_at = self._runs[-1].last
                return frame
        raise Unfit("md has no equivalent of this command")

    def change(self, words: list[str], plain: list[str]) -> None:
        """LAMMPS fills a group here too. That holds unless the group is `late`."""
        name = plain[1]
        if plain[0] == "group" and plain[2:3] in (["delete"], ["dynamic"]):
            raise Unfit(f"md has no equivalent of `group {plain[2]}` after a run")
        if reports.MARK[:-3] in str(definitions.needed(self._defined.listed(False), plain)):
            raise Unfit("it depends on the results of a run")
        moves = any(fix.style == "move" for fix in self._defined.fixes.values())
        if moves and plain[0] in ("displace_atoms", "minimize"):
            raise Unfit("`fix move` would put its atoms back, and md does not")
        if plain[0] != "group":
            self.changed_by = self.changed_by or self.line
        self._script.append(words)
        try:
            if self.changes_atoms or plain[0] not in ("velocity", "group"):
                raise Unfit("md has no equivalent of this command")
            if plain[0] == "velocity":
                self._add_velocity(name, plain[2:], self._defined.spacing())
            elif self._player.lammps.has_id("group", name):
                raise Unfit("md cannot change a group")
            elif not self._is_foreseen(plain[2:]):
                self._add_group(name, plain[2:], self._defined.regions)
                self._defined.vocabulary.late.add(name)
        except Unfit:
            self._hand_over()
            self.changes_atoms = True
            self._defined.vocabulary.late.update([name] * (plain[0] == "group"))
        if plain[0] == "group":
            self._player.execute(words)
        self._defined.has_set_types |= plain[0] == "set"
        if plain[0] == "minimize":
            self._defined.vocabulary.knows_step, self.prints_thermo = False, True
            if any(fix.style == "box/relax" for fix in self._defined.fixes.values()):
                raise Unfit("md has no `fix box/relax` after a run")

    def _is_foreseen(self, group: list[str]) -> bool:
        if group[0] in ("union", "subtract", "intersect"):
            return self._defined.vocabulary.late.isdisjoint(group[1:])
        return group[0] in ("id", "empty") or (
            group[0] == "type" and not self._defined.has_set_types
        )

    def _hand_over(self) -> None:
        self.handed_over = self.handed_over or self.line

    def close(self) -> Handover | None:
        """The result is what LAMMPS has to do to the atoms before the next run."""
        self._take_pieces()
        after = self._runs[-1].after
        if not self.handed_over:
            after += self.written
            return None
        thermo = self.thermo * self.prints_thermo
        commands = [*self.reopening, *self.commands]
        used = definitions.needed(self.definitions, [*thermo, *commands])
        after.append(
            made := self._defined.handover(self.handed_over, self.groups, used + thermo, commands)
        )
        made.row_bytes = self.row_bytes
        return made if self.changes_atoms else None

    def _take_pieces(self) -> None:
        # LAMMPS has counted these groups where the atoms were before the first run.
        counts = re.compile(
            rf"(?m)^\d+ atoms in group ({'|'.join(self._defined.vocabulary.late)})\n".encode()
        )
        self.written += [
            Text(each.name, counts.sub(b"", each.data), each.continues)
            for each in timings.zeroed(self._player.instance.files.take_pieces())
        ]
