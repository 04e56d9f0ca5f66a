"""Inputs and potentials that are easy to misread mean what they mean to LAMMPS, or are refused."""

from pathlib import Path

import numpy as np
import pytest

import lockstep
from lockstep.apps.kernels.exact_numpy import exact_numpy
from lockstep.apps.md.forces.vectorised import zbl
from lockstep.bundle import loading
from tests.apps.md.harness import (
    INSTANT,
    error,
    jostled,
    lammps,
    load,
    potential_file,
    run,
    write_data,
)

PAIR, BOX = np.array([[5.0, 5, 5], [7.5, 5, 5]]), np.full(3, 20.0)
SILICON = potential_file("Si.tersoff")
ZBL = ["* * zbl 14 14", f"* * tersoff {SILICON} Si"]


def against_lammps(folder, positions, lengths, style, lines, modify=None, types=1, **keys):
    kinds = np.full(len(positions), types)
    name = write_data(folder / "in.data", positions, lengths, kinds, (28.0,) * types)
    keys |= {"pair_style": style, "pair_coeff": lines} | ({"pair_modify": modify} if modify else {})
    [ours] = run(folder, input=name, dt=INSTANT, **keys)
    setup = ["units metal", f"read_data {name}", f"pair_style {style}"]
    setup += [f"pair_coeff {each}" for each in lines] + [f"pair_modify {modify}"] * bool(modify)
    return ours, lammps(folder, "\n".join(setup))


@pytest.mark.parametrize(
    ("style", "lines", "modify", "types"),
    [
        ("hybrid/scaled 0.5 zbl 0.8 1.4 1.0 tersoff", ZBL, None, 1),
        ("hybrid/overlay zbl 0.8 1.4 tersoff", ZBL, "pair zbl compute no", 1),
        (
            "hybrid lj/cut 12 tersoff shift 0.05",
            ["* * lj/cut 0.01 2", f"* * tersoff {potential_file('SiC.tersoff')} {'NULL ' * 4} C"],
            None,
            5,
        ),
    ],
)
def test_every_word_of_a_style_counts(tmp_path, style, lines, modify, types):
    positions = np.array([[5.0, 5, 5], [6, 5, 5], [5, 6.6, 5]])
    ours, theirs = against_lammps(tmp_path, positions, 2 * BOX, style, lines, modify, types)
    assert ours.potential_energy == pytest.approx(theirs.potential_energy, rel=1e-9)


def test_a_kernel_that_errs_only_at_short_distances_is_not_used(tmp_path, monkeypatch):
    keys = {"pair_style": "hybrid/overlay zbl 0.8 1.4 tersoff", "pair_coeff": ZBL}
    keys["input"] = write_data(tmp_path / "in.data", PAIR, BOX, masses=(28.0,))
    assert "(tersoff, zbl vectorised)" in load(tmp_path, **keys).description
    monkeypatch.setattr(zbl, "_COULOMB", 14.4)
    assert "(tersoff vectorised)" in load(tmp_path, **keys).description


def test_a_file_may_have_the_name_of_the_style(tmp_path):
    (tmp_path / "meam").write_text("notes")
    keys = {"pair_style": "meam", "pair_coeff": "* * library.meam Si NULL Si"}
    assert "meam" in load(tmp_path, lattice={"cells": 4, "constant": 4}, **keys).description


def test_atoms_far_outside_an_open_box_feel_what_they_feel_near_it(tmp_path):
    positions, lengths = jostled((3, 3, 3), 2.6)
    keys = {"pair_style": "rebo", "pair_coeff": "* * CH.rebo C", "boundary": "f f f", "dt": INSTANT}
    found = []
    for far in (40, 20_000):
        flown = np.array([[1, 1, 1], [1, 1, 1], [-1, 1, -1]]) * far + [[0], [0.8], [0]]
        name = write_data(tmp_path / "in.data", np.vstack([positions, flown]), lengths, None, [12])
        found += run(tmp_path, input=name, **keys)
    assert found[1].energies[-2] < -1
    assert error(found[1].energies, found[0].energies) < 1e-9


