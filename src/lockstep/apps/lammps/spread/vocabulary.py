"""What the names in a script's formulas and thermo columns mean, in terms of md's values."""

import re
from typing import Any, NamedTuple

from lockstep.apps.lammps.result_dependence import FORESEEN, NAME
from lockstep.apps.lammps.spread import formulas
from lockstep.apps.lammps.spread.formulas import Unknown
from lockstep.apps.lammps.spread.plan import Formula
from lockstep.apps.md.units import UNITS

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
        self.lammps: Any = None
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
        return formulas.parse(text, self._lookup)

    def column(self, word: str) -> Formula:
        """Unlike a variable, a column divides an extensive compute by the number of atoms."""
        formula, name = self.parse(word), word.partition("[")[0]
        if name.startswith("f_"):
            return self._normalised(formula)
        if name.startswith("c_"):
            _, style, arguments = self.computes[name[2:]]
            if style in ("pe", "ke") or (style, *arguments[:1]) == ("reduce", "sum"):
                return self._normalised(formula)
        return formula

    def per_atom(self, word: str) -> str:
        """`energy` or `kinetic`, for a reference to a compute."""
        match self.computes.get(word[2:]) if word.startswith("c_") else None:
            case Defined("all", "pe/atom", [] | ["pair"]):
                return "energy"
            case Defined("all", "ke/atom", []):
                return "kinetic"
        raise Unknown(word)

    def _lookup(self, name: str, arguments: list[str]) -> Formula:
        kind, own = name[:2], name[2:]
        match arguments:
            case [] if name in self.results:
                return self.results[name]
            case [] if kind == "v_":
                return self._variable(own)
            case _ if kind == "c_" and own in self.computes:
                return self._compute(name, self.computes[own], arguments)
            case ["1" | "2" | "3" as index] if kind == "f_" and own in self.fixes:
                group, style, _ = self.fixes[own]
                forces = [f for f in self.fixes.values() if f.style.endswith(("force", "langevin"))]
                if style == "setforce" and forces[0] is self.fixes[own]:
                    return f"groups.{group}.force.{'xyz'[int(index) - 1]}"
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
            case "pe", [] | ["pair"], []:
                return "potential_energy"
            case "pressure", [thermometer], []:
                return self._pressure(thermometer)
            case "pressure", [thermometer], [place] if 1 <= int(place) <= len(_TENSOR):
                if self._measured_by(thermometer) == "all":
                    return f"pressure_tensor.{_TENSOR[int(place) - 1]}"
            case "reduce", ["sum" | "ave" as mode, *inputs], _ if len(index) == (len(inputs) > 1):
                if 0 <= (at := int(index[0]) - 1 if index else 0) < len(inputs):
                    total = self._sum(group, inputs[at])
                    return total if mode == "sum" else ["/", total, _of_group(group, "atoms")]
        raise Unknown(f"{name} (compute {compute.style})")

    def _sum(self, group: str, word: str) -> Formula:
        found = re.fullmatch(r"c_(\w+)\[([1-6])\]", word)
        is_stress = found and self.computes.get(found[1]) == ("all", "stress/atom", ["NULL"])
        if found and is_stress and group == "all":
            return ["*", ["*", -1.0, "volume"], f"pressure_tensor.{_TENSOR[int(found[2]) - 1]}"]
        is_kinetic = self.per_atom(word) == "kinetic"
        return _of_group(group, "kinetic_energy" if is_kinetic else "potential_energy")

    def _keyword(self, name: str) -> Formula:
        plain = {**WHOLE_NUMBERS, **_BOX, **dict.fromkeys(_ZERO, 0.0)}
        plain |= {"time": "time", "dt": "dt", "PI": 3.141592653589793} | self.reset
        if name in plain:
            return plain[name]
        if name == "density":
            return ["/", "mass", ["*", 1.0 if self._units == "lj" else _AVOGADRO_E24, "volume"]]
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
            case _ if name[0] == "p" and name[1:] in _TENSOR and self._measured_by(felt) == "all":
                return f"pressure_tensor.{name[1:]}"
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

    def _normalised(self, formula: Formula) -> Formula:
        return ["/", formula, "atoms"] if self.normalises else formula

    @property
    def _units(self) -> str:
        return str(self.lammps.extract_global("units"))


def _of_group(group: str, name: str) -> str:
    return name if group == "all" else f"groups.{group}.{name}"
