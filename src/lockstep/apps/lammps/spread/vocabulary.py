"""What the names in a script's formulas and thermo columns mean, in terms of md's values."""

import contextlib
import itertools
import re
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from lockstep.apps.atoms.snapshot import NET_FORCES
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.lammps.spread import formulas
from lockstep.apps.lammps.spread.faces import Faces
from lockstep.apps.lammps.spread.fixes import Unfit
from lockstep.apps.lammps.spread.formulas import Unknown
from lockstep.apps.lammps.spread.per_atom import PLAIN, are_the_atoms_own
from lockstep.apps.lammps.spread.plan import Formula, Reduction
from lockstep.apps.lammps.system.per_atom import AnyName, defined_in
from lockstep.apps.lammps.text.result_dependence import FORESEEN, NAME

WHOLE_NUMBERS = {"step": "timestep", "elapsed": "elapsed", "atoms": "atoms"}
TIMINGS = ("cpu", "tpcpu", "spcpu", "cpuuse", "cpuremain", "timeremain")

_TENSOR = ("xx", "yy", "zz", "xy", "xz", "yz")
_BOX: dict[str, Formula] = {
    "vol": "volume",
    **{f"l{axis}": f"lengths.{axis}" for axis in "xyz"},
    **{f"cell{side}": f"lengths.{axis}" for side, axis in zip("abc", "xyz", strict=True)},
    **{f"{axis}lo": f"origin.{axis}" for axis in "xyz"},
    **{f"{axis}hi": ["+", f"origin.{axis}", f"lengths.{axis}"] for axis in "xyz"},
}
_ZERO = ("emol", "ebond", "eangle", "edihed", "eimp", "ecoul", "elong", "etail", "xy", "xz", "yz")
_OF_GROUPS = {"xcm": "centre", "vcm": "velocity"}
_STRESSES = {"": "stress", "ke pair": "stress", "virial": "virial", "pair": "virial"}
_CHANGES: dict[str, Callable[[Formula], Formula]] = {
    "": lambda each: each,
    "sq": lambda each: ["^", each, 2.0],
    "abs": lambda each: ["abs", each],
}
_MODES = {
    first + suffix: (first.replace("ave", "sum"), change)
    for first in ("sum", "ave", "min", "max")
    for suffix, change in _CHANGES.items()
}
_AVOGADRO_E24 = 0.602214129  # LAMMPS's.
EVERY_ATOM = "every atom"
"""A group in place of `all`, for the values that md has only of groups."""


class Defined(NamedTuple):
    """A compute or a fix."""

    group: str
    style: str
    arguments: list[str]