@pytest.mark.parametrize("masses", [(58.6934, 63.546), (59, 64), (58, 63)])
def test_type_names_do_not_hide_swapped_masses(tmp_path, masses):
    keys = {"input": write_data(tmp_path / "in.data", PAIR, BOX, [1, 2], masses)}
    keys["eam"] = potential_file("CuNi.eam.alloy")
    load(tmp_path, **keys, type_names=["Ni", "Cu"])
    with pytest.raises(lockstep.ProgramError, match="gives it the mass of Ni"):
        load(tmp_path, **keys, type_names=["Cu", "Ni"])


@pytest.mark.parametrize(("column", "value", "mass"), [(":masses:R:1", 4, 4), ("", "", 1.008)])
def test_momenta_are_divided_by_the_files_masses(tmp_path, column, value, mass):
    head = f'Lattice="9 0 0 0 9 0 0 0 9" Properties=species:S:1:pos:R:3:momenta:R:3{column}'
    (tmp_path / "in.xyz").write_text(f"1\n{head}\nH 1 1 1 {mass} 0 0 {value}\n")
    [step] = run(tmp_path, input="in.xyz", lj={"epsilon": 1, "sigma": 1}, masses=[2.0])
    assert step.velocities[0, 0] == pytest.approx(98.227, rel=1e-4)


def test_names_that_are_numbers_are_in_their_order(tmp_path):
    rows = "".join(f"{n} {2 * n} 1 1\n" for n in range(1, 12))
    (tmp_path / "in.xyz").write_text(f'11\nLattice="30 0 0 0 9 0 0 0 9"\n{rows}')
    assert run(tmp_path, input="in.xyz", units="lj")[0].types.tolist() == [*range(1, 12)]


@pytest.mark.parametrize(
    ("file", "style", "ending"),
    [("Cu_u3.eam", "eam", ""), ("Cu_zhou.eam.alloy", "eam/alloy", "Cu")],
)
def test_eam_converts_a_file_in_real_units(tmp_path, file, style, ending):
    rest = Path(potential_file(file)).read_bytes().partition(b"\n")[2]
    (tmp_path / file).write_bytes(b"UNITS: real\n" + rest)
    _, theirs = against_lammps(tmp_path, *jostled((4, 4, 4), 3.6), style, [f"* * {file} {ending}"])
    [ours] = run(tmp_path, input="in.data", eam=file, dt=INSTANT)
    assert error(ours.energies, theirs.energies) < 1e-9


def test_what_a_force_function_reads_on_first_use_is_an_input(tmp_path):
    (tmp_path / "table.txt").write_text("2.0")
    (tmp_path / "own.py").write_text(
        "from pathlib import Path\n"
        "def pair(r):\n"
        "    return float(Path(__file__).with_name('table.txt').read_text()) * r, 0 * r\n"
    )
    load(tmp_path, lattice={"cells": 4, "density": 1}, force="own.py:pair", cutoff=2)
    assert (tmp_path / "table.txt").resolve() in loading.origin.fixed


@pytest.mark.parametrize(("earlier", "cutoff"), [({}, "3.5"), ({"cutoff": "2.5"}, "2.5")])
def test_the_default_cutoff_follows_unlike_pairs_in_a_new_run(
    tmp_path, monkeypatch, earlier, cutoff
):
    monkeypatch.setattr(lockstep, "earlier_identity", lambda: earlier)
    lj = {"pairs": [{"types": [1, 2], "epsilon": 1, "sigma": 1.4}]}
    lattice = {"cells": 4, "density": 0.5, "fractions": [1, 1]}
    assert load(tmp_path, lattice=lattice, lj=lj).identity["cutoff"] == cutoff


