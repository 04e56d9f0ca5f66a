"""Crystal structure and centrosymmetry against LAMMPS's computes, on one partition and on many."""

import itertools

import numpy as np
import pytest
from ase.build import bulk
from ase.cluster import Icosahedron

from lockstep.apps.analysis.measures import structure
from lockstep.apps.lammps import library
from tests.apps.analysis.scenes import analyse, atoms_of, system_of

GRIDS = [(1, 1, 1), (3, 2, 2)]
NEAREST = 1.1
CRYSTALS = {
    "fcc": lambda: bulk("Cu", "fcc", a=NEAREST * 2**0.5, cubic=True) * 6,
    "bcc": lambda: bulk("Fe", "bcc", a=NEAREST * 2 / 3**0.5, cubic=True) * 7,
    "hcp": lambda: bulk("Mg", "hcp", a=NEAREST, covera=1.6, orthorhombic=True) * (8, 5, 5),
    "cubic_diamond": lambda: bulk("Si", "diamond", a=NEAREST * 4 / 3**0.5, cubic=True) * 4,
    "hexagonal_diamond": lambda: (
        bulk("CC", "wurtzite", a=NEAREST * (8 / 3) ** 0.5, orthorhombic=True) * (5, 3, 3)
    ),
}


def crystal(name, shake=0.0, vacancies=0):
    atoms, random = CRYSTALS[name](), np.random.default_rng(1)
    positions = random.permutation(atoms.positions)[vacancies:]
    return positions + random.normal(0, shake, positions.shape), atoms.cell.lengths()


def per_atom(column, positions, lengths, grid, **settings):
    """In the order of `positions`."""
    system = system_of(lengths, grid, atoms=len(positions))
    keys = {"frame_every": 0, "dump_every": 1, "dump_columns": ["id", column]}
    rows = np.loadtxt(analyse(system, positions, **keys, **settings)["dump"].splitlines()[9:])
    values = dict(rows.tolist())
    return np.array([values[each] for each in atoms_of(system, positions)["ids"]])


def by_lammps(compute, positions, lengths):
    lammps = pytest.importorskip("lammps")
    library.load()  # It finds MPI.
    with lammps.lammps(cmdargs=["-screen", "none", "-log", "none"]) as instance:
        box = " ".join(f"0 {each}" for each in lengths)
        instance.commands_list(["atom_modify map yes", f"region b block {box}", "create_box 1 b"])
        count, inside = len(positions), (positions % lengths).ravel().tolist()
        instance.create_atoms(count, list(range(1, count + 1)), [1] * count, inside)
        instance.commands_list(["mass 1 1", "pair_style zero 2.5", "pair_coeff * *"])
        instance.commands_list([f"compute c all {compute}", "compute s all reduce sum c_c"])
        instance.commands_list(["thermo_style custom c_s", "run 0"])
        values = instance.numpy.extract_compute("c", lammps.LMP_STYLE_ATOM, lammps.LMP_TYPE_VECTOR)
        return values[np.argsort(instance.numpy.extract_atom("id")[:count])]


@pytest.mark.parametrize("grid", GRIDS)
@pytest.mark.parametrize("shake", [0, 0.03])
@pytest.mark.parametrize("name", CRYSTALS)
def test_every_atom_of_a_crystal_is_recognised(name, shake, grid):
    positions, lengths = crystal(name, shake)
    system = system_of(lengths, grid, atoms=len(positions))
    counts = analyse(system, positions, colour="structure", frame_every=0)["structures"]
    usual = {"fcc", "hcp", "bcc", "ico", "other"}
    assert set(counts) > usual if "diamond" in name else set(counts) == usual
    assert counts[name] == sum(counts.values()) == len(positions)


def faulted():
    """Close-packed planes with a twin and a stacking fault."""
    planes = ["ABC".index(each) for each in "ABCABCBACBABC"]
    sites = [
        (i + k / 2 + plane / 2, (j + k / 2 + plane / 6) * 3**0.5, z * (2 / 3) ** 0.5)
        for (z, plane), i, j, k in itertools.product(enumerate(planes), range(9), range(5), (0, 1))
    ]
    positions = np.array(sites[5:]) + np.random.default_rng(0).normal(0, 0.02, (len(sites) - 5, 3))
    return positions * NEAREST, np.array([9, 5 * 3**0.5, len(planes) * (2 / 3) ** 0.5]) * NEAREST


def particle():
    return Icosahedron("Cu", 5, NEAREST * 2**0.5).positions + 0.3, np.full(3, 12.0)


