"""Default measurements follow from the atoms alone: not from units, box or partitions."""

import dataclasses
import functools
import itertools

import numpy as np
import pytest
from ase import Atoms
from ase.build import bulk
from ase.neighborlist import neighbor_list

import lockstep
from lockstep.apps.dump import program as dump_program
from lockstep.apps.md import toolkit
from lockstep.apps.md.config import first_shell
from tests.apps.analysis import scenes
from tests.apps.lammps import comparing
from tests.apps.md import harness

TABLE = {"frame_every": 0, "structures": True, "msd": False}
LENGTHS = {"real": 1, "nano": 0.1, "si": 1e-10, "cgs": 1e-8, "micro": 1e-4, "electron": 1.88972612}
COUNTS = ("mean_coordination", "clusters", "structures")


def shaken(atoms, amount=0.04):
    atoms.rattle(amount, seed=1)
    return atoms


def embedded(matrix, guest, radius):
    def away(atoms):
        return np.linalg.norm(atoms.positions - matrix.cell.lengths() / 2, axis=1)

    return shaken(matrix[away(matrix) > radius + 2] + guest[away(guest) < radius])


@functools.cache
def system(name):
    def cubes(element, cells):
        return bulk(element, cubic=True) * cells

    gas = np.random.default_rng(0).random((300, 3)) * 60
    return {
        "one cell": lambda: cubes("Cu", 1),
        "thin": lambda: shaken(cubes("Fe", (6, 6, 1))),
        "wide": lambda: shaken(cubes("Cs", (4, 3, 2))),
        "dense inclusion": lambda: embedded(cubes("W", 10), cubes("C", 9), 7),
        "sparse inclusion": lambda: embedded(cubes("C", 8), cubes("Pb", 6), 9),
        "gas": lambda: Atoms("Ar300", gas, cell=[60] * 3, pbc=True),
    }[name]()


SYSTEMS = ("one cell", "thin", "wide", "dense inclusion", "sparse inclusion", "gas")


def frame_of(positions, lengths, origin=(0, 0, 0), ids=None, types=1, timestep=0):
    ids = np.arange(len(positions)) + 1 if ids is None else ids
    lines = [f"ITEM: TIMESTEP\n{timestep}\nITEM: NUMBER OF ATOMS\n{len(ids)}"]
    lines += ["ITEM: BOX BOUNDS pp pp pp"]
    lines += [f"{low} {low + side}" for low, side in zip(origin, lengths, strict=True)]
    rows = zip(ids, np.broadcast_to(types, len(ids)), *positions.T, strict=True)
    return "\n".join(
        [*lines, "ITEM: ATOMS id type xu yu zu", *(" ".join(map(str, e)) for e in rows), ""]
    )


def of_dump(folder, text, **keys):
    (folder / "a.dump").write_text(text)
    keys = {"app": "dump", "input": "a.dump", "analysis": TABLE} | keys
    (folder / "a.toml").write_text("".join(f"{k} = {harness.toml(v)}\n" for k, v in keys.items()))
    return [*lockstep.run_inline(folder / "a.toml")]


def as_dump(folder, atoms):
    return of_dump(folder, frame_of(atoms.positions, atoms.cell.lengths()), units="metal")[0]


def of_toolkit(atoms, grid, cutoff):
    box = {"lengths": atoms.cell.lengths(), "grid": grid}
    made = toolkit.make_system(**box, atoms=len(atoms), cutoff=cutoff, units="metal")
    places = atoms.get_positions(wrap=True, eps=0)

    def simulate(step):
        rows = np.flatnonzero(made.partitions_of(places) == step.partition)
        toolkit.save_atoms(step, made, ids=rows + 1, positions=places[rows])

    parts = {"partitions": made.grid.size, "neighbours": made.grid}
    analyse = toolkit.make_analysis(made, **TABLE).declare
    return next(
        iter(
            lockstep.run_inline(
                lockstep.Program(simulate=simulate, analyse=analyse, steps=1, **parts)
            )
        )
    )


def counts(result):
    return [result[key] for key in COUNTS]


