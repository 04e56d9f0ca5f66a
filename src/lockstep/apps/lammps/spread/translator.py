"""Goes through a script, has LAMMPS do its set-up, and turns each `run` into a stage of `md`.

Only what is listed here is translated. Anything else is an `Obstacle`. After the first run LAMMPS
still follows the script, for its variables and loops, but its atoms no longer move.
"""

import copy
import re
from pathlib import Path

from lockstep.apps.lammps import atoms
from lockstep.apps.lammps.image import Image, Instance, Piece
from lockstep.apps.lammps.interpreter import Cursor, Interpreter, Run, blamed_on
from lockstep.apps.lammps.script import Line, unquoted, words_of
from lockstep.apps.lammps.spread import atom_files, definitions, fixes, formulas, gap, plan, reports
from lockstep.apps.lammps.spread.checks import Probe, Shot, Watched
from lockstep.apps.lammps.spread.definitions import Definition, command_of
from lockstep.apps.lammps.spread.fixes import Fix, Unfit, keywords, options
from lockstep.apps.lammps.spread.formulas import Unknown
from lockstep.apps.lammps.spread.plan import Data, Frame, Handover, Obstacle, Periodic, Text
from lockstep.apps.lammps.spread.potential import Potential
from lockstep.apps.lammps.spread.reports import Dump, Marks, Thermo
from lockstep.apps.lammps.spread.vocabulary import Defined, Vocabulary

ATOMS_MIN = 2_000
COSTLY = (250, 0.02)
"""Fewer atoms gain from more cores too, if they are so many and a timestep takes so long."""

_RUNS_MAX = 200
_SET_UPS_MAX = 50
_COMMANDS_MAX = 100_000

_ANY_TIME = {
    *("variable", "next", "print", "log", "echo", "info", "lattice", "region", "timer"),
    *("fix", "unfix", "fix_modify", "compute", "uncompute", "dump", "undump", "dump_modify"),
    *("thermo", "thermo_style", "thermo_modify", "timestep", "reset_timestep"),
    *("neighbor", "neigh_modify", "comm_style", "comm_modify", "balance", "min_style"),
    *("min_modify", "run_style", "restart"),
    *gap.CHANGING,
    *gap.WRITING,
}
_SET_UP = {
    *("clear", "units", "dimension", "boundary", "atom_style", "atom_modify", "newton", "mass"),
    *("processors", "create_box", "create_atoms", "read_data", "read_dump", "read_restart"),
    *("replicate", "delete_atoms", "change_box", "reset_atoms", "labelmap"),
    *("pair_style", "pair_coeff", "pair_modify", "pair_write"),
}
_SETTINGS = ("lattice", "neighbor", "neigh_modify", "comm_modify", "min_style", "min_modify")
_ATOM_STYLES = ("atomic", "charge", "bond", "angle", "molecular", "full")
_PLAIN_QUOTES = str.maketrans("\u2018\u2019\u201c\u201d", "''\"\"")  # As LAMMPS reads them.
_IDLE = ["all", "print", "2000000000", "", "screen", "no"]
_COUNTING = [{"variable", style} for style in ("index", "loop")]
_LISTS = dict.fromkeys(("every", "delay", "check", "one", "page", "binsize", "once"), 1)
_CONSTANT = ("index", "loop", "string", "delete")


