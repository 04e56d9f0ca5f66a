"""What must not change a run: how often it is saved, where its box lies, and its workers."""

import numpy as np
import pytest

from lockstep import ProgramError
from lockstep.apps.kernels import exact_sums
from lockstep.apps.md.config import potentials
from lockstep.apps.md.integrate import groups, pacing
from lockstep.apps.md.timestep import layout, pieces
from tests.apps.md.harness import error, lammps, load, potential_file, run, write_data

CHAIN = {"kind": "nose-hoover", "temperature": 0.5, "damping": 0.5}
SIDEWAYS = {"thermostat": CHAIN, "barostat": {"pressure": {"x": 3, "y": 3}, "damping": 2}}
CONDITIONS = {
    "constant energy": {},
    **{
        kind: {"thermostat": CHAIN | {"kind": kind, "final_temperature": 1}}
        for kind in ("langevin", "csvr", "berendsen", "nose-hoover")
    },
    "rescale": {"thermostat": {"kind": "rescale", "temperature": 1, "every": 7}},
    **{f"barostat in {faces}": SIDEWAYS | {"boundary": faces} for faces in ("ppp", "pps", "ppm")},
    "deform": {"deform": {"x": {"scale": 0.9}}, "boundary": "pps", "thermostat": CHAIN},
    "adaptive": {"adaptive_dt": {"move": 0.01}, "thermostat": CHAIN | {"kind": "berendsen"}},
    "grips": {"freeze": ["foot"], "move": {"head": [0.1, 0, 0]}, **SIDEWAYS},
    "minimize": {"minimize": {"force_tolerance": 1e-9}, "boundary": "pps"},
}


def crystal(folder, origin, spacing=1.6):
    """With planes on the low faces. Returns the run's keys, and the positions."""
    basis = np.array([[0, 0, 0], [1, 1, 0], [1, 0, 1], [0, 1, 1]]) / 2
    sites = (np.indices((4, 4, 4)).reshape(3, -1).T[:, None] + basis).reshape(-1, 3) * spacing
    velocities = np.random.default_rng(0).normal(0, 0.7, sites.shape)
    name = write_data(
        folder / "in.data", sites, [4 * spacing] * 3, velocities=velocities, origin=origin
    )
    groups = {"foot": [-np.inf, spacing + origin], "head": [3 * spacing + origin, np.inf]}
    return {"input": name, "groups": {k: {"z": z} for k, z in groups.items()}}, sites + origin


