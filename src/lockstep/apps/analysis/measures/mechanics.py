"""Each atom's kinetic energy and stress, as LAMMPS's `ke/atom` and `stress/atom` define them."""

import numpy as np

import lockstep
from lockstep.apps.atoms.snapshot import TENSOR
from lockstep.apps.atoms.units import KINETIC, UNITS
from lockstep.apps.kernels.kernel import Array


@lockstep.task
def kinetic_energies(masses: Array, velocities: Array, units: str) -> Array:
    x, y, z = np.square(velocities).T
    return np.asarray(masses * (x + y + z) * (KINETIC[units] / 2))


@lockstep.task
def stresses(masses: Array, velocities: Array, virials: Array, units: str) -> Array:
    """Times the atom's volume. Tension is positive."""
    pairs = [velocities[:, a] * velocities[:, b] for a, b in TENSOR.values()]
    works = np.column_stack(pairs) * (masses * UNITS[units].kinetic)[:, None] + virials
    return np.asarray(works * -UNITS[units].pressure)


def mean_stress(tensors: Array) -> Array:
    xx, yy, zz = tensors[:, :3].T
    return np.asarray((xx + yy + zz) / 3)


def von_mises(tensors: Array) -> Array:
    xx, yy, zz, xy, xz, yz = tensors.T
    normal = (xx - yy) ** 2 + (yy - zz) ** 2 + (zz - xx) ** 2
    return np.asarray(np.sqrt(normal / 2 + 3 * (xy * xy + xz * xz + yz * yz)))
