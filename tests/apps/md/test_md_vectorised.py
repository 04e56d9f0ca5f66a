"""The vectorised kernels against LAMMPS's code, on the files that LAMMPS ships for their styles."""

import itertools
from pathlib import Path

import numpy as np
import pytest

from lockstep.apps.md.forces import eam_files, samples
from lockstep.apps.md.forces.eam import EmbeddedAtom
from lockstep.apps.md.forces.pair_style.commands import Commands
from lockstep.apps.md.forces.pair_style.engine import PairStyle
from lockstep.apps.md.forces.vectorised import Vectorised, bispectrum, lanes
from lockstep.apps.md.integrate.integrator import BlowUp
from tests.apps.md.harness import lammps, load, potential_file, run, write_data
from tests.apps.md.test_md_pair_styles import system

SHIPPED = Path(potential_file(""))
SILICON = {"lattice": {"kind": "diamond", "constant": 5.431, "cells": 3}, "masses": [28.0]}
LIBRARY = ["Li", "Nb", "Fe", "Al", "Cu", "Ni4", "Au", "C", "Si", "Si97", "Mg", "MgS", "H"]
# Entries that should be equal differ, so LAMMPS's own answer depends on how atoms are numbered.
LOPSIDED = ["SiC_1989.tersoff", "SiC_1994.tersoff", "CdTeZnSeHgS0.sw"]
ALLOYS = {
    "library.meam Si C SiC.meam": "Si C",
    "library.meam AlS SiS MgS CuS FeS AlSiMgCuFe.meam": "AlS SiS MgS CuS FeS",
    "library_2nn.meam Mo Co Ni V Fe Al Cr MoCoNiVFeAlCr_2nn.meam": "Cr Ni Mo Fe",
}


def shipped():
    for style in ("tersoff", "sw", "vashishta"):
        for path in sorted(SHIPPED.glob(f"*.{style}")):
            names = dict.fromkeys(w for w in lanes.words_in(path) if w[0].isalpha())
            if path.name not in LOPSIDED:
                yield style, path.name, ["Si(D)", "Ge"] if "Si(D)" in names else [*names]
    yield "tersoff/mod", "Si.tersoff.mod", ["Si"]
    yield "tersoff/mod/c", "Si.tersoff.modc", ["Si"]
    for path in sorted(SHIPPED.glob("*.snapcoeff")):
        if "quadratic" not in path.name and "InP" not in path.name:
            names = [word for word in lanes.words_in(path) if word.isalpha()]
            yield "snap", f"{path.name} {path.stem}.snapparam", names
    for style, suffix in (("adp", "adp"), ("eam/alloy", "eam.alloy"), ("eam/fs", "eam.fs")):
        for path in sorted(SHIPPED.glob(f"*.{suffix}")):
            yield style, path.name, path.read_text("latin-1").splitlines()[3].split()[1:]
    yield from (("meam", f"library.meam {name} NULL", [name]) for name in LIBRARY)
    yield from (("meam", files, names.split()) for files, names in ALLOYS.items())


def assert_agree(style, files, names):
    theirs = PairStyle(
        Commands(style, [f"* * {files} {' '.join(names)}"], None), len(names), "metal"
    )
    ours = Vectorised(theirs)
    assert ours.parts
    assert_same(ours, theirs, len(names))


def assert_same(ours, theirs, types):
    for spacing, shake in ((1.9, 0.1), (2.5, 0.3), (3.3, 0.3)):
        sample = samples.porous(spacing, shake, types)
        whole, found = theirs.whole(sample), samples.evaluate(ours, sample, 1, (2, 1, 1))
        assert np.abs(found.forces - whole.forces).max() <= 1e-9 * np.abs(whole.forces).max()
        assert found.energies.sum() == pytest.approx(whole.energies.sum(), rel=1e-9)


@pytest.mark.parametrize(("style", "files", "names"), list(shipped()))
def test_crowded_and_sparse_atoms(style, files, names):
    assert_agree(style, files, names)


@pytest.mark.parametrize(
    "options",
    [
        "ialloy = 1",
        "ialloy = 2\naugt1 = 0\nbkgd_dyn = 1\nemb_lin_neg = 1",
        "gsmooth_factor = 0.5\nrc = 5.1\ndelr = 0.6",
        "nn2(1,1) = 1\nCmin(1,1,1) = 0.4\nCmax(1,2,1) = 3.5\nrho0(2) = 1.7\nre(2,2) = 2.4",
    ],
)
def test_the_options_of_meam(tmp_path, options):
    (tmp_path / "own.meam").write_text(f"lattce(1,2) = 'b1'\n{options}\n")
    assert_agree("meam", f"library.meam Fe Si97 {tmp_path / 'own.meam'}", ["Si97", "Fe"])


