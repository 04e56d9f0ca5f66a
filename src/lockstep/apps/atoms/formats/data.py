"""LAMMPS data files, as `write_data`, OVITO, ASE and people write them."""

import re
from typing import Any

import numpy as np

from lockstep.apps.atoms.formats.frame import (
    Batch,
    Columns,
    Frame,
    batches,
    refuse_tilt,
    upright_box,
)
from lockstep.apps.atoms.formats.source import TYPES_MAX
from lockstep.apps.atoms.formats.table import Rows, Table
from lockstep.apps.atoms.formats.text import Text
from lockstep.apps.atoms.prism import is_tilt

_STYLES = {
    "atomic": ["id", "type"],
    "charge": ["id", "type", "charge"],
    "full": ["id", "molecule", "type", "charge"],
    **{style: ["id", "molecule", "type"] for style in ("bond", "angle", "molecular")},
}
_OTHER_STYLES = re.compile(
    r"amoeba|body|bpm|dielectric|dipole|[emt]?dpd|electron|ellipsoid|hybrid|line|oxdna|peri|rheo"
    r"|smd|sph|sphere|spin|template|tri|wavepacket"
)
_AXES = {"xlo xhi": 0, "ylo yhi": 1, "zlo zhi": 2}
_VECTORS = ("avec", "bvec", "cvec", "abc origin")
_EXTRAS = (
    "bonds",
    "angles",
    "dihedrals",
    "impropers",
    "ellipsoids",
    "lines",
    "triangles",
    "bodies",
)
_HARMLESS = re.compile(r"(bond|angle|dihedral|improper) types|extra \w+ per atom")
_ROWS_SAMPLED = 1000
_WRITERS = ("LAMMPS data file via write_data", "LAMMPS data file from Lockstep")
_SECTIONS = ("Atoms", "Velocities", "Masses", "Pair Coeffs", "PairIJ Coeffs", "Atom Type Labels")


def read_data(text: Text, atom_style: str | None) -> Frame:
    return _Reader(text, atom_style).read()


def _split(line: str) -> tuple[str, str]:
    content, _, comment = line.partition("#")
    return " ".join(content.split()), comment.strip()


def _starts_section(line: str) -> bool:
    return _split(line)[0] in _SECTIONS


def _velocities(rows: Rows) -> Columns:
    values = rows.table(4)
    return {"id": values[:, 0], "velocity": values[:, 1:]}


