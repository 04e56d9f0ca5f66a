"""Which element each type is, its mass, and what a run says about both."""

import numpy as np
import pytest

import lockstep
from lockstep import ProgramError
from lockstep.client import continuing, packing
from lockstep.client.inline import write_inline
from lockstep.output import snapshots
from tests.apps.md.harness import INSTANT, jostled, load, potential_file, run, run_file, write_data

SNAP = "* * snap W_2940_2017_2.snapcoeff W_2940_2017_2.snapparam W NULL"
TUNGSTEN = {
    "pair_style": "hybrid/overlay snap lj/cut 4",
    "pair_coeff": [SNAP, "1 2 lj/cut 0.01 2", "2 2 lj/cut 0.001 2"],
}
LJ = {"units": "metal", "lj": {"epsilon": [0.1, 0.01], "sigma": 2.2}}
ONE_LJ = {"units": "metal", "lj": {"epsilon": 0.01, "sigma": 2.2}}


def style(name, *lines):
    return {"pair_style": name, "pair_coeff": [*lines]}


def xyz(folder, *names):
    """Every fourth atom has the last name."""
    positions, (a, b, c) = jostled((3, 3, 3), 4.0)
    lines = [len(positions), f'Lattice="{a} 0 0 0 {b} 0 0 0 {c}" Properties=species:S:1:pos:R:3']
    lines += [f"{names[-(n % 4 == 3)]} {x} {y} {z}" for n, (x, y, z) in enumerate(positions)]
    (folder / "start.xyz").write_text("".join(f"{line}\n" for line in lines))
    return {"input": "start.xyz"}


def data(folder, *masses):
    positions, lengths = jostled((3, 3, 3), 4.0)
    types = np.arange(len(positions)) % len(masses) + 1
    return {"input": write_data(folder / "start.data", positions, lengths, types, masses)}


def with_files(keys):
    files = keys.get("eam")
    return keys | ({"eam": [*map(potential_file, files)]} if files else {})


@pytest.mark.parametrize(
    ("names", "keys"),
    [
        (["W", "He"], TUNGSTEN),
        (["H", "Ga"], style("meam/ms", "* * library.msmeam H Ga4 HGa.msmeam H Ga4")),
        (["Si", "C"], style("tersoff", "* * SiCGe.tersoff Si(D) C")),
        (["Ni", "Cu"], {"eam": ["Ni_u3.eam", "Cu_u3.eam"]}),
        (["Ni", "Cu"], style("eam", "1 1 Ni_u3.eam", "2 2 Cu_u3.eam")),
        (["W", "He"], style("zbl 2 3", "1 1 74 74", "1 2 74 2", "2 2 2 2")),
        (["Xe", "Ar"], LJ | {"masses": [131.3, 39.95]}),
        (["Ni", "Cu"], {"eam": ["CuNi.eam.alloy"], "masses": [58.69, 63.55]}),
    ],
)
def test_the_order_of_named_atoms_is_derived(tmp_path, names, keys):
    keys = xyz(tmp_path, *names) | with_files(keys)
    [derived], [stated] = run(tmp_path, **keys), run(tmp_path, **keys, type_names=names)
    assert derived.types[:4].tolist() == [1, 1, 1, 2]
    assert derived.total_energy == stated.total_energy


@pytest.mark.parametrize(
    ("names", "keys", "words"),
    [
        (["Xe", "Ar"], LJ, "in type_names"),
        (["Xe", "Ar"], style("morse 5", "* * 0.1 1 3", "1 1 0.2 1 3"), "in type_names"),
        (["Al", "Cu"], {"eam": ["Ni_u3.eam", "Cu_u3.eam"]}, "in type_names"),
        (["Cu"], {"eam": ["Ni_u3.eam"]}, "named Cu, but eam makes it Ni"),
        (["Cu"], {"eam": ["Ni_u3.eam"], "type_names": ["Cu"]}, "named Cu, but eam makes it Ni"),
        (["Ge"], style("sw", "* * Si.sw Si"), "named Ge, but pair_coeff makes it Si"),
        (["W", "He"], TUNGSTEN | {"type_names": ["He", "W"]}, "named He, but pair_coeff"),
        (["W", "He"], TUNGSTEN | {"masses": [4.0026, 183.84]}, "gives it the mass of He"),
        (["Ni", "Cu"], {"eam": ["CuNi.eam.alloy"], "groups": {"a": {"types": [1]}}}, "type_names"),
        (["Cu"], {}, "the atoms are Cu, so choose a potential"),
    ],
)
def test_what_is_open_or_contradictory_is_refused(tmp_path, names, keys, words):
    with pytest.raises(ProgramError, match=words):
        load(tmp_path, **xyz(tmp_path, *names), **with_files(keys))


def test_a_data_files_masses_show_its_elements(tmp_path):
    with pytest.raises(ProgramError, match="the atoms are Cu, so choose a potential"):
        load(tmp_path, **data(tmp_path, 63.546))
    with pytest.raises(
        ProgramError, match=r"type 1 is Ni, but start\.data gives it the mass of Cu"
    ):
        load(
            tmp_path,
            **data(tmp_path, 63.55, 58.69),
            **style("eam/alloy", "* * CuNi.eam.alloy Ni Cu"),
        )


def test_masses_show_a_swap_also_where_the_potential_names_one_type(tmp_path):
    with pytest.raises(ProgramError, match=r"type 1 is W, but .* the mass of He"):
        load(tmp_path, **data(tmp_path, 4.0026, 183.84), **TUNGSTEN)


