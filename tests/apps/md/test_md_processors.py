"""The bundled programs give the same bytes on every x86-64 processor."""

import os
import platform
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from numpy._core import _multiarray_umath as numpy_core

from lockstep.apps.kernels import noise
from lockstep.apps.kernels.exact_numpy import FUNCTIONS, exact_numpy
from tests.apps.md.harness import run_file
from tests.apps.md.learned_files import ace, write_mtp, write_nep, write_yace

HOT = {"steps": 2, "timesteps_per_step": 20, "initial_temperature": 2.0, "grid": [2, 2, 1]}
LIQUID = HOT | {"lattice": {"cells": 6, "density": 0.75, "fractions": [3, 1]}, "cutoff": 2.5}
PICTURE = {"width": 200, "height": 150, "colour": "cluster_size"}
RUNS = {
    "langevin": LIQUID | {"thermostat": {"temperature": 1, "damping": 1}, "analysis": PICTURE},
    "csvr": LIQUID | {"thermostat": {"kind": "csvr", "temperature": 1, "damping": 1}},
    "function": LIQUID | {"force": "../mine.py:pair"},
    "vectorised": {
        "lattice": {"kind": "bcc", "cells": 4, "constant": 3.3},
        "masses": [181],
        "pair_style": "hybrid/overlay zbl 4.0 4.8 snap",
        "pair_coeff": ["1 1 zbl 73 73", "* * snap Ta06A.snapcoeff Ta06A.snapparam Ta"],
        "thermostat": {"kind": "nose-hoover", "temperature": 900, "damping": 0.1},
        "barostat": {"pressure": 0, "damping": 1},
        "timesteps_per_step": 10,
    },
}
LEARNED = {
    "pace": ("pace", "* * ../a.yace Cu O"),
    "mlip": ("mlip load_from=../a.mtp", "* *"),
    "nep": ("nep", "* * ../nep.txt Cu O"),
}
ALLOY = {"lattice": {"cells": 3, "constant": 2.7, "fractions": [3, 1]}, "masses": [63.546, 16]}
ALLOY |= {"initial_temperature": 900, "timesteps_per_step": 5, "dt": 1e-4}
RUNS |= {name: ALLOY | {"pair_style": a, "pair_coeff": b} for name, (a, b) in LEARNED.items()}
FUNCTION = """
from numpy import cos, exp, sin

SHIFT = exp(-4 * (2.5 - 1.2))

def pair(r):
    fall = exp(-4 * (r - 1.2))
    energy = fall * fall - 2 * (fall - SHIFT) + r**-9.5 + cos(r)
    return energy, 8 * (fall * fall - fall) + 9.5 * r**-10.5 + sin(r)
"""
SYNTHETIC = """
app = "synthetic"
steps = 3
partitions = 5
piece = { bytes = 100_000, schedule = [{ kind = "noise", sigma = 1 }, { kind = "zipf" }] }
"""
WRITE_ALL = """
import pathlib, sys
from lockstep.client.inline import write_inline
for path in sorted(pathlib.Path().glob("*/run.toml")):
    list(write_inline(path, pathlib.Path(sys.argv[1], path.parent)))
"""


def as_on(processor):
    """Numba, NumPy and the C library then choose the code that they would choose there."""
    avx512 = [each for each in numpy_core.__cpu_dispatch__ if "512" in each or "V4" in each]
    hidden, absent = {
        "haswell": (avx512, "-AVX512F"),
        "nehalem": (numpy_core.__cpu_dispatch__, "-AVX512F,-AVX2,-FMA,-FMA4,-AVX"),
    }[processor]
    return {
        "NUMBA_CPU_NAME": processor,
        "NUMBA_CPU_FEATURES": "",
        "NPY_DISABLE_CPU_FEATURES": " ".join(hidden),
        "GLIBC_TUNABLES": f"glibc.cpu.hwcaps={absent}",
    }


@pytest.mark.skipif(
    platform.machine() != "x86_64" or not numpy_core.__cpu_features__["AVX2"],
    reason="this processor cannot play the others",
)
def test_older_processors_give_the_same_results_and_frames(tmp_path):
    (tmp_path / "mine.py").write_text(FUNCTION)
    write_yace(tmp_path / "a.yace", ace(["Cu", "O"], "ChebExpCos", "zbl"))
    write_mtp(tmp_path / "a.mtp", 2)
    write_nep(tmp_path / "nep.txt", ["Cu", "O"])
    for name in (*RUNS, "synthetic"):
        (tmp_path / name).mkdir()
    for name, keys in RUNS.items():
        run_file(tmp_path / name, **keys)
    (tmp_path / "synthetic/run.toml").write_text(SYNTHETIC)

    def output(name, variables):
        out, command = tmp_path / "out" / name, [sys.executable, "-c", WRITE_ALL]
        subprocess.run([*command, out], cwd=tmp_path, env=os.environ | variables, check=True)
        paths = [*out.glob("*/results.jsonl"), *out.glob("*/f*/*")]
        return {path.relative_to(out): path.read_bytes() for path in paths}

    here = output("here", {})
    assert Path("langevin/frames") in {path.parent for path in here}
    for processor in ("haswell", "nehalem"):
        there = output(processor, as_on(processor))
        assert [path for path in here if here[path] != there[path]] == [], processor


@pytest.mark.parametrize("ufunc", FUNCTIONS, ids=lambda ufunc: ufunc.__name__)
def test_the_exact_functions_agree_with_numpys(ufunc):
    random = np.random.default_rng(0)
    special = [0.0, -0.0, 1.0, -1.0, 2.0, -3.0, 1e-310, 1e-20, np.inf, np.nan]
    x = np.concatenate([random.normal(0, scale, 1000) for scale in (1e-3, 1, 30)] + [special])
    arguments = [x] if ufunc.nin == 1 else [x, np.resize([-12, 0.5, 3, -2.3, 0, 7.1], len(x))]
    with np.errstate(all="ignore"):
        usual = ufunc(*arguments)
        with exact_numpy():
            ours, strided = ufunc(*arguments), ufunc(*(each[::-3] for each in arguments))
        assert np.array_equal(ufunc(*arguments), usual, equal_nan=True)
    np.testing.assert_allclose(ours, usual, rtol=1e-13 if ufunc.nin == 2 else 2e-15, atol=1e-320)
    assert np.array_equal(strided, ours[::-3], equal_nan=True)


@pytest.mark.parametrize("shape", [1, 2.5, 3e7])
def test_the_thermostats_variates_have_the_right_moments(shape):
    normal, gamma = np.array([noise.normal_and_gamma(1, n, shape) for n in range(20_000)]).T
    scaled = (gamma - shape) / np.sqrt(shape)
    assert [normal.mean(), scaled.mean(), (normal * scaled).mean()] == pytest.approx(
        [0, 0, 0], abs=0.03
    )
    assert [normal.var(), scaled.var()] == pytest.approx([1, 1], abs=0.08)
    assert (scaled**3).mean() == pytest.approx(2 / np.sqrt(shape), abs=0.3)
