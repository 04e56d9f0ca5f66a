"""The commands between two runs, or after the last. md does them if it can do them all."""

import math
import re
from typing import Any

from lockstep.apps.lammps.interpreter import Interpreter
from lockstep.apps.lammps.script import (
    Line,
    Substitution,
    command_of,
    substitutions,
    unquoted,
    words_of,
)
from lockstep.apps.lammps.spread import (
    definitions,
    fixes,
    formulas,
    membership,
    plan,
    reports,
    timings,
)
from lockstep.apps.lammps.spread.checks import Entry, Probe, Shot, Tables, Witness
from lockstep.apps.lammps.spread.definitions import Definitions
from lockstep.apps.lammps.spread.fixes import Spacing, Unfit, options
from lockstep.apps.lammps.spread.formulas import Unknown
from lockstep.apps.lammps.spread.plan import Data, Frame, Handover, Kept, Text
from lockstep.apps.lammps.spread.reports import Dump
from lockstep.apps.lammps.spread.vocabulary import TIMINGS

CHANGING = ("velocity", "group", "set", "displace_atoms", "minimize")
WRITING = ("write_data", "write_dump", "write_restart", "write_coeff", "run")
_WRAPPING = ("run", "minimize", "displace_atoms", "write_data", "write_restart")
_SETTABLE = re.compile(r"type(/\w+)?|v?[xyz]|NULL|v_\w+|[-+.\d].*")
"""The words of a `set` that changes only what md keeps."""
_IN_ORDER = re.compile(r"^velocity create .*\bloop local\b|^set .*\btype/(ratio|subset)\b")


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
        self._has_set_up = self._has_reset = False  # By `run 0` or `minimize`, and the clock.
        self._minimised: tuple[int, float] | None = None  # The least and the last timestep then.
        self._witnesses: list[tuple[int, str]] = []
        self._dumps, reopening = [*defined.dumps.values()], []
        self._last_frame: str | None = None
        for name, dump in defined.dumps.items():
            if dump.written_at == player.instance.timestep and dump.words[4:]:
                used = [*dump.words[4:], *dump.modifiers]  # A `thresh` is computed too.
                computed = [word for word in used if word[:2] in ("c_", "v_")]
                self._last_frame = " ".join([dump.words[0], *computed])
            more = ["append", "yes"]
            if dump.written_at is not None:
                more += ["first", "no", "delay", str(player.instance.timestep + 1)]
            reopening += [
                ["dump", name, *dump.words],
                ["dump_modify", name, *dump.modifiers, *more],
            ]
        reopening += [["log", defined.log, "append"]] if defined.log else []
        self.reopening = [*map(command_of, reopening)]
        self._thermo = {each: defined.thermo_commands(each) for each in (False, True)}

    @property
    def has_changed(self) -> bool:
        return self.changes_atoms or self._has_set_up or bool(self.opening)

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
        vocabulary, text, words = self._defined.vocabulary, line.text, words_of(line.text) or [""]
        if reports.MARK[:-3] in text:
            raise Unfit("md cannot read back a file that has results")
        if words[0] == "if":  # Its branches come later, as lines of their own.
            text = " ".join(words[at + 1] for at, w in enumerate(words[:-1]) if w in ("if", "elif"))
        found = substitutions(text, in_quotes=words[0] in ("if", "print"))
        if not (taken := [each for each in found if not vocabulary.is_foreseen(each.formula)]):
            return False
        is_variable = words[0] == "variable" and words[2:3] == ["equal"] and "$" not in words[1]
        if not (is_variable or words[0] == "print"):
            raise Unfit("it depends on the results of a run")
        self.prints_thermo = True
        try:
            probe, text = self._with_results(line, taken, is_variable)
        except (Unfit, Unknown):
            values = [each.formula for each in taken]
            self._defined.check_recall(values, " ".join(values))
            self._hand_over(Witness.of_values(line, next(self._defined.witnesses), values))
            self.commands.append(line.text)
            self._script += [words] * is_variable
            if is_variable:  # Only the rest of this gap can use it.
                self._player.execute(["variable", words[1], "equal", "0"])
                vocabulary.variables[words[1]] = None
            return True
        self.commands.append(line.text)
        expanded = words_of(self._player.instance.expand(text))
        self._player.execute(expanded)  # LAMMPS does not evaluate the variable.
        self._defined.note(line, [*map(unquoted, expanded)])
        self._script += [probe, *[words] * is_variable]
        return True

    def _with_results(
        self, line: Line, taken: list[Substitution], is_variable: bool
    ) -> tuple[Probe, str]:
        vocabulary, text, probe = self._defined.vocabulary, line.text, Probe(line, {})
        if not is_variable and "$" in "".join(words_of(text)[2:]):
            raise Unfit("md cannot choose a file by a result")
        with vocabulary.without_effect():  # The last run must not sum over a later group.
            names = formulas.names_in(*(vocabulary.parse(each.formula) for each in taken))
        is_of_box = all(re.match("lengths|origin|volume|kept", name) for name in names)
        if self.has_changed and not (is_of_box and "s" not in self._defined.boundary):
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
        self.row_bytes += definitions.row_bytes(words)
        if words[0] == "run":
            return self._run_0(words)
        reports.file_name(words[3 if words[0] == "write_dump" else 1])
        if any(fix.style == "property/atom" for fix in defined.fixes.values()):
            raise Unfit("md does not write what `fix property/atom` holds")
        if "noinit" in words[2:]:
            raise Unfit("md has no equivalent of the keyword noinit")
        if words[0] in _WRAPPING:
            defined.vocabulary.faces.stray = 0.0
        try:
            written = self._written(words)
        except (Unfit, Unknown):
            defined.check_writing(words, is_in_run=False)
            return self._hand_over(defined.witness(self.line, words))
        self._take_pieces()
        self.written.append(written)
        if isinstance(written, Frame):
            return self._script.append(Shot(self.line, written))
        warnings = [Text(defined.log, b"")] if defined.log else []
        self.written += warnings
        return self._script.append(Tables(written, warnings))

    def _run_0(self, words: list[str]) -> None:
        options(words[2:], post="yes no", pre="yes")
        active = [*self._defined.fixes.values()]
        if any(fix.style in ("print", "ave/time") for fix in active):
            raise Unfit("md has no equivalent of `run 0` with a fix that writes")
        stage = fixes.stage_of(active, 1.0)  # Other fixes may change the atoms even then.
        self._defined.vocabulary.knows_dt &= "adaptive_dt" not in stage
        self.changed_by = self.changed_by or self.line
        self._script.append(words)
        self._set_up()

    def _set_up(self) -> None:
        """Of `run 0` or `minimize`, which write a thermo line and the frames that are due."""
        defined, vocabulary = self._defined, self._defined.vocabulary
        self.prints_thermo = self._has_set_up = True
        vocabulary.faces.stray = 0.0
        if self._minimised:  # That drops the time that the iterations count for.
            self._minimised = self._minimised[0], math.inf
        for dump in defined.dumps.values():
            if self._has_reset and any(dump is each for each in self._dumps):
                raise Unfit("md cannot go on with a dump here, after `reset_timestep`")
            defined.check_recall(dump.words[4:] + dump.modifiers, "")
        columns = defined.thermo.words[1:] or ["temp", "pe", "press"]
        defined.check_recall(columns, "")
        shown = [w for w in columns if "*" not in w and w not in (*TIMINGS, "elapsed", "elaplong")]
        self._hand_over(Witness.of_values(self.line, next(defined.witnesses), shown), is_after=True)

    def before_clock(self, words: list[str]) -> None:
        """Prepares for `timestep` or `reset_timestep`, as if LAMMPS had minimised."""
        self._has_reset |= words[0] == "reset_timestep"
        if not self._minimised:
            return
        least, most = self._minimised
        if words[0] == "timestep":  # That adds the iterations to the time.
            self._minimised = least, math.inf
            return
        if (timestep := reports.period(words[1])) < least:  # Going back zeroes the time.
            self._player.instance.timestep = least
        elif timestep < most and "time" not in words:
            raise Unfit("the time then depends on where `minimize` ends. Give the keyword `time`")
        self._minimised = None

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
                now = [formulas.AFTER, len(self._runs) - 1]
                parts = formulas.parts(["row", frame.where, *frame.columns])
                if any(isinstance(each, list) and each[:2] == now for each in parts):
                    raise Unfit("a frame has only the results of earlier runs")
                frame.opens_at = self._runs[-1].last
                return frame
        raise Unfit("md has no equivalent of this command")

    def change(self, words: list[str], plain: list[str]) -> None:
        """LAMMPS fills a group here too. That holds unless the group is `late`."""
        defined, (command, name, *rest) = self._defined, plain
        if command == "group" and rest[:1] in (["delete"], ["dynamic"]):
            raise Unfit(f"md has no equivalent of `group {plain[2]}` after a run")
        if command == "set" and (other := [w for w in rest[1:] if not _SETTABLE.fullmatch(w)]):
            raise Unfit(f"md has no equivalent of the keyword {other[0]} after a run")
        if command == "set":  # An atom keeps its flag, wherever it is put.
            defined.vocabulary.faces.check_columns({*"xyz"} & {*rest[1:]})
        if _IN_ORDER.search(" ".join([command, *rest])):
            raise Unfit("it draws numbers in the order in which LAMMPS happens to keep the atoms")
        used = str(definitions.needed(defined.listed(False), plain))
        is_timed = not defined.vocabulary.knows_time and re.search(r"\b(time|dt)\b", used)
        if reports.MARK[:-3] in used or is_timed:
            raise Unfit("it depends on the results of a run")
        defined.check_recall([w for w in rest if w.startswith("v_")], command_of(plain))
        if command == "group" and rest[0] == "variable":
            defined.check_recall([f"v_{rest[1]}"], "")
        if command != "group":
            self.changed_by = self.changed_by or self.line
        self._script.append(words)
        is_new = command == "group" and not self._player.lammps.has_id("group", name)
        is_foreseen = is_new and self._is_foreseen(rest)
        try:
            if self.changes_atoms or not (is_new or command == "velocity"):
                raise Unfit("md has no equivalent of this command")
            if command == "velocity":
                self._add_velocity(name, rest, defined.spacing())
            elif not is_foreseen:
                table = membership.table_of(rest, defined.regions)
                self.opening.setdefault("groups", {})[name] = table
        except Unfit:
            self._hand_over()
            self.changes_atoms = True
        if command == "group":
            if not is_foreseen:
                defined.groups.add_late(name, rest, defined.regions)
            self._player.execute(words)
        elif command != "velocity":
            defined.groups.note_motion()
        defined.has_set_types |= command == "set"
        if command == "minimize":
            self._minimize(reports.period(rest[1]))
        elif command in _WRAPPING:
            defined.vocabulary.faces.stray = 0.0

    def _minimize(self, iterations: int) -> None:
        defined, now = self._defined, self._player.instance.timestep
        if any(fix.style == "box/relax" for fix in defined.fixes.values()):
            raise Unfit("md has no `fix box/relax` after a run")
        if defined.restarts:
            raise Unfit("md does not write the files of `restart` within it. Put `restart 0` first")
        self._set_up()
        least, most = self._minimised or (now, now)
        self._minimised = least + min(iterations, 1), most + iterations
        defined.vocabulary.knows_step = False
        for dump in defined.dumps.values():
            dump.is_unsure = True

    def _is_foreseen(self, group: list[str]) -> bool:
        if group[0] in ("union", "subtract", "intersect"):
            return self._defined.vocabulary.late.isdisjoint(group[1:])
        return group[0] in ("id", "empty") or (
            group[0] == "type" and not self._defined.has_set_types
        )

    def _hand_over(self, witness: Witness | None = None, is_after: bool = False) -> None:
        """Before the line is among the `commands`."""
        self.handed_over = self.handed_over or self.line
        if witness:
            self._script.append(witness)
            place = len(self.reopening) + len(self.commands) + is_after
            self._witnesses.append((place, witness.command))

    def close(self) -> Handover | None:
        """The result is what LAMMPS has to do to the atoms before the next run."""
        self._take_pieces()
        after = self._runs[-1].after
        if not self.handed_over:
            after += self.written
            return None
        thermo = self._thermo[self.prints_thermo]
        commands = [*self.reopening, *self.commands]
        used = definitions.needed(self.definitions, [*thermo, *commands])
        after.append(
            made := self._defined.handover(self.handed_over, self.groups, used + thermo, commands)
        )
        made.row_bytes, made.witnesses = self.row_bytes, self._witnesses
        made.last_frame = self._last_frame if self.changed_by else None
        self._defined.stretch(made, self._runs[-1])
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
