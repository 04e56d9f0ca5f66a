"""What a script has defined so far, and the commands that give it to a new LAMMPS."""

import itertools
import re
from pathlib import Path
from typing import Any, NamedTuple

from lockstep.apps.lammps import atoms
from lockstep.apps.lammps.image import Instance
from lockstep.apps.lammps.script import Line, command_of, unquoted, words_of
from lockstep.apps.lammps.spread import atom_files, fixes, recall, reports
from lockstep.apps.lammps.spread.checks import Witness
from lockstep.apps.lammps.spread.fixes import Fix, Unfit, keywords, options
from lockstep.apps.lammps.spread.membership import Groups, Regions
from lockstep.apps.lammps.spread.plan import Handover, Obstacle, Run
from lockstep.apps.lammps.spread.potential import Potential
from lockstep.apps.lammps.spread.reports import Dump, Marks, Thermo
from lockstep.apps.lammps.spread.vocabulary import Defined, Vocabulary

_SETTINGS = ("lattice", "neighbor", "neigh_modify", "comm_modify", "min_style", "min_modify")
_STATEFUL = re.compile(r"\b(random|normal|next)\(")
_IDLE = ["all", "print", "2000000000", "", "screen", "no"]
_LISTS = dict.fromkeys(("every", "delay", "check", "one", "page", "binsize", "once"), 1)
_PLACING = ("displace_atoms", "minimize", "change_box", "read_dump", "create_atoms", "replicate")
_WARMING = ("velocity", "set", "mass", "create_atoms", "delete_atoms", "read_dump", "minimize")
_CONSTANT = ("index", "loop", "string", "delete")


class Definition(NamedTuple):
    name: str  # As other commands mention it. Without one, it is always needed.
    commands: list[str]


