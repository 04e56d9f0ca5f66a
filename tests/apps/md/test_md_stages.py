"""Stages, open boxes and boxes that change, through resumes, plans, files and mistakes."""

import math
import tomllib
from pathlib import Path

import numpy as np
import pytest

import lockstep
from lockstep.client.inline import inline_results
from tests.apps.md.harness import (
    brute_force,
    droplet_in_gas,
    error,
    jostled,
    load,
    potential_file,
    read_configuration,
    run,
    run_file,
    write_data,
)
from tests.apps.md.test_md_cluster import on_cluster
from tests.apps.md.test_md_export import command

STUDIES = Path(__file__).parents[3] / "examples/md/studies"
CRYSTAL = {"lattice": {"cells": [6, 5, 5], "density": 0.95}, "initial_temperature": 1.0}
NVT = {"kind": "nose-hoover", "temperature": 1.0, "damping": 0.2}
NPT = {"thermostat": NVT, "barostat": {"pressure": {"x": 2, "y": 2}, "damping": 0.5}}
LOW = {"low": {"z": [-math.inf, 2]}}


def lengths_of(step):
    return np.array([*step.lengths.values()])


def test_a_finished_run_goes_on_with_more_stages_and_changes_no_digit(tmp_path):
    first = CRYSTAL | {"steps": 2, "timesteps_per_step": 8, "grid": [2, 2, 1], "domains": 8}
    held = NPT | {"groups": LOW, "freeze": ["low"]}
    pulled = {"timesteps": 20, "deform": {"z": {"scale": 1.03}}, "thermostat": NVT}
    files = [first, first | {"stages": [held | {"steps": 1}]}]
    paced = {"steps": 1, "adaptive_dt": {"move": 0.02}}
    relaxed = {"steps": 1, "minimize": {"force_tolerance": 0}}
    files.append(first | {"stages": [held | {"steps": 3}, pulled, paced, relaxed]})
    expected = [each.line for each in inline_results(run_file(tmp_path, **files[-1]))]
    for keys, steps, shape in zip(files, (2, 3, 10), [(2, 1), (2, 2), (3, 1)], strict=True):
        code, log = on_cluster(run_file(tmp_path, **keys), tmp_path / "out", *shape)
        assert code == 0, log
        assert (tmp_path / "out/results.jsonl").read_bytes().splitlines() == expected[:steps]

    files[-1]["stages"] = [held | {"steps": 4}, pulled]
    code, log = on_cluster(run_file(tmp_path, **files[-1]), tmp_path / "out", 2, 1)
    assert code != 0
    assert "stage from step 5" in log


def test_a_ramp_ties_a_run_to_its_length(tmp_path):
    def identities(thermostat):
        keys = CRYSTAL | {"thermostat": thermostat}
        return [load(tmp_path, **keys, steps=steps).identity for steps in (2, 3)]

    assert len({str(each) for each in identities(NVT)}) == 1
    assert len({str(each) for each in identities(NVT | {"final_temperature": 2})}) == 2


def test_stages_count_steps_timesteps_and_time(tmp_path):
    stages = [{"timesteps": 7, "dt": 0.002, "name": "short"}, {"steps": 2, "timesteps_per_step": 1}]
    steps = run(tmp_path, **CRYSTAL, timesteps_per_step=3, stages=stages)
    assert [each.timestep for each in steps] == [3, 6, 9, 10, 11, 12]
    assert [each.time for each in steps] == pytest.approx(
        [0.015, 0.021, 0.027, 0.029, 0.034, 0.039]
    )
    assert [each.stage for each in steps[1:]] == ["short"] * 3 + [3, 3]


