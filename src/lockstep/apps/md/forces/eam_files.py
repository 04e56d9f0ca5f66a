"""The DYNAMO formats of embedded-atom potentials: funcfl, setfl and Finnis-Sinclair setfl."""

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


def read_file(path: Path, name: str) -> Tables:
    with reading(path, name) as text:
        return read_tables(text)


def read_tables(text: Text) -> Tables:
    """A funcfl file gives one nameless element, with its effective charge in place of `pair`."""
    units = re.search(r"(?:^|\s)UNITS:\s+(\S+)", text.raw())
    if units and units[1] not in ("metal", "real"):
        raise text.error(f"the potential is in {units[1]} units, and must be in metal or real ones")
    second, third, fourth = (text.raw().partition("#")[0].split() for _ in range(3))
    if len(fourth) > 1 and fourth[0].isdigit() and fourth[1][0].isalpha():
        tables = _setfl(text, fourth, ".fs" in text.name.lower())
    else:
        text.line, line = 2, text.line
        mass = _mass(text, second)
        text.line = 3
        rhos, drho, radii, dr, cutoff = _sampling(text, third)
        text.line = line
        values = _values(text, rhos + 2 * radii, fourth)
        embedding, charge, density = np.split(values, [rhos, rhos + radii])
        rho_max = (rhos - 1) * drho
        functions = (embedding, density, charge)
        tables = Tables([], [mass], cutoff, dr, drho, rho_max, *functions, float(second[0]))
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
    *_, named = (text.raw().partition("#")[0].split() for _ in range(4))
    tables = _setfl(text, named, is_fs)
    return tables, [_symmetric(text, *tables.pair.shape[1:]) for _ in range(more)]


def _symmetric(text: Text, count: int, radii: int) -> Reals:
    table, (rows, columns) = np.empty((count, count, radii)), np.tril_indices(count)
    values = _values(text, len(rows) * radii).reshape(-1, radii)
    table[rows, columns] = table[columns, rows] = values
    return table


def _setfl(text: Text, named: list[str], is_fs: bool) -> Tables:
    count, elements = text.count(named[0]), named[1:]
    if count != len(elements):
        raise text.error(f"expected the names of {count} elements")
    rhos, drho, radii, dr, cutoff = _sampling(text, text.expect("the table sizes").split())
    densities = count if is_fs else 1
    masses, embedding, density = [], [], []
    for index, element in enumerate(elements):
        words = text.expect(f"the tables of {element}").split()
        masses.append(_mass(text, words, _fs_hint(text, count) if index else ""))
        values = _values(text, rhos + densities * radii)
        embedding.append(values[:rhos])
        density.append(np.broadcast_to(values[rhos:].reshape(densities, radii), (count, radii)))
    pair, rho_max = _symmetric(text, count, radii), (rhos - 1) * drho
    return Tables(
        elements, masses, cutoff, dr, drho, rho_max, np.array(embedding), np.array(density), pair
    )


def _fs_hint(text: Text, elements: int) -> str:
    """With one element, the two kinds of setfl file are the same."""
    may_be = elements > 1 and ".fs" not in text.name.lower()
    return " (a Finnis-Sinclair file needs .fs in its name)" if may_be else ""


def _mass(text: Text, words: list[str], hint: str = "") -> float:
    number, mass = text.numbers(words[:2]) if len(words) > 1 else (0.0, 0.0)
    if not number.is_integer() or mass <= 0:
        raise text.error(f"expected an atomic number and a mass{hint}")
    return mass


def _sampling(text: Text, words: list[str]) -> tuple[int, float, int, float, float]:
    rhos, drho, radii, dr, cutoff = text.numbers(words, 5)
    if min(rhos, radii) < 6 or min(drho, dr, cutoff) <= 0:
        raise text.error("expected positive Nrho, drho, Nr, dr and cutoff")
    return int(rhos), drho, int(radii), dr, cutoff


def _values(text: Text, count: int, first: Sequence[str] = ()) -> Reals:
    values = text.numbers(list(first))
    while len(values) < count:
        values += text.numbers(text.expect("its tables do").partition("#")[0].split())
    return np.array(values[:count])


def _resample(values: Reals, places: Reals) -> Reals:
    """The cubic through the four nearest samples, at fractional indices."""
    near = places.astype(int).clip(1, len(values) - 3)
    t, nodes = np.minimum(places - near, 2), (-1, 0, 1, 2)
    weights = [np.prod([(t - k) / (at - k) for k in nodes if k != at], axis=0) for at in nodes]
    resampled: Reals = np.sum(
        [w * values[near + at] for at, w in zip(nodes, weights, strict=True)], 0
    )
    return resampled
