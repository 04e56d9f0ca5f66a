"""The random thermostats hold the temperature that is published, also for stiff bonds."""

import numpy as np
import pytest

import lockstep
from tests.apps.md.harness import load, run_file

# Its fastest vibration takes about 15 timesteps, so velocities at half timesteps are 4% warmer.
CRYSTAL = {"lattice": {"cells": 4, "density": 1.1}, "dt": 0.012, "grid": [1, 1, 1], "domains": 1}
ATOMS, SAMPLES, TEMPERATURE = 256, 400, 0.1


@pytest.mark.parametrize("kind", ["langevin", "csvr"])
@pytest.mark.parametrize("group", ["all", "everyone"])
def test_the_mean_and_the_spread_are_canonical(tmp_path, kind, group):
    thermostat = {"kind": kind, "temperature": TEMPERATURE, "damping": 0.05, "group": group}
    keys = {"thermostat": thermostat, "steps": SAMPLES + 10, "timesteps_per_step": 25}
    keys |= {"groups": {group: {"types": [1]}}} if group != "all" else {}
    results = lockstep.run_inline(run_file(tmp_path, **CRYSTAL, **keys))
    energies = np.array([each["kinetic_energy"] for each in results])[10:]
    # Samples are six damping times apart. Noise on each atom also heats the centre of mass.
    freedoms = 3 * ATOMS - 3 * (kind == "csvr")
    spread = np.sqrt(2 / freedoms)
    ratios = energies / (freedoms * TEMPERATURE / 2)
    assert ratios.mean() == pytest.approx(1, abs=3.5 * spread / np.sqrt(SAMPLES))
    assert ratios.std() == pytest.approx(spread, rel=3.5 / np.sqrt(2 * SAMPLES))


@pytest.mark.parametrize("release", [None, (0, 3, 0), (0, 4, 0)])
def test_a_run_of_an_earlier_release_is_told(tmp_path, monkeypatch, release):
    monkeypatch.setattr(lockstep, "earlier_release", lambda parts=2: release)
    program = load(tmp_path, **CRYSTAL, thermostat={"temperature": 1, "damping": 1})
    assert ("langevin thermostat could be" in program.description) == (release == (0, 3, 0))
