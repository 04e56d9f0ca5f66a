"""ACE's extrapolation grade: Lysogorskiy and others, Phys. Rev. Materials 7, 043801 (2023).

An atom's invariants are a sum of those of the *active set*, which spans the potential's training.
Its grade is the largest weight in that sum. Above 1, the potential extrapolates.
"""

import zipfile
from pathlib import Path

import numpy as np

from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.md.forces.learned import plain, polynomials
from lockstep.apps.md.forces.learned.ace import Ace, real_parts
from lockstep.apps.md.forces.learned.model import Element
from lockstep.apps.md.forces.learned.polynomials import Polynomial


class Grades:
    """A `Model` whose elements have an `inverse`, and so a grade in place of an energy."""

    def __init__(self, ace: Ace, path: Path) -> None:
        self._ace, self.core, self.bonds, self.radial = ace, ace.core, ace.bonds, ace.radial
        try:
            with zipfile.ZipFile(path) as archive:
                members = (archive.open(f"{each.name}.npy") for each in ace.elements)
                inverses = [*map(np.lib.format.read_array, members)]
        except (zipfile.BadZipFile, EOFError) as error:
            raise ValueError(error) from None
        counts = [*map(len, ace.invariants)]
        is_linear = [*map(len, inverses)] == counts
        self.elements: list[Element] = []
        for element, inverse, count in zip(ace.elements, inverses, counts, strict=True):
            embeddings = () if is_linear else element.embeddings
            size = count * (len(embeddings) or 1)
            if not count or inverse.shape != (size, size) or inverse.dtype != float:
                raise ValueError(f"{element.name} has {count} functions, and {inverse.shape} there")
            if not np.isfinite(inverse).all():
                raise ValueError("a number is not finite")
            self.elements.append(element._replace(embeddings=embeddings, inverse=inverse.T))

    def polynomial(self, centre: int, present: set[int]) -> Polynomial:
        """Its inputs are the invariants. A full active set takes them once for each density."""
        densities = len(self.elements[centre].embeddings)
        polynomial = self._ace.polynomial(centre, present) if densities else Polynomial()
        inputs: list[list[polynomials.Product]] = []
        for each in self._ace.invariants[centre]:
            inputs.append([])
            for terms, [weight] in real_parts(each) if present.issuperset(each.elements) else ():
                name, scale = polynomial.horner(terms, lambda variable: variable)
                inputs[-1].append((name, None, scale * weight))
        polynomial.inputs = [*map(polynomial.node, inputs * (densities or 1))]
        return polynomial

    def plain_energy(self, centre: int, others: Array, arms: Reals) -> float:
        ace, element = self._ace, self.elements[centre]
        inputs = np.ravel(ace.plain_values(ace.invariants[centre], centre, others, arms))
        if element.embeddings:
            densities = np.sum(ace.plain_values(ace.functions[centre], centre, others, arms), 0)
            inputs = np.outer(np.array(plain.slopes(element, densities)), inputs).ravel()
        assert element.inverse is not None
        return float(np.abs(element.inverse @ inputs).max())
