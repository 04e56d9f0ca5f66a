"""The DYNAMO formats of embedded-atom potentials: funcfl, setfl and Finnis-Sinclair setfl.

They are read as LAMMPS reads them. After the title, `#` begins a comment. Each table, and each row
of the header, begins on a new line, takes the lines that it needs, and drops the rest of the last.
"""

import math
import re
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from lockstep.apps.atoms.formats.text import Text, reading
from lockstep.apps.kernels.kernel import Reals

_HARTREE_BOHR = 27.2 * 0.529  # The format's own rounding of the unit of Z squared.
_KCAL_PER_EV = 23.060549  # LAMMPS's.
_SETFL_TITLE = 3  # In lines.


@dataclass(frozen=True)
class Tables:
    """Functions sampled from zero at even spacings."""

    elements: list[str]
    masses: list[float]
    cutoff: float
    dr: float
    drho: float
    rho_max: float
    embedding: Reals
    """By element."""
    density: Reals
    """By the element that gives it, then the element that feels it."""
    pair: Reals
    """The pair energy times the distance, by both elements."""
    atomic_number: float = 0
    """Of a funcfl file."""
    is_converted: bool = False
    """The file is in other units."""
    has_spares: bool = False
    """Some table's last line has more values than it needs."""


class _TableReader:
    def __init__(self, text: Text) -> None:
        self._text, self.has_spares = text, False

    def by_distance(self, count: int) -> Reals:
        """A function may diverge at r = 0, where no pair gets. The next value stands in there."""
        words = _words(self._text, 2, "its tables do")
        if words[0].lower().lstrip("+-") in ("inf", "infinity", "nan"):
            words[0] = words[1]
        return self.table(count, words)

    def table(self, count: int, first: Sequence[str] = ()) -> Reals:
        values: list[float] = []
        while missing := count - len(values):
            words = [*first] or _words(self._text, 1, "its tables do, each from a new line on")
            values += self._text.numbers(words[:missing])
            self.has_spares |= len(words) > missing
            first = ()
        return np.array(values)

    def symmetric(self, count: int, radii: int) -> Reals:
        table, (rows, columns) = np.empty((count, count, radii)), np.tril_indices(count)
        table[rows, columns] = table[columns, rows] = [self.by_distance(radii) for _ in rows]
        return table


def read_file(path: Path, name: str) -> Tables:
    """A funcfl file gives one nameless element, with its effective charge in place of `pair`."""
    with reading(path, name) as text:
        units = re.search(r"(?:^|\s)UNITS:\s+(\S+)", text.raw())
        if units and units[1] not in ("metal", "real"):
            problem = f"the potential is in {units[1]} units, and must be in metal or real ones"
            raise text.error(problem)
        _skip_title(text, _SETFL_TITLE)
        named = _words(text, 1, "its tables do")
    with reading(path, name) as text:
        is_setfl = len(named) > 1 and named[0].isdigit() and named[1][0].isalpha()
        tables = _setfl(text, ".fs" in name.lower()) if is_setfl else _funcfl(text)
        # LAMMPS ignores what follows the tables. A whole table more is another format, though.
        line = text.line + 1
        spare = sum(len(each.partition("#")[0].split()) for each in text)
        if spare >= tables.pair.shape[-1]:
            problem = f"there are {spare:,} values more than the header says, as in an ADP file"
            raise text.error(problem + _fs_hint(text, len(tables.elements)), line)
    return _from_real(tables) if units and units[1] == "real" else tables


def _from_real(tables: Tables) -> Tables:
    pair = tables.pair / (_KCAL_PER_EV if tables.elements else math.sqrt(_KCAL_PER_EV))
    return replace(tables, embedding=tables.embedding / _KCAL_PER_EV, pair=pair, is_converted=True)


def combine(files: Sequence[Tables]) -> Tables:
    """Puts funcfl files on common grids, which end one point early as they do in LAMMPS."""
    dr, drho = max(file.dr for file in files), max(file.drho for file in files)
    rho_max = max(file.rho_max for file in files)
    radii = np.arange(round(max((len(file.pair) - 1) * file.dr for file in files) / dr)) * dr
    rhos = np.arange(round(rho_max / drho)) * drho
    charges = np.array([_resample(file.pair, radii / file.dr) for file in files])
    return Tables(
        elements=[],
        masses=[file.masses[0] for file in files],
        cutoff=max(file.cutoff for file in files),
        dr=dr,
        drho=drho,
        rho_max=rho_max,
        embedding=np.array([_resample(file.embedding, rhos / file.drho) for file in files]),
        density=np.array([[_resample(f.density, radii / f.dr)] * len(files) for f in files]),
        pair=_HARTREE_BOHR * charges[:, None] * charges,
    )


