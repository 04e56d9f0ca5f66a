"""A pair style gets the kernel of `[lj]` or `eam` where it means the same."""

import numpy as np
import pytest

import lockstep
from lockstep.apps.md.config import potentials, settings
from lockstep.apps.md.config.lattice import Lattice
from lockstep.apps.md.forces import splines
from lockstep.apps.md.forces.eam import EmbeddedAtom
from lockstep.apps.md.forces.lennard_jones import LennardJones
from lockstep.apps.md.forces.pair_style.engine import PairStyle
from lockstep.apps.md.forces.vectorised import Vectorised
from tests.apps.md.harness import load, run
from tests.apps.md.test_md_vectorised import shipped

ALLOY = {"lattice": {"cells": 4, "constant": 3.6, "fractions": [2, 1]}, "masses": [63.5, 58.7]}
UNLIKE = ["1 1 0.2 2.3 5", "2 2 0.01 3.4 8.5"]


def chosen(style, lines, modify=None, types=2):
    lattice = settings.Lattice(cells=4, constant=4, fractions=(1.0,) * types)
    keys = {"pair_style": style, "pair_coeff": tuple(lines), "pair_modify": modify}
    given = settings.Settings(steps=1, lattice=lattice, **keys)
    return type(potentials.choose(given, Lattice(lattice, 1), "metal").potential)


@pytest.mark.parametrize(
    ("style", "line", "keys"),
    [
        ("lj/cut 5.5", "* * 0.2 2.3", {"lj": {"epsilon": 0.2, "sigma": 2.3}, "cutoff": 5.5}),
        ("eam", ["1 1 Cu_u3.eam", "2 2 Ni_u3.eam"], {"eam": ["Cu_u3.eam", "Ni_u3.eam"]}),
        ("eam/alloy", "* * CuNi.eam.alloy Cu Ni", {"eam": "CuNi.eam.alloy"}),
    ],
)
def test_either_spelling_gives_the_same_bytes(tmp_path, style, line, keys):
    common = ALLOY | {"units": "metal", "type_names": ["Cu", "Ni"], "timesteps_per_step": 5}
    [ours], [theirs] = (
        run(tmp_path, **common, **each, initial_temperature=900)
        for each in (keys, {"pair_style": style, "pair_coeff": line})
    )
    assert ours.velocities.tobytes() == theirs.velocities.tobytes()
    assert ours.energies.tobytes() == theirs.energies.tobytes()


@pytest.mark.parametrize(
    ("style", "lines", "modify", "kind"),
    [
        ("lj/cut 6", UNLIKE, "shift yes mix sixthpower", LennardJones),
        ("lj/cut/opt 6", UNLIKE, "shift yes mix arithmetic shift no", LennardJones),
        ("lj/cut 15", ["* * 0.5 2", "1 2 0 0 0"], "shift on", LennardJones),
        ("hybrid lj/cut 6", ["* * lj/cut 0.2 2.3"], None, LennardJones),
        ("hybrid lj/cut 6", ["* * lj/cut 0.2 2.3", "* 2 none"], "shift yes", Vectorised),
        ("morse 6", ["* * 0.4 1.4 2.8", "1 2 0.3 1.2 2.6 5"], "shift yes", Vectorised),
        ("eam/fs/opt", ["* * AlFe_mm.eam.fs Fe Fe"], None, EmbeddedAtom),
        ("eam/fs", ["* * AlFe_mm.eam.fs Fe Al"], None, EmbeddedAtom),
        ("hybrid/overlay eam zbl 0.1 0.2", ["* * eam Cu_u3.eam", "* * zbl 9 9"], None, Vectorised),
    ],
)
def test_only_a_style_that_acts_alone_is_replaced(style, lines, modify, kind):
    assert chosen(style, lines, modify) is kind


@pytest.mark.parametrize(("style", "file", "names"), [e for e in shipped() if "eam/" in e[0]])
def test_each_shipped_file_gets_the_kernel(style, file, names):
    kind = Vectorised if file == "NiO.eam.fs" else EmbeddedAtom  # Its densities round too coarsely.
    assert chosen(style, [f"* * {file} {' '.join(names)}"], types=len(names)) is kind


def test_a_stored_run_keeps_its_identity_and_gets_the_kernel(tmp_path, monkeypatch):
    keys = ALLOY | {"pair_style": "lj/cut 5.5", "pair_coeff": "* * 0.2 2.3"}
    new = dict(load(tmp_path, **keys).identity)
    old = dict(new.items() - potentials._BY_PAIRS.items())
    for earlier in (old, new):
        monkeypatch.setattr(lockstep, "earlier_identity", earlier.copy)
        program = load(tmp_path, **keys)
        assert program.identity == earlier
        assert "vectorised" in program.description


def test_tables_that_err_only_at_short_distances_are_not_used(monkeypatch):
    def bent(values, slopes=splines._slopes):
        is_near = np.arange(values.shape[-1]) < 60 * (values.shape[0] > 1)
        return slopes(values * (1 + 1e-6 * is_near))

    monkeypatch.setattr(splines, "_slopes", bent)
    assert chosen("eam/alloy", ["* * CuNi.eam.alloy Cu Ni"]) is PairStyle
