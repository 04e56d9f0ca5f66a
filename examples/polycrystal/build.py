"""Writes polycrystal.data: four copper grains that fill a periodic cube of 11 nm."""

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

SIDE, CONSTANT, CLOSEST = 110.0, 3.63, 2.0
FCC = np.array([[0, 0, 0], [0, 1, 1], [1, 0, 1], [1, 1, 0]]) / 2

cells = np.indices((40, 40, 40)).reshape(3, -1).T - 20
crystal = (cells[:, None] + FCC).reshape(-1, 3) * CONSTANT
centres = KDTree((FCC + 0.1) * SIDE, boxsize=SIDE)
turns = Rotation.from_quat(np.random.default_rng(3).normal(size=(4, 4)))
grains = []
for number, centre in enumerate(centres.data):
    turned = turns[number].apply(crystal)
    atoms = (turned[np.abs(turned).max(axis=1) < SIDE / 2] + centre) % SIDE
    grains.append(atoms[centres.query(atoms)[1] == number])
atoms = np.vstack(grains)
overlaps = KDTree(atoms, boxsize=SIDE).query_pairs(CLOSEST, output_type="ndarray")
atoms = np.delete(atoms, overlaps[:, 0], axis=0)

box = "".join(f"0 {SIDE} {axis}lo {axis}hi\n" for axis in "xyz")
header = f"Copper\n\n{len(atoms)} atoms\n1 atom types\n{box}0 0 0 xy xz yz\n\nAtoms # atomic\n"
rows = np.column_stack([np.arange(len(atoms)) + 1, atoms])
np.savetxt("polycrystal.data", rows, "%d 1 %.4f %.4f %.4f", header=header, comments="")
