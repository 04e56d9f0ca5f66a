"""The coupled jobs, each as a run file and as a LAMMPS input with the same physics."""

from pathlib import Path

import numpy as np

_FRAMES = "[analysis]\nwidth = 1920\nheight = 1080\n"
_PAIR = "pair_style lj/cut 2.5\npair_coeff * * 1 1\nfix nve all nve\n"

BALANCERS = {
    "lammps": "",
    "lammps-shift": "fix balance all balance 100 1.05 shift xyz 10 1.02 weight neigh 0.8\n",
    "lammps-rcb": "comm_style tiled\nfix balance all balance 100 1.05 rcb weight neigh 0.8\n",
}


def melt(folder: Path, seed: int, cells: int = 63) -> tuple[str, str]:
    """The standard melt, of a million atoms.

    LAMMPS keeps its benchmark's neighbour settings, which are quicker than safe ones.
    """
    run_file = f"""app = "md"
        seed = {seed}
        initial_temperature = 1.44
        lattice = {{cells = {cells}, density = 0.8442}}
        {_FRAMES}"""
    setup = f"""lattice fcc 0.8442
        region box block 0 {cells} 0 {cells} 0 {cells}
        create_box 1 box
        create_atoms 1 box
        mass 1 1
        velocity all create 1.44 {seed} loop geom
        neighbor 0.3 bin
        neigh_modify delay 0 every 20 check no
        {_PAIR}"""
    return run_file, setup


def large(folder: Path, seed: int) -> tuple[str, str]:
    """The melt with 27 million atoms."""
    return melt(folder, seed, cells=189)


def vapour(folder: Path, seed: int) -> tuple[str, str]:
    """Three clouds in a thin gas, quenched: the clouds turn into droplets and the gas does not."""
    random, side, spacing = np.random.default_rng(seed), 180, 1.2
    sites = np.indices((side,) * 3).reshape(3, -1).T + 0.5
    density = np.full(len(sites), 0.015)
    for centre in random.uniform(0, side, (3, 3)):
        apart = (sites - centre + side / 2) % side - side / 2
        density += 0.35 * np.exp(-(apart**2).sum(axis=1) / (2 * (side / 8.5) ** 2))
    positions = sites[random.random(len(sites)) < density * spacing**3] * spacing
    count = len(positions)
    with (folder / "vapour.data").open("w") as file:
        bounds = "".join(f"0 {side * spacing} {axis}lo {axis}hi\n" for axis in "xyz")
        file.write(f"Clouds\n\n{count} atoms\n1 atom types\n{bounds}\nMasses\n\n1 1\n\nAtoms\n\n")
        rows = np.column_stack([np.arange(1, count + 1), np.ones(count), positions])
        np.savetxt(file, rows, "%d %d %.2f %.2f %.2f")
    run_file = f"""app = "md"
        input = "vapour.data"
        dt = 0.01
        seed = {seed}
        thermostat = {{temperature = 0.5, damping = 2.0}}
        {_FRAMES}"""
    setup = f"""read_data {folder / "vapour.data"}
        velocity all create 0.5 {seed} dist gaussian
        timestep 0.01
        neighbor 0.6 bin
        neigh_modify delay 0 every 1 check yes
        {_PAIR}
        fix heat all langevin 0.5 0.5 2.0 {seed}
        """
    return run_file, setup


CASES = {"melt": melt, "vapour": vapour, "large": large}
