"""What a script has defined so far."""

from pathlib import Path
from typing import Any

from lockstep.apps.lammps.image import Instance
from lockstep.apps.lammps.spread import fixes, reports
from lockstep.apps.lammps.spread.fixes import Fix, Unfit, keywords, options
from lockstep.apps.lammps.spread.membership import Groups, Regions
from lockstep.apps.lammps.spread.potential import Potential
from lockstep.apps.lammps.spread.reports import Dump, Marks, Thermo
from lockstep.apps.lammps.spread.vocabulary import Defined, Vocabulary
from lockstep.apps.lammps.system import atoms
from lockstep.apps.lammps.text.script import Line

_LISTS = dict.fromkeys(("every", "delay", "check", "one", "page", "binsize", "once"), 1)
_PLACING = ("displace_atoms", "minimize", "change_box", "read_dump", "create_atoms", "replicate")
_WARMING = ("velocity", "set", "mass", "create_atoms", "delete_atoms", "read_dump", "minimize")
_REBOXING = ("change_box", "replicate", "read_dump", "read_data")
_CONSTANT = ("index", "loop", "string", "delete")


class Definitions:
    def __init__(self, instance: Instance) -> None:
        self.instance, self.vocabulary, self.marks = instance, Vocabulary(), Marks()
        self.vocabulary.lammps, self.set_ups = instance.lammps, 0
        self.log: str | None = "log.lammps"
        self.groups = Groups(instance.lammps, self.vocabulary.late)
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
        self.vocabulary.clear()

    def note(self, line: Line, words: list[str]) -> None:
        vocabulary = self.vocabulary
        self._check_state_of_fixes(words)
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
                vocabulary.reset["step"] = float(self.instance.timestep)
                vocabulary.reset["time"] = atoms.read_time(self.lammps)
            case ["log", file, *_]:
                self.log = None if file == "none" else reports.file_name(file)
            case ["region", name, *rest]:
                self.regions[name] = rest, self.spacing()
            case ["group", _, "dynamic", *_]:
                raise Unfit("md has no dynamic groups")
            case ["pair_style", *style]:
                self.potential = Potential(line, style, self.potential or self._restored)
                vocabulary.halves_virials = {"mlip", "nep"}.isdisjoint(style)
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

    def _check_state_of_fixes(self, words: list[str]) -> None:
        """What these fixes note before their first run, md takes from that run's start."""
        is_placing = words[0] in _PLACING or (words[0] == "set" and {*"xyz"} & {*words[3:]})
        for fix in self.fixes.values():
            changes_group = words[:2] == ["group", fix.group]
            if fix.style == "move" and (
                is_placing or changes_group or words[0] == "reset_timestep"
            ):
                raise Unfit("`fix move` would put its atoms back, and md does not")
            if fix.style in ("npt", "nph") and words[0] in _REBOXING:
                raise Unfit(f"`fix {fix.style}` keeps the box's old centre, and md does not")
            is_waiting = fix.style == "nph" and fix.is_set_up and fix.began is None
            if is_waiting and (words[0] in _WARMING or changes_group):
                raise Unfit("`fix nph` keeps the temperature of the `run 0`, and md does not")

    def _is_its_own(self, name: str, compute: str) -> bool:
        """Whether a compute is the temperature that a thermostat has anyway."""
        fix = self.fixes[name]
        is_same = self.vocabulary.computes.get(compute) == Defined(fix.group, "temp", [])
        return is_same and fix.style in ("nvt", "temp/berendsen", "temp/rescale")

    def spacing(self) -> fixes.Spacing:
        x, y, z = (float(self.lammps.extract_global(f"{axis}lattice")) for axis in "xyz")
        return x, y, z
