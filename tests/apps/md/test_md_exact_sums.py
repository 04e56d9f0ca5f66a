"""No byte of a run depends on its cores and domains."""

import math
import re

import numpy as np
import pytest

from lockstep import LockstepError
from lockstep.apps.kernels import exact_sums
from lockstep.apps.md.timestep import layout, pieces, totals
from tests.apps.md.harness import droplet_in_gas, error, jostled, potential_file, run, write_data
from tests.apps.md.test_md_forces import MORSE
from tests.apps.md.test_md_many_body import ROOT

COPPER = {"eam": potential_file("Cu_u3.eam"), "lattice": {"cells": 9, "constant": 3.615}}
SILICON = {"pair_style": "tersoff", "pair_coeff": "* * Si.tersoff Si", "masses": [28.0]}
SILICON["lattice"] = {"kind": "diamond", "cells": 7, "constant": 5.431}
BATH = {"kind": "nose-hoover", "temperature": 1500, "damping": 0.05}
STAGES = {
    "csvr": [{"thermostat": BATH | {"kind": "csvr"}}],
    "npt": [{"thermostat": BATH, "barostat": {"pressure": {"x": 0, "z": 900}, "damping": 0.5}}],
    "stretch": [{"thermostat": BATH}, {"thermostat": BATH, "deform": {"y": {"rate": 0.2}}}],
}


def as_bytes(step):
    return {k: v.tobytes() if isinstance(v, np.ndarray) else v for k, v in vars(step).items()}


@pytest.mark.parametrize("stages", STAGES)
@pytest.mark.parametrize("material", [COPPER, SILICON], ids=["eam", "tersoff"])
def test_the_cores_decide_no_digit(tmp_path, material, stages):
    keys = material | {"initial_temperature": 2000, "timesteps_per_step": 12, "grid": [2, 1, 1]}
    first, *later = (each | {"steps": 2} for each in STAGES[stages])
    keys |= first | {"stages": later}
    few, many = (run(tmp_path, crews, **keys)[-1] for crews in ((1, 1), (6, 2)))
    assert as_bytes(few) == as_bytes(many)


def test_nor_do_they_for_an_uneven_system(tmp_path):
    name = write_data(tmp_path / "start.data", *droplet_in_gas())
    keys = {"input": name, "grid": [2, 2, 1], "steps": 3, "timesteps_per_step": 15}
    keys["thermostat"] = BATH | {"temperature": 1.5, "damping": 0.5}
    few, many = (run(tmp_path, crews, **keys)[-1] for crews in ((1, 1), (6, 1)))
    assert as_bytes(few) == as_bytes(many)


def test_the_virial_is_that_of_exact_arithmetic_however_forces_are_shared():
    random = np.random.default_rng(0)
    points = np.round(random.uniform(-700, 700, (1001, 4)) * 2**30) / 2**30
    one, other = np.round(random.normal(0, 9, (2, 1001, 3)) * 2**20) / 2**20
    shared = exact_sums.total(sum(totals.virial(points[:-1], e, 6, 1.0) for e in (one, other)))
    pairs = zip(points[:-1, 0] * 2**30, (one + other)[:-1, 1] * 2**20, strict=True)
    assert shared[3] == math.ldexp(sum(int(x) * int(force) for x, force in pairs), -50)


def test_a_short_timestep_keeps_the_sums_exact(tmp_path):
    keys = SILICON | {"initial_temperature": 2000, "timesteps_per_step": 12, "grid": [2, 1, 1]}
    few, many = (run(tmp_path, **keys, dt=1e-4, domains=each)[-1] for each in (2, 8))
    assert as_bytes(few) == as_bytes(many)


def test_the_pressure_tensor_of_an_uneven_system_does_not_depend_on_the_domains(tmp_path):
    name = write_data(tmp_path / "start.data", *droplet_in_gas())
    keys = {"input": name, "grid": [2, 2, 1], "steps": 3, "timesteps_per_step": 15}
    keys |= {"pressure_tensor": True, "initial_temperature": 1.5}
    few, many = ([*map(as_bytes, run(tmp_path, **keys, domains=each))] for each in (4, 16))
    assert few == many