class Definitions:
    def __init__(self, instance: Instance) -> None:
        self.instance, self.vocabulary, self.marks = instance, Vocabulary(), Marks()
        self.vocabulary.lammps, self.set_ups, self.has_set_types = instance.lammps, 0, False
        self.log: str | None = "log.lammps"
        self.groups = Groups(instance.lammps, self.vocabulary.late)
        self.labels: list[str] = []  # The commands that name the types.
        self.witnesses = itertools.count()
        self._clear(Line("", 0, ""))

    @property
    def lammps(self) -> Any:
        return self.instance.lammps

    def _clear(self, line: Line) -> None:
        self.potential: Potential | None = None
        self.boundary = "ppp"
        self.fixes: dict[str, Fix] = {}
        self.dumps: dict[str, Dump] = {}
        self.regions: Regions = {}
        self.thermo, self.thermo_every = Thermo(line), (line, "0")
        self.lists = {"every": "1", "delay": "0"}
        self.has_restarted = False
        self._restored: Potential | None = None
        self.restarts: dict[int, reports.Restart] = {}  # By the number of their names.
        self.restarted_at: int | None = None  # When one of them last wrote.
        self.settings: list[Definition] = []
        self.vocabulary.clear()

    def note(self, line: Line, words: list[str]) -> None:
        vocabulary = self.vocabulary
        self._check_state_of_fixes(words)
        if words[0] in _SETTINGS:
            self.settings.append(Definition("", [command_of(words)]))
        match words:
            case ["clear"]:
                self._clear(line)
            case ["minimize", *_]:
                self.set_ups += 1
                if any(
                    f.style == "ave/time" and "start" in f.arguments for f in self.fixes.values()
                ):
                    raise Unfit("md needs a `fix ave/time` with `start` to come after it")
            case ["run", *_]:
                self.set_ups += 1
                self.note_set_up(self.instance.timestep, False)
                for name, fix in self.fixes.items():
                    if fix.style == "ave/time":  # It may have samples.
                        self.fixes[name] = fix._replace(style="modified")
                    self.fixes[name] = self.fixes[name]._replace(is_set_up=True)
            case ["read_restart", *_]:
                self.has_restarted, self.potential, self.boundary = True, None, "???"
                self._restored = Potential.restored(line, self.lammps)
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
                self.log = None if file == "none" else reports.file_name(file)
            case ["region", name, *rest]:
                self.regions[name] = rest, self.spacing()
                self.settings = [each for each in self.settings if each.name != name]
                if not {"EDGE", "delete"}.intersection(rest):
                    self.settings.append(Definition(name, [command_of(words)]))
            case ["restart", "0"]:
                self.restarts.clear()
            case ["restart", every, *files]:
                names = [*map(reports.file_name, files)]
                if len(names) > 2:
                    raise Unfit(f"md has no equivalent of the keyword {files[-2]}")
                self.restarts[len(names)] = reports.Restart(line, reports.period(every), names)
            case ["group", _, "dynamic", *_]:
                raise Unfit("md has no dynamic groups")
            case ["pair_style", *style]:
                self.potential = Potential(line, style, self.potential or self._restored)
            case ["read_data", file, *rest] if self.potential:
                self.potential.read_coefficients(self.instance.files.find(file) or Path(file), rest)
            case ["pair_coeff", *rest] if self.potential:
                self.potential.coefficients.append(rest)
            case ["pair_modify", *rest] if self.potential:
                self.potential.modifiers.append((line, rest))
            case ["neighbor", skin, *_]:
                self.lists["skin"] = skin
            case ["units", _]:
                self.lists.pop("skin", None)
            case ["neigh_modify", *rest]:
                self.lists |= {key: value for key, [value] in keywords(rest, _LISTS)}
                options(["once", self.lists.get("once", "no")], once="no")
            case ["run_style", style, *_] if style != "verlet":
                raise Unfit("md has no equivalent of this style")
            case ["fix", name, group, style, *rest]:
                self.fixes[name] = Fix(line, group, style, rest, self.spacing())
                vocabulary.fixes[name] = Defined(group, style, rest)
            case ["fix_modify", name, "temp", compute] if self._is_its_own(name, compute):
                self.fixes[name] = self.fixes[name]._replace(thermometer=compute)
            case ["fix_modify", name, *_]:
                self.fixes[name] = self.fixes[name]._replace(line=line, style="modified")
            case ["unfix", name]:
                del self.fixes[name], vocabulary.fixes[name]
            case ["compute", name, group, style, *rest]:
                vocabulary.computes[name] = Defined(group, style, rest)
            case ["uncompute", name]:
                if any(fix.thermometer == name for fix in self.fixes.values()):
                    raise Unfit("md cannot give a thermostat another temperature")
                vocabulary.computes.pop(name, None)
            case ["dump", name, *rest]:
                self.dumps[name] = Dump(line, rest, self.lammps.extract_setting("ntypes"))
            case ["dump_modify", name, *rest]:
                self.dumps[name].modifiers += rest
            case ["undump", name]:
                del self.dumps[name]
            case ["thermo", every]:
                self.thermo_every = line, every
            case ["thermo_style", *rest]:
                self.thermo = Thermo(line, rest)
                vocabulary.norm, vocabulary.thermometer = None, "thermo_temp"
            case ["thermo_modify", *rest]:
                self.thermo.modify(line, rest, vocabulary)

    def note_set_up(self, first: int, has_converged: bool) -> None:
        """Of a `run 0` or a `minimize` that has ended at the present timestep."""
        last = self.instance.timestep
        for dump in self.dumps.values():
            dump.note_set_up(first, last, has_converged)
        for restart in self.restarts.values():
            if due := restart.between(first, last):
                self.restarted_at = max(self.restarted_at or 0, due[-1])
                restart.files = restart.files[:: -1 if len(due) % 2 else 1]

    def _check_state_of_fixes(self, words: list[str]) -> None:
        """What these fixes note before their first run, md takes from that run's start."""
        is_placing = words[0] in _PLACING or (words[0] == "set" and {*"xyz"} & {*words[3:]})
        for fix in self.fixes.values():
            changes_group = words[:2] == ["group", fix.group]
            if fix.style == "move" and (
                is_placing or changes_group or words[0] == "reset_timestep"
            ):
                raise Unfit("`fix move` would put its atoms back, and md does not")
            is_waiting = fix.style == "nph" and fix.is_set_up and fix.began is None
            if is_waiting and (words[0] in _WARMING or changes_group):
                raise Unfit("`fix nph` keeps the temperature of the `run 0`, and md does not")

    def _is_its_own(self, name: str, compute: str) -> bool:
        """Whether a compute is the temperature that a thermostat has anyway."""
        fix = self.fixes[name]
        is_same = self.vocabulary.computes.get(compute) == Defined(fix.group, "temp", [])
        return is_same and fix.style in ("nvt", "temp/berendsen", "temp/rescale")

    def handover(
        self, line: Line, groups: list[str], defined: list[str], commands: list[str]
    ) -> Handover:
        assert self.potential is not None
        if found := _STATEFUL.search("\n".join([*defined, *commands])):
            raise Obstacle.at(line, f"{found[1]}() would begin anew in each LAMMPS that md starts")
        if any(re.match(r"fix \S+ \S+ property/atom", each) for each in defined):
            raise Obstacle.at(line, "md does not keep what `fix property/atom` holds")
        if lacking := _lacking([*defined, *commands]):
            raise Obstacle.at(line, f"md cannot give the {lacking} to a new LAMMPS")
        style = [f"atom_style {self.lammps.extract_global('atom_style')}", "atom_modify map yes"]
        potential = [*self.labels, *self.potential.commands()]
        return Handover(str(line), style, groups, potential, defined, commands, 0)

    def writing(self, line: Line, words: list[str]) -> tuple[Handover, Witness]:
        """For a command that LAMMPS carries out during a run."""
        self.check_writing(words, is_in_run=True)
        commands, thermo = [command_of(words)], self.thermo_commands(with_columns=False)
        used = needed(self.listed(True), [*thermo, *commands])
        made = self.handover(line, self.group_names(), used + thermo, commands)
        witness = self.witness(line, words)
        made.row_bytes, made.witnesses = row_bytes(words), [(0, witness.command)]
        return made, witness

    def stretch(self, made: Handover, run: Run) -> None:
        """For a new LAMMPS within a run or after it, which `fix deform` may have stretched."""
        made.stretches = run.stage.get("deform", {})
        used = [*made.definitions, *made.commands]
        if made.stretches and run.stray and recall.looks_at_neighbours(used):
            run.rebuilds = self.vocabulary.faces.rebuilds

    def check_writing(self, words: list[str], is_in_run: bool) -> None:
        if words[0] == "write_restart":
            recall.check_restart(self.fixes.values(), self.vocabulary.computes.values())
            if is_in_run:
                self.vocabulary.faces.check_box()
        elif words[0] == "write_dump":
            if not words[2].startswith("xyz"):
                self.vocabulary.faces.check_box()
            self.check_recall(words[4:], command_of(words), is_in_run)

    def check_recall(self, values: list[str], command: str, is_in_run: bool = False) -> None:
        """Whether a new LAMMPS gets these values right, and the places that a command asks for."""
        vocabulary = self.vocabulary
        named = [each for each in self.listed(False) if each not in self.settings]
        used = needed(named, [f"${{{name}}}" for name in re.findall(r"\bv_(\w+)", str(values))])
        used += needed(named, re.findall(r"\bc_\w+", str(values)))
        styles = [each.style for each in (*vocabulary.forcing, *vocabulary.fixes.values())]
        recall.check_values([*values, *used], self.fixes, "langevin" in styles, is_in_run)
        recall.check_places([command, *used], vocabulary.faces, self.regions)
        if values:
            vocabulary.faces.check_box()

    def witness(self, line: Line, words: list[str]) -> Witness:
        """Of a command that writes atoms."""
        if words[0] == "write_dump":
            return Witness.of_dump(line, next(self.witnesses), words)
        names = ["step", "time", "dt", *(f"{axis}{end}" for axis in "xyz" for end in ("lo", "hi"))]
        names += [f"count({name})" for name in self.group_names() if name.isidentifier()]
        return Witness.of_values(line, next(self.witnesses), names)

    def thermo_commands(self, with_columns: bool) -> list[str]:
        """A formula's thermo keywords depend on them too."""
        vocabulary = self.vocabulary
        # The pressure keeps its temperature when `thermo_style` forgets the modifiers.
        [felt] = vocabulary.computes["thermo_press"].arguments
        found = [["thermo_modify", "temp", felt]] * (felt != "thermo_temp")
        found += [["thermo_style", *(self.thermo.words if with_columns else ["one"])]]
        if with_columns:
            found += [["thermo", self.thermo_every[1]]]
            found += [["thermo_modify", *words] for _, words in self.thermo.modifiers]
        elif self.thermo.modifiers:  # Or a later `thermo_style` would warn that they are lost.
            found += [["thermo_modify", "norm", "yes" if vocabulary.normalises else "no"]]
            if vocabulary.thermometer != "thermo_temp":
                found += [["thermo_modify", "temp", vocabulary.thermometer]]
        return [*map(command_of, found)]

    def group_names(self) -> list[str]:
        return [name for name in self.lammps.available_ids("group")[1:] if name]

    def listed(self, with_fixes: bool) -> list[Definition]:
        found = [Definition(n, self.variable(n)) for n in self.lammps.available_ids("variable")]
        found += self.settings
        for name, compute in self.vocabulary.computes.items():
            if recall.is_stateless(compute):
                command = command_of(["compute", name, *compute[:2], *compute.arguments])
                found += [Definition(name, [command])] * (not name.startswith("thermo_"))
        for name, fix in self.fixes.items() if with_fixes else ():
            words = [fix.group, fix.style, *fix.arguments]
            is_silenced = fix.style in ("print", "ave/time", "balance")
            found.append(
                Definition("", [command_of(["fix", name, *(_IDLE if is_silenced else words)])])
            )
        return found

    def variable(self, name: str) -> list[str]:
        """Its definition, if that holds in another LAMMPS."""
        vocabulary = self.vocabulary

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

    def spacing(self) -> fixes.Spacing:
        x, y, z = (float(self.lammps.extract_global(f"{axis}lattice")) for axis in "xyz")
        return x, y, z


