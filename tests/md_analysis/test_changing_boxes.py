"""Measurements and frames in a box that is open, or that shrinks."""

import numpy as np
import pytest

import lockstep
from lockstep.apps.md import rendering
from lockstep.apps.md.analysis import surroundings
from tests.md.harness import INSTANT, NO_ANALYSIS, jostled, run, run_file, write_data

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


def test_a_side_that_gets_shorter_than_rdf_distance_stops_the_run(tmp_path):
    with pytest.raises(lockstep.ProgramError, match=r"a side is 3\.2.* analysis\.rdf_distance"):
        run(tmp_path, **SQUEEZED, analysis=RDF | {"rdf_distance": 3.3})


def test_render_takes_its_default_distances_from_the_first_box(tmp_path):
    table = {"width": 120, "height": 90, "colour": "coordination", "colour_range": [0, 14]}
    path, out = run_file(tmp_path, **SQUEEZED, analysis=table), tmp_path / "out"
    with lockstep.run(path, out=out, nodes=2, cores=1, virtual_cores=True) as running:
        running.wait()
    stored = lockstep.read_snapshot(max((out / "snapshots").iterdir()))
    again = rendering.render(stored, {"analysis": table})
    assert again["frame"] == max(out.glob("frames/*.png")).read_bytes()


def test_a_default_distance_follows_a_side_that_gets_shorter_than_it(tmp_path):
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
    *_, last = lockstep.run_inline(tmp_path / "run.toml")
    assert last["atoms"] == 4 and last["mean_coordination"] == 12
    assert max(last["rdf_r"]) < 3.615 / 2


def test_a_maximum_over_the_last_atoms_is_no_sum():
    def fastest(types, speeds):
        return speeds[types == 2].max(initial=0)

    arrays = {"types": np.repeat([1, 2], [90, 10]), "speeds": np.arange(100.0)}
    with pytest.raises(lockstep.ProgramError, match="no sum over single atoms"):
        surroundings.total_alone(fastest, "fastest", arrays, np.arange(100), {})