SCALED = """
def pair(r):
    return tuple({unit} * each for each in morse(r))

def soft(r):
    return {unit} * (2 - r) ** 2, {unit} * 2 * (2 - r)

class Scaled(Root):
    def forces(self, atoms):
        return tuple({unit} * each for each in super().forces(atoms))
"""


@pytest.mark.parametrize("kind", ["pair", "soft", "class", "style"])
def test_a_tiny_unit_of_energy_costs_no_digits(tmp_path, kind):
    def velocities(unit):
        (tmp_path / "mine.py").write_text(MORSE + ROOT + SCALED.format(unit=unit))
        keys = {
            "class": {"potential": {"name": "mine.py:Scaled", "cutoff": 2.0}},
            "style": {"pair_style": "morse 2", "pair_coeff": f"* * {unit} 4 1.2", "units": "lj"},
        }.get(kind, {"force": f"mine.py:{kind}", "cutoff": 2.0})
        keys |= {"lattice": {"cells": 3, "density": 0.8}, "timesteps_per_step": 20}
        return run(tmp_path, **keys, masses=[unit], initial_temperature=unit)[0].velocities

    assert error(velocities(1e-12), velocities(1.0)) < 1e-8


COLD = {"initial_temperature": 1e-3, "dt": 1e-4}
KELVINS = {"lattice": {"cells": 5, "constant": 3.6}, "units": "lj", "masses": [63.5]} | COLD
CANCELLING = {
    "lj": {"lattice": {"cells": 6, "density": 8}} | COLD,
    "function": {"lattice": {"cells": 5, "density": 8}, "force": "mine.py:hard", "cutoff": 1.2}
    | COLD,
    "class": KELVINS
    | {
        "potential": {"name": "mine.py:Scaled", "cutoff": 2.0},
        "lattice": {"cells": 12, "density": 0.8},
    },
    "kernel": KELVINS | {"pair_style": "morse 7.0", "pair_coeff": "* * 39800 1.36 2.87"},
    "style": KELVINS | {"pair_style": "yukawa 1 7", "pair_coeff": "* * 1e6"},
}
HARD = """
def hard(r):
    return 4 * r**-12, 48 * r**-13
"""


@pytest.mark.parametrize("kind", CANCELLING)
def test_huge_forces_that_cancel_add_up_exactly(tmp_path, kind):
    (tmp_path / "mine.py").write_text(MORSE + ROOT + SCALED.format(unit=1e6) + HARD)
    keys = CANCELLING[kind] | {"timesteps_per_step": 5, "pressure_tensor": True}
    few, many = (run(tmp_path, crews, **keys)[-1] for crews in ((1, 1), (3, 2)))
    assert as_bytes(few) == as_bytes(many)


@pytest.mark.parametrize("gap", [0.1, 0.01])
def test_the_pressure_of_overlapping_held_atoms_does_not_depend_on_the_cores(tmp_path, gap):
    positions, lengths = jostled((5, 5, 5), 1.68)
    twins = positions[::25] + gap * np.array([0.6, 0.64, 0.48])
    positions = np.vstack([twins, positions[::25], np.delete(positions, np.s_[::25], 0)]) % lengths
    keys = {"input": write_data(tmp_path / "in.data", positions, lengths), "timesteps_per_step": 5}
    keys |= {"groups": {"wall": {"ids": [[1, 40]]}}, "freeze": ["wall"], "pressure_tensor": True}
    few, many = (run(tmp_path, crews, **keys)[-1] for crews in ((1, 1), (3, 2)))
    assert as_bytes(few) == as_bytes(many)


def test_minimizing_atoms_that_overlap_does_not_depend_on_the_cores(tmp_path):
    positions = np.random.default_rng(0).uniform(0, 12, (1500, 3))
    keys = {"input": write_data(tmp_path / "in.data", positions, np.full(3, 12.0))}
    keys |= {"minimize": {"force_tolerance": 1e-6}, "steps": 3, "timesteps_per_step": 2}
    few, many = ([*map(as_bytes, run(tmp_path, crews, **keys))] for crews in ((1, 1), (3, 2)))
    assert few == many