@pytest.mark.parametrize("timesteps_per_step", [1, 25])
def test_atoms_that_leave_an_open_box_are_neither_lost_nor_wrapped(tmp_path, timesteps_per_step):
    positions, lengths = jostled((6, 5, 5), 1.6)
    velocities = np.zeros_like(positions) + np.array([-14.0, 3.0, 9.0])
    name = write_data(tmp_path / "start.data", positions, lengths, velocities=velocities)
    keys = {"input": name, "boundary": "f p s", "grid": [2, 2, 2], "domains": 16, "dt": 0.01}
    keys |= {"steps": 100 // timesteps_per_step // (8 if timesteps_per_step == 1 else 1)}
    analysis = {"width": 40, "height": 30, "frame_every": 3}
    *_, last = run(tmp_path, **keys, timesteps_per_step=timesteps_per_step, analysis=analysis)
    moved = (last.positions + last.images * lengths - positions).mean(axis=0)
    assert error(moved, velocities[0] * last.time) < 1e-12
    assert not last.images[:, [0, 2]].any()
    far = lengths * [100, 1, 100]
    assert error(last.energies, brute_force(last.positions, far, 2.5)[1]) < 1e-10
    assert last.lengths["x"] == lengths[0]
    assert last.lengths["z"] == pytest.approx(np.ptp(last.positions[:, 2]) + 2e-4 * lengths[2])
    assert last.clusters == 1


@pytest.mark.parametrize("scale", [0.62, 1.5])
def test_planned_domains_follow_a_box_that_changes(tmp_path, scale):
    positions, lengths = droplet_in_gas(spacing=1.68 * max(1, 0.9 / scale))
    name = write_data(tmp_path / "start.data", positions, lengths)
    keys = {"input": name, "initial_temperature": 0.5, "timesteps_per_step": 15}
    keys["stages"] = [{"steps": 5, "deform": {"x": {"scale": scale}, "z": {"scale": scale}}}]
    *_, whole = run(tmp_path, **keys, grid=[1, 1, 1], domains=1)
    *_, parts = run(tmp_path, **keys, grid=[3, 2, 2], domains=48)
    assert lengths_of(parts) == pytest.approx(lengths * [scale, 1, scale])
    assert error(parts.velocities, whole.velocities) < 1e-9


def test_a_gas_may_shrink_by_much(tmp_path):
    keys = {"lattice": {"cells": 5, "density": 0.2}, "thermostat": NVT, "grid": [1, 1, 1]}
    keys |= {"barostat": {"pressure": 1.5, "damping": 2.0}, "domains": 8}
    *_, last = run(tmp_path, **keys, steps=20, timesteps_per_step=25)
    assert last.strain["x"] < -0.25
    assert error(last.energies, brute_force(last.positions, lengths_of(last), 2.5)[1]) < 1e-10


@pytest.mark.parametrize(
    "squeeze",
    [{"deform": {"x": {"scale": 0.25}}}, {"barostat": {"pressure": 1.0, "damping": 0.5}}],
)
def test_a_box_may_shrink_under_the_default_grid(tmp_path, squeeze):
    keys = {"lattice": {"cells": 8, "density": 0.05}, "thermostat": NVT} | squeeze
    *_, last = run(tmp_path, **keys, steps=60, timesteps_per_step=10)
    assert last.strain["x"] < -0.5
    assert last.ids.tolist() == [*range(1, 2049)]


def test_a_timestep_that_leaps_misses_no_pair(tmp_path):
    keys = CRYSTAL | {"groups": {"fast": {"ids": [[300, 300]]}}, "grid": [2, 2, 1], "domains": 8}
    keys["velocities"] = [{"group": "fast", "set": {"x": 90, "y": 40, "z": 25}}]
    steps = run(
        tmp_path, **keys, adaptive_dt={"move": 0.04, "every": 3}, steps=8, timesteps_per_step=30
    )
    assert steps[-1].dt > 2 * steps[0].dt
    for step in steps[1::3]:
        assert error(step.energies, brute_force(step.positions, lengths_of(step), 2.5)[1]) < 1e-10


@pytest.mark.parametrize("name", ["solidification", "tension", "impact"])
def test_the_studies_run(tmp_path, name):
    potential_file("")
    keys = tomllib.loads((STUDIES / f"{name}.toml").read_text()) | {"timesteps_per_step": 2}
    keys["stages"] = [stage | {"steps": 1} for stage in keys["stages"]]
    keys["analysis"] |= {"width": 80, "height": 60}
    steps = run(tmp_path, **keys, domains=1)[1:]  # The harness adds a step of its own.
    assert [each.stage for each in steps] == [each["name"] for each in keys["stages"]]
    assert steps[-1].structures["fcc"] > 0.8 * steps[-1].atoms


def test_groups_have_their_own_temperatures_and_totals(tmp_path):
    groups = LOW | {"hot": {"z": [2.1, 5]}, "cold": {"without": ["low", "hot"]}}
    groups |= {"rod": {"axis": "x", "centre": [0, 4, 4], "radius": 2, "ids": [[300, 400], [1, 99]]}}
    thermostats = [
        {"group": "hot", "temperature": 0.9, "damping": 0.03},
        {"group": "cold", "kind": "csvr", "temperature": 0.2, "damping": 0.03},
    ]
    keys = CRYSTAL | {"groups": groups, "thermostat": thermostats, "freeze": ["low"]}
    [start] = run(tmp_path, lattice=CRYSTAL["lattice"], dt=1e-30)
    steps = run(tmp_path, **keys, steps=24, timesteps_per_step=15, grid=[2, 1, 2])
    for name, wanted in (("low", 0), ("hot", 0.9), ("cold", 0.2)):
        mean = np.mean([each.groups[name]["temperature"] for each in steps[4:]])
        assert mean == pytest.approx(wanted, rel=0.08)
    last, low = steps[-1], start.positions[:, 2] <= 2
    assert (last.positions[low] == start.positions[low]).all()
    rod = np.linalg.norm(start.positions[:, 1:] - 4, axis=1) <= 2
    rod &= (last.ids < 100) | ((last.ids >= 300) & (last.ids <= 400))
    found, unwrapped = last.groups["rod"], last.positions + last.images * lengths_of(last)
    assert found["atoms"] == rod.sum() > 0
    assert found["potential_energy"] == pytest.approx(last.energies[rod].sum())
    assert [*found["centre"].values()] == pytest.approx(unwrapped[rod].mean(axis=0))
    assert [*found["velocity"].values()] == pytest.approx(last.velocities[rod].mean(axis=0))


def test_a_thermostat_on_an_empty_group_does_nothing(tmp_path):
    keys = CRYSTAL | {"groups": {"none": {"z": [-2, -1]}}, "timesteps_per_step": 200}
    keys["barostat"] = {"pressure": 2, "damping": 1}
    [without] = run(tmp_path, **keys, grid=[1, 1, 1])
    idle = NVT | {"group": "none", "damping": 0.002, "chain": 1}
    [step] = run(tmp_path, **keys, grid=[1, 1, 1], thermostat=idle)
    assert step.groups["none"]["atoms"] == 0
    assert (step.velocities == without.velocities).all()


def test_a_group_gets_new_velocities_at_exactly_its_temperature(tmp_path):
    keys = {"groups": LOW, "velocities": [{"group": "low", "temperature": 3.0}], "dt": 1e-30}
    [step] = run(tmp_path, lattice=CRYSTAL["lattice"], **keys, grid=[2, 2, 1])
    low = step.groups["low"]
    assert low["temperature"] == pytest.approx(3.0)
    assert low["kinetic_energy"] == pytest.approx(step.kinetic_energy)
    assert np.abs([*low["velocity"].values()]).max() < 1e-14


def test_a_lattice_fills_only_its_regions(tmp_path):
    regions = [{"z": [0, 2]}, {"centre": [5, 4, 6], "radius": 1.9}]
    [whole] = run(tmp_path, lattice=CRYSTAL["lattice"], dt=1e-30)
    [step] = run(tmp_path, lattice=CRYSTAL["lattice"] | {"regions": regions}, grid=[2, 2, 2])
    kept = np.linalg.norm(whole.positions - [5, 4, 6], axis=1) <= 1.9
    assert np.array_equal(step.ids, whole.ids[kept | (whole.positions[:, 2] <= 2)])


@pytest.mark.parametrize("name", ["snapshots/step-000001.snapshot", "end.dump"])
def test_a_snapshot_carries_the_box_and_the_boundary_of_its_step(tmp_path, name):
    keys = CRYSTAL | NPT | {"boundary": "p p f", "steps": 2, "timesteps_per_step": 30}
    *_, last = run(tmp_path, **keys)
    assert command("run", tmp_path / "run.toml", "--inline", "--out", tmp_path).exit_code == 0
    assert command("export", tmp_path, tmp_path / "end.dump").exit_code == 0
    found = read_configuration(tmp_path / name)
    assert found.boundary == "ppf"
    assert found.lengths[:2] == pytest.approx(lengths_of(last)[:2], rel=1e-15)
    assert found.origin[2] < last.positions[:, 2].min() < 0
    assert (found.atoms.positions == last.positions).all()
    counting = {"keep_counting": True} if "snapshot" in name else {}
    [branch] = run(tmp_path, input=name, dt=1e-9, **counting)
    assert branch.potential_energy == pytest.approx(last.potential_energy)
    assert (branch.timestep, round(branch.time, 6)) == ((61, 0.3) if counting else (1, 0))


def test_an_xyz_file_with_an_open_axis_keeps_the_atoms_beyond_its_faces(tmp_path):
    header = 'Lattice="6 0 0 0 6 0 0 0 6" pbc="T T F"'
    (tmp_path / "a.xyz").write_text(f"3\n{header}\nA 1 1 -0.6\nA 1 7 0.6\nA 1 1 6.4\n")
    [step] = run(tmp_path, input="a.xyz", dt=1e-30)
    assert step.positions.tolist() == [[1, 1, -0.6], [1, 1, 0.6], [1, 1, 6.4]]
    assert step.energies[2] == 0 != step.energies[0]
    [step] = run(tmp_path, input="a.xyz", dt=1e-30, boundary="p p p")
    assert step.images[:, 2].tolist() == [-1, 0, 1]


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ({"boundary": "p p"}, "p, f, s or m for each axis"),
        (NPT | {"boundary": "s p p"}, "along x, which is not periodic"),
        (NPT | {"deform": {"y": {"rate": 1}}}, "both a barostat and deform"),
        ({"deform": {"y": {"rate": 1, "scale": 2}}}, "exactly one of rate"),
        ({"deform": {"y": {"rate": -300}}}, "leaves the box no length"),
        ({"deform": {"x": {"scale": 0.001}}, "dt": 1e-30}, "the box has collapsed"),
        ({"barostat": {"pressure": {"x": 1}, "damping": 1, "couple": "xy"}}, "coupled axes"),
        ({"barostat": {"pressure": {"x": 1}, "damping": {"y": 1}}}, "the same axes"),
        ({"thermostat": NVT | {"temperature": 0}}, "above zero"),
        ({"thermostat": NVT | {"kind": "csvr", "chain": 2}}, "only a Nose-Hoover"),
        ({"groups": LOW, "freeze": ["lo"]}, "'lo', which is none of all, low"),
        ({"groups": {"a": {"without": ["b"]}, "b": {}}}, "'b', which is not defined above"),
        ({"groups": {"a": {"types": [2]}}}, "names type 2"),
        ({"groups": {"a": {"radius": 2}}}, "both centre and radius"),
        ({"groups": LOW, "thermostat": [NVT, NVT | {"group": "low"}]}, "two thermostats"),
        ({"stages": [{"dt": 1}]}, r"one of steps and timesteps.*stages\[0\]|stages\[0\].*one of"),
        ({"minimize": {"force_tolerance": 0}, "thermostat": NVT}, "either minimize or thermostat"),
        ({"keep_counting": True}, "needs a kept snapshot"),
    ],
)
def test_a_mistake_is_named(tmp_path, keys, words):
    with pytest.raises(lockstep.LockstepError, match=words):
        run(tmp_path, **CRYSTAL, grid=[2, 1, 1], **keys)