@pytest.mark.parametrize(
    ("names", "masses"),
    [
        ("C N", [14.027, 14.007]),
        ("C N O", [14.027, 15.015, 15.999]),
        ("C C N O", [14.03, 15.03, 16.02, 17.01]),
        ("C O F", [16.043, 18.015, 18.998]),
        ("C N H", [14.027, None, None]),
    ],
)
def test_a_united_atom_has_the_mass_of_its_hydrogens_too(tmp_path, names, masses):
    given = [*filter(None, masses)]
    made = load(tmp_path, **data(tmp_path, *given), **ONE_LJ, type_names=names.split())
    assert f"Type 1: C, mass {masses[0]}" in made.description


@pytest.mark.parametrize("masses", [[14.007, 12.011], [14.01, 12.01], [14, 12]])
def test_united_atoms_excuse_no_swap(tmp_path, masses):
    with pytest.raises(ProgramError, match="gives it the mass of"):
        load(tmp_path, **data(tmp_path, *masses), **ONE_LJ, type_names=["C", "N"])


def test_reduced_units_keep_their_default_and_the_alphabet(tmp_path):
    load(tmp_path, **data(tmp_path, 1.0, 4.0))
    load(tmp_path, **xyz(tmp_path, "Ar"), units="lj")
    [step] = run(tmp_path, **xyz(tmp_path, "B", "A"), lj={"epsilon": [1, 0.5]})
    assert step.types[:4].tolist() == [2, 2, 2, 1]


def test_one_element_may_stand_in_for_another_if_the_run_file_says_so(tmp_path):
    keys = xyz(tmp_path, "Si", "Ge") | style("sw", "* * Si.sw Si Si")
    assert "Type 2: Ge, mass 72.63" in load(tmp_path, **keys, type_names=["Si", "Ge"]).description


def test_a_run_begins_by_saying_what_it_simulates(tmp_path, capsys):
    load(tmp_path, **xyz(tmp_path, "Si", "C"), **style("tersoff", "* * SiC.tersoff Si C"))
    assert capsys.readouterr().err.splitlines() == [
        "108 atoms in a box of 12 x 12 x 12 Å, in metal units",
        "Type 1: Si, mass 28.085",
        "Type 2: C, mass 12.011",
        "Potential: pair_style tersoff with SiC.tersoff (tersoff vectorised), cutoff 3 Å",
        "Timestep: 0.001 ps, 1 to a step",
        "Grid: 1 x 1 x 1 partitions, 1 core",
    ]


def test_a_branch_keeps_its_masses_unless_it_changes_the_element(tmp_path):
    keys = {"dt": INSTANT, "eam": potential_file("Ni_u3.eam")}
    first = {"lattice": {"cells": 3, "constant": 3.52}, "initial_temperature": 600}
    path = run_file(tmp_path, **keys, **first, masses=[64.0], keep_every=1)
    list(write_inline(path, tmp_path / "out"))
    keys["input"] = str(snapshots.read_snapshot(tmp_path / "out", 0).path)
    assert run(tmp_path, **keys)[0].temperature == pytest.approx(600)
    keys["eam"] = potential_file("Au_u3.eam")
    with pytest.raises(ProgramError, match="named Ni, but eam makes it Au"):
        load(tmp_path, **keys)
    assert "Au, mass 196.97" in load(tmp_path, **keys, type_names=["Au"]).description


def test_a_resume_notices_a_change_in_a_module_that_the_potential_imports(tmp_path):
    (tmp_path / "soft.py").write_text("def soft(r):\n    import outer\n    return 0 * r, 0 * r\n")
    (tmp_path / "outer.py").write_text("from inner import STRENGTH\n")
    path = run_file(tmp_path, **data(tmp_path, 1.0), force="soft.py:soft", cutoff=2)
    manifests = []
    for strength in (10, 20):
        (tmp_path / "inner.py").write_text(f"STRENGTH = {strength}\n")
        manifests.append(packing.pack(path).manifest)
    assert continuing.changed_inputs(*manifests) == ["inner.py"]


@pytest.mark.parametrize(
    "path", ["Path(__file__).with_name('weights.txt')", "'{}/weights.txt'", "'weights.txt'"]
)
def test_a_file_that_the_potential_opens_travels_and_must_not_change(tmp_path, path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "soft.py").write_text(
        f"from pathlib import Path\nW = float(open({path.format(tmp_path)}).read())\n"
        "def soft(r):\n    return W * (2 - r), W + 0 * r\n"
    )
    keys = {"lattice": {"cells": 3, "density": 0.8}, "force": "soft.py:soft", "cutoff": 2}
    options = {"out": tmp_path / "out", "nodes": 2, "cores": 1, "virtual_cores": True}
    (tmp_path / "weights.txt").write_text("1")
    assert len(list(lockstep.run(run_file(tmp_path, **keys), **options))) == 1
    (tmp_path / "weights.txt").write_text("2")
    with pytest.raises(lockstep.LockstepError, match=r"weights\.txt is not what the saved steps"):
        list(lockstep.run(run_file(tmp_path, **keys, steps=2), **options))


def test_one_type_cannot_be_two_elements(tmp_path):
    header = 'Lattice="9 0 0 0 9 0 0 0 9" Properties=species:S:1:pos:R:3:type:I:1'
    (tmp_path / "start.xyz").write_text(f"2\n{header}\nCu 1 1 1 1\nNi 4 4 4 1\n")
    with pytest.raises(ProgramError, match="line 4: atoms of one type must be of the same element"):
        load(tmp_path, input="start.xyz")


def test_a_style_in_another_script_is_named(tmp_path):
    with pytest.raises(ProgramError, match=r"knows no style|Unrecognized"):
        load(tmp_path, **xyz(tmp_path, "Cu"), **style("Baë Lönö", "* * 1"))
