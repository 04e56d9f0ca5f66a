"""Systems at the ends of what the engine's arrays and sums can hold."""

import pytest

from lockstep import ProgramError
from lockstep.apps.md.config import sizing
from tests.apps.md.harness import run
from tests.apps.md.test_md_exact_sums import BATH, as_bytes


def test_a_thermostat_refuses_a_kinetic_energy_that_it_would_round(tmp_path):
    keys = {"lattice": {"cells": 5, "density": 0.8}, "masses": [1e13], "timesteps_per_step": 2}
    with pytest.raises(ProgramError, match="cannot add up a kinetic energy"):
        run(tmp_path, **keys, thermostat=BATH | {"temperature": 1e13})


def test_many_domains_can_share_a_box_of_one_cell(tmp_path, monkeypatch):
    monkeypatch.setattr(sizing, "first_skin", lambda system, *_: system.cutoff)
    keys = {"pair_style": "adp", "pair_coeff": "* * AlCu.adp Cu", "initial_temperature": 300}
    keys |= {"lattice": {"cells": 1, "constant": 3.6}, "timesteps_per_step": 2}
    few, many = (run(tmp_path, crews, **keys)[-1] for crews in ((1, 1), (7, 1)))
    assert as_bytes(few) == as_bytes(many)
