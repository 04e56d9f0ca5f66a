"""Names thermo columns as the log does. LAMMPS's library ignores `thermo_modify colname`."""

from collections.abc import Sequence

from msgspec import Struct

from lockstep.apps.lammps.driver import failures, outputs

TIMINGS = frozenset({"CPU", "T/CPU", "S/CPU", "CPULeft", "%CPU", "TimeoutLeft"})
_KEYWORDS = {
    "one": "step temp epair emol etotal press vol",
    "multi": "etotal ke temp pe ebond eangle edihed eimp evdwl ecoul elong press vol",
    "yaml": "step temp ke pe evdwl ecoul elong ebond eangle edihed eimp press vol",
}
_TAKEN = {
    *("step", "timestep", "time", "atoms", "threads", "msd", "rdf", "frame", "minimising"),
    *("not_analysed", "trajectory_changed", failures.FAILED, failures.QUIT, failures.COUNT),
    *(failures.RUN_FAILED, "run_ended", "keep_snapshots"),
    *(outputs.CONTINUED, outputs.HEADS, outputs.PATCHES, outputs.TAKEN_BACK, outputs.WHOLE_FILES),
}
"""They mean something else in any result, even in a step that lacks them."""
_NAMED_AS_WRITTEN = ("c_", "f_", "v_")
_UNITS = {  # Of temperature, energy and time.
    "lj": ("", "", "tau"),
    "metal": ("K", "eV", "ps"),
    "real": ("K", "kcal/mol", "fs"),
}


def readout(units: str) -> dict[str, str]:
    """What the terminal shows, as far as the script prints it."""
    temperature, energy, time = _UNITS.get(units, ("", "", ""))
    return {"Temp": temperature, "PotEng": energy, "TotEng": energy} | (
        {"time": time} if time else {}
    )


class Columns(Struct):
    keywords: list[str] = []  # Of `thermo_style`, without those that are their column's name.
    renamed: list[tuple[str, str]] = []  # A column's number or keyword, and its new name.

    def note(self, words: list[str]) -> None:
        match words:
            case ["clear"]:
                self.keywords, self.renamed = [], []
            case ["thermo_style", style, *given]:
                given = _KEYWORDS[style].split() if style in _KEYWORDS else given
                self.keywords = [each for each in given if not each.startswith(_NAMED_AS_WRITTEN)]
                self.renamed = []
            case ["thermo_modify", *rest]:
                for at in (at for at, word in enumerate(rest[:-1]) if word == "colname"):
                    if rest[at + 1] == "default":
                        self.renamed = []
                    else:
                        self.renamed.append((rest[at + 1], rest[at + 2]))

    def _by_keyword(self, names: Sequence[str]) -> dict[str, str]:
        plain = [name for name in names if not name.startswith(_NAMED_AS_WRITTEN)]
        keywords = dict.fromkeys(self.keywords or _KEYWORDS["one"].split())
        return dict(zip(keywords, plain, strict=False))

    def formulas(self, names: Sequence[str]) -> dict[str, str]:
        """What gives each of the columns that the library `names` so, without the timings."""
        found = {name: keyword for keyword, name in self._by_keyword(names).items()}
        found |= {name: name for name in names if name.startswith(_NAMED_AS_WRITTEN)}
        return {name: formula for name, formula in found.items() if name not in TIMINGS}

    def headings(self, names: Sequence[str]) -> dict[str, str]:
        """Those in the log, by the `names` that the library gives the columns."""
        by_key = self._by_keyword(names)
        for number, name in enumerate(names):
            by_key |= dict.fromkeys((name, str(number + 1), str(number - len(names))), name)
        new = {by_key.get(key): name for key, name in self.renamed}
        return {name: new.get(name) or name for name in names}

    def published(self, names: Sequence[str]) -> dict[str, str]:
        """Those `names` by the ones in a result, without the timings.

        A column keeps its name if another value has its heading.
        """
        found: dict[str, str] = {}
        for name, heading in self.headings(names).items():
            is_free = heading not in _TAKEN and heading not in names and heading not in found
            found[heading if is_free else name] = name
        return {key: name for key, name in found.items() if name not in TIMINGS}
