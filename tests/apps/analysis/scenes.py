"""Runs the analysis on given atoms, with no dynamics."""

import io

import numpy as np
from PIL import Image

import lockstep
from lockstep.apps.analysis import Analysis, AnalysisSettings
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.snapshot import System


def system_of(lengths, grid=(1, 1, 1), atoms=1, origin=(0, 0, 0), names=("1",), **more):
    return System(
        origin=tuple(map(float, origin)),
        lengths=tuple(map(float, np.broadcast_to(lengths, 3))),
        grid=lockstep.Grid(grid),
        atoms=atoms,
        masses=tuple(1.0 + index for index in range(len(names))),
        type_names=names,
        units="lj",
        cutoff=2.5,
        dt=0.005,
        timesteps_per_step=10,
        **more,
    )


def atoms_of(system, unwrapped):
    """All atoms' blocks, with sparse ids that are not in order."""
    count = len(unwrapped)
    random = np.random.default_rng(count)
    positions, images = system.prism.wrap(unwrapped, system.periodic)
    return {
        snapshot.IDS: random.permutation(count) * 3 + 7,
        snapshot.TYPES: (np.arange(count) % len(system.masses) + 1).astype(np.int32),
        snapshot.POSITIONS: positions,
        snapshot.VELOCITIES: random.normal(size=(count, 3)),
        snapshot.IMAGES: images,
        snapshot.ENERGIES: random.normal(size=count),
    }


def program_of(system, trajectory, **settings):
    """`trajectory` has the unwrapped positions of each step."""
    analysis = Analysis(system, lockstep.read_settings(settings, AnalysisSettings))
    steps = [atoms_of(system, unwrapped) for unwrapped in trajectory]

    def simulate(step):
        atoms = steps[step.number]
        low, high = system.bounds(step.partition)
        positions = system.prism.upright(atoms[snapshot.POSITIONS])
        mine = ((positions >= low) & (positions < high)).all(axis=1)
        for name, values in atoms.items():
            step.save(name, values[mine])

    return lockstep.Program(
        simulate=simulate,
        analyse=analysis.declare,
        partitions=system.grid.size,
        steps=len(steps),
        neighbours=system.grid,
        warm_up=analysis.warm_up,
    )


def analyse(system, *trajectory, **settings):
    results = list(lockstep.run_inline(program_of(system, trajectory, **settings)))
    return results if len(results) > 1 else results[0]


def pixels_of(result):
    return np.asarray(Image.open(io.BytesIO(result["frame"]))).astype(int)


def liquid(length, seed=0, density=0.85):
    """A shaken face-centred lattice that fills a cube."""
    cells = max(round(length * (density / 4) ** (1 / 3)), 1)
    corners = np.indices((cells,) * 3).reshape(3, -1).T
    basis = np.array([[0, 0, 0], [0, 1, 1], [1, 0, 1], [1, 1, 0]]) / 2 + 0.25
    sites = (corners[:, None] + basis).reshape(-1, 3) * (length / cells)
    return sites + np.random.default_rng(seed).normal(0, 0.09, sites.shape)


def droplets(length, seed=0, count=6):
    """Balls of liquid in a thin vapour. Some lie across the periodic faces."""
    random = np.random.default_rng(seed)
    sites = liquid(length, seed)
    keep = random.random(len(sites)) < 0.01
    for centre in random.random((count, 3)) * length:
        gaps = (sites - centre + length / 2) % length - length / 2
        keep |= np.linalg.norm(gaps, axis=1) < random.uniform(0.3, 1) * length / count**0.5 / 2
    return sites[keep]