@pytest.mark.parametrize("names", ["AB", "ABC"])
def test_modified_tersoff_with_other_parameters_for_each_triplet(tmp_path, names):
    silicon, lines = np.array(lanes.words_in(SHIPPED / "Si.tersoff.modc")[3:], float), []
    for a, b, c in itertools.product(range(len(names)), repeat=3):
        row = silicon.copy()
        row[[1, 2, 3, 5, 6, *range(11, 17)]] *= 1 + 0.01 * a + 0.02 * b - 0.04 * c
        row[[7, 8, 9, 10, 17]] *= 1 - 0.03 * (a + c)  # Both ends of a pair must agree on these.
        lines.append(" ".join([names[a], names[b], names[c], *map(str, row)]) + "\n")
    (tmp_path / "own").write_text("".join(lines))
    assert_agree("tersoff/mod/c", tmp_path / "own", names)


@pytest.mark.parametrize("option", ["switchflag 0", "bnormflag 1", "bzeroflag 1", "rfac0 0.8"])
def test_the_options_of_snap(tmp_path, option):
    (own := tmp_path / "own").write_text(f"{(SHIPPED / 'Ta06A.snapparam').read_text()}\n{option}\n")
    assert_agree("snap", f"Ta06A.snapcoeff {own}", ["Ta"])


@pytest.mark.parametrize("twojmax", [1, 3, 11])
def test_snap_of_other_sizes(tmp_path, twojmax):
    weights = np.random.default_rng(0).normal(size=(2, 1 + len(bispectrum.components(twojmax))))
    rows = ["2", str(weights.shape[1]), "\nA 0.4 1", *map("\n{}".format, weights[0])]
    rows += ["\nB 0.35 0.7", *map("\n{}".format, weights[1])]
    (tmp_path / "own").write_text(" ".join(rows) + "\n")
    (tmp_path / "keys").write_text(f"rcutfac 4.5\ntwojmax {twojmax}\n")
    assert_agree("snap", f"{tmp_path / 'own'} {tmp_path / 'keys'}", "AB")


@pytest.mark.parametrize(
    ("style", "line"),
    [
        ("tersoff shift 0.05", "* * Si.tersoff Si"),
        ("hybrid/scaled 0.5 tersoff", "* * tersoff Si.tersoff Si"),
        ("sw threebody off", "* * Si.sw Si"),
        ("snap", "* * Si_Zuo_JPCA2020.quadratic.snapcoeff Si_Zuo_JPCA2020.quadratic.snapparam Si"),
    ],
)
def test_what_only_lammps_has_is_left_to_it(tmp_path, style, line):
    described = load(tmp_path, **SILICON, pair_style=style, pair_coeff=line).description
    assert style in described and "vectorised" not in described


@pytest.mark.parametrize(("style", "file", "names"), [e for e in shipped() if "eam/" in e[0]])
def test_the_kernel_of_the_key_eam_agrees_too(style, file, names):
    theirs = PairStyle(
        Commands(style, [f"* * {file} {' '.join(names)}"], None), len(names), "metal"
    )
    ours = EmbeddedAtom(eam_files.read_file(SHIPPED / file, file), range(len(names)))
    assert_same(ours, theirs, len(names))


@pytest.mark.parametrize(
    ("style", "lines"),
    [
        ("eam", ["1 1 Cu_u3.eam", "2 2 Ni_u3.eam"]),
        ("zbl 2 3.5", ["1 1 74 74", "2 2 4 4"]),
        ("zbl 2 3.5", ["* * 14 14", "1 2 74 2"]),
    ],
)
def test_a_line_for_each_type(style, lines):
    theirs = PairStyle(Commands(style, lines, None), 2, "metal")
    ours = Vectorised(theirs)
    assert ours.parts
    assert_same(ours, theirs, 2)


def test_a_file_whose_entries_disagree_is_left_to_lammps(tmp_path):
    (tmp_path / "two.xyz").write_text('2\nLattice="9 0 0 0 9 0 0 0 9"\nSi 1 1 1\nC 3 1 1\n')
    keys = {"input": "two.xyz", "pair_style": "tersoff", "pair_coeff": f"* * {LOPSIDED[0]} Si C"}
    assert "vectorised" not in load(tmp_path, **keys).description


@pytest.mark.parametrize("name", ["tersoff", "sw", "meam", "adp", "snap", "snap of two"])
def test_the_domains_decide_no_digit(tmp_path, monkeypatch, name):
    monkeypatch.setenv("LAMMPS_POTENTIALS", str(SHIPPED))
    setup, keys = system(name, 26, 0.2, "velocity all create 4000 5 loop geom")
    lammps(tmp_path, setup)
    keys |= {"steps": 2, "timesteps_per_step": 20, "grid": [2, 1, 1]}
    few, many = (run(tmp_path, **keys, domains=each)[-1] for each in (2, 18))
    for block in ("positions", "velocities", "energies"):
        assert getattr(few, block).tobytes() == getattr(many, block).tobytes()
    assert (few.pressure, few.total_energy) == (many.pressure, many.total_energy)


def test_two_atoms_in_one_place_stop_the_run(tmp_path):
    name = write_data(tmp_path / "start.data", np.array([[1.0, 1, 1]] * 2), np.full(3, 20.0))
    with pytest.raises(BlowUp, match="not finite"):
        run(
            tmp_path,
            input=name,
            masses=[28.0],
            pair_style="tersoff",
            pair_coeff="* * Si.tersoff Si",
        )