def test_huge_energies_add_up_alike_in_any_order():
    random = np.random.default_rng(0)
    atoms, tallies = np.zeros((999, layout.ATOM)), random.normal(0, 1e18, (999, layout.TALLY))
    exact = math.fsum(tallies[:, layout.ENERGY])
    for rows in (tallies, tallies[::-1].copy()):
        assert exact_sums.total(pieces.add_up(atoms, rows, np.ones(1)))[1] == exact
        assert exact_sums.total(exact_sums.of_columns(rows))[layout.ENERGY] == exact


def eam_file(path, embedding, density, pair):
    """With densities up to 10, and a cutoff of 10."""
    x = np.arange(1001) / 100
    columns = np.concatenate([embedding(x), density(x), x * pair(x)])
    np.savetxt(
        path, columns, header="\n\n\n1 Cu\n1001 0.01 1001 0.01 10\n29 63.5 3.6 fcc", comments=""
    )
    return path.name


def cancelling(folder, force=0.0, density=0.0):
    """A cold crystal with that force at all distances, and such densities of both signs."""
    shells = np.sqrt((jostled((8, 8, 8), 3.6, amount=0)[0] - 14.4) ** 2 @ np.ones(3))
    middle = shells[(shells > 1) & (shells < 10)].mean()
    functions = (
        lambda rho: rho * rho / 1e4,
        lambda r: 0.01 + density * (middle - r),
        lambda r: force * (10 - r),
    )
    keys = {"eam": eam_file(folder / "a.eam.alloy", *functions), "timesteps_per_step": 5}
    return keys | {"lattice": {"cells": 7, "constant": 3.6}} | COLD


@pytest.mark.parametrize(
    ("force", "density", "dt"),
    [(120, 0, 1e-4), (7.9, 0, 1e-4), (60, 0, 0.002), (400, 0, 1e-4), (0, 1e3, 1e-5)],
)
def test_many_weak_pairs_that_cancel_add_up_exactly(tmp_path, force, density, dt):
    keys = cancelling(tmp_path, force, density) | {"dt": dt}
    few, many = (run(tmp_path, crews, **keys)[-1] for crews in ((1, 1), (3, 2)))
    assert as_bytes(few) == as_bytes(many)


@pytest.mark.parametrize(
    ("force", "density", "more"),
    [(400, 0, {}), (0, 1e3, {}), (400, 0, {"groups": {"a": {"ids": [[1, 6]]}}, "freeze": ["a"]})],
)
def test_a_stage_that_cannot_add_them_up_exactly_stops(tmp_path, force, density, more):
    keys = cancelling(tmp_path, force, density) | more | {"dt": 0.002, "initial_temperature": 1e-12}
    for crews in ((1, 1), (3, 2)):
        with pytest.raises(
            LockstepError, match=f"timestep 1: atom {7 if more else 1} .* add up exactly"
        ):
            run(tmp_path, crews, **keys)


@pytest.mark.parametrize("size", [1.0, 1e-9, 1e-18])
def test_a_trillion_terms_add_up_exactly(size):
    terms = np.random.default_rng(0).uniform(0.01, 0.03, (2**20, 1)).astype(np.float32) * size
    own = exact_sums.of_columns(terms.astype(float))
    whole = np.repeat(own, 2**20, axis=1).cumsum(axis=1)[:, -1]
    assert (whole / 2**20).tolist() == own.ravel().tolist()
    assert exact_sums.total(own)[0] == math.fsum(terms.ravel().tolist())


def test_a_blow_up_in_a_shrinking_box_names_a_move_beyond_its_limit(tmp_path):
    keys = {"lattice": {"cells": 4, "density": 0.8}, "initial_temperature": 1.0}
    with pytest.raises(LockstepError) as caught:
        run(tmp_path, **keys, timesteps_per_step=400, deform={a: {"scale": 0.4} for a in "xyz"})
    move, limit = re.search(r"by (\S+), and the limit is (\S+);", str(caught.value)).groups()
    assert float(move) >= float(limit)