def _lacking(commands: list[str]) -> str | None:
    """What `set` or `velocity` names in vain. The trial leaves them out if they draw numbers."""
    known = {"compute thermo_temp"}
    for command in commands:
        match [*map(unquoted, words_of(command))]:
            case ["region" | "compute" as kind, name, *_]:
                known.add(f"{kind} {name}")
            case ["fix", name, *_]:
                known.add(f"compute {name}_temp")
            case ["set", "region", name, *_] if f"region {name}" not in known:
                return f"region {name}"
            case ["velocity", _, "create", *rest]:
                named = (f"compute {b}" for a, b in itertools.pairwise(rest) if a == "temp")
                if name := next((each for each in named if each not in known), ""):
                    return name
    return None


def row_bytes(words: list[str]) -> int:
    """About so much a command writes for each atom."""
    usual = {"write_data": 2 * atom_files.DATA_ROW_BYTES, "write_restart": 110}
    return max(12 * (len(words) - 4), 60) if words[0] == "write_dump" else usual.get(words[0], 0)


def needed(definitions: list[Definition], commands: list[str]) -> list[str]:
    """Those that the commands mention, directly or through others, in their order."""
    chosen = {at for at, each in enumerate(definitions) if not each.name}
    unread = [*commands, *(command for at in chosen for command in definitions[at].commands)]
    while unread:
        text, unread = "\n".join(unread), []
        names = {*re.findall(r"\w+", text), *re.findall(r"\b[cv]_(\w+)", text)}
        names.update(re.findall(r"\$(\w)", text), text.split())
        for at, each in enumerate(definitions):
            if each.name in names and at not in chosen:
                chosen.add(at)
                unread += each.commands
    return [command for at in sorted(chosen) for command in definitions[at].commands]
