"""Stretches a copper crystal from Python until it yields.

lockstep run examples/drivers/stretch_with_lammps.py
"""

import numpy as np

from lockstep.apps import drivers


def main(driver):
    lmp = driver.lammps()
    lmp.commands_string("""
        units metal
        lattice fcc 3.615
        region box block 0 6 0 6 0 6
        create_box 1 box
        create_atoms 1 box
        pair_style eam
        pair_coeff 1 1 Cu_u3.eam
        velocity all create 600 1
        fix 1 all nvt temp 300 300 0.1
    """)
    stresses = []
    for step in driver.steps(lmp):
        lmp.command("change_box all x scale 1.01 remap")
        lmp.command("run 100")
        stresses.append(-lmp.get_thermo("pxx"))
        driver.publish(strain=1.01 ** (step + 1) - 1, stress=stresses[-1])
        if max(stresses) - stresses[-1] > 10_000:  # bar
            break
    np.savetxt("stresses.txt", stresses)


program = drivers.for_lammps(main, steps=40, analysis={"colour": "structure"})
