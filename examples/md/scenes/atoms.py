"""Writes the first atoms of a scene as a LAMMPS data file: python atoms.py SCENE [ATOMS]"""

import sys
from pathlib import Path

import numpy as np

BCC = [[0, 0, 0], [0.5, 0.5, 0.5]]
FCC = [[0, 0, 0], [0.5, 0.5, 0], [0.5, 0, 0.5], [0, 0.5, 0.5]]


def balls(atoms, shares, filled, basis, constant):
    """The box's side, and each atom's ball's centre and its offset from there."""
    density = len(basis) / constant**3
    side, centres, offsets = np.cbrt(atoms / density / filled), [], []
    for centre, share in shares.items():
        radius = np.cbrt(atoms * share / density / (4 / 3 * np.pi))
        cells = np.indices([int(2 * radius / constant) + 1] * 3).reshape(3, -1).T
        sites = (cells[:, None] + basis).reshape(-1, 3) * constant - radius
        offsets.append(sites[np.linalg.norm(sites, axis=1) < radius])
        centres.append(np.tile(np.multiply(centre, side), (len(offsets[-1]), 1)))
    return side, np.concatenate(centres), np.concatenate(offsets)


def clusters(atoms=250_000):
    shares = {
        (0.3, 0.3, 0.3): 0.68,
        (0.8, 0.7, 0.4): 0.22,
        (0.2, 0.8, 0.8): 0.08,
        (0.7, 0.2, 0.9): 0.02,
    }
    side, centres, offsets = balls(atoms, shares, 0.05, BCC, 3.316)
    return side, centres + offsets, np.zeros_like(offsets)


def drift(atoms=300_000):
    """Each cloud falls inwards, just fast enough to come to rest at the density of the liquid."""
    shares = {
        (0.30, 0.31, 0.33): 0.45,
        (0.76, 0.68, 0.30): 0.27,
        (0.28, 0.76, 0.74): 0.15,
        (0.74, 0.24, 0.78): 0.09,
        (0.80, 0.80, 0.82): 0.04,
    }
    thin, dense, damping = 7.0, 4.1, 0.25
    side, centres, offsets = balls(atoms, shares, 0.16, FCC, thin)
    shaken = offsets + np.random.default_rng(1).uniform(-0.5, 0.5, offsets.shape)
    return side, centres + shaken, -offsets * (1 - dense / thin) / damping


def write(path, side, positions, velocities):
    ids = np.arange(len(positions)) + 1
    with Path(path).open("w") as file:
        file.write(f"A scene\n\n{len(ids)} atoms\n1 atom types\n")
        file.writelines(f"0 {side} {axis}lo {axis}hi\n" for axis in "xyz")
        file.write("\nAtoms # atomic\n\n")
        np.savetxt(file, np.column_stack([ids, positions]), "%d 1 %.4f %.4f %.4f")
        file.write("\nVelocities\n\n")
        np.savetxt(file, np.column_stack([ids, velocities]), "%d %.4f %.4f %.4f")


if __name__ == "__main__":
    scene = {"clusters": clusters, "drift": drift}[sys.argv[1]]
    write(f"{sys.argv[1]}.data", *scene(*map(int, sys.argv[2:])))