@pytest.mark.parametrize("name", CONDITIONS)
def test_the_length_of_a_step_changes_only_rounding(tmp_path, name):
    keys = crystal(tmp_path, -2.3)[0] | CONDITIONS[name]
    one, many = (run(tmp_path, **keys, steps=n, timesteps_per_step=60 // n)[-1] for n in (1, 12))
    assert error(many.energies, one.energies) < 1e-9
    assert error([*many.pressure_tensor.values()], [*one.pressure_tensor.values()]) < 1e-9


@pytest.mark.parametrize("face", "sm")
def test_a_barostat_follows_a_face_on_every_timestep_as_in_lammps(tmp_path, face):
    keys = crystal(tmp_path, -2.3)[0] | SIDEWAYS
    [ours] = run(tmp_path, (3, 2), **keys, boundary=f"p p {face}", timesteps_per_step=100)
    script = f"""boundary p p {face}
        read_data in.data
        pair_style lj/cut 2.5
        pair_coeff * * 1 1
        neigh_modify every 1 delay 0 check no
        fix 1 all npt temp 0.5 0.5 0.5 x 3 3 2 y 3 3 2
        run 100
        unfix 1"""
    assert error(ours.velocities, lammps(tmp_path, script).velocities) < 1e-9


@pytest.mark.parametrize("seed", range(6))
def test_an_atom_that_does_not_move_keeps_its_coordinates(tmp_path, seed):
    random = np.random.default_rng(seed)
    keys, given = crystal(tmp_path, random.uniform(-9, 3), random.uniform(1.5, 1.7))
    held = {"steps": 2, "freeze": ["foot"], "move": {"head": [0.3, 0, 0]}}
    again = held | {"groups": keys["groups"], "deform": {"x": {"scale": 1.01}}}
    steps = run(tmp_path, (1 + seed % 3, 2), **keys, **held, stages=[again], timesteps_per_step=15)
    foot, head = (
        (low <= given[:, 2]) & (given[:, 2] <= high)
        for low, high in (each["z"] for each in keys["groups"].values())
    )
    for step in steps:
        np.testing.assert_array_equal(step.positions[foot | head, 1:], given[foot | head, 1:])
        assert not step.images[foot].any()
        assert [each["atoms"] for each in step.groups.values()] == [foot.sum(), head.sum()]
    np.testing.assert_array_equal(steps[1].positions[foot], given[foot])


def test_of_atoms_that_allow_the_same_timestep_the_pacer_does_not_follow_their_order():
    atoms, roles = np.zeros((2, layout.ATOM)), np.zeros((1, groups.CLASHES + 1))
    atoms[:, layout.ID], atoms[:, layout.VELOCITY], roles[:, groups.PACES] = (1, 2), (1, -1), 1
    rules = np.ones(1), np.zeros(0, np.int32), roles, 0.0, 0.1, np.inf
    found = np.zeros((2, 1, pacing._PACER))
    for rows, pacers in zip(([0, 1], [1, 0]), found, strict=True):
        pacing._find(atoms, np.zeros((2, 4)), np.array(rows, np.int32), *rules, pacers)
    np.testing.assert_array_equal(*found)


def test_a_probe_does_not_depend_on_the_forces_that_its_rank_has_met(tmp_path, monkeypatch):
    chosen, choose = [], potentials.choose
    monkeypatch.setattr(potentials, "choose", lambda *a: chosen.append(choose(*a)) or chosen[0])
    keys = {"lattice": {"cells": 4, "constant": 3.6}, "eam": potential_file("Cu_u3.eam")}
    probe = load(tmp_path, **keys).simulate.probe
    before = probe(1)
    chosen[0].potential.fit(np.inf, 64.0**4)  # As after a very hard collision.
    np.testing.assert_array_equal(probe(1), before)


def test_a_kinetic_energy_that_is_too_large_is_noticed_within_a_step(tmp_path):
    keys = {"lattice": {"cells": 5, "density": 0.8}, "masses": [1e13], "timesteps_per_step": 2}
    cooling = {"kind": "rescale", "temperature": 1}
    with pytest.raises(ProgramError, match="cannot add up a kinetic energy"):
        run(tmp_path, **keys, initial_temperature=1e13, thermostat=cooling)


def test_the_sums_of_a_billion_atoms_in_pieces_are_exact():
    energy, count, parts = 2.0**-5 - 2.0**-30, 100_001, 10_001  # It fills its limb.
    atoms, tallies = np.zeros((count, layout.ATOM)), np.full((count, layout.TALLY), energy)
    whole = sum([pieces.add_up(atoms, tallies, np.ones(1))] * parts)
    assert exact_sums.total(whole)[1] == energy * (count * parts)


@pytest.mark.parametrize(
    "squeeze",
    [{"deform": {"z": {"scale": 0.1}}}, {"barostat": {"pressure": {"z": 0.3}, "damping": 0.5}}],
)
def test_a_box_may_shrink_to_a_fraction_within_a_step(tmp_path, squeeze):
    keys = {"lattice": {"cells": [2, 2, 12], "density": 0.005}, "thermostat": CHAIN} | squeeze
    one, shared, many = (
        run(tmp_path, crews, **keys, steps=n, timesteps_per_step=200 // n, dt=0.001)[-1]
        for crews, n in (((1, 1), 1), ((3, 2), 1), ((1, 1), 50))
    )
    assert one.strain["z"] < -0.5
    assert error(one.velocities, many.velocities) < 1e-7
    np.testing.assert_array_equal(one.velocities, shared.velocities)


def test_one_cell_may_be_an_eighth_of_the_cutoff(tmp_path):
    keys = {"units": "lj", "pair_style": "morse 11.5", "pair_coeff": "* * 1 3 1.1", "dt": 1e-30}
    one, more = (run(tmp_path, **keys, lattice={"cells": n, "constant": 1.55})[0] for n in (1, 4))
    assert one.potential_energy * 64 == pytest.approx(more.potential_energy)


@pytest.mark.parametrize(
    "keys",
    [{"velocities": [{"group": "one", key: 9}]} for key in ("scale_to", "temperature")]
    + [{"thermostat": CHAIN | {"group": "one"}}],
)
def test_a_group_of_one_atom_cannot_be_given_a_temperature(tmp_path, keys):
    with pytest.raises(ProgramError, match="one atom has no temperature"):
        run(tmp_path, **crystal(tmp_path, 0)[0] | {"groups": {"one": {"ids": [[5, 5]]}}}, **keys)