@pytest.mark.parametrize("name", SYSTEMS)
def test_counts_are_those_of_brute_force_and_of_ovito(tmp_path, name):
    atoms, found = system(name), as_dump(tmp_path, system(name))
    pairs = neighbor_list("i", atoms, found["neighbour_distance"])
    assert found["mean_coordination"] == len(pairs) / len(atoms)
    usual = {"one cell": 12, "sparse inclusion": 4, "gas": 0}.get(name, 14)
    assert np.median(np.bincount(pairs, minlength=len(atoms))) == usual

    pytest.importorskip("ovito.io.ase")
    from ovito.io.ase import ase_to_ovito
    from ovito.modifiers import CommonNeighborAnalysisModifier

    (data := ase_to_ovito(atoms)).apply(CommonNeighborAnalysisModifier())
    theirs = np.bincount(data.particles["Structure Type"], minlength=4)
    assert [found["structures"][key] for key in ("fcc", "hcp", "bcc")] == [*theirs[1:4]]


@pytest.mark.parametrize("name", SYSTEMS)
def test_units_origin_images_and_partitions_change_no_count(tmp_path, name, monkeypatch):
    atoms, random = system(name), np.random.default_rng(2)
    wanted, lengths = as_dump(tmp_path, atoms), atoms.cell.lengths()
    for units, length in LENGTHS.items():
        moved = (
            atoms.positions + (random.random(3) + random.integers(-3, 4, (len(atoms), 3))) * lengths
        )
        monkeypatch.setattr(
            dump_program, "_ATOMS_OF_A_PARTITION", len(atoms) // random.integers(1, 5)
        )
        text = frame_of(moved * length, lengths * length, random.normal(0, 30, 3) * length)
        [found] = of_dump(tmp_path, text, units=units)
        assert found["neighbour_distance"] / length == pytest.approx(
            wanted["neighbour_distance"], 0.01
        )
        assert counts(found)[1:] == counts(wanted)[1:]
        if units != "electron":  # The distance has three digits, in any units.
            assert found["mean_coordination"] == wanted["mean_coordination"]


@pytest.mark.parametrize("name", SYSTEMS[:3])
def test_a_repeated_cell_has_the_same_neighbours(tmp_path, name):
    one, many = (as_dump(tmp_path, system(name) * times) for times in (1, (2, 1, 4)))
    assert (many["mean_coordination"], many["rdf_r"]) == (one["mean_coordination"], one["rdf_r"])
    assert many["structures"] == {key: 8 * count for key, count in one["structures"].items()}


@pytest.mark.parametrize("name", SYSTEMS)
def test_md_and_the_toolkit_count_as_a_dump_does_whatever_their_cutoff(tmp_path, name):
    atoms = system(name)
    wanted = counts(as_dump(tmp_path, atoms))
    harness.write_data(tmp_path / "in.data", atoms.positions + 7.7, atoms.cell.lengths())
    keys = {"input": "in.data", "units": "metal", "lj": {"epsilon": 0.001, "sigma": 0.1}}
    [found] = harness.run(tmp_path, **keys, cutoff=1.5, dt=harness.INSTANT, analysis=TABLE)
    assert counts(vars(found)) == wanted
    assert counts(of_toolkit(atoms, (2, 1, 3), 1.5)) == wanted


def test_a_script_counts_as_a_dump_does(tmp_path):
    pytest.importorskip("lammps")
    script = (
        "units si; lattice bcc 2.87e-10; region box block 0 5 0 5 0 1; create_box 1 box; "
        "create_atoms 1 box; mass 1 1e-25; neighbor 1e-10 bin; pair_style zero 4e-10; "
        "pair_coeff * *; run 1"
    )
    comparing.load(tmp_path, script)
    (tmp_path / "run.toml").write_text(
        (tmp_path / "run.toml").read_text().partition("[analysis]")[0]
        + "analysis.structures = true"
    )
    [found] = lockstep.run_inline(tmp_path / "run.toml")
    assert (found["mean_coordination"], found["structures"]["bcc"]) == (14, 50)


@pytest.mark.parametrize(
    "lattice",
    [{"cells": [40, 40, 1]}, {"cells": 40, "regions": [{"centre": [25, 30, 90], "radius": 24}]}],
)
def test_md_finds_the_gap_in_samples_of_a_large_system(tmp_path, monkeypatch, lattice):
    keys = {"lattice": lattice | {"kind": "bcc", "constant": 3.3}, "units": "metal", "masses": [1]}
    keys |= {"lj": {"epsilon": 0.1, "sigma": 1}}
    [whole] = harness.run(tmp_path, **keys)
    monkeypatch.setattr(first_shell, "_WHOLE_ATOMS_MAX", 100)
    assert 3.5 < harness.run(tmp_path, **keys)[0].neighbour_distance == whole.neighbour_distance