@pytest.mark.parametrize("grid", GRIDS)
@pytest.mark.parametrize(
    ("scene", "cutoff", "present"),
    [
        (faulted, 1.207, {"fcc", "hcp", "other"}),
        (particle, 1.22, {"fcc", "hcp", "ico", "other"}),
        (lambda: crystal("bcc", 0.02, vacancies=6), 1.394, {"bcc", "other"}),
    ],
)
def test_defects_are_those_that_lammps_finds(scene, cutoff, present, grid):
    positions, lengths = scene()
    ours = per_atom("structure", positions, lengths, grid).astype(int)
    assert (ours == by_lammps(f"cna/atom {cutoff * NEAREST}", positions, lengths) % 5).all()
    assert {structure.NAMES[each] for each in ours} == present


def test_a_vacancy_in_diamond_marks_its_first_and_second_neighbours():
    positions, lengths = crystal("cubic_diamond", 0.02, vacancies=1)
    assert (per_atom("structure", positions, lengths, (3, 2, 2)) == structure.OTHER).sum() == 16


@pytest.mark.parametrize("grid", GRIDS)
@pytest.mark.parametrize(("name", "neighbours"), [("fcc", 12), ("bcc", 8), ("hcp", 18)])
def test_centrosymmetry_is_that_of_lammps(name, neighbours, grid):
    positions, lengths = crystal(name, 0.08, vacancies=20)
    keys = {"centrosymmetry_neighbours": neighbours}
    ours = per_atom("centrosymmetry", positions, lengths, grid, **keys)
    theirs = by_lammps(f"centro/atom {neighbours}", positions, lengths)
    np.testing.assert_allclose(ours, theirs, rtol=1e-11)


@pytest.mark.parametrize("column", ["structure", "centrosymmetry"])
@pytest.mark.parametrize("shake", [0, 0.12])
def test_neither_partitions_nor_equal_distances_change_a_bit(column, shake):
    positions, lengths = crystal("fcc", shake, vacancies=40)
    positions = np.vstack([positions, positions[:3]])  # Some atoms coincide.
    whole, parts = (per_atom(column, positions, lengths, grid) for grid in [(1, 1, 1), (3, 3, 2)])
    assert (whole == parts).all()
    assert len(set(whole)) > 1


def test_a_lone_atom_is_not_taken_for_a_symmetric_one():
    assert np.isnan(
        per_atom("centrosymmetry", np.array([[1.0, 1, 1], [2, 1, 1]]), 9, GRIDS[1])
    ).all()


@pytest.mark.parametrize("grid", [*GRIDS, (6, 1, 5)])
def test_shaken_diamond_is_judged_as_by_ovito(grid):
    """The atoms that `IdentifyDiamondModifier` of OVITO 3.17 does not call diamond."""
    others = [1, 30, 59, 69, 89, 115, 136, 160, 162, 170, 176, 177, 178, 208, 218, 236, 296, 301]
    others += [326, 335, 340, 354, 357, 358, 365, 366, 378, 397, 416, 417, 423, 433, 442, 444]
    others += [448, 457, 493, 509]
    positions, lengths = crystal("cubic_diamond", shake=0.088)
    found = per_atom("structure", positions % lengths, lengths, grid)
    assert np.flatnonzero(found != structure.CUBIC_DIAMOND).tolist() == others


@pytest.mark.parametrize("name", ["bcc", "diamond"])
def test_a_box_of_one_unit_cell_has_its_structure(name):
    atoms = bulk("Fe", name, a=NEAREST * (2 if name == "bcc" else 4) / 3**0.5, cubic=True) * (
        1,
        4,
        4,
    )
    found = per_atom(
        "structure", atoms.positions, atoms.cell.lengths(), GRIDS[0], neighbour_distance=1.2
    )
    assert set(found) == {structure.BCC if name == "bcc" else structure.CUBIC_DIAMOND}


def test_shaken_bcc_around_a_void_has_the_count_of_ovito():
    atoms = bulk("Fe", "bcc", a=NEAREST * 2 / 3**0.5, cubic=True) * 36
    lengths = atoms.cell.lengths()
    positions = atoms.positions + np.random.default_rng(0).normal(0, 0.08, (len(atoms), 3))
    positions = positions[np.linalg.norm(positions - lengths / 2, axis=1) > 8]
    system = system_of(lengths, (2, 2, 2), atoms=len(positions))
    assert analyse(system, positions, structures=True, frame_every=0)["structures"]["bcc"] == 63_954