class _Reader:
    def __init__(self, text: Text, atom_style: str | None) -> None:
        self._text, self._atom_style = text, atom_style
        self._counts: dict[str, int] = {}
        self._box = np.full((2, 3), np.nan)
        self._sections: dict[str, tuple[Table, str]] = {}
        self._labels: dict[str, int] = {}
        self._tilts = [0.0], 0  # With their line.
        self._vectors = np.vstack([np.eye(3), np.zeros(3)])  # LAMMPS's defaults.
        self._vectors_line = 0

    def read(self) -> Frame:
        title = self._text.raw()
        for line in self._text:
            content, comment = _split(line)
            if content[0].isalpha():
                self._section(content, comment)
            elif self._sections:
                raise self._text.error(
                    f"{[*self._sections][-1]} has more lines than the header says"
                )
            else:
                self._header(content)
        if "Atoms" not in self._sections:
            raise self._text.error("the file is cut off: it ends before its Atoms section")
        if "Atom Type Labels" in self._sections:
            rows = self._sections["Atom Type Labels"][0].rows()
            self._labels = {rows.words(row)[-1]: kind for row, (kind,) in self._by_type(rows, 1)}
        is_written = title.startswith(_WRITERS)
        for table, _ in self._sections.values():
            table.require_ending(always_ends_lines=is_written)
        velocities = []
        if "Velocities" in self._sections:
            velocities = batches(self._sections["Velocities"][0], _velocities)
        units = re.search(r"\bunits = (\w+)", title)
        known: dict[str, Any] = {
            "types": self._counts["atom types"],
            "units": units[1] if units else None,
        }
        if is_written and not velocities and [*self._sections][-1] == "Atoms":
            known["lacks_velocities"] = True
        atoms = self._atoms()
        return Frame(
            self._text.name, self._box, atoms, velocities, known | self._masses() | self._pairs()
        )

    def _header(self, content: str) -> None:
        text, words = self._text, content.split()
        keyword = " ".join(word for word in words if word[0].isalpha())
        values = [word for word in words if not word[0].isalpha()]
        if keyword in _AXES:
            self._box[:, _AXES[keyword]] = text.numbers(values, 2)
        elif keyword == "xy xz yz":
            self._tilts = text.numbers(values, 3), text.line
        elif keyword in _VECTORS:
            self._vectors[_VECTORS.index(keyword)] = text.numbers(values, 3)
            self._vectors_line = self._vectors_line or text.line
        elif keyword in ("atoms", "atom types"):
            self._counts[keyword] = count = text.count(" ".join(values))
            if count == 0 or (keyword == "atom types" and count > TYPES_MAX):
                raise text.error(f"a run needs atoms, of 1 to {TYPES_MAX} types")
        elif keyword in _EXTRAS:
            if text.count(" ".join(values)):
                raise text.error(f"the file has {keyword}, which are not supported")
        elif not _HARMLESS.fullmatch(keyword):
            raise text.error(f"{content[:80]!r} is no header line of a LAMMPS data file")

    def _section(self, name: str, comment: str) -> None:
        text = self._text
        if name not in _SECTIONS:
            raise text.error(f"{name[:80]!r} is no supported section of a LAMMPS data file")
        if name in self._sections:
            raise text.error(f"this is the second {name} section")
        if self._vectors_line:
            self._box = upright_box(text, self._vectors[:3], self._vectors[3], self._vectors_line)
        missing = [key for key in ("atoms", "atom types") if key not in self._counts]
        missing += [key for key, axis in _AXES.items() if np.isnan(self._box[0, axis])]
        if missing:
            raise text.error(f"the header has no {missing[0]!r} line (line 1 is always a title)")
        refuse_tilt(text, is_tilt(self._tilts[0], np.diff(self._box.T)), self._tilts[1])
        count = self._counts["atoms" if name in ("Atoms", "Velocities") else "atom types"]
        if name == "PairIJ Coeffs":
            count = count * (count + 1) // 2
        self._sections[name] = text.table(count, f"lines of {name}", _starts_section), comment

    def _type(self, word: str) -> float:
        return self._labels.get(word) or float(word)

    def _by_type(self, rows: Rows, keys: int) -> list[tuple[int, tuple[int, ...]]]:
        """Each row, with the types that its first words name."""
        seen: dict[tuple[int, ...], int] = {}
        numbers = {str(kind): kind for kind in range(1, self._counts["atom types"] + 1)}
        for row in range(len(rows.lines)):
            words = rows.words(row)
            kinds = tuple(sorted(numbers.get(w) or self._labels.get(w, 0) for w in words[:keys]))
            if len(words) <= keys or 0 in kinds or kinds in seen:
                raise rows.error(row, "expected a type that has no line yet, and its values")
            seen[kinds] = row
        return [(row, kinds) for kinds, row in seen.items()]

    def _atoms(self) -> list[Batch]:
        table, comment = self._sections["Atoms"]
        head = table.head()
        names, width = _STYLES[self._style(head, comment)], len(head.words(0))
        first = len(names)

        def parse(rows: Rows) -> Columns:
            values = rows.table(width, {names.index("type"): self._type} if self._labels else {})
            columns = dict(zip(names, values.T, strict=False))
            columns["position"] = values[:, first : first + 3]
            if width > first + 3:
                columns["image"] = values[:, first + 3 :]
            return columns

        return batches(table, parse)

    def _style(self, rows: Rows, comment: str) -> str:
        named = self._atom_style or (comment.split()[0].partition("/")[0] if comment else "")
        if _OTHER_STYLES.fullmatch(named):
            raise rows.error(0, f"the atom style {named} is not supported")
        width = len(rows.words(0))
        # Any other comment is only a comment. The styles bond and angle read like molecular.
        styles = [named] if named in _STYLES else ["atomic", "charge", "molecular", "full"]
        fitting = [style for style in styles if width - len(_STYLES[style]) in (3, 6)]
        if len(fitting) > 1:
            fitting = [style for style in fitting if self._has_types(rows, style)] or fitting
        if len(fitting) == 1:
            return fitting[0]
        problem = f"fit both {' and '.join(fitting)}" if fitting else "fit no supported atom style"
        if named in _STYLES:
            problem = f"do not fit the atom style {named}"
        raise rows.error(
            0,
            f"{width} values {problem}; set atom_style in the run file to one of "
            f"{', '.join(_STYLES)}",
        )

    def _has_types(self, rows: Rows, style: str) -> bool:
        at = _STYLES[style].index("type")
        valid = {*map(str, range(1, self._counts["atom types"] + 1)), *self._labels}
        sample = range(min(len(rows.lines), _ROWS_SAMPLED))
        return all(valid.issuperset(rows.words(row)[at : at + 1]) for row in sample)

    def _masses(self) -> dict[str, Any]:
        masses, names = {}, {}
        if "Masses" in self._sections:
            rows = self._sections["Masses"][0].rows()
            values = rows.table(2, {0: self._type})[:, 1]
            rows.require(values > 0, "a mass must be positive")
            for row, (kind,) in self._by_type(rows, 1):
                masses[kind] = float(values[row])
                if re.fullmatch("[A-Z][a-z]?", comment := _split(rows.lines[row])[1]):
                    names[kind] = comment
        labelled = {kind: label for label, kind in self._labels.items()}
        return {"masses": masses, "type_names": labelled or names}

    def _pairs(self) -> dict[str, Any]:
        style, coefficients = None, {}
        for keys, name in ((1, "Pair Coeffs"), (2, "PairIJ Coeffs")):
            if name in self._sections:
                table, comment = self._sections[name]
                rows = table.rows()
                style = comment.split()[0] if comment else "lj/cut"
                if not re.fullmatch(r"lj/cut(/(opt|omp|gpu|intel|kk))?", style):
                    continue
                style = "lj/cut"
                for row, kinds in self._by_type(rows, keys):
                    width = keys + (3 if len(rows.words(row)) > keys + 2 else 2)
                    one = Rows(rows.name, rows.numbers[row : row + 1], rows.lines[row : row + 1])
                    values = one.table(width, dict.fromkeys(range(keys), self._type))[:, keys:]
                    one.require((values >= 0).all(axis=1), "a coefficient cannot be negative")
                    coefficients[kinds[0], kinds[-1]] = values[0].tolist()
        return {"pair_style": style, "pairs": [*coefficients.items()]}
