"""However an EAM file is laid out in lines, it gives the forces that LAMMPS gets from it."""

import numpy as np
import pytest

import lockstep
from tests.apps.md.harness import INSTANT, error, jostled, lammps, load, run, write_data

FILES = {"eam": "a.eam", "eam/alloy": "a.eam.alloy", "eam/fs": "a.eam.fs"}


def rows_of(style, random):
    """The words of each row of the header and of each table, after the names of the elements."""
    rho, r = (np.linspace(0, end, random.integers(60, 70)) for end in (40, 5))
    sizes = [len(rho), rho[1], len(r), r[1], 4.9]

    def radial(count):
        tables = [[*(random.uniform(0.02, 0.04) * (5 - r) ** 3)] for _ in range(count)]
        return [[random.choice([each[0], "INF", "nan"]), *each[1:]] for each in tables]

    if style == "eam":
        return [[29, 63.55], sizes, [*-np.sqrt(rho)], *radial(2)]
    rows = [sizes]
    for element in [29, 63.55], [28, 58.69]:
        rows += [element, [*-np.sqrt(rho) * random.uniform(1, 2)], *radial(1 + (style == "eam/fs"))]
    return rows + radial(3)


def lines_of(row, random):
    words = [*map(str, row), *["0.5"] * random.integers(3)]
    width = random.integers(1, 8)
    for start in range(0, len(row), width):
        yield from random.choice(["", "# 1 2 3"], int(random.random() < 0.2))
        yield " ".join(words[start : start + width]) + random.choice(["", "\t", " # 4 5"])


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("style", FILES)
def test_a_random_layout_reads_as_in_lammps(tmp_path, style, seed):
    random, is_alloy = np.random.default_rng(seed), style != "eam"
    lines = ["title", *["", "1 2 3", *["# Elements"] * (seed % 2), "2 Cu Ni # two"] * is_alloy]
    lines += [line for row in rows_of(style, random) for line in lines_of(row, random)]
    (tmp_path / FILES[style]).write_text("\n".join(lines) + "\n")
    positions, lengths = jostled((3, 3, 3), 3.6)
    masses = (63.55, 58.69)[: 1 + is_alloy]
    types = random.integers(1, len(masses) + 1, len(positions))
    write_data(tmp_path / "in.data", positions, lengths, types, masses)
    script = f"""units metal
        read_data in.data
        pair_style {style}
        pair_coeff * * {FILES[style]} {"Cu Ni" * is_alloy}"""
    theirs = lammps(tmp_path, script)
    names = ["Cu", "Ni"][: len(masses)]
    [ours] = run(tmp_path, input="in.data", eam=FILES[style], type_names=names, dt=INSTANT)
    assert error(ours.energies, theirs.energies) < 1e-9
    assert error(ours.pressure, theirs.pressure) < 1e-9


@pytest.mark.parametrize("release", [(0, 8, 0), (0, 8, 1)])
@pytest.mark.parametrize("is_affected", [False, True])
def test_an_earlier_run_is_told_of_corrected_physics(tmp_path, monkeypatch, release, is_affected):
    monkeypatch.setattr(lockstep, "earlier_release", lambda parts=2: release[:parts])
    rows = [["title"], *rows_of("eam", np.random.default_rng(0))]
    lines = (" ".join(map(str, row + [0] * is_affected)) + "\n" for row in rows)
    (tmp_path / "a.eam").write_text("".join(lines))
    keys = {"lattice": {"cells": 4, "constant": 3.6}, "boundary": "pps" if is_affected else "ppf"}
    said = load(tmp_path, eam="a.eam", barostat={"pressure": {"x": 0}, "damping": 1}, **keys)
    assert said.description.count("Changed physics") == 2 * (is_affected and release < (0, 8, 1))
