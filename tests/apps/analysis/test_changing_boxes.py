"""Measurements and frames in a box that is open, or that shrinks."""

import numpy as np
import pytest

import lockstep
from lockstep.apps.analysis import surroundings
from lockstep.apps.md import rendering
from tests.apps.analysis.scenes import analyse, droplets, system_of
from tests.apps.md.harness import INSTANT, NO_ANALYSIS, jostled, run, run_file, write_data

BONDS = """
import numpy as np

def bonds(positions, lengths):
    gaps = (positions[:, None] - positions + lengths / 2) % lengths - lengths / 2
    return (np.square(gaps).sum(axis=2) < 2.4**2).sum(axis=1)

def total(positions, lengths):
    return bonds(positions, lengths).sum()
"""
RDF = NO_ANALYSIS | {"rdf_bins": 20, "rdf_distance": 2.5}
SQUEEZED = {
    "lattice": {"cells": [2, 5, 5], "density": 0.8},
    "deform": {"x": {"scale": 0.8}},
    "initial_temperature": 0.3,
    "timesteps_per_step": 10,
    "steps": 4,
}


@pytest.mark.parametrize("boundary", ["s s s", "f f f", "m s f"])
def test_rdf_is_normalised_by_the_published_volume(tmp_path, boundary):
    positions, lengths = jostled((4, 4, 4), 1.6)
    positions[0] = [5, 5, 40]
    name = write_data(tmp_path / "in.data", positions, 2 * lengths)
    [step] = run(tmp_path, input=name, boundary=boundary, dt=INSTANT, analysis=RDF)
    r, edges = np.linalg.norm(positions[:, None] - positions, axis=2), np.linspace(0, 2.5, 21)
    ideal = 4 / 3 * np.pi * np.diff(edges**3) * step.atoms * (step.atoms - 1) / step.volume
    assert step.rdf == pytest.approx(np.histogram(r[r > 0], edges)[0] / ideal)


@pytest.mark.parametrize("distance", [None, 3.3])
def test_a_side_may_get_shorter_than_rdf_distance(tmp_path, distance):
    table = NO_ANALYSIS | {"rdf_bins": 20} | ({"rdf_distance": distance} if distance else {})
    squeeze = {"deform": {"x": {"scale": 0.41}}, "steps": 2, "dt": 1e-4}
    first, last = run(tmp_path, **SQUEEZED | squeeze, analysis=table)
    assert last.rdf_r == first.rdf_r and last.lengths["x"] < max(last.rdf_r)
    lengths = np.array([*last.lengths.values()])
    laps = np.indices((7, 3, 3)).reshape(3, -1).T - [3, 1, 1]
    gaps = last.positions[:, None, None] - last.positions[:, None] + laps * lengths
    r, edges = np.linalg.norm(gaps, axis=3), np.linspace(0, 40 * last.rdf_r[0], 21)
    ideal = 4 / 3 * np.pi * np.diff(edges**3) * last.atoms * (last.atoms - 1) / last.volume
    assert last.rdf == pytest.approx(np.histogram(r[r > 0], edges)[0] / ideal)


@pytest.mark.parametrize("grid", [(12, 1, 1), (7, 5, 2)])
@pytest.mark.parametrize("rdf_distance", [2.5, 5.0])
def test_partitions_narrower_than_any_distance_change_no_result(tmp_path, grid, rdf_distance):
    (code := tmp_path / "bonds.py").write_text(BONDS)
    table = {"width": 160, "height": 120, "colour": f"{code}:bonds", "total": f"{code}:total"}
    table |= {"rdf_distance": rdf_distance, "structures": True, "hide": {"z": [6, 9]}}
    table |= {"dump_every": 1, "dump_columns": ["id", "cluster", "centrosymmetry", "structure"]}
    positions, found = droplets(12, count=3), []
    for each in ((1, 1, 1), grid):
        found.append(analyse(system_of(12, each, len(positions)), positions, **table))
        found[-1]["dump"] = sorted(found[-1]["dump"].splitlines())
    assert found[0] == found[1]


def test_render_takes_its_default_distances_from_the_first_box(tmp_path):
    table = {"width": 120, "height": 90, "colour": "coordination", "colour_range": [0, 14]}
    path, out = run_file(tmp_path, **SQUEEZED, analysis=table), tmp_path / "out"
    with lockstep.run(path, out=out, nodes=2, cores=1, virtual_cores=True) as running:
        running.wait()
    stored = lockstep.read_snapshot(max((out / "snapshots").iterdir()))
    again = rendering.render(stored, {"analysis": table})
    assert again["frame"] == max(out.glob("frames/*.png")).read_bytes()


def test_a_default_distance_stays_in_a_later_box_that_is_shorter_than_it(tmp_path):
    pytest.importorskip("lammps")
    (path := tmp_path / "in.scan").write_text(
        "".join(
            f"clear\nunits metal\nlattice fcc 3.615\nregion all block 0 {n} 0 {n} 0 {n}\n"
            "create_box 1 all\ncreate_atoms 1 box\npair_style eam\npair_coeff * * Cu_u3.eam\n"
            "fix 1 all nve\nrun 100\n"
            for n in (3, 1)
        )
    )
    (tmp_path / "run.toml").write_text(
        f'app = "lammps"\ninput = "{path.name}"\ntimesteps_per_step = 100\n'
    )
    first, *_, last = lockstep.run_inline(tmp_path / "run.toml")
    assert last["atoms"] == 4 and last["mean_coordination"] == 12
    assert last["rdf_r"] == first["rdf_r"]
    assert np.multiply(last["rdf"], 3 / 4) == pytest.approx(np.multiply(first["rdf"], 107 / 108))


def test_a_maximum_over_the_last_atoms_is_no_sum():
    def fastest(types, speeds):
        return speeds[types == 2].max(initial=0)

    arrays = {"types": np.repeat([1, 2], [90, 10]), "speeds": np.arange(100.0)}
    with pytest.raises(lockstep.ProgramError, match="no sum over single atoms"):
        surroundings.total_alone(fastest, "fastest", arrays, np.arange(100), {})