class Vocabulary:
    def __init__(self) -> None:
        self.variables: dict[str, str | None] = {}  # `None` unless it is equal-style. No constants.
        self.results: dict[str, Formula] = {}  # What `$` took from a run, by made-up names.
        self.atom_variables: dict[str, str] = {}
        self.reductions: list[Reduction] = []  # Of the latest run.
        self.forcing: list[Defined] = []  # The fixes that changed its forces.
        self.lammps: Any = None
        self.halves_virials = True  # The pair style shares a bond's virial as md does.
        self.faces: Faces  # From the first run on.
        self.late: set[str] = set()  # Groups that follow from where a run has left the atoms.
        self.reset: dict[str, Formula] = {}  # What commands have set anew since the last run.
        self.clear()

    def clear(self) -> None:
        self.computes = {
            "thermo_temp": Defined("all", "temp", []),
            "thermo_pe": Defined("all", "pe", []),
            "thermo_press": Defined("all", "pressure", ["thermo_temp"]),
        }
        self.fixes: dict[str, Defined] = {}
        self.norm: bool | None = None
        self.normalises = False  # LAMMPS applies `norm` when a run begins.
        self.thermometer = "thermo_temp"
        self.has_fixed_box = self.knows_time = self.knows_dt = True

    def begin_run(self) -> None:
        self.reductions = []
        self.forcing = [f for f in self.fixes.values() if f.style.endswith("force")]
        self.reset, self.normalises = {}, self._units == "lj" if self.norm is None else self.norm

    def measure_with(self, thermometer: str) -> None:
        """The pressure keeps it, even after a new `thermo_style`."""
        self.thermometer = thermometer
        self.computes["thermo_press"] = Defined("all", "pressure", [thermometer])

    def is_foreseen(self, text: str, within: frozenset[str] = frozenset()) -> bool:
        """Whether LAMMPS knows a formula's value without having done the runs."""
        known = FORESEEN | {"step", "atoms", "xlat", "ylat", "zlat"}
        known.update([*_BOX] * self.has_fixed_box)
        known.update(["time"] * self.knows_time, ["dt"] * self.knows_dt)
        counted = re.sub(r"\bcount\((\w+)\)", lambda m: m[0] if m[1] in self.late else "1", text)
        for name in NAME.findall(counted):
            if name.startswith("v_") and name[2:] in self.variables:
                inner = self.variables[name[2:]]
                if inner is None or name in within or not self.is_foreseen(inner, within | {name}):
                    return False
            elif name not in known and not name.startswith("v_"):
                return False
        return True

    def parse(self, text: str) -> Formula:
        return self._checked(formulas.parse(text, self._lookup))

    def _checked(self, formula: Formula) -> Formula:
        self.faces.check_names(formulas.names_in(formula))
        return formula

    def column(self, word: str) -> Formula:
        """Unlike a variable, a column divides an extensive compute by the number of atoms."""
        formula = self.parse(word)
        return self._normalised(formula) if self._is_extensive(word) else formula

    def _is_extensive(self, word: str) -> bool:
        name, _, index = word.removesuffix("]").partition("[")
        if not name.startswith(("c_", "f_")):
            return False
        _, style, arguments = (self.computes if name[0] == "c" else self.fixes)[name[2:]]
        if style == "ave/time":
            return self._is_extensive(self.sampled(arguments)[int(index or 1) - 1])
        is_sum = style == "reduce" and arguments[0].startswith("sum")
        return is_sum or style in ("pe", "ke", "setforce", "addforce")

    def expanded(self, words: list[str]) -> list[str]:
        """With a word for each column of a `c_ID[*]`."""
        found = []
        for word in words:
            match = re.fullmatch(r"([cf]_\w+)\[(\d*)\*(\d*)\]", word)
            if not match:
                found.append(word)
                continue
            last = int(match[3] or self._width(match[1]))
            found += [f"{match[1]}[{at}]" for at in range(int(match[2] or 1), last + 1)]
        return found

    def dumped(self, word: str) -> Formula:
        """A column of `dump custom`, in which an atom may be at any of its images."""
        return self._per_atom(word) if word in PLAIN else self.per_atom(word)

    def per_atom(self, word: str) -> Formula:
        return self._checked(self._per_atom(word))

    def _per_atom(self, word: str) -> Formula:
        if word in PLAIN and word[0] != "f":
            return f"atom.{word}"
        return formulas.parse(word, self._of_atom)

    def arrays(self) -> tuple[dict[str, Formula], list[str]]:
        """What the analysis can have of the script's values for each atom, and what it cannot."""
        found, lacking = {}, []
        if self.forcing:
            found[NET_FORCES] = ["row", *(self._force(axis, self.forcing) for axis in "xyz")]
        forced = formulas.names_in(*found.values())  # md has the groups of those fixes.
        for name in (*(f"c_{n}" for n in self.computes), *(f"v_{n}" for n in self.atom_variables)):
            try:
                is_tensor = name[0] == "c" and self.computes[name[2:]].style == "stress/atom"
                words = self.expanded([f"{name}[*]"]) if is_tensor else [name]
                with self.without_effect():
                    columns = [*map(self._per_atom, words)]
                others = formulas.names_in(*columns) - forced
                if are_the_atoms_own(columns) and "atom.in." not in str(others):
                    found[name] = ["row", *columns] if is_tensor else columns[0]
                    continue
            except (Unknown, Unfit) as error:
                if str(error) in AnyName() and str(error) not in defined_in(self.lammps):
                    continue  # It names what the script has removed, so LAMMPS has no value either.
            lacking.append(name)
        return found, lacking

    @contextlib.contextmanager
    def without_effect(self) -> Iterator[None]:
        kept, self.reductions = self.reductions, []
        try:
            yield
        finally:
            self.reductions = kept

    def _width(self, name: str) -> int:
        match (self.computes if name[0] == "c" else self.fixes).get(name[2:]):
            case Defined(_, "stress/atom" | "pressure" | "temp", _):
                return len(_TENSOR)
            case Defined(_, "setforce" | "addforce" | "com", _):
                return 3
            case Defined(_, "reduce", [_, *inputs]):
                return len(self.expanded(inputs))
            case Defined(_, "ave/time", arguments):
                return len(self.sampled(arguments))
        raise Unknown(name)

    def sampled(self, arguments: list[str]) -> list[str]:
        """The inputs of a `fix ave/time`."""
        return self.expanded([*itertools.takewhile(lambda w: w[1:2] == "_", arguments[3:])])

    def _of_atom(self, name: str, arguments: list[str]) -> Formula:
        own = name[2:]
        if name in ("fx", "fy", "fz") and not arguments:
            return self._force(name[1], self.forcing)
        if name in PLAIN and not arguments:
            return f"atom.{name}"
        if name[:2] == "v_" and own in self.atom_variables and not arguments:
            return formulas.parse(self.atom_variables[own], self._of_atom)
        compute = self.computes.get(own) if name[:2] == "c_" else None
        match compute, arguments:
            case Defined(group, "pe/atom", [] | ["pair"]), []:
                value = "energy"
            case Defined(group, "ke/atom", []), []:
                value = "kinetic"
            case Defined(group, "stress/atom", ["NULL", *terms]), [at] if at in "123456":
                if " ".join(terms) not in _STRESSES:
                    raise Unknown(f"{name} with these keywords")
                if not self.halves_virials:
                    raise Unknown(f"{name} as this pair style does")
                value = f"{_STRESSES[' '.join(terms)]}.{_TENSOR[int(at) - 1]}"
            case _:
                return self._lookup(name, arguments)
        # The sum turns -0 into 0.
        return f"atom.{value}" if group == "all" else ["+", _within(group, f"atom.{value}"), 0.0]

    def _force(self, axis: str, fixes: list[Defined]) -> Formula:
        """The potential's, after these fixes."""
        force: Formula = f"atom.f{axis}"
        for group, style, arguments in fixes:
            if (word := arguments["xyz".index(axis)]) != "NULL":
                kept = force if style == "addforce" else ["-", force, _within(group, force)]
                force = ["+", kept, _within(group, float(word))]
        return force

    def _reduced(self, combine: str, group: str, formula: Formula) -> Formula:
        results = ("reduced.", "averaged.", "kept.")
        if any(name.startswith(results) for name in formulas.names_in(formula)):
            raise Unknown("a reduction of another result")
        if (reduction := Reduction(combine, group, formula)) not in self.reductions:
            self.reductions.append(reduction)
        return f"reduced.{self.reductions.index(reduction)}"

    def _of_fix(self, name: str, index: list[str]) -> Formula:
        match fix := self.fixes[name], index:
            case Defined(group, "setforce" | "addforce", _), ["1" | "2" | "3" as at]:
                earlier = [*itertools.takewhile(lambda each: each is not fix, self.forcing)]
                return self._reduced("sum", group, self._force("xyz"[int(at) - 1], earlier))
            case Defined(_, "ave/time", arguments), _:
                count, place = len(self.sampled(arguments)), int(index[0]) if index else 1
                if len(index) == (count > 1) and 1 <= place <= count:
                    return f"averaged.{name}.{place - 1}"
        raise Unknown(f"f_{name} (fix {fix.style})")

    def _lookup(self, name: str, arguments: list[str]) -> Formula:
        kind, own = name[:2], name[2:]
        match arguments:
            case [] if name in self.results:
                return self.results[name]
            case [] if kind == "v_":
                return self._variable(own)
            case _ if kind == "c_" and own in self.computes:
                return self._compute(name, self.computes[own], arguments)
            case _ if kind == "f_" and own in self.fixes:
                return self._of_fix(own, arguments)
            case [group, "x" | "y" | "z" as axis] if name == "fcm":
                return self._reduced("sum", group, self._force(axis, self.forcing))
            case [group] if name == "mass":
                return self._reduced("sum", group, "atom.mass")
            case [group] if name == "count":
                return _of_group(group, "atoms")
            case [group, "x" | "y" | "z" as axis] if name in _OF_GROUPS:
                group = EVERY_ATOM if group == "all" else group
                return f"groups.{group}.{_OF_GROUPS[name]}.{axis}"
            case []:
                return self._keyword(name)
        raise Unknown(name)

    def _variable(self, name: str) -> Formula:
        try:
            if name not in self.variables:
                return float(self.lammps.extract_variable(name))
            if (text := self.variables[name]) is not None:
                return self.parse(text)
        except (TypeError, ValueError):
            pass
        raise Unknown(f"v_{name}")

    def _compute(self, name: str, compute: Defined, index: list[str]) -> Formula:
        group = compute.group
        match compute.style, compute.arguments, index:
            case "temp", [], []:
                return _of_group(group, "temperature")
            case "ke", [], []:
                return _of_group(group, "kinetic_energy")
            case "com", [], ["1" | "2" | "3" as place]:
                return self._lookup("xcm", [group, "xyz"[int(place) - 1]])
            case "pe", [] | ["pair"], []:
                return "potential_energy"
            case "pressure", [thermometer], []:
                return self._pressure(thermometer)
            case "pressure", [thermometer], [place] if 1 <= int(place) <= len(_TENSOR):
                return self._component(thermometer, _TENSOR[int(place) - 1])
            case "reduce", [mode, *words], _ if mode in _MODES:
                inputs, at = self.expanded(words), int(index[0]) - 1 if index else 0
                if len(index) == (len(inputs) > 1) and 0 <= at < len(inputs):
                    (combine, change), each = _MODES[mode], self.per_atom(inputs[at])
                    total = self._reduced(combine, group, change(each))
                    count = ["max", _of_group(group, "atoms"), 1.0]
                    return ["/", total, count] if mode.startswith("ave") else total
        raise Unknown(f"{name} (compute {compute.style})")

    def _keyword(self, name: str) -> Formula:
        plain = {**WHOLE_NUMBERS, **_BOX, **dict.fromkeys(_ZERO, 0.0)}
        plain |= {"time": "time", "dt": "dt", "PI": 3.141592653589793} | self.reset
        if name in plain:
            return plain[name]
        if name == "density":
            mass = self._reduced("sum", "all", "atom.mass")
            return ["/", mass, ["*", 1.0 if self._units == "lj" else _AVOGADRO_E24, "volume"]]
        if name in ("fnorm", "fmax"):
            x, y, z = (["abs", self._force(axis, self.forcing)] for axis in "xyz")
            if name == "fmax":
                return self._reduced("max", "all", ["max", x, ["max", y, z]])
            squares = ["+", ["*", x, x], ["+", ["*", y, y], ["*", z, z]]]
            return ["sqrt", self._reduced("sum", "all", squares)]
        if name in ("pe", "epair", "evdwl"):
            return self._normalised("potential_energy")
        group = self._measured_by(self.thermometer)
        [felt] = self.computes["thermo_press"].arguments
        total = ["+", "potential_energy", kinetic := _of_group(group, "kinetic_energy")]
        match name:
            case "temp":
                return _of_group(group, "temperature")
            case "ke":
                return self._normalised(kinetic)
            case "etotal":
                return self._normalised(total)
            case "press":
                return self._pressure(felt)
            case "enthalpy":
                work = ["*", self._pressure(felt), "volume"]
                return self._normalised(["+", total, ["/", work, UNITS[self._units].pressure]])
            case _ if name[0] == "p" and name[1:] in _TENSOR:
                return self._component(felt, name[1:])
        raise Unknown(name)

    def _measured_by(self, thermometer: str) -> str:
        match self.computes.get(thermometer):
            case Defined(group, "temp", []):
                return group
        raise Unknown(f"the temperature of compute {thermometer}")

    def _pressure(self, thermometer: str) -> Formula:
        if (group := self._measured_by(thermometer)) == "all":
            return "pressure"
        rest = ["-", "kinetic_energy", _of_group(group, "kinetic_energy")]
        return ["-", "pressure", ["/", ["*", rest, 2 / 3 * UNITS[self._units].pressure], "volume"]]

    def _component(self, thermometer: str, axes: str) -> Formula:
        """Of the pressure tensor, which has the motion of the thermometer's atoms only."""
        if (group := self._measured_by(thermometer)) == "all":
            return f"pressure_tensor.{axes}"
        flux = ["*", "atom.mass", ["*", f"atom.v{axes[0]}", f"atom.v{axes[1]}"]]
        rest = ["-", self._reduced("sum", "all", flux), self._reduced("sum", group, flux)]
        units = UNITS[self._units]
        share = ["/", ["*", rest, units.kinetic * units.pressure], "volume"]
        return ["-", f"pressure_tensor.{axes}", share]

    def _normalised(self, formula: Formula) -> Formula:
        return ["/", formula, "atoms"] if self.normalises else formula

    @property
    def _units(self) -> str:
        return str(self.lammps.extract_global("units"))


def _of_group(group: str, name: str) -> str:
    return name if group == "all" else f"groups.{group}.{name}"


def _within(group: str, formula: Formula) -> Formula:
    """0 for the atoms outside a group."""
    return formula if group == "all" else ["*", f"atom.in.{group}", formula]
