"""The Stillinger-Weber potential for one element, as LAMMPS's `sw` with p = 4 and q = 0.

It uses nothing but the interface of docs/reference/potentials.md, so it is also the pattern for
your own.
"""

from dataclasses import dataclass

import numpy as np

from lockstep import ProgramError
from lockstep.apps.kernels.elementary import exp
from lockstep.apps.kernels.kernel import In1, In2, IndicesIn, Kernel, Reals
from lockstep.apps.md.forces.atoms import Atoms


@dataclass(frozen=True)
class StillingerWeber:
    """The defaults are silicon's, in reduced units."""

    epsilon: float = 1.0
    sigma: float = 1.0
    a: float = 1.8
    three_body: float = 21.0
    """The weight of the angles, usually called lambda."""
    gamma: float = 1.2
    cos_theta: float = -1 / 3
    A: float = 7.049556277
    B: float = 0.6022245584

    atom_s, pair_s = 2e-7, 1e-7

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            if type(value) not in (int, float) or not np.isfinite(value):
                raise ProgramError(f"potential.{name} must be a number, not {value!r}")

    @property
    def cutoff(self) -> float:
        return self.a * self.sigma

    def forces(self, atoms: Atoms) -> tuple[Reals, Reals]:
        return _forces(
            atoms.positions, *atoms.neighbours(), np.array([*vars(self).values()], float)
        )


@Kernel
def _forces(
    positions: In2, firsts: IndicesIn, others: IndicesIn, parameters: In1
) -> tuple[Reals, Reals]:
    epsilon, sigma, a, three_body, gamma, cos_theta, height, core = parameters
    energies, forces = np.zeros(len(positions)), np.zeros(positions.shape)
    most, strength = np.diff(firsts).max(), epsilon * three_body
    # For each neighbour: its direction, and the energy's slope along the three axes.
    unit, slope = np.empty((most, 3)), np.empty((most, 3))
    per_r, fade, fading = np.empty(most), np.empty(most), np.empty(most)
    for i in range(len(firsts) - 1):
        near, energy = others[firsts[i] : firsts[i + 1]], 0.0
        for j in range(len(near)):
            square = 0.0
            for axis in range(3):
                unit[j, axis] = positions[near[j], axis] - positions[i, axis]
                square += unit[j, axis] * unit[j, axis]
            r = np.sqrt(square)
            per_r[j], inside = 1 / r, 1 / min(r / sigma - a, -1e-9)
            steepness = -inside * inside / sigma
            fade[j], fading[j] = exp(gamma * inside), gamma * steepness
            wall = core * (sigma * sigma / square) * (sigma * sigma / square)
            half = epsilon * height * exp(inside) / 2  # The neighbour has the pair's other half.
            energy += half * (wall - 1)
            rise = half * ((wall - 1) * steepness - 4 * wall * per_r[j])
            for axis in range(3):
                unit[j, axis] *= per_r[j]
                slope[j, axis] = rise * unit[j, axis]
        for j in range(len(near)):
            for k in range(j):
                cosine = unit[j, 0] * unit[k, 0] + unit[j, 1] * unit[k, 1] + unit[j, 2] * unit[k, 2]
                half_bend = strength * fade[j] * fade[k] * (cosine - cos_theta)
                term = half_bend * (cosine - cos_theta)
                energy += term / 3  # As in LAMMPS, each of the three atoms has a third.
                for one, other in ((j, k), (k, j)):
                    energies[near[one]] += term / 3
                    across = 2 * half_bend * per_r[one]
                    along = term * fading[one] - across * cosine
                    for axis in range(3):
                        slope[one, axis] += along * unit[one, axis] + across * unit[other, axis]
        energies[i] += energy
        for j in range(len(near)):
            for axis in range(3):
                forces[near[j], axis] -= slope[j, axis]
                forces[i, axis] += slope[j, axis]
    return energies, forces