def read_setfl(text: Text, is_fs: bool, more: int) -> tuple[Tables, list[Reals]]:
    """With so many `more` functions of two elements after the pair energy, as ADP has."""
    tables = _setfl(text, is_fs)
    return tables, [_TableReader(text).symmetric(*tables.pair.shape[1:]) for _ in range(more)]


def _funcfl(text: Text) -> Tables:
    _skip_title(text, 1)
    number, mass = _element(text, "the mass")
    rhos, drho, radii, dr, cutoff = _sampling(text)
    embedding = (read := _TableReader(text)).table(rhos)
    charge, density = read.by_distance(radii), read.by_distance(radii)
    rho_max, functions = (rhos - 1) * drho, (embedding, density, charge)
    return Tables(
        [], [mass], cutoff, dr, drho, rho_max, *functions, number, has_spares=read.has_spares
    )


def _setfl(text: Text, is_fs: bool) -> Tables:
    _skip_title(text, _SETFL_TITLE)
    stated, *elements = _words(text, 1, "the names of its elements")
    if (count := text.count(stated)) != len(elements):
        raise text.error(f"expected the names of {count} elements")
    rhos, drho, radii, dr, cutoff = _sampling(text)
    read, masses, embedding, density = _TableReader(text), [], [], []
    for index, element in enumerate(elements):
        hint = _fs_hint(text, count) if index else ""
        masses.append(_element(text, f"the tables of {element}", hint)[1])
        embedding.append(read.table(rhos))
        given = [read.by_distance(radii) for _ in range(count if is_fs else 1)]
        density.append(np.broadcast_to(given, (count, radii)))
    functions = np.array(embedding), np.array(density), read.symmetric(count, radii)
    rho_max = (rhos - 1) * drho
    return Tables(
        elements, masses, cutoff, dr, drho, rho_max, *functions, has_spares=read.has_spares
    )


def _fs_hint(text: Text, elements: int) -> str:
    """With one element, the two kinds of setfl file are the same."""
    may_be = elements > 1 and ".fs" not in text.name.lower()
    return " (a Finnis-Sinclair file needs .fs in its name)" if may_be else ""


def _skip_title(text: Text, lines: int) -> None:
    for _ in range(lines - text.line):
        text.raw()


def _words(text: Text, least: int, what: str) -> list[str]:
    """Those of as many whole lines as it takes."""
    words: list[str] = []
    while len(words) < least:
        words += text.expect(what).partition("#")[0].split()
    return words


def _element(text: Text, what: str, hint: str = "") -> tuple[float, float]:
    """Its atomic number and its mass."""
    number, mass = text.numbers(_words(text, 2, what)[:2])
    if not number.is_integer() or mass <= 0:
        raise text.error(f"expected an atomic number and a mass{hint}")
    return number, mass


def _sampling(text: Text) -> tuple[int, float, int, float, float]:
    rhos, drho, radii, dr, cutoff = text.numbers(_words(text, 5, "the table sizes")[:5])
    are_counts = rhos.is_integer() and radii.is_integer() and min(rhos, radii) >= 6
    if not are_counts or min(drho, dr, cutoff) <= 0:
        raise text.error("expected positive Nrho, drho, Nr, dr and cutoff")
    return int(rhos), drho, int(radii), dr, cutoff


def _resample(values: Reals, places: Reals) -> Reals:
    """The cubic through the four nearest samples, at fractional indices."""
    near = places.astype(int).clip(1, len(values) - 3)
    t, nodes = np.minimum(places - near, 2), (-1, 0, 1, 2)
    weights = [np.prod([(t - k) / (at - k) for k in nodes if k != at], axis=0) for at in nodes]
    resampled: Reals = np.sum(
        [w * values[near + at] for at, w in zip(nodes, weights, strict=True)], 0
    )
    return resampled
