"""Goes through a script, has LAMMPS do its set-up, and turns each `run` into a stage of `md`.

Only what is listed here is translated. Anything else is an `Obstacle`. After the first run LAMMPS
still follows the script, for its variables and loops, but its atoms no longer move.
"""

import copy
import re
from pathlib import Path
from typing import Any

from lockstep.apps.lammps import atoms
from lockstep.apps.lammps.image import Image, Instance, Piece
from lockstep.apps.lammps.interpreter import Cursor, Interpreter, Run, blamed_on
from lockstep.apps.lammps.script import Line, unquoted, words_of
from lockstep.apps.lammps.spread import fixes, formulas, plan, reports
from lockstep.apps.lammps.spread.checks import Probe, Shot, Watched
from lockstep.apps.lammps.spread.fixes import Fix, Unfit, keywords, options
from lockstep.apps.lammps.spread.formulas import Unknown
from lockstep.apps.lammps.spread.plan import Data, Obstacle, Periodic, Text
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
    *("variable", "next", "print", "log", "echo", "info", "lattice", "region", "group", "timer"),
    *("fix", "unfix", "fix_modify", "compute", "uncompute", "dump", "undump", "dump_modify"),
    *("thermo", "thermo_style", "thermo_modify", "timestep", "reset_timestep", "velocity"),
    *("neighbor", "neigh_modify", "comm_style", "comm_modify", "balance", "min_style"),
    *("min_modify", "write_data", "write_dump", "run_style"),
}
_SET_UP = {
    *("clear", "units", "dimension", "boundary", "atom_style", "atom_modify", "newton", "mass"),
    *("processors", "create_box", "create_atoms", "read_data", "read_dump", "read_restart", "set"),
    *("replicate", "delete_atoms", "displace_atoms", "change_box", "reset_atoms", "labelmap"),
    *("pair_style", "pair_coeff", "pair_modify", "pair_write", "write_coeff", "write_restart"),
    *("minimize", "run"),
}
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
        self._ran: dict[str, Fix] = {}  # The fixes of the last run.
        self._opening: dict[str, Any] = {}  # Keys for the next stage.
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
        self._vocabulary.clear()

    @property
    def results(self) -> list[plan.Formula]:
        return [*self._vocabulary.results.values()]

    def translate(self, script: str) -> None:
        self._vocabulary.lammps = self.lammps
        self.include(script)
        while run := self.advance():
            self._take_pieces()
            self._line = run.line
            self._add_run(run)
            self.instance.timestep, self.cursor.run = run.last, None
        if not self.runs:
            raise Obstacle("it runs no timesteps")
        self._take_pieces()

    def interpret(self, line: Line) -> None:
        self._line, self._commands = line, self._commands + 1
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
        if self.runs and plain[0] in ("write_data", "write_dump"):
            return self._add_written(plain)
        if plain[0] == "minimize":
            self.has_minimised = True
            words = words if self._minimises else [*words[:3], "0", "0"]
        if self.runs:
            self.script.append(words)
            if plain[0] == "velocity":
                return self._add_velocity(plain[1], plain[2:])
            if plain[0] == "group":
                self._add_group(plain[1], plain[2:])
        super().execute(words)
        return self._note(plain)

    def _note(self, words: list[str]) -> None:
        vocabulary, line = self._vocabulary, self._line
        match words:
            case ["clear"]:
                self._clear()
            case ["minimize" | "run", *_]:
                self._set_ups += 1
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
                if style not in _CONSTANT or "$" in "".join(rest):
                    vocabulary.variables[name] = rest[0] if style == "equal" else None
            case ["timestep", dt]:
                vocabulary.knows_dt, vocabulary.reset["dt"] = True, float(dt)
            case ["reset_timestep", *_] if not vocabulary.knows_time:
                raise Unfit("md has no equivalent of this command after `fix dt/reset`")
            case ["reset_timestep", *_]:
                vocabulary.reset["step"] = float(self.instance.timestep)
                vocabulary.reset["time"] = atoms.read_time(self.lammps)
            case ["log", file, *_]:
                self._log = None if file == "none" else reports.file_name(file)
            case ["region", name, *rest]:
                self._regions[name] = rest, self._spacing()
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
        return is_same and fix.style in ("nvt", "temp/berendsen", *fixes.RANDOM)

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
        is_print = words[0] == "print" and "$" not in "".join(words[2:])
        if not (is_variable or is_print) or self._opening:
            raise Unfit("it depends on the results of a run")
        self.script.append(probe := Probe(line, {}))
        for start, end, formula, form in taken[::-1]:
            value = [formulas.AFTER, len(self.runs) - 1, vocabulary.parse(formula)]
            probe.formulas[formula] = value
            if is_print:
                name = self.marks.add(value, form)
            elif form in ("%.15g", "%.20g"):
                vocabulary.results[name := f"result{len(vocabulary.results)}"] = value
            else:
                raise Unfit("md does not round results")
            text = text[:start] + name + text[end:]
        expanded = words_of(self.instance.expand(text))
        super().execute(expanded)  # LAMMPS does not evaluate the variable.
        self._note([*map(unquoted, expanded)])
        self.script += [words] * is_variable
        return True

    def _add_written(self, words: list[str]) -> None:
        if self._opening:
            raise Unfit("md writes atoms only as a run has left them")
        if words[0] == "write_data":
            if re.search(r"\*|\.gz$", words[1]) or not {*words[2:]} <= {
                "nocoeff",
                "nofix",
                "pair",
                "ii",
                "ij",
            }:
                raise Unfit("md has no equivalent of these keywords")
            if any(fix.style == "property/atom" for fix in self._fixes.values()):
                raise Unfit("md does not write what `fix property/atom` holds")
            data = Data(reports.file_name(words[1]), words[2:])
            self.runs[-1].after.append(data)
            self.script.append(data)
        else:
            at = words.index("modify") if "modify" in words else len(words)
            types = self.lammps.extract_setting("ntypes")
            dump = Dump(self._line, [*words[1:3], "0", *words[3:at]], types, words[at + 1 :])
            frame = self._checked(dump.frame(self._vocabulary))
            frame.opens_at = self.runs[-1].last
            self.runs[-1].after.append(frame)
            self.script.append(Shot(self._line, frame))
        if self.instance.timestep != self.runs[-1].last:
            raise Unfit("md writes atoms only at the timestep at which a run has left them")

    def _add_velocity(self, group: str, words: list[str]) -> None:
        match words:
            case ["set", *rest]:
                chosen = options(rest[3:], units="lattice box", sum="no yes")
                scale = self._spacing() if chosen["units"] == "lattice" else (1.0, 1.0, 1.0)
                key = "add" if chosen["sum"] == "yes" else "set"
                change: dict[str, Any] = {key: fixes.vector(rest[:3], scale)}
            case ["scale", temperature]:
                change = {"scale_to": fixes.number(temperature)}
            case _:
                raise Unfit("after a run, md can only set or scale velocities")
        self._opening.setdefault("velocities", []).append({"group": group, **change})

    def _add_group(self, name: str, words: list[str]) -> None:
        """LAMMPS fills a group unless it depends on positions."""
        if self.lammps.has_id("group", name):
            raise Unfit("md cannot change a group after a run")
        match words:
            case ["id" | "type" | "empty", *_]:
                return
            case ["union" | "subtract" | "intersect", *others] if self.late.isdisjoint(others):
                return
            case ["region", region]:
                table = fixes.region_of(*self._regions[region])
            case ["union" | "intersect" as how, *others]:
                table = {"any_of" if how == "union" else "all_of": others}
            case ["subtract", whole, *others]:
                table = {"any_of": [whole], "without": others}
            case _:
                raise Unfit("md has no equivalent of this group after a run")
        self.late.add(name)
        self._opening.setdefault("groups", {})[name] = table

    def _add_run(self, run: Run) -> None:
        lammps, vocabulary, dt = self.lammps, self._vocabulary, self.lammps.extract_global("dt")
        if not self.runs:
            self._begin_dynamics()
        if len(self.runs) == _RUNS_MAX:
            raise Obstacle.at(run.line, f"md takes at most {_RUNS_MAX} runs")
        if keyword := next((key for key in run.options if key != "post"), None):
            raise Obstacle.at(run.line, f"md has no equivalent of the keyword {keyword}")
        vocabulary.begin_run()
        self._ran = dict(self._fixes)
        active, timesteps = [*self._fixes.values()], run.last - run.first
        stage = fixes.stage_of(active, timesteps * dt, self._overlap)
        stage |= self._opening | {"timesteps": timesteps, "dt": dt}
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
            random=[name for name, fix in self._fixes.items() if fix.style in fixes.RANDOM],
        )
        shows_volume = box_changes or any(fix.style == "balance" for fix in active)
        self.script.append(self._add_reports(made, shows_volume))
        for text in (each.output for each in made.periodic if isinstance(each.output, Text)):
            if not self.instance.files.go_on_with(text.file) and self.runs:
                self.runs[-1].after.append(Text(text.file, b"", continues=False))
        self.runs.append(made)
        self._fixes = {name: fix._replace(has_run=True) for name, fix in self._fixes.items()}
        self._opening = {}
        if self._lists["every"] != "1" or self._lists["delay"] not in ("0", "1"):
            self.notes["Neighbour lists are rebuilt when needed, whatever neigh_modify says"] = None

    def _add_reports(self, run: plan.Run, box_changes: bool) -> Watched:
        vocabulary, thermo, log, line = self._vocabulary, self._thermo, self._log, self._line
        watched = Watched(run, {}, [])
        try:
            for name, fix in self._fixes.items():
                if fix.style == "print":
                    line = fix.line
                    written, found = reports.printed(fix, vocabulary, self.marks, log, run.first)
                    run.periodic += written
                    watched.printed[name] = Probe(line, found)
                elif fix.style in fixes.AT_END_OF_STEP and watched.printed:
                    raise Unfit(f"md prints after `fix {fix.style}` has acted: swap the two lines")
            for dump in self._dumps.values():
                line = dump.line
                run.periodic.append(dump.periodic(vocabulary, run.first, run.last))
                watched.dumps.append(Shot(line, self._checked(run.periodic[-1].output)))
            line, every = self._thermo_every[0], reports.period(self._thermo_every[1])
            for modifier in thermo.modifiers:
                line = modifier[0]
                thermo.check(modifier[1], may_lose="f" in self.boundary)
            line, words = thermo.line, thermo.columns(box_changes)
            run.columns = {word: reports.column_of(word, vocabulary) for word in words}
            row = thermo.row(run.columns, self.marks) + b"\n"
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

    def _checked(self, frame: Any) -> Any:
        changes_forces = any(f.style.endswith(("force", "langevin")) for f in self._ran.values())
        if changes_forces and {"fx", "fy", "fz"}.intersection(frame.columns):
            raise Unfit("md's forces are those of the potential, without those of fixes")
        return frame

    def _begin_dynamics(self) -> None:
        lammps, line = self.lammps, self._line
        self.first_line = line
        with blamed_on(line):
            obstacle = atoms.obstacle_to_analysis(lammps)
        if not obstacle and lammps.extract_setting("rmass_flag"):
            obstacle = "md has a mass for each type, and not for each atom"
        if not obstacle and lammps.extract_setting("triclinic"):
            obstacle = "the box is triclinic"
        for name, allowed in (("units", ("lj", "metal")), ("atom_style", ("atomic",))):
            if (found := lammps.extract_global(name)) not in allowed:
                obstacle = obstacle or f"md has no {name} {found}"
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
        pieces = self.instance.files.take_pieces()
        if self.runs:
            # LAMMPS has counted them where the atoms were before the first run.
            counts = re.compile(rf"(?m)^\d+ atoms in group ({'|'.join(self.late)})\n".encode())
            self.runs[-1].after += [
                Text(each.name, counts.sub(b"", each.data), each.continues) for each in pieces
            ]
        else:
            self.pieces = pieces

    def _overlap(self, one: str, other: str) -> bool:
        if other in ("!all", f"!{one}"):
            return False
        if self.late.intersection([one, other.removeprefix("!")]):
            return not self._are_apart(one, other)
        masks = atoms.read(self.lammps, "mask")
        inside = [masks & self._bit(name.removeprefix("!")) != 0 for name in (one, other)]
        return bool((inside[0] & (inside[1] ^ other.startswith("!"))).any())

    def _are_apart(self, one: str, other: str) -> bool:
        stages = [*(run.stage for run in self.runs), self._opening]
        tables = {name: each for stage in stages for name, each in stage.get("groups", {}).items()}
        pairs = ((one, other), (other, one))
        return any(b in tables.get(a, {}).get("without", ()) for a, b in pairs)

    def _bit(self, group: str) -> int:
        return 1 << int(self.lammps.available_ids("group").index(group))

    def _spacing(self) -> fixes.Spacing:
        x, y, z = (float(self.lammps.extract_global(f"{axis}lattice")) for axis in "xyz")
        return x, y, z


def _obstacle(line: Line, error: Exception) -> Obstacle:
    return Obstacle.at(
        line, f"md does not compute {error}" if type(error) is Unknown else str(error)
    )
