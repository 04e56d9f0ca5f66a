"""A cheap real force that sleeps for as long as a machine-learned one would compute."""

import numpy as np

import lockstep


class Sleeper:
    """So soft that atoms fly straight. How far they are from their sites then tells the step."""

    def __init__(self, cutoff, side, site_spacing, stride, atom_s, factors):
        self.cutoff, self.atom_s = cutoff, atom_s
        self._side, self._spacing, self._stride = side, site_spacing, stride
        self._factors = factors

    def forces(self, atoms):
        firsts, others = atoms.neighbours()
        centres, size = np.repeat(np.arange(atoms.owned), np.diff(firsts)), len(atoms.positions)
        apart = atoms.positions[others] - atoms.positions[centres]
        overlap = 1e-9 * (self.cutoff**2 - (apart * apart).sum(axis=1))
        pushes = 4 * overlap * apart.T
        forces = [np.bincount(others, f, size) - np.bincount(centres, f, size) for f in pushes]
        if np.ptp(atoms.box[:, 0]) > 0.99 * self._side:  # Not the samples that md checks first.
            lockstep.sleep(atoms.owned * self.atom_s * self._factor(atoms.positions))
        return np.bincount(centres, 1e9 * overlap**2, atoms.owned), np.column_stack(forces)

    def _factor(self, positions):
        astray = positions - np.round(positions / self._spacing) * self._spacing
        step = np.sqrt((astray * astray).mean()) / self._stride - 1
        return np.interp(step, range(len(self._factors)), self._factors)
