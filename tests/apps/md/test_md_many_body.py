"""Many-body potentials in Python: the bundled one, the user's own, and what they cost."""

import numpy as np
import pytest

import lockstep
from lockstep.apps.md.forces.lennard_jones import LennardJones
from lockstep.apps.md.forces.user import UserPotential
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.apps.md.timestep.simulation import Simulation
from tests.apps.md.harness import (
    INSTANT,
    brute_force,
    error,
    jostled,
    lammps,
    load,
    potential_file,
    run,
    without_legs,
    write_data,
)

SILICON = {"name": "stillinger_weber", "epsilon": 2.1683, "sigma": 2.0951}
LIQUID = {"lattice": {"cells": 5, "density": 0.5}, "initial_temperature": 0.3, "grid": [2, 2, 1]}
# Each atom's energy is minus the root of a density, as in Finnis and Sinclair's model.
ROOT = """
import numpy as np

class Root:
    def __init__(self, cutoff=2.0, flaw=None):
        self.cutoff, self.flaw = cutoff, flaw

    def forces(self, atoms):
        firsts, j = atoms.neighbours()
        i = np.repeat(np.arange(atoms.owned), np.diff(firsts))
        apart = atoms.positions[j] - atoms.positions[i]
        r = np.sqrt((apart * apart).sum(axis=1))
        roots = np.sqrt(1 + np.bincount(i, (self.cutoff - r) ** 3, atoms.owned))
        pull = apart * (1.5 * (self.cutoff - r) ** 2 / roots[i] / r)[:, None]
        forces = np.zeros_like(atoms.positions)
        np.add.at(forces, i, pull)
        np.add.at(forces, j, -pull)
        if self.flaw == "forgets ghosts":
            forces[atoms.owned :] = 0
        if self.flaw == "sees all":
            roots += len(atoms.positions)
        return -roots, forces[: atoms.owned] if self.flaw == "short" else forces
"""


def test_the_bundled_potential_follows_lammps(tmp_path):
    positions, lengths = jostled((7, 6, 5), 4.2, amount=0.3)
    positions = positions[np.random.default_rng(0).random(len(positions)) < 0.7]
    velocities = np.random.default_rng(1).normal(0, 10, positions.shape)
    name = write_data(tmp_path / "start.data", positions, lengths, None, [28], velocities, -4.0)
    setup = f"units metal\nread_data {name}\npair_style sw\n"
    theirs = lammps(tmp_path, f"{setup}pair_coeff * * {potential_file('Si.sw')} Si", 40)
    keys = {"input": name, "units": "metal", "potential": SILICON, "grid": [3, 2, 2]}
    *_, ours = run(tmp_path, **keys, domains=36, steps=4, timesteps_per_step=10)
    assert error(ours.velocities, theirs.velocities) < 1e-9
    assert ours.potential_energy == pytest.approx(theirs.potential_energy, rel=1e-9)
    assert ours.pressure == pytest.approx(theirs.pressure, rel=1e-9)


@pytest.mark.parametrize(
    ("cells", "grid"), [((7, 5, 5), [3, 2, 2]), ((7, 5, 5), [1, 1, 1]), ((1, 1, 2), [1, 1, 1])]
)
def test_the_users_own_potential_sees_every_neighbour(tmp_path, cells, grid):
    (tmp_path / "mine.py").write_text(ROOT)
    positions, lengths = jostled(cells, 1.6)
    name = write_data(tmp_path / "start.data", positions, lengths, origin=-3.25)
    potential = {"name": "mine.py:Root", "cutoff": 2.2}
    [ours] = run(tmp_path, input=name, potential=potential, dt=INSTANT, grid=grid)

    def energies(at):
        return -np.sqrt(1 + 2 * brute_force(at, lengths, 2.2, lambda r: ((2.2 - r) ** 3, r))[1])

    direction = 1e-5 * np.random.default_rng(0).normal(size=positions.shape)
    work = (energies(positions - direction) - energies(positions + direction)).sum() / 2
    assert error(ours.energies, energies(positions)) < 1e-12
    assert (ours.velocities / INSTANT * direction).sum() == pytest.approx(work, rel=1e-6)


@pytest.mark.parametrize(
    ("table", "words"),
    [
        ({"name": "mine.py:Root", "flaw": "forgets ghosts"}, "splitting changes the forces"),
        ({"name": "mine.py:Root", "flaw": "sees all"}, "splitting changes the energy"),
        ({"name": "mine.py:Root", "flaw": "short"}, "ghosts included"),
        ({"name": "mine.py:Root", "cutoff": -1}, "positive number as cutoff"),
        ({"name": "mine.py:Root", "cutof": 2}, "unexpected keyword argument 'cutof'"),
        ({"name": "stillinger_weber", "sigma": "2"}, "potential.sigma must be a number"),
        ({"name": "tersoff"}, 'must be "stillinger_weber"'),
    ],
)
def test_a_wrong_potential_is_refused_before_the_run(tmp_path, table, words):
    (tmp_path / "mine.py").write_text(ROOT)
    with pytest.raises(lockstep.ProgramError, match=words):
        load(tmp_path, **LIQUID, potential=table)


@pytest.mark.parametrize("per_step", [1, 3])
@pytest.mark.parametrize("kind", [LennardJones, UserPotential])
def test_forces_are_evaluated_once_for_each_timestep(tmp_path, monkeypatch, kind, per_step):
    calls, forces = [], Rounds.evaluate
    without_legs(monkeypatch)
    monkeypatch.setattr(Rounds, "evaluate", lambda *a, **k: calls.append(1) or forces(*a, **k))
    keys = {"potential": {"name": "stillinger_weber"}} if kind is UserPotential else {}
    program = load(tmp_path, **LIQUID, **keys, domains=4, steps=5, timesteps_per_step=per_step)
    calls.clear()
    assert len(list(lockstep.run_inline(program))) == 5
    assert len(calls) == 1 + 5 * per_step  # And once for the input.


def test_pieces_without_forces_go_on_as_those_with_them(tmp_path, monkeypatch):
    """As the pieces of 0.2.0 must."""
    thermostat = {"kind": "csvr", "temperature": 1, "damping": 0.1}
    program = load(tmp_path, **LIQUID, steps=4, timesteps_per_step=5, thermostat=thermostat)
    *_, usual = lockstep.run_inline(program)
    step = Simulation._step
    monkeypatch.setattr(Simulation, "_step", lambda *given: step(*given)._replace(has_forces=False))
    *_, without = lockstep.run_inline(program)
    assert without == pytest.approx(usual, rel=1e-10)


@pytest.mark.parametrize(("cells", "partitions"), [(5, 1), (11, 2), (20, 8), (63, 64), (168, 1024)])
def test_default_grids_are_powers_of_two(tmp_path, cells, partitions):
    assert load(tmp_path, lattice={"cells": cells, "density": 0.8442}).partitions == partitions
