"""A cheap real force that sleeps for as long as a machine-learned one would compute."""

import numpy as np

import lockstep


class Sleeper:
    """So soft that atoms fly straight. How far they are from their sites then tells the step."""

    def __init__(self, cutoff, side, site_spacing, stride, atom_s, factors, spot):
        self.cutoff, self.atom_s = cutoff, atom_s
        self._side, self._spacing, self._stride = side, site_spacing, stride
        self._factors, self._spot = factors, spot

    def forces(self, atoms):
        firsts, others = atoms.neighbours()
        centres, size = np.repeat(np.arange(atoms.owned), np.diff(firsts)), len(atoms.positions)
        apart = atoms.positions[others] - atoms.positions[centres]
        overlap = 1e-9 * (self.cutoff**2 - (apart * apart).sum(axis=1))
        pushes = 4 * overlap * apart.T
        forces = [np.bincount(others, f, size) - np.bincount(centres, f, size) for f in pushes]
        if np.ptp(atoms.box[:, 0]) > 0.99 * self._side:  # Not the samples that md checks first.
            rise = (self._factor(atoms.positions) - 1) * self._crowding(atoms)
            lockstep.sleep(atoms.owned * self.atom_s * (1 + rise))
        return np.bincount(centres, 1e9 * overlap**2, atoms.owned), np.column_stack(forces)

    def _factor(self, positions):
        astray = positions - np.round(positions / self._spacing) * self._spacing
        step = np.sqrt((astray * astray).mean()) / self._stride - 1
        return np.interp(step, range(len(self._factors)), self._factors)

    def _crowding(self, atoms):
        """Its mean over the box is 1. It is `spot` times as high in a ball of an eighth of it."""
        apart = atoms.positions[: atoms.owned] / self._side - (0.4, 0.45, 0.55)
        inside = 4 / 3 * np.pi * np.linalg.norm(apart, axis=1) ** 3 < 1 / 8
        return (1 + (self._spot - 1) * inside.sum() / max(atoms.owned, 1)) / (
            1 + (self._spot - 1) / 8
        )
