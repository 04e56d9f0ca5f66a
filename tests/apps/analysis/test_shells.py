"""The default neighbour distance lies between two shells, whatever the crystal."""

import numpy as np
import pytest
from ase.build import bulk

import lockstep
from lockstep.apps.analysis.measures.shells import find_gap
from lockstep.apps.md import build, toolkit
from tests.apps.analysis.scenes import liquid

DRIFTING = """
import numpy as np, lockstep
from lockstep.apps.md import toolkit
cells = np.indices((8, 4, 4)).reshape(3, -1).T[:, None]
places = (cells + [[0, 0, 0], [0.5, 0.5, 0], [0.5, 0, 0.5], [0, 0.5, 0.5]]).reshape(-1, 3) * 5 + 1
system = toolkit.make_system(
    lengths=(40, 20, 20), atoms=512, grid=(2, 1, 1), cutoff=6, units="metal"
)
def start(step):
    rows = np.flatnonzero(places[:, 0] // 20 == step.partition)
    toolkit.save_atoms(step, system, ids=rows + 1, positions=places[rows])
@lockstep.task
def move(ids, types, positions, images):
    return positions + 1
def simulate(step):
    old = {name: step.previous(name) for name in step.names}
    toolkit.save_atoms(step, system, ids=old["ids"], positions=move(**old))
program = lockstep.Program(
    start=start, simulate=simulate, analyse=toolkit.make_analysis(system, frame_every=0).declare,
    partitions=2, neighbours=system.grid, steps=4, keep_every=1,
)
"""


@pytest.mark.parametrize("shake", [0, 0.03])
@pytest.mark.parametrize("cells", [3, 9])
@pytest.mark.parametrize(
    ("element", "neighbours"),
    [("Ta", 14), ("Fe", 14), ("Cs", 14), ("Cu", 12), ("Pb", 12), ("Mg", 12), ("Si", 4), ("C", 4)],
)
def test_the_gap_lies_well_between_the_shells(element, neighbours, cells, shake):
    atoms = bulk(element, orthorhombic=True)
    shells = np.sort((whole := atoms * 7).get_distances(0, range(len(whole)), mic=True))
    positions = (atoms * (cells + 1)).positions
    gap = find_gap(
        positions + np.random.default_rng(0).normal(0, shake * shells[1], positions.shape)
    )
    inner, outer = shells[neighbours : neighbours + 2]
    assert 0.2 < (gap - inner) / (outer - inner) < 0.8


def test_a_hot_system_has_a_gap_and_a_gas_or_its_molecules_have_none():
    assert 1.35 < find_gap(liquid(14)) < 1.6
    gas = np.random.default_rng(0).random((3000, 3)) * 100
    assert find_gap(gas) is None
    assert find_gap(np.vstack([gas, gas + 0.4])) is None
    assert find_gap(np.zeros((20, 3))) is None


@pytest.mark.parametrize(("given", "expected"), [({}, 14), ({"neighbour_distance": 3.1}, 8)])
def test_md_counts_the_whole_first_shell_of_tantalum(given, expected):
    table = {"steps": 1, "units": "metal", "cutoff": 4.8, "masses": [180.9], "analysis": given}
    table |= {
        "lattice": {"kind": "bcc", "cells": 6, "constant": 3.3},
        "lj": {"sigma": 2.6, "epsilon": 0.5},
    }
    [result] = lockstep.run_inline(build(table))
    assert result["mean_coordination"] == expected


@pytest.mark.parametrize("grid", [(1, 1, 1), (3, 1, 2)])
@pytest.mark.parametrize(
    ("element", "kind", "neighbours"),
    [("Pb", "fcc", 12), ("Zr", "hcp", 12), ("K", "bcc", 14), ("C", "cubic_diamond", 4)],
)
def test_so_does_the_toolkit_for_any_crystal_and_it_keeps_that_distance(
    element, kind, neighbours, grid
):
    atoms = bulk(element, orthorhombic=True) * 6
    lengths, count = atoms.cell.lengths(), len(atoms)
    system = toolkit.make_system(lengths=lengths, atoms=count, grid=grid, cutoff=6, units="metal")

    def simulate(step):
        shrunk = [1, 1, 1, 0.7][step.number]
        positions = (atoms.positions + 0.01) % lengths * shrunk
        low, high = system.bounds(step.partition)
        rows = np.flatnonzero(((low <= positions) & (positions < high)).all(axis=1))
        toolkit.save_atoms(step, system, ids=rows + 1, positions=positions[rows])

    def analyse(step):
        if step.number != 2:
            analysis.declare(step)

    analysis = toolkit.make_analysis(system, structures=True, frame_every=0)
    *crystals, _, squeezed = lockstep.run_inline(
        lockstep.Program(
            simulate=simulate,
            analyse=analyse,
            partitions=system.grid.size,
            neighbours=system.grid,
            steps=4,
        )
    )
    for result in crystals:
        assert (result["mean_coordination"], result["clusters"]) == (neighbours, 1)
        assert result["structures"][kind] == count
    assert squeezed["mean_coordination"] > neighbours


def test_a_run_keeps_its_distance_when_it_resumes_without_its_input(tmp_path):
    (bulk("Ta", cubic=True) * 6).write(tmp_path / "ta.data", format="lammps-data", masses=True)
    keys = 'app = "md"\ninput = "ta.data"\nunits = "metal"\ncutoff = 4.8\n'
    keys += "lj = { sigma = 2.6, epsilon = 0.5 }\n"
    for steps in (1, 2):
        (tmp_path / "run.toml").write_text(f"{keys}steps = {steps}")
        options = {"out": tmp_path / "out", "nodes": 2, "cores": 1, "virtual_cores": True}
        with lockstep.run(tmp_path / "run.toml", **options) as run:
            assert list(run)[-1]["mean_coordination"] == 14
        (tmp_path / "ta.data").unlink(missing_ok=True)


