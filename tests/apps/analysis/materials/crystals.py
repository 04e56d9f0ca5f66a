"""Crystals with defects, and what OVITO makes of the whole of one."""

import dataclasses

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

import lockstep
from lockstep.apps.analysis import AnalysisSettings
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.materials import library, reference
from lockstep.apps.md.toolkit import CheckingAnalysis
from tests.apps.analysis.scenes import atoms_of, system_of

FCC = np.array([[0, 0, 0], [0, 1, 1], [1, 0, 1], [1, 1, 0]]) / 2
LATTICES = {
    "fcc": (FCC, [1.6] * 3),
    "bcc": (np.array([[0, 0, 0], [0.5, 0.5, 0.5]]), [1.27] * 3),
    "hcp": (
        np.array([[0, 0, 0], [3, 3, 0], [3, 5, 3], [0, 2, 3]]) / 6,
        np.sqrt([1, 3, 8 / 3]) * 1.13,
    ),
    "cubic_diamond": (np.vstack([FCC, FCC + 0.25]), [2.0] * 3),
}
SLIPS = {  # Burgers vectors in cells, and the normals of their planes.
    "fcc": [([1 / 2, -1 / 2, 0], [1, 1, 1]), ([0, 1 / 2, 1 / 2], [1, 1, -1])],
    "bcc": [([1 / 2, 1 / 2, 1 / 2], [1, -1, 0]), ([1 / 2, -1 / 2, 1 / 2], [0, 1, 1])],
    "hcp": [([1, 0, 0], [0, 0, 1.0]), ([1, 0, 0], [0, 1.0, 0])],
}
SLIPS["cubic_diamond"] = SLIPS["fcc"]
BOXES = {"upright": {}, "tilted": {"tilts": (4.0, -2.0, 3.0)}, "open": {"boundary": "pfs"}}
QUIET = {"frame_every": 0, "rdf_bins": 0, "clusters": False, "msd": False}


def crystal(cells, lattice="fcc"):
    basis, sides = LATTICES[lattice]
    corners = np.indices(np.broadcast_to(cells, 3)).reshape(3, -1).T
    return (corners[:, None] + basis + 0.1).reshape(-1, 3) * sides


def polycrystal(length, lattice="fcc", grains=5, degrees=60, noise=0.02, seed=1, **box):
    """Its system and atoms. Grains that are turned by a few degrees meet in dislocations."""
    random, system = np.random.default_rng(seed), system_of(length, **box)
    prism = system.prism
    laps = np.unique((np.indices((3, 3, 3)).reshape(3, -1).T - 1) * system.periodic, axis=0)
    centres = prism.shifts(random.random((grains, 3)))
    tree = KDTree((centres + prism.shifts(laps)[:, None]).reshape(-1, 3))
    block = crystal(np.ceil(2.2 * length / np.array(LATTICES[lattice][1])).astype(int), lattice)
    block, parts = block - block.mean(axis=0), []
    for centre in centres:
        turn = Rotation.from_rotvec(random.normal(size=3) * degrees / 3**0.5, degrees=True)
        atoms = turn.apply(block) + centre
        parts.append(atoms[(tree.data[tree.query(atoms)[1]] == centre).all(axis=1)])
    atoms = prism.wrap(np.vstack(parts), system.periodic)[0]
    upright = prism.upright(atoms)
    atoms = atoms[(((upright > 0.3) & (upright < length - 0.3)) | system.periodic).all(axis=1)]
    atoms = np.delete(atoms, KDTree(atoms).query_pairs(0.7, output_type="ndarray")[:, 0], axis=0)
    return dataclasses.replace(system, atoms=len(atoms)), random.normal(atoms, noise)


def with_loops(length, lattice="fcc", loops=4, seed=1, tilts=(0, 0, 0), **box):
    """A crystal in which discs have slipped, each of which ends in a dislocation."""
    random, sides = np.random.default_rng(seed), np.array(LATTICES[lattice][1])
    cells, along = np.rint(length / sides).astype(int), sides[[0, 0, 1]]
    tilts, sites = tuple((np.rint(tilts / along) * along).tolist()), crystal(cells, lattice)
    system = system_of(cells * sides, atoms=len(sites), tilts=tilts, **box)
    prism, atoms, radius = system.prism, random.normal(sites, 0.02), 0.3 * length
    middle = prism.shifts(np.full((1, 3), 0.5))
    for number in range(loops):
        burgers, normal = np.array(SLIPS[lattice][number % len(SLIPS[lattice])])
        normal /= np.linalg.norm(normal)
        shift = prism.shifts(random.random((1, 3)) - 0.5) * np.where(system.periodic, 1, 0.6)
        gaps = prism.wrap(sites + shift, system.periodic)[0] - middle
        height = gaps @ normal
        out = np.linalg.norm(gaps - height[:, None] * normal, axis=1)
        turn = np.arctan2(height, out - radius) - np.arctan2(height, out + radius)
        fading = np.interp(np.linalg.norm(gaps, axis=1) / length, [0.3, 0.48], [1, 0])
        atoms += (turn * fading / (2 * np.pi))[:, None] * burgers * sides
    return system, atoms


def divided(system, grid):
    return dataclasses.replace(system, grid=lockstep.Grid(grid))


def follow(snapshots, dumped=(), skipped=(), has_images=True, **table):
    """Each snapshot has its own box, and deals out its atoms regardless of the cells."""
    table = QUIET | {"dump_every": 1, "dump_columns": ["id", *dumped]} | table
    first = snapshots[0][0]
    own = Workshop((), {} if has_images else {"images": "which are unknown"})
    analysis = CheckingAnalysis(
        first, lockstep.read_settings(table, AnalysisSettings), workshop=own
    )

    def simulate(step):
        for name, values in atoms_of(*snapshots[step.number]).items():
            step.save(name, values[step.partition :: step.partitions].copy())

    def declare(step):
        if step.number in skipped:
            reference.keep(step)
        else:
            analysis.declare_anywhere(step, snapshots[step.number][0], 10 * step.number)

    sizes = {"partitions": first.grid.size, "steps": len(snapshots)}
    return [*lockstep.run_inline(lockstep.Program(simulate=simulate, analyse=declare, **sizes))]


def whole(system, positions):
    """With the atoms in the order of their ids, as `columns` has them."""
    atoms = atoms_of(system, positions)
    order, data = np.argsort(atoms["ids"]), library.load().data.DataCollection()
    cell = np.column_stack([system.prism.vectors.T, system.origin])
    data.create_cell(cell, pbc=system.periodic).is2D = system.dimensions == 2
    particles = data.create_particles(count=len(order))
    particles.create_property("Position", data=atoms["positions"][order])
    types = particles.create_property("Particle Type", data=atoms["types"][order])
    for kind in range(len(system.masses)):
        types.add_type_id(kind + 1, particles)
    return data


def by_ovito(data, name, reference=None, **settings):
    ovito = library.load()
    modifier = getattr(ovito.modifiers, f"{name}Modifier")(**settings)
    if reference is not None:
        modifier.reference = ovito.pipeline.StaticSource(data=reference)
    data.apply(modifier)
    return data


def columns(result):
    """Of a dump whose first column is the id, in that order and without it."""
    table = np.loadtxt(bytes(result["dump"]).decode().splitlines()[9:])
    return table[np.argsort(table[:, 0]), 1:]
