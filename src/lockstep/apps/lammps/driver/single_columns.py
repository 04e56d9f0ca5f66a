"""Evaluates thermo columns one by one. LAMMPS computes no line if one of them has no value."""

import re
from collections.abc import Mapping
from typing import Any

from lockstep.apps.lammps.driver import interpreter
from lockstep.apps.lammps.image import Instance, Span

_VARIABLE = re.compile(r"v_(?P<name>\w+)(\[(?P<index>\d+)\])?")


class SingleColumns:
    """Sets the variables without a value to 0, so the instance must be thrown away afterwards."""

    def __init__(self, instance: Instance, span: Span, formulas: Mapping[str, str]) -> None:
        self._instance, self._values = instance, dict[str, Any]()
        self.lacking: set[str] = set()  # As amid the period of an average.
        latest = instance.lammps.last_thermo()
        for name, formula in formulas.items():
            try:
                value = float(instance.expand(f"$({formula})", span))
            except Exception as error:
                if not interpreter.is_from_lammps(error):
                    raise
                self.lacking.update([name] * (name == formula))  # A keyword always has a value.
            else:
                self._values[name] = type(latest[name])(value)
        self._blank_variables()

    def values(self, may_normalise: bool) -> dict[str, Any]:
        """Only a line tells whether a compute's or fix's value is divided by the atoms."""
        is_unsure = may_normalise or self._instance.lammps.extract_global("units") == "lj"
        unsure = ("c_", "f_") if is_unsure else ()
        return {name: each for name, each in self._values.items() if not name.startswith(unsure)}

    def _blank_variables(self) -> None:
        columns = [*filter(None, map(_VARIABLE.fullmatch, sorted(self.lacking)))]
        for column in columns:
            length = max(int(each["index"] or 0) for each in columns)
            zeros = f"vector [{','.join('0' * length)}]" if column["index"] else "equal 0"
            self._instance.command(f"variable {column['name']} {zeros}")