def test_a_toolkit_program_may_treat_every_block_as_having_a_row_for_each_atom():
    atoms = bulk("Pb", cubic=True) * 5
    system = toolkit.make_system(
        lengths=2 * atoms.cell.lengths(), atoms=500, grid=(1, 1, 1), cutoff=6, units="metal"
    )
    keep = lockstep.task(lambda block, ids: block[ids > 1])

    def simulate(step):
        arrays = {name: keep(step.previous(name), step.previous("ids")) for name in step.names}
        toolkit.save_atoms(step, system, **arrays)

    program = lockstep.Program(
        start=lambda step: toolkit.save_atoms(
            step, system, ids=np.arange(1, 501), positions=atoms.positions
        ),
        simulate=simulate,
        analyse=toolkit.make_analysis(system, frame_every=0).declare,
        partitions=1,
        steps=2,
    )
    assert [each["clusters"] for each in lockstep.run_inline(program)] == [1, 1]


def test_the_toolkit_finds_the_gap_beside_a_large_void_in_the_middle():
    atoms = bulk("Pb", cubic=True) * 26
    lengths, places = atoms.cell.lengths(), atoms.positions + 1.2
    places = places[np.linalg.norm(places - lengths / 2, axis=1) > 58]
    ids = np.arange(len(places)) + 1
    system = toolkit.make_system(
        lengths=lengths, atoms=len(ids), grid=(1, 1, 1), cutoff=6, units="metal"
    )
    program = lockstep.Program(
        simulate=lambda step: toolkit.save_atoms(step, system, ids=ids, positions=places),
        analyse=toolkit.make_analysis(system, frame_every=0, rdf_bins=0).declare,
        partitions=1,
        steps=1,
    )
    [result] = lockstep.run_inline(program)
    assert 11 < result["mean_coordination"] < 12


def lead(simulate, start=None):
    atoms = bulk("Pb", cubic=True) * 5
    system = toolkit.make_system(
        lengths=atoms.cell.lengths(), atoms=500, grid=(1, 1, 1), cutoff=6, units="metal"
    )
    given = {"ids": np.arange(1, 501), "positions": atoms.positions}

    def save(step):
        toolkit.save_atoms(step, system, **given)

    return lockstep.Program(
        start=start or save,
        simulate=lambda step: simulate(step, save),
        analyse=toolkit.make_analysis(system, frame_every=0).declare,
        partitions=1,
        steps=3,
    )


def test_a_toolkit_program_sees_only_its_atoms_arrays_and_may_hand_those_on():
    def simulate(step, save):
        assert step.names == ("ids", "images", "positions", "types")
        if step.number == 1:
            for name in step.names:
                step.save(name, step.previous(name))
        else:
            save(step)

    assert [each["mean_coordination"] for each in lockstep.run_inline(lead(simulate))] == [12] * 3


def test_a_toolkit_run_that_began_with_the_gap_among_its_names_keeps_it_there():
    def start(step):  # As 0.6.0 saved it, with a distance behind the second shell.
        positions = (bulk("Pb", cubic=True) * 5).positions
        blocks = {"ids": np.arange(1, 501), "positions": positions, "types": np.ones(500, np.int32)}
        blocks |= {"images": np.zeros((500, 3), np.int32), "first shell": np.full(500, 5.5)}
        for name, block in blocks.items():
            step.save(name, block)

    def simulate(step, save):
        assert "first shell" in step.names
        save(step)

    results = lockstep.run_inline(lead(simulate, start))
    assert [each["mean_coordination"] for each in results] == [18] * 3


def test_a_toolkit_run_keeps_its_unlisted_gap_on_nodes_and_in_a_kept_snapshot(tmp_path):
    (tmp_path / "lead.py").write_text(DRIFTING)
    options = {"out": tmp_path / "out", "nodes": 2, "cores": 1, "virtual_cores": True}
    with lockstep.run(tmp_path / "lead.py", **options) as run:
        assert [each["mean_coordination"] for each in run] == [12] * 4
    piece = lockstep.read_snapshot(tmp_path / "out").piece(1)
    assert {*piece} == {"first shell", "ids", "images", "positions", "types"}
    assert len(piece["positions"]) == len(piece["first shell"]) == 256


def test_a_partition_that_began_empty_has_the_gap_though_save_atoms_is_not_called_again():
    atoms = bulk("Pb", cubic=True) * 4
    side = atoms.cell.lengths()[0]
    system = toolkit.make_system(
        lengths=(side, side, 4 * side), atoms=256, grid=(1, 1, 2), cutoff=6, units="metal"
    )

    def arrays(partition, lift):
        positions = atoms.positions + np.array([0.1, 0.1, lift * side])
        rows = np.flatnonzero(positions[:, 2] // (2 * side) == partition)
        zeros = np.zeros((len(rows), 3), np.int32)
        return {
            "ids": rows + 1,
            "positions": positions[rows],
            "types": zeros[:, 0] + 1,
            "images": zeros,
        }

    def simulate(step):
        for name, block in arrays(step.partition, 1.6 + step.number).items():
            step.save(name, block)

    program = lockstep.Program(
        start=lambda step: toolkit.save_atoms(step, system, **arrays(step.partition, 0.6)),
        simulate=simulate,
        analyse=toolkit.make_analysis(system, frame_every=0).declare,
        partitions=2,
        steps=2,
    )
    results = [(e["mean_coordination"], e["clusters"]) for e in lockstep.run_inline(program)]
    assert results == [(11, 1)] * 2