def test_the_bundled_sw_shares_energy_as_lammps_does(tmp_path):
    line = f"* * {potential_file('Si.sw')} Si"
    _, theirs = against_lammps(tmp_path, *jostled((4, 4, 4), 4.2), "sw", [line])
    table = {"name": "stillinger_weber", "epsilon": 2.1683, "sigma": 2.0951}
    [ours] = run(tmp_path, input="in.data", units="metal", potential=table, dt=INSTANT, domains=4)
    assert error(ours.energies, theirs.energies) < 1e-8


def test_a_written_data_file_that_is_cut_before_its_velocities_is_refused(tmp_path):
    path = tmp_path / write_data(tmp_path / "in.data", PAIR, BOX)
    path.write_text(path.read_text().replace("title", "LAMMPS data file via write_data, version 1"))
    with pytest.raises(lockstep.ProgramError, match="may be cut off"):
        load(tmp_path, input=path.name)
    assert run(tmp_path, input=path.name, initial_temperature=0)[0].atoms == 2


def test_logarithms_and_roots_of_powers_are_whole():
    tens, twos = np.array([float(f"1e{n}") for n in range(-300, 300)]), np.arange(-1000, 1000)
    with exact_numpy():
        assert np.log10(tens).tolist() == [*range(-300, 300)]
        assert np.log2(np.ldexp(1.0, twos)).tolist() == twos.tolist()
        assert np.power(twos * twos * 1.0, np.full(2000, 0.5)).tolist() == abs(twos).tolist()


def test_the_minimizer_leaves_a_cliff_in_a_table(tmp_path):
    """Inside 0.5 Å this one has 1e12 eV, and just inside that its spline pulls inwards."""
    random = np.random.default_rng(3)
    places, types = random.random((2000, 3)) * 33.0, random.integers(1, 3, 2000)
    name = write_data(tmp_path / "in.data", places, [33.0] * 3, types, (63.55, 91.22))
    keys = {"eam": potential_file("CuZr_mm.eam.fs"), "type_names": ["Cu", "Zr"], "steps": 2}
    keys |= {"timesteps_per_step": 51, "minimize": {"force_tolerance": 1e-3}}
    first, last = (each.potential_energy for each in run(tmp_path, input=name, **keys))
    assert last < min(first, -9000)


def test_a_labs_potential_travels_to_nodes_without_its_variable(tmp_path, monkeypatch):
    (own := tmp_path / "lab/Cu_u3.eam").parent.mkdir()
    own.write_bytes(Path(potential_file("Cu_u6.eam")).read_bytes())
    monkeypatch.setenv("LAMMPS_POTENTIALS", str(own.parent))
    submitted = load(tmp_path, eam=own.name, lattice={"cells": 4, "constant": 3.6}).identity
    copies = {name: path.rename(tmp_path / "copy") for name, path in loading.inputs().items()}
    monkeypatch.delenv("LAMMPS_POTENTIALS")
    monkeypatch.setattr(lockstep, "earlier_identity", lambda: submitted)
    assert loading.load(tmp_path / "run.toml", copies).identity == submitted


def test_a_table_that_a_potential_file_names_travels(tmp_path):
    (table := tmp_path / "tables/angle.txt").parent.mkdir()
    rows = "".join(f"{n + 1} {n} {(n - 90) ** 2 / 1e4} {(90 - n) / 5e3}\n" for n in range(181))
    table.write_text(f"# angles\nBEND\nN 181\n\n{rows}")
    entry = "Si Si Si 2.17 2.1 1.8 21 1.2 -0.33 7.05 0.6 4 0 0 tables/angle.txt BEND linear 181"
    (tmp_path / "own.sw").write_text(f"# silicon\n{entry}\n")
    atoms = jostled((4, 4, 4), 4.2)
    ours, theirs = against_lammps(tmp_path, *atoms, "sw/angle/table", ["* * own.sw Si"])
    assert ours.potential_energy == pytest.approx(theirs.potential_energy, rel=1e-9)
    assert table.resolve() in loading.origin.fixed
