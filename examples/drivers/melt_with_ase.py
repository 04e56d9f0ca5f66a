"""Heats a copper crystal with ASE until it melts.

lockstep run examples/drivers/melt_with_ase.py
"""

import numpy as np
from ase import units
from ase.build import bulk
from ase.calculators.emt import EMT
from ase.md import Langevin

from lockstep.apps import drivers


def main(driver):
    atoms = bulk("Cu", cubic=True) * (3, 3, 3)
    atoms.calc = EMT()
    dynamics = Langevin(
        atoms, 5 * units.fs, temperature_K=300, friction=0.1, fixcm=False, trajectory="md.traj"
    )
    energies = []
    for step in driver.steps(atoms):
        dynamics.set_temperature(temperature_K=300 + 300 * step)
        dynamics.run(20)
        energies.append(atoms.get_potential_energy())
    np.savetxt("energies.txt", energies)


program = drivers.for_ase(main, steps=10, analysis={"colour": "structure"})