def test_reduced_units_have_their_distance_under_any_cutoff_and_a_structure_at_any_density():
    sites = (bulk("Fe", a=1.2, cubic=True) * 5).positions
    dense = dataclasses.replace(scenes.system_of(6, atoms=250), cutoff=1.12)
    assert scenes.analyse(dense, sites, **TABLE)["mean_coordination"] == 14
    sparse = scenes.system_of(24, (2, 2, 1), atoms=250)
    assert scenes.analyse(sparse, sites * 4, **TABLE)["structures"]["bcc"] == 250


def test_grains_without_a_shell_get_no_neighbours_of_atoms(tmp_path):
    text = frame_of(system("gas").positions * 1e-3, [0.06] * 3)
    [found] = of_dump(tmp_path, text, units="si", analysis={"width": 8, "height": 8})
    assert "neighbour_distance" in found["neighbours_not_measured"]
    assert not found.keys() & {"mean_coordination", "clusters"}
    with pytest.raises(lockstep.ProgramError, match="neighbour_distance"):
        of_dump(tmp_path, text, units="si", analysis={"colour": "cluster"})


def test_a_plane_is_measured_in_two_dimensions_however_thick_its_box_is(tmp_path):
    random, sites = np.random.default_rng(0), np.indices((9, 9, 1)).reshape(3, -1).T * 1.2
    frames = [sites + random.normal(0, 0.05, sites.shape) * [1, 1, 0] for _ in range(2)]
    table = {"frame_every": 0, "strain": True, "dump_every": 1, "dump_columns": ["d2min"]}
    gaps = (frames[1][:, None] - frames[1] + 5.4) % 10.8 - 5.4
    apart = np.linalg.norm(gaps, axis=2)[~np.eye(81, dtype=bool)]
    d2min = []
    for side in 0.2, 1, 10:
        text = "".join(frame_of(each, (10.8, 10.8, side), (0, 0, -side / 2)) for each in frames)
        _, found = of_dump(tmp_path, text, units="lj", analysis=table)
        assert found["mean_coordination"] == (apart < 1.5).sum() / 81
        edges = np.arange(101) * 2 * found["rdf_r"][0]
        rings = np.pi * np.diff(edges**2) * len(apart) / 10.8**2
        assert found["rdf"] == pytest.approx(np.histogram(apart, edges)[0] / rings)
        d2min.append(np.array(found["dump"].splitlines()[9:], float))
    for one, other in itertools.pairwise(d2min):
        assert one == pytest.approx(other, nan_ok=True)


def test_an_own_array_may_have_the_name_of_the_block_that_md_counts_displacements_from():
    places, ids = system("gas").positions, np.arange(300)
    made = toolkit.make_system(lengths=[60] * 3, grid=(1, 1, 1), atoms=300, cutoff=2.5)

    def simulate(step):
        toolkit.save_atoms(step, made, ids=ids, positions=places + step.number, starts=places)

    analyse = toolkit.make_analysis(made, ["starts"], frame_every=0).declare
    program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=1, steps=2)
    assert [each["msd"] for each in lockstep.run_inline(program)] == pytest.approx([0, 3])


@pytest.mark.parametrize("release", [(0, 8, 0), (0, 8, 1), None])
def test_a_run_of_an_earlier_release_is_told_its_distances(tmp_path, monkeypatch, release):
    monkeypatch.setattr(lockstep, "earlier_release", lambda parts=2: release and release[:parts])
    said = harness.load(tmp_path, lattice={"cells": 4, "density": 0.8}, cutoff=1.12).description
    assert ("neighbours lie within 1.5," in said) == (release == (0, 8, 0))


def test_metres_under_reduced_units_get_no_distances_of_atoms(tmp_path):
    [found] = of_dump(tmp_path, frame_of(system("gas").positions * 1e-5, [6e-4] * 3), units="lj")
    assert "neighbours_not_measured" in found
    assert np.mean(found["rdf"][50:]) == pytest.approx(1, 0.1)


def test_steering_gets_the_masses_of_a_scripts_spheres(tmp_path):
    pytest.importorskip("lammps")
    script = (
        "atom_style sphere; lattice sc 1; region box block 0 3 0 3 0 3; create_box 1 box; "
        "create_atoms 1 box; set type 1 mass 7; pair_style zero 1; pair_coeff * *; run 1"
    )
    program = comparing.load(tmp_path, script)

    def analyse(step):
        step.steering = {"dump_every": 1, "dump_columns": ["mass"]}
        program.analyse(step)

    [found] = lockstep.run_inline(dataclasses.replace(program, analyse=analyse))
    assert {*found["dump"].splitlines()[9:]} == {b"7.0"}