class Translator(Interpreter):
    """`script` has what LAMMPS must do from the first run on, for the trial."""

    def __init__(self, instance: Instance, minimises: bool) -> None:
        super().__init__(instance, Cursor([]), ())
        self.runs: list[plan.Run] = []
        self.script: list[list[str] | Watched | Data | Probe | Shot] = []
        self.marks, self.has_minimised = Marks(), False
        self.notes: dict[str, None] = {}
        self.pieces: list[Piece] = []  # What the set-up wrote.
        self.saved: tuple[Image, Cursor]  # At the first run.
        self.seeds: list[str] = []
        self._minimises = minimises
        self._vocabulary, self._line = Vocabulary(), Line("", 0, "")
        self._log: str | None = "log.lammps"
        self.late = self._vocabulary.late
        self._gap, self._has_set_types = gap.Gap([], [], [], []), False
        self._commands = self._set_ups = 0
        self._clear()

    def _clear(self) -> None:
        self.potential: Potential | None = None
        self.boundary = "ppp"
        self._fixes: dict[str, Fix] = {}
        self._dumps: dict[str, Dump] = {}
        self._regions: dict[str, tuple[list[str], fixes.Spacing]] = {}
        self._thermo, self._thermo_every = Thermo(self._line), (self._line, "0")
        self._lists = {"every": "1", "delay": "0"}
        self._has_restarted = False
        self._restart: reports.Restart | None = None
        self._settings: list[Definition] = []
        self._vocabulary.clear()

    @property
    def results(self) -> list[plan.Formula]:
        return [*self._vocabulary.results.values()]

    def translate(self, script: str) -> None:
        self._vocabulary.lammps = self.lammps
        self.include(script)
        while run := self.advance():
            self._line = run.line
            self._add_run(run)
            self.instance.timestep, self.cursor.run = run.last, None
            self._open_gap()
        if not self.runs:
            raise Obstacle("it runs no timesteps")
        if self._close_gap():
            note = "What the script does after its last run shows in its files, and not in a step"
            self.notes[note] = None

    def interpret(self, line: Line) -> None:
        self._line, self._commands = line, self._commands + 1
        line = line._replace(text=line.text.translate(_PLAIN_QUOTES))
        try:
            if self._commands > _COMMANDS_MAX or self._set_ups > _SET_UPS_MAX:
                raise Unfit("the script loops too often")
            if re.match(r"(suffix|package|quit\s+\S)\b|run\b.*\bevery\b", line.text):
                raise Unfit("md has no equivalent of this command")
            if not (self.runs and self._takes_results(line)):
                super().interpret(line)
        except (Unfit, Unknown) as error:
            raise _obstacle(line, error) from None

    def execute(self, words: list[str]) -> None:
        plain = [unquoted(word) for word in words]
        if plain[0] not in _ANY_TIME and (self.runs or plain[0] not in _SET_UP):
            when = " after a run" * (plain[0] in _SET_UP)
            raise Unfit(f"md has no equivalent of this command{when}")
        if not self.runs:
            self.has_minimised |= plain[0] == "minimize"
            is_tried = plain[0] == "minimize" and not self._minimises
            super().execute([*words[:3], "0", "0"] if is_tried else words)
        elif plain[0] in gap.WRITING:
            self._write(plain)
        elif plain[0] in gap.CHANGING:
            self._change(words, plain)
        elif plain[0] != "restart":
            super().execute(words)
            self.script.append(words)
        self._note(plain)
        if self.runs and (plain[0] == "next" or {plain[0], *plain[2:3]} in _COUNTING):
            for name in plain[1:] if plain[0] == "next" else plain[1:2]:
                self._gap.commands += [f"variable {name} delete", *self._variable(name)]
        elif self.runs and plain[0] != "restart":
            self._gap.commands.append(" ".join(words))

    def _note(self, words: list[str]) -> None:
        vocabulary, line = self._vocabulary, self._line
        if words[0] in _SETTINGS:
            self._settings.append(Definition("", [command_of(words)]))
        match words:
            case ["clear"]:
                self._clear()
            case ["minimize" | "run", *_]:
                self._set_ups += 1
                for name, fix in self._fixes.items():
                    if fix.style == "ave/time" and words[0] == "run":  # It may have samples.
                        self._fixes[name] = fix._replace(style="modified")
                for dump in self._dumps.values():
                    is_due = words[0] == "minimize" or "first" in dump.modifiers
                    if is_due or self.instance.timestep % reports.period(dump.words[2]) == 0:
                        dump.written_at = self.instance.timestep
            case ["read_restart", *_]:
                self._has_restarted, self.potential, self.boundary = True, None, "???"
            case ["boundary" | "change_box", *_] if "boundary" in words:
                faces = words[words.index("boundary") + 1 :][:3]
                self.boundary = "".join(each[0] if each[0] == each[-1] else "?" for each in faces)
            case ["variable", name, "index" | "loop", *_] if vocabulary.variables.get(name):
                pass  # As LAMMPS does, since the variable exists.
            case ["variable", name, style, *rest]:
                vocabulary.variables.pop(name, None)
                vocabulary.atom_variables.pop(name, None)
                vocabulary.atom_variables |= {name: rest[0]} if style == "atom" else {}
                if style not in _CONSTANT or "$" in "".join(rest):
                    vocabulary.variables[name] = rest[0] if style == "equal" else None
            case ["timestep", dt]:
                vocabulary.knows_dt, vocabulary.reset["dt"] = True, float(dt)
            case ["reset_timestep", *_] if not vocabulary.knows_time:
                raise Unfit("md has no equivalent of this command after `fix dt/reset`")
            case ["reset_timestep", *_]:
                vocabulary.knows_step = True
                vocabulary.reset["step"] = float(self.instance.timestep)
                vocabulary.reset["time"] = atoms.read_time(self.lammps)
            case ["log", file, *_]:
                self._log = None if file == "none" else reports.file_name(file)
            case ["region", name, *rest]:
                self._regions[name] = rest, self._spacing()
                self._settings = [each for each in self._settings if each.name != name]
                if not {"EDGE", "delete"}.intersection(rest):
                    self._settings.append(Definition(name, [command_of(words)]))
            case ["restart", every, *files]:
                names = [*map(reports.file_name, files)]
                self._restart = (
                    reports.Restart(line, reports.period(every), names) if files else None
                )
            case ["group", _, "dynamic", *_]:
                raise Unfit("md has no dynamic groups")
            case ["pair_style", *style]:
                self.potential = Potential(line, style, self.potential)
            case ["read_data", file, *rest] if self.potential:
                self.potential.read_coefficients(self.instance.files.find(file) or Path(file), rest)
            case ["pair_coeff", *rest] if self.potential:
                self.potential.coefficients.append(rest)
            case ["pair_modify", *rest] if self.potential:
                self.potential.modifiers.append((line, rest))
            case ["neigh_modify", *rest]:
                self._lists |= {key: value for key, [value] in keywords(rest, _LISTS)}
                options(["once", self._lists.get("once", "no")], once="no")
            case ["run_style", style, *_] if style != "verlet":
                raise Unfit("md has no equivalent of this style")
            case ["fix", name, group, style, *rest]:
                self._fixes[name] = Fix(line, group, style, rest, self._spacing())
                vocabulary.fixes[name] = Defined(group, style, rest)
            case ["fix_modify", name, "temp", compute] if self._is_its_own(name, compute):
                pass
            case ["fix_modify", name, *_]:
                self._fixes[name] = self._fixes[name]._replace(line=line, style="modified")
            case ["unfix", name]:
                del self._fixes[name], vocabulary.fixes[name]
            case ["compute", name, group, style, *rest]:
                vocabulary.computes[name] = Defined(group, style, rest)
            case ["uncompute", name]:
                vocabulary.computes.pop(name, None)
            case ["dump", name, *rest]:
                self._dumps[name] = Dump(line, rest, self.lammps.extract_setting("ntypes"))
            case ["dump_modify", name, *rest]:
                self._dumps[name].modifiers += rest
            case ["undump", name]:
                del self._dumps[name]
            case ["thermo", every]:
                self._thermo_every = line, every
            case ["thermo_style", *rest]:
                self._thermo = Thermo(line, rest)
                vocabulary.norm, vocabulary.thermometer = None, "thermo_temp"
            case ["thermo_modify", *rest]:
                self._thermo.modify(line, rest, vocabulary)

    def _is_its_own(self, name: str, compute: str) -> bool:
        """Whether a compute is the temperature that a thermostat has anyway."""
        fix = self._fixes[name]
        is_same = self._vocabulary.computes.get(compute) == Defined(fix.group, "temp", [])
        return is_same and fix.style in ("nvt", "temp/berendsen", "temp/rescale", *fixes.RANDOM)

    def _takes_results(self, line: Line) -> bool:
        """Deals with a line into which `$` puts the result of a run."""
        vocabulary, text, words = self._vocabulary, line.text, words_of(line.text) or [""]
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
        self._gap.commands.append(text)
        self._gap.prints_thermo = True
        try:
            probe, text = self._with_results(line, taken, is_variable)
        except (Unfit, Unknown):
            self._hand_over()
            if is_variable:  # Only the rest of this gap can use it.
                super().execute(["variable", words[1], "equal", "0"])
                vocabulary.variables[words[1]] = None
            return True
        expanded = words_of(self.instance.expand(text))
        super().execute(expanded)  # LAMMPS does not evaluate the variable.
        self._note([*map(unquoted, expanded)])
        self.script += [probe, *[words] * is_variable]
        return True

    def _with_results(
        self, line: Line, taken: list[formulas.Substitution], is_variable: bool
    ) -> tuple[Probe, str]:
        vocabulary, text, probe = self._vocabulary, line.text, Probe(line, {})
        if not is_variable and "$" in "".join(words_of(text)[2:]):
            raise Unfit("md cannot choose a file by a result")
        for start, end, words, form in taken[::-1]:
            formula = vocabulary.parse(words)
            names = formulas.names_in(formula)
            is_of_box = all(name.startswith(("lengths", "origin", "volume")) for name in names)
            is_kept = is_of_box and "s" not in self.boundary and not self._gap.changes_box
            if self._gap.has_changed and not is_kept:
                raise Unfit("md has results only as a run has left them")
            probe.formulas[words] = value = [formulas.AFTER, len(self.runs) - 1, formula]
            if not is_variable:
                name = self.marks.add(value, form)
            elif form in ("%.15g", "%.20g"):
                vocabulary.results[name := f"result{len(vocabulary.results)}"] = value
            else:
                raise Unfit("md does not round results")
            text = text[:start] + name + text[end:]
        return probe, text

    def _write(self, words: list[str]) -> None:
        self._gap.row_bytes += _row_bytes(words)
        if words[0] == "run":
            self._gap.prints_thermo = True
            if any(fix.style in ("print", "ave/time") for fix in self._fixes.values()):
                raise Unfit("md has no equivalent of `run 0` with a fix that writes")
        else:
            reports.file_name(words[3 if words[0] == "write_dump" else 1])
        if any(fix.style == "property/atom" for fix in self._fixes.values()):
            raise Unfit("md does not write what `fix property/atom` holds")
        try:
            written = self._written(words)
        except (Unfit, Unknown):
            return self._hand_over()
        self._take_pieces()
        self._gap.written.append(written)
        return self.script.append(
            written if isinstance(written, Data) else Shot(self._line, written)
        )

    def _written(self, words: list[str]) -> Data | Frame:
        if self._gap.has_changed or self.instance.timestep != self.runs[-1].last:
            raise Unfit("md writes atoms only as a run has left them")
        match words:
            case ["write_data", file, *rest] if {*rest} <= {"nocoeff", "nofix", "pair", "ii", "ij"}:
                is_atomic = self.lammps.extract_global("atom_style") == "atomic"
                if is_atomic and not re.search(r"\*|\.gz$", file):
                    return Data(reports.file_name(file), rest)
            case ["write_dump", group, style, *rest]:
                at = rest.index("modify") if "modify" in rest else len(rest)
                types = self.lammps.extract_setting("ntypes")
                dump = Dump(self._line, [group, style, "0", *rest[:at]], types, rest[at + 1 :])
                frame = dump.frame(self._vocabulary)
                frame.opens_at = self.runs[-1].last
                return frame
        raise Unfit("md has no equivalent of this command")

    def _change(self, words: list[str], plain: list[str]) -> None:
        """LAMMPS fills a group here too. That holds unless the group is `late`."""
        now, name = self._gap, plain[1]
        if plain[0] == "group" and plain[2:3] in (["delete"], ["dynamic"]):
            raise Unfit(f"md has no equivalent of `group {plain[2]}` after a run")
        if reports.MARK[:-3] in str(definitions.needed(self._definitions(False), plain)):
            raise Unfit("it depends on the results of a run")
        self.script.append(words)
        try:
            if now.changes_atoms or plain[0] not in ("velocity", "group"):
                raise Unfit("md has no equivalent of this command")
            if plain[0] == "velocity":
                now.add_velocity(name, plain[2:], self._spacing())
            elif self.lammps.has_id("group", name):
                raise Unfit("md cannot change a group")
            elif not self._is_foreseen(plain[2:]):
                now.add_group(name, plain[2:], self._regions)
                self.late.add(name)
        except Unfit:
            self._hand_over()
            now.changes_atoms = True
            self.late.update([name] * (plain[0] == "group"))
        if plain[0] == "group":
            super().execute(words)
        self._has_set_types |= plain[0] == "set"
        if plain[0] == "minimize":
            self._vocabulary.knows_step, now.prints_thermo = False, True
            if any(fix.style == "box/relax" for fix in self._fixes.values()):
                now.changes_box, self._vocabulary.has_fixed_box = self._line, False

    def _is_foreseen(self, group: list[str]) -> bool:
        if group[0] in ("union", "subtract", "intersect"):
            return self.late.isdisjoint(group[1:])
        return group[0] in ("id", "empty") or (group[0] == "type" and not self._has_set_types)

    def _hand_over(self) -> None:
        self._gap.handed_over = self._gap.handed_over or self._line

    def _open_gap(self) -> None:
        reopening, next_timestep = [], self.instance.timestep + 1
        for name, dump in self._dumps.items():
            more = ["append", "yes", "first", "no", "delay", str(next_timestep)]
            reopening += [
                ["dump", name, *dump.words],
                ["dump_modify", name, *dump.modifiers, *more],
            ]
        reopening += [["log", self._log, "append"]] if self._log else []
        thermo = [["thermo_style", *self._thermo.words], ["thermo", self._thermo_every[1]]]
        thermo += [["thermo_modify", *words] for _, words in self._thermo.modifiers]
        printing, opening = ([*map(command_of, each)] for each in (thermo, reopening))
        self._gap = gap.Gap(self._group_names(), self._definitions(True), printing, opening)

    def _close_gap(self) -> Handover | None:
        """The result is what LAMMPS has to do to the atoms before the next run."""
        self._take_pieces()
        now, after = self._gap, self.runs[-1].after
        if not now.handed_over:
            after += now.written
            return None
        thermo = now.thermo * now.prints_thermo
        commands = [*now.reopening, *now.commands]
        used = definitions.needed(now.definitions, [*thermo, *commands])
        after.append(made := self._handover(now.handed_over, now.groups, used + thermo, commands))
        made.row_bytes = now.row_bytes
        return made if now.changes_atoms else None

    def _handover(
        self, line: Line, groups: list[str], defined: list[str], commands: list[str]
    ) -> Handover:
        assert self.potential is not None
        for name in ("q", "molecule"):
            if self.lammps.extract_setting(f"{name}_flag") and atoms.read(self.lammps, name).any():
                raise Obstacle.at(line, "md keeps no charges or molecules")
        style = [f"atom_style {self.lammps.extract_global('atom_style')}", "atom_modify map yes"]
        return Handover(str(line), style, groups, self.potential.commands(), defined, commands, 0)

    def _writing(self, line: Line, words: list[str]) -> Handover:
        """For a command that LAMMPS carries out during a run."""
        commands = [command_of(words)]
        used = definitions.needed(self._definitions(True), commands)
        made = self._handover(line, self._group_names(), used, commands)
        made.row_bytes = _row_bytes(words)
        return made

    def _group_names(self) -> list[str]:
        return [name for name in self.lammps.available_ids("group")[1:] if name]

    def _definitions(self, with_fixes: bool) -> list[Definition]:
        found = [Definition(n, self._variable(n)) for n in self.lammps.available_ids("variable")]
        found += self._settings
        for name, (group, style, rest) in self._vocabulary.computes.items():
            if style in definitions.STATELESS and "occupation" not in rest:
                command = command_of(["compute", name, group, style, *rest])
                found += [Definition(name, [command])] * (not name.startswith("thermo_"))
        for name, fix in self._fixes.items() if with_fixes else ():
            words = [fix.group, fix.style, *fix.arguments]
            is_silenced = fix.style in ("print", "ave/time", "balance")
            found.append(
                Definition("", [command_of(["fix", name, *(_IDLE if is_silenced else words)])])
            )
        return found

    def _variable(self, name: str) -> list[str]:
        """Its definition, if that holds in another LAMMPS."""
        vocabulary = self._vocabulary

        def mark(result: re.Match[str]) -> str:
            return f"({self.marks.add(vocabulary.results[result[0]], '%.15g')})"

        style, text = "atom", vocabulary.atom_variables.get(name)
        if name not in vocabulary.variables and self.lammps.has_id("variable", name):
            style, text = "index", self.instance.expand(f"${{{name}}}")
        elif text is None:
            style, text = "equal", vocabulary.variables.get(name)
        if text is None:
            return []
        return [command_of(["variable", name, style, re.sub(r"\bresult\d+", mark, text)])]

    def _add_run(self, run: Run) -> None:
        lammps, vocabulary, dt = self.lammps, self._vocabulary, self.lammps.extract_global("dt")
        opening, before = self._close_gap() if self.runs else None, self._gap
        if not self.runs:
            self._begin_dynamics()
        if before.changes_box:
            raise Obstacle.at(before.changes_box, "md has no `fix box/relax` between two runs")
        if not vocabulary.knows_step:
            raise Obstacle.at(
                run.line, "md needs a `reset_timestep` after a `minimize` between runs"
            )
        if len(self.runs) == _RUNS_MAX:
            raise Obstacle.at(run.line, f"md takes at most {_RUNS_MAX} runs")
        if keyword := next((key for key in run.options if key != "post"), None):
            raise Obstacle.at(run.line, f"md has no equivalent of the keyword {keyword}")
        vocabulary.begin_run()
        active, timesteps = [*self._fixes.values()], run.last - run.first
        stage = fixes.stage_of(active, timesteps * dt, self._overlap)
        stage |= ({} if opening else before.opening) | {"timesteps": timesteps, "dt": dt}
        if "adaptive_dt" in stage:
            vocabulary.knows_time = vocabulary.knows_dt = False
        elif not vocabulary.knows_dt:
            raise Obstacle.at(run.line, "md needs a `timestep` command after `fix dt/reset`")
        for fix in active:
            if self._has_restarted and fix.style in ("nvt", "npt", "nph"):
                raise Obstacle.at(fix.line, "md cannot take its state from a restart file")
            self.seeds += fix.arguments[3:4] * (fix.style in fixes.RANDOM)
        box_changes = "barostat" in stage or "deform" in stage or "s" in self.boundary
        vocabulary.has_fixed_box &= not box_changes
        made = plan.Run(
            line=str(run.line),
            first=run.first,
            last=run.last,
            time=lammps.get_thermo("time"),
            dt=dt,
            stage=stage,
            opening=opening,
            reductions=vocabulary.reductions,
            per_atom=vocabulary.arrays(),
            random=[name for name, fix in self._fixes.items() if fix.style in fixes.RANDOM],
        )
        shows_volume = box_changes or any(fix.style == "balance" for fix in active)
        self.script.append(self._add_reports(made, shows_volume))
        for file in (each.file for each in made.outputs if isinstance(each, Text | plan.Average)):
            if file and not self.instance.files.go_on_with(file) and self.runs:
                self.runs[-1].after.append(Text(file, b"", continues=False))
        self.runs.append(made)
        for name in (name for name, fix in self._fixes.items() if fix.began is None):
            self._fixes[name] = self._fixes[name]._replace(began=run.first)
        if self._lists["every"] != "1" or self._lists["delay"] not in ("0", "1"):
            self.notes["Neighbour lists are rebuilt when needed, whatever neigh_modify says"] = None

    def _add_reports(self, run: plan.Run, box_changes: bool) -> Watched:
        vocabulary, thermo, log, line = self._vocabulary, self._thermo, self._log, self._line
        watched = Watched(run, {}, [], [], {}, [])
        try:
            for name, fix in self._fixes.items():
                if fix.style in fixes.PERIODIC:
                    words = ["fix", name, fix.group, fix.style, "1", *fix.arguments[1:]]
                    watched.hastened.append(" ".join(words))
                if fix.style == "print":
                    line = fix.line
                    written, found = reports.printed(fix, vocabulary, self.marks, log, run.first)
                    run.periodic += written
                    watched.printed[name] = Probe(line, found)
                elif fix.style == "ave/time":
                    line, began = fix.line, run.first if fix.began is None else fix.began
                    run.periodic.append(samples := reports.averaged(name, fix, vocabulary, began))
                    samples.at_first = fix.began is None and samples.since == run.first
                    run.fresh += [name] * (fix.began is None)
                    watched.sampled[name] = vocabulary.sampled(fix.arguments)
                elif re.search(
                    fixes.AT_END_OF_STEP.get(fix.style, "$."), " ".join(_taken(watched))
                ):
                    raise Unfit(f"md takes these values after `fix {fix.style}`: swap the lines")
            for dump in self._dumps.values():
                line = dump.line
                frame: Frame | Handover
                try:
                    watched.dumps.append(Shot(line, frame := dump.frame(vocabulary)))
                except (Unfit, Unknown):
                    frame = self._writing(line, dump.command())
                    frame.appends = "*" not in dump.words[3]
                run.periodic.append(dump.periodic(frame, run.first, run.last))
            if restart := self._restart:
                run.periodic += restart.periodic(
                    lambda file: self._writing(restart.line, ["write_restart", file]),
                    run.first,
                    run.last,
                )
            line, every = self._thermo_every[0], reports.period(self._thermo_every[1])
            for modifier in thermo.modifiers:
                line = modifier[0]
                thermo.check(modifier[1], may_lose="f" in self.boundary)
            line, words = thermo.line, thermo.columns(vocabulary, box_changes)
            watched.words.extend(words)
            run.columns = {word: reports.column_of(word, vocabulary) for word in words}
            row = thermo.row(words, run.columns, self.marks) + b"\n"
        except (Unfit, Unknown) as error:
            raise _obstacle(line, error) from None
        if log:
            atoms_mark, timesteps = self.marks.add("atoms", "%d"), run.last - run.first
            end = f"Loop time of 0 on 1 procs for {timesteps} steps with {atoms_mark} atoms\n\n"
            run.heading = len(run.periodic)
            run.periodic.append(Periodic(0, True, Text(log, b"")))  # The trial names the columns.
            run.periodic.append(Periodic(every, True, Text(log, row), at_last=True))
            run.after.append(Text(log, end.encode()))
        return watched

    def _begin_dynamics(self) -> None:
        lammps, line = self.lammps, self._line
        self.first_line, self.pieces = line, self.instance.files.take_pieces()
        with blamed_on(line):
            obstacle = atoms.obstacle_to_analysis(lammps)
        if not obstacle and lammps.extract_setting("rmass_flag"):
            obstacle = "md has a mass for each type, and not for each atom"
        if not obstacle and lammps.extract_setting("triclinic"):
            obstacle = "the box is triclinic"
        for name, allowed in (("units", ("lj", "metal")), ("atom_style", _ATOM_STYLES)):
            if (found := lammps.extract_global(name)) not in allowed:
                obstacle = obstacle or f"md has no {name} {found}"
        if any(lammps.extract_global(f"n{k}s") for k in ("bond", "angle", "dihedral", "improper")):
            obstacle = obstacle or "md has no bonds"
        if all(atoms.read_box(lammps).periodic):
            self.boundary = "ppp"
        if not re.fullmatch("[pfs]{3}", self.boundary):
            obstacle = obstacle or "md has the boundaries p, f and s, the same on opposite faces"
        if obstacle or self.potential is None:
            raise Obstacle.at(line, obstacle or "the script has no `pair_style` command")
        self.potential.check()
        count, (least, timestep_s) = lammps.get_natoms(), COSTLY
        self.atom_s = self.potential.atom_s(self.instance.files.find)
        is_costly = count >= least and count * self.atom_s >= timestep_s
        if count < ATOMS_MIN and not is_costly:
            raise Obstacle.at(line, f"{count:,} atoms are too few to gain from more nodes")
        self.saved = self.instance.save(list), copy.deepcopy(self.cursor)

    def _take_pieces(self) -> None:
        # LAMMPS has counted these groups where the atoms were before the first run.
        counts = re.compile(rf"(?m)^\d+ atoms in group ({'|'.join(self.late)})\n".encode())
        self._gap.written += [
            Text(each.name, counts.sub(b"", each.data), each.continues)
            for each in self.instance.files.take_pieces()
        ]

    def _overlap(self, one: str, other: str) -> bool:
        if other in ("!all", f"!{one}"):
            return False
        if self.late.intersection([one, other.removeprefix("!")]):
            return not self._are_apart(one, other)
        masks = atoms.read(self.lammps, "mask")
        inside = [masks & self._bit(name.removeprefix("!")) != 0 for name in (one, other)]
        return bool((inside[0] & (inside[1] ^ other.startswith("!"))).any())

    def _are_apart(self, one: str, other: str) -> bool:
        stages = [*(run.stage for run in self.runs), self._gap.opening]
        tables = {name: each for stage in stages for name, each in stage.get("groups", {}).items()}
        return fixes.are_apart(one, other, tables)

    def _bit(self, group: str) -> int:
        return 1 << int(self.lammps.available_ids("group").index(group))

    def _spacing(self) -> fixes.Spacing:
        x, y, z = (float(self.lammps.extract_global(f"{axis}lattice")) for axis in "xyz")
        return x, y, z


def _taken(watched: Watched) -> set[str]:
    """The values that the fixes so far print or average."""
    wanted = [f for probe in watched.printed.values() for f in probe.formulas.values()]
    wanted += [f for e in watched.run.outputs if isinstance(e, plan.Average) for f in e.formulas]
    names, reductions = formulas.names_in(*wanted), enumerate(watched.run.reductions)
    return names | formulas.names_in(
        *(e.formula for at, e in reductions if f"reduced.{at}" in names)
    )


def _row_bytes(words: list[str]) -> int:
    """About so much a command writes for each atom."""
    usual = {"write_data": 2 * atom_files.DATA_ROW_BYTES, "write_restart": 110}
    return max(12 * (len(words) - 4), 60) if words[0] == "write_dump" else usual.get(words[0], 0)


def _obstacle(line: Line, error: Exception) -> Obstacle:
    return Obstacle.at(
        line, f"md does not compute {error}" if type(error) is Unknown else str(error)
    )
