"""What a script has defined so far, and the commands that give it to a new LAMMPS."""

import re
from pathlib import Path
from typing import Any, NamedTuple

from lockstep.apps.lammps import atoms
from lockstep.apps.lammps.image import Instance
from lockstep.apps.lammps.script import Line, command_of
from lockstep.apps.lammps.spread import atom_files, fixes, reports
from lockstep.apps.lammps.spread.fixes import Fix, Unfit, keywords, options
from lockstep.apps.lammps.spread.plan import Handover, Obstacle
from lockstep.apps.lammps.spread.potential import Potential
from lockstep.apps.lammps.spread.reports import Dump, Marks, Thermo
from lockstep.apps.lammps.spread.vocabulary import Defined, Vocabulary

STATELESS = {
    *("temp", "temp/partial", "temp/com", "pe", "ke", "pressure", "com", "gyration", "reduce"),
    *("reduce/region", "rdf", "momentum"),
    *(f"{name}/atom" for name in ("pe", "ke", "stress", "centroid/stress", "property", "coord")),
    *(f"{name}/atom" for name in ("cna", "centro", "ptm", "ackland", "cnp", "orientorder")),
    *(f"{name}/atom" for name in ("cluster", "entropy", "voronoi", "basal", "ave/sphere")),
}
"""Computes that depend only on the atoms as they are."""

_SETTINGS = ("lattice", "neighbor", "neigh_modify", "comm_modify", "min_style", "min_modify")
_STATEFUL = re.compile(r"\b(random|normal|next)\(")
_IDLE = ["all", "print", "2000000000", "", "screen", "no"]
_LISTS = dict.fromkeys(("every", "delay", "check", "one", "page", "binsize", "once"), 1)
_CONSTANT = ("index", "loop", "string", "delete")


class Definition(NamedTuple):
    name: str  # As other commands mention it. Without one, it is always needed.
    commands: list[str]


class Definitions:
    def __init__(self, instance: Instance) -> None:
        self.instance, self.vocabulary, self.marks = instance, Vocabulary(), Marks()
        self.vocabulary.lammps, self.set_ups, self.has_set_types = instance.lammps, 0, False
        self.log: str | None = "log.lammps"
        self._clear(Line("", 0, ""))

    @property
    def lammps(self) -> Any:
        return self.instance.lammps

    def _clear(self, line: Line) -> None:
        self.potential: Potential | None = None
        self.boundary = "ppp"
        self.fixes: dict[str, Fix] = {}
        self.dumps: dict[str, Dump] = {}
        self.regions: dict[str, tuple[list[str], fixes.Spacing]] = {}
        self.thermo, self.thermo_every = Thermo(line), (line, "0")
        self.lists = {"every": "1", "delay": "0"}
        self.has_restarted = False
        self.restart: reports.Restart | None = None
        self.settings: list[Definition] = []
        self.vocabulary.clear()

    def note(self, line: Line, words: list[str]) -> None:
        vocabulary = self.vocabulary
        if words[0] in _SETTINGS:
            self.settings.append(Definition("", [command_of(words)]))
        match words:
            case ["clear"]:
                self._clear(line)
            case ["minimize" | "run", *_]:
                self.set_ups += 1
                for name, fix in self.fixes.items():
                    if fix.style == "ave/time" and words[0] == "run":  # It may have samples.
                        self.fixes[name] = fix._replace(style="modified")
                for dump in self.dumps.values():
                    is_due = words[0] == "minimize" or "first" in dump.modifiers
                    if is_due or self.instance.timestep % reports.period(dump.words[2]) == 0:
                        dump.written_at = self.instance.timestep
            case ["read_restart", *_]:
                self.has_restarted, self.potential, self.boundary = True, None, "???"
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
            case ["restart", every, *files]:
                names = [*map(reports.file_name, files)]
                self.restart = (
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
                self.lists |= {key: value for key, [value] in keywords(rest, _LISTS)}
                options(["once", self.lists.get("once", "no")], once="no")
            case ["run_style", style, *_] if style != "verlet":
                raise Unfit("md has no equivalent of this style")
            case ["fix", name, group, style, *rest]:
                self.fixes[name] = Fix(line, group, style, rest, self.spacing())
                vocabulary.fixes[name] = Defined(group, style, rest)
            case ["fix_modify", name, "temp", compute] if self._is_its_own(name, compute):
                pass
            case ["fix_modify", name, *_]:
                self.fixes[name] = self.fixes[name]._replace(line=line, style="modified")
            case ["unfix", name]:
                del self.fixes[name], vocabulary.fixes[name]
            case ["compute", name, group, style, *rest]:
                vocabulary.computes[name] = Defined(group, style, rest)
            case ["uncompute", name]:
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

    def _is_its_own(self, name: str, compute: str) -> bool:
        """Whether a compute is the temperature that a thermostat has anyway."""
        fix = self.fixes[name]
        is_same = self.vocabulary.computes.get(compute) == Defined(fix.group, "temp", [])
        return is_same and fix.style in ("nvt", "temp/berendsen", "temp/rescale", *fixes.RANDOM)

    def handover(
        self, line: Line, groups: list[str], defined: list[str], commands: list[str]
    ) -> Handover:
        assert self.potential is not None
        if found := _STATEFUL.search("\n".join([*defined, *commands])):
            raise Obstacle.at(line, f"{found[1]}() would begin anew in each LAMMPS that md starts")
        for name in ("q", "molecule"):
            if self.lammps.extract_setting(f"{name}_flag") and atoms.read(self.lammps, name).any():
                raise Obstacle.at(line, "md keeps no charges or molecules")
        style = [f"atom_style {self.lammps.extract_global('atom_style')}", "atom_modify map yes"]
        return Handover(str(line), style, groups, self.potential.commands(), defined, commands, 0)

    def writing(self, line: Line, words: list[str]) -> Handover:
        """For a command that LAMMPS carries out during a run."""
        commands = [command_of(words)]
        used = needed(self.listed(True), commands)
        made = self.handover(line, self.group_names(), used, commands)
        made.row_bytes = row_bytes(words)
        return made

    def check_restart(self, line: Line) -> None:
        for fix in self.fixes.values():
            if fix.style in ("nvt", "npt", "nph"):
                what = f"md cannot write the state of `fix {fix.style}` to a restart file"
                raise Obstacle.at(line, f"{what}. Every step is saved anyway")

    def group_names(self) -> list[str]:
        return [name for name in self.lammps.available_ids("group")[1:] if name]

    def listed(self, with_fixes: bool) -> list[Definition]:
        found = [Definition(n, self.variable(n)) for n in self.lammps.available_ids("variable")]
        found += self.settings
        for name, (group, style, rest) in self.vocabulary.computes.items():
            if style in STATELESS and "occupation" not in rest:
                command = command_of(["compute", name, group, style, *rest])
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
