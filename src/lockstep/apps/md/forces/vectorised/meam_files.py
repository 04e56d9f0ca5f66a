"""Reads what MEAM's densities, embedding and screening need from the files of LAMMPS's `meam`."""

import math
import operator
import re
from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.kernels import elementary
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes

_ENTRY = 19  # Words.
_DEFAULTS = {"rc": 4.0, "delr": 0.1, "augt1": 1, "ialloy": 0, "gsmooth_factor": 99.0}
_DEFAULTS |= {"mixture_ref_t": 0, "emb_lin_neg": 0, "bkgd_dyn": 0}
_FIELDS = {"lattce": "lattice", "re": "spacing", "Ec": "cohesion", "rho0": "density"}
_FIELDS |= {"nn2": "counts_second"}


class Lattice(NamedTuple):
    neighbours: int
    spacing: float
    """In lattice constants."""
    moments: tuple[float, float, float]
    second: tuple[int, float, int]
    """The second neighbours, their distance in spacings, and the atoms that screen each."""


_ROOT_2, _ROOT_3 = math.sqrt(2), math.sqrt(3)
_LATTICES = {
    "fcc": Lattice(12, 1 / _ROOT_2, (0, 0, 0), (6, _ROOT_2, 4)),
    "bcc": Lattice(8, _ROOT_3 / 2, (0, 0, 0), (6, 2 / _ROOT_3, 4)),
    "hcp": Lattice(12, 1, (0, 0, 1 / 3), (6, _ROOT_2, 4)),
    "sc": Lattice(6, 1, (0, 0, 0), (12, _ROOT_2, 2)),
    "dim": Lattice(1, 1, (1, 2 / 3, 0.4), (0, 1, 0)),
    "dia": Lattice(4, _ROOT_3 / 4, (0, 0, 32 / 9), (12, math.sqrt(8 / 3), 1)),
    "dia3": Lattice(4, _ROOT_3 / 4, (0, 0, 32 / 9), (12, math.sqrt(11 / 3), 4)),
}


class Element(NamedTuple):
    lattice: str
    spacing: float
    cohesion: float
    embedding: float
    """The factor of the embedding energy, in cohesive energies."""
    density: float
    decays: tuple[float, ...]
    weights: tuple[float, ...]
    """Of the three angular densities."""
    form: int
    """Of the function that combines the densities, which LAMMPS calls `ibar`."""
    counts_second: float = 0

    def reference(self, screening: Reals, is_plain: float) -> tuple[float, float]:
        """The first density in its own crystal, and the angular ones' weighted share there."""
        neighbours, _, moments, (second, ratio, screens) = _LATTICES[self.lattice]
        least, greatest = screening
        if is_plain:
            return self.density * neighbours, 0.0
        shape = 1.0 if self.lattice == "dia3" else 4 / (ratio * ratio) - 1
        seen = math.prod([fade((shape - least) / (greatest - least))[0]] * screens)
        further = self.counts_second * second * seen * elementary.exp(self.decays[0] * (1 - ratio))
        angular = sum(map(operator.mul, self.weights, moments)) / neighbours**2
        return self.density * (neighbours + further), angular * (self.form > 0)


def fade(x: Any) -> tuple[Any, Any]:
    """Rises from 0 to 1 as `x` does. With its slope."""
    left = 1 - np.clip(x, 0, 1)
    root = 1 - left * left * left * left
    return root * root, 8 * root * left * left * left


class Parameters(NamedTuple):
    elements: list[Element]
    """For each type."""
    screening: Reals
    """For the types of a pair and of a third atom, the least and the greatest ellipse."""
    options: dict[str, float]


def read(part: Part) -> Parameters:
    library, *names, file = part.words
    words = [each.strip("'\"") for each in lanes.words_in(part.files[library])]
    entries = {words[at]: words[at : at + _ENTRY] for at in range(0, len(words), _ENTRY)[::-1]}
    elements, options = [_element(entries[name]) for name in names], dict(_DEFAULTS)
    screening = np.full((*[len(names)] * 3, 2), [2.0, 2.8])
    for line in part.files[file].read_text("latin-1").splitlines() if file != "NULL" else ():
        if not (found := re.findall(r"[^=(),'\s]+", line.partition("#")[0])):
            continue
        key, value, places = found[0], found[-1], [int(each) - 1 for each in found[1:-1]]
        if key in options:
            options[key] = float(value)
        elif key in ("Cmin", "Cmax") and places[0] <= places[1]:
            a, b, third = places
            screening[[a, b], [b, a], third, int(key == "Cmax")] = float(value)
        elif key in _FIELDS and len(set(places)) == 1:
            given: Any = value if key == "lattce" else float(value)
            elements[places[0]] = elements[places[0]]._replace(**{_FIELDS[key]: given})
    if options["mixture_ref_t"] or {each.lattice for each in elements} - {*_LATTICES}:
        raise lanes.Unsuited
    for at, each in enumerate(elements):
        one, two, three = each.weights
        elements[at] = each._replace(weights=(one + options["augt1"] * 0.6 * three, two, three))
    chosen = [names.index(label) if label in names else 0 for label in part.labels]
    return Parameters([elements[n] for n in chosen], screening[np.ix_(*[chosen] * 3)], options)


def _element(entry: list[str]) -> Element:
    lattice, numbers = entry[1], tuple(map(float, entry[6:]))
    if lattice not in _LATTICES:
        raise lanes.Unsuited
    (constant, cohesion, embedding), (density, form) = numbers[4:7], numbers[11:]
    spacing, weights = constant * _LATTICES[lattice].spacing, numbers[8:11]
    return Element(lattice, spacing, cohesion, embedding, density, numbers[:4], weights, int(form))
