"""LAMMPS's pair styles in partitions and chunks, against LAMMPS on the whole system."""

import re
import shutil

import numpy as np
import pytest

import lockstep
from lockstep.apps.md.forces.atoms import Atoms
from lockstep.apps.md.forces.pair_style import library, styles
from lockstep.apps.md.forces.pair_style.commands import Commands
from lockstep.apps.md.forces.pair_style.engine import PairStyle
from tests.apps.md.harness import (
    INSTANT,
    error,
    jostled,
    lammps,
    lmp,
    load,
    potential_file,
    run,
    run_file,
    write_data,
)

SILICON, CARBIDE, CARBON = ("diamond", 5.431), ("diamond", 4.36), ("diamond", 3.567)
NICKEL, TANTALUM = ("fcc", 3.52), ("bcc", 3.316)
ZBL = "1 1 zbl 73 73"
SNAP = ("hybrid/overlay zbl 4.0 4.8 snap", [ZBL, "* * snap Ta06A.snapcoeff Ta06A.snapparam Ta"])
WBE = "WBe_Wood_PRB2019"
STYLES = {
    "tersoff": (CARBIDE, 2, "tersoff", ["* * SiC.tersoff Si C"]),
    "sw": (("diamond", 4.5), 2, "sw", ["* * GaN.sw Ga N"]),
    "vashishta": (CARBIDE, 2, "vashishta", ["* * SiC.vashishta Si C"]),
    "meam": (NICKEL, 1, "meam", ["* * library.meam Ni4 Ni.meam Ni4"]),
    "meam of two": (CARBIDE, 2, "meam", ["* * library.meam Si C SiC.meam Si C"]),
    "meam/spline": (("bcc", 3.2), 2, "meam/spline", ["* * TiO.meam.spline Ti O"]),
    "adp": (("fcc", 3.9), 2, "adp", ["* * AlCu.adp Al Cu"]),
    "eam/alloy": (NICKEL, 2, "eam/alloy/opt", ["* * CuNi.eam.alloy Cu Ni"]),
    "eim": (("sc", 2.8), 2, "eim", ["* * Na Cl ffield.eim Na Cl"]),
    "airebo": (CARBON, 2, "airebo 2.0", ["* * CH.airebo C H"]),
    "snap": (TANTALUM, 1, *SNAP),
    "snap of two": (("bcc", 3.18), 2, "snap", [f"* * {WBE}.snapcoeff {WBE}.snapparam W Be"]),
    "mliap": (
        ("bcc", 3.18),
        2,
        f"mliap model linear {WBE}.mliap.model descriptor sna {WBE}.mliap.descriptor",
        ["* * W Be"],
    ),
    "pace": (("fcc", 3.615), 1, "pace", ["* * Cu-PBE-core-rep.ace Cu"]),
    "eam/fs beside lj": (
        NICKEL,
        2,
        "hybrid eam/fs lj/cut 4",
        ["* * eam/fs Fe_mm.eam.fs Fe NULL", "* 2 lj/cut 0.1 2.2"],
    ),
    "sw beside buck": (
        SILICON,
        2,
        "hybrid sw buck 5",
        ["* * sw Si.sw Si NULL", "* 2 buck 900 0.3 9"],
    ),
    "eam over rebo": (
        CARBON,
        2,
        "hybrid/overlay rebo eam/alloy",
        ["* * rebo CH.rebo C H", "* * eam/alloy CuNi.eam.alloy Cu Ni"],
    ),
    "morse": (NICKEL, 2, "morse 6", ["* * 0.4 1.4 2.8", "1 2 0.3 1.2 2.6 5"]),
    "overlay": (
        CARBIDE,
        2,
        "hybrid/overlay tersoff meam adp zbl 1 2",
        [
            "* * tersoff SiC.tersoff Si C",
            "* * meam library.meam Si C SiC.meam Si C",
            "* * adp Ni.adp NULL Ni",
            "1 2 zbl 14 6",
        ],
    ),
}
VECTORISED = ["tersoff", "sw", "meam", "meam of two", "adp", "eam/alloy", "snap", "snap of two"]
VECTORISED += ["eam/fs beside lj", "overlay", "morse", "vashishta", "sw beside buck"]


def system(name, side, removed, extra=""):
    """LAMMPS's commands for a disordered crystal with vacancies, and the style's."""
    (kind, constant), types, style, coefficients = STYLES[name]

    with library.load().lammps(cmdargs=["-screen", "none", "-log", "none"]) as instance:
        if not instance.has_style("pair", style.split()[0]):
            pytest.skip(f"this LAMMPS has no {name}")
    cells = round(side / constant)
    setup = f"""units metal
        lattice {kind} {constant}
        region box block -2 {cells} 0 {cells} 1 {cells}
        create_box {types} box
        create_atoms 1 box
        mass * 60
        set type 1 type/fraction {types} 0.4 7
        displace_atoms all random 0.25 0.25 0.25 11 units box
        delete_atoms random fraction {removed} no all NULL 3 compress no
        {extra}
        write_data start.data
        pair_style {style}
        """
    keys = {"input": "start.data", "pair_style": style, "pair_coeff": coefficients}
    return setup + "".join(f"pair_coeff {each}\n" for each in coefficients), keys


@pytest.fixture(autouse=True)
def potentials(monkeypatch):
    monkeypatch.setenv("LAMMPS_POTENTIALS", potential_file(""))


@pytest.mark.parametrize("removed", [0.05, 0.7], ids=["dense", "porous"])
@pytest.mark.parametrize(
    ("name", "vectorised"), [*((name, False) for name in STYLES), *((n, True) for n in VECTORISED)]
)
def test_forces_energies_and_pressure(tmp_path, capsys, name, vectorised, removed):
    setup, keys = system(name, 23 if removed > 0.5 else 20, removed)
    keys["vectorised"] = vectorised
    theirs = lammps(tmp_path, setup)
    keys["domains"] = 20 if removed > 0.5 else 1
    long = ("vashishta", "adp", "eim", "airebo", "pace", "morse")
    grid = [2, 1, 1] if name in long else [2, 2, 1]
    [ours] = run(tmp_path, **keys, dt=INSTANT, grid=grid, pressure_tensor=True)
    assert ("vectorised" in capsys.readouterr().err) == vectorised
    forces = ours.velocities / INSTANT * theirs.masses * 1.0364269e-4
    assert error(forces, theirs.forces) < 1e-9
    assert error(ours.energies, theirs.energies) < 1e-9
    assert ours.potential_energy == pytest.approx(theirs.potential_energy, rel=1e-9)
    assert ours.pressure == pytest.approx(theirs.pressure, rel=1e-9)
    diagonal = [ours.pressure_tensor[each] for each in ("xx", "yy", "zz")]
    assert np.mean(diagonal) == pytest.approx(theirs.pressure, rel=1e-9)


@pytest.mark.parametrize("vectorised", [False, True])
@pytest.mark.parametrize(
    ("name", "per_step"), [("tersoff", 1), ("meam", 15), ("meam/spline", 3), ("snap", 5)]
)
def test_hot_atoms_that_change_owners_follow_lammps(tmp_path, name, per_step, vectorised):
    setup, keys = system(name, 22, 0.4, "velocity all create 6000 5 loop geom")
    theirs = lammps(tmp_path, setup + "timestep 0.002", 30)
    keys |= {"dt": 0.002, "steps": 30 // per_step, "timesteps_per_step": per_step}
    *_, ours = run(tmp_path, **keys, grid=[3, 2, 2], vectorised=vectorised)
    assert error(ours.velocities, theirs.velocities) < 1e-9
    assert ours.potential_energy == pytest.approx(theirs.potential_energy, rel=1e-9)
    assert ours.pressure == pytest.approx(theirs.pressure, rel=1e-9)


@pytest.mark.parametrize("name", ["tersoff", "meam"])
def test_a_perfect_crystal_with_planes_on_every_border_stays_perfect(tmp_path, name):
    (kind, constant), _, style, _ = STYLES[name]
    coefficients = "* * Si.tersoff Si" if name == "tersoff" else STYLES[name][3]
    lattice = {"kind": kind, "constant": constant, "cells": 6}
    keys = {"pair_style": style, "pair_coeff": coefficients, "masses": [28], "grid": [3, 2, 1]}
    for step in run(tmp_path, lattice=lattice, **keys, steps=3, timesteps_per_step=4):
        assert np.ptp(step.energies) < 1e-10
        assert np.abs(step.velocities).max() < 1e-10


def test_nodes_give_the_bytes_of_one_process(tmp_path):
    setup, keys = system("meam", 26, 0.5, "velocity all create 3000 5 loop geom")
    lmp(tmp_path, setup)
    odd = tmp_path / "möbius strip/my $ Ni.meam"
    odd.parent.mkdir()
    shutil.copy(potential_file("Ni.meam"), odd)
    keys["pair_coeff"] = f"* * library.meam Ni4 '{odd.relative_to(tmp_path)}' Ni4"
    path = run_file(tmp_path, **keys, steps=4, timesteps_per_step=3, grid=[3, 2, 2], dt=0.0005)
    with lockstep.run(path, out=tmp_path / "out", nodes=2, cores=2, virtual_cores=True) as running:
        assert list(running) == list(lockstep.run_inline(path))


CRYSTAL = {"lattice": {"kind": "diamond", "constant": 4.36, "cells": 3}, "masses": [28]}


@pytest.mark.parametrize(
    ("style", "coefficients", "words"),
    [
        ("reaxff NULL", "* * ffield.reax.cho C", "reaxff equilibrates charges"),
        ("hybrid/overlay sw coul/wolf 0.2 9", "* * coul/wolf", "coul/wolf needs charges"),
        ("lj/cut/coul/long 9", "* * 1 1", "lj/cut/coul/long needs a long-range solver"),
        ("hbond/dreiding/lj 4 9 11 90", "* * 1 i 9 2", "hbond/dreiding/lj needs bonds"),
        ("dpd 1 2.5 7", "* * 3 1", "dpd needs velocities"),
        ("tersof", "* * Si.tersoff Si", "Unrecognized pair style 'tersof'"),
        ("tersoff", "* * mine.tersoff Si", "mine.tersoff"),
        ("tersoff", "* * Si.tersoff Xx", "missing an entry"),
        ("tersoff", "* * 'Si.tersoff Si", "No closing quotation"),
    ],
)
def test_what_cannot_work_is_refused_by_name(tmp_path, style, coefficients, words):
    with pytest.raises(lockstep.ProgramError, match=words):
        load(tmp_path, **CRYSTAL, pair_style=style, pair_coeff=coefficients)


def test_the_split_sample_finds_a_halo_that_is_too_thin(tmp_path, monkeypatch):
    monkeypatch.setattr(styles, "reach", lambda *_: 1.0)
    with pytest.raises(lockstep.ProgramError, match="meam cannot be split"):
        load(tmp_path, **CRYSTAL, pair_style="meam", pair_coeff=STYLES["meam"][3])


def test_the_split_sample_finds_a_term_of_the_whole_system(tmp_path):
    keys = {"pair_style": "lj/cut 6", "pair_coeff": "* * 0.1 2.2"}
    load(tmp_path, **CRYSTAL, **keys, pair_modify="shift yes")
    with pytest.raises(lockstep.ProgramError, match="splitting changes the energy"):
        load(tmp_path, **CRYSTAL, **keys, pair_modify="tail yes")


def test_named_atoms_get_the_types_that_pair_coeff_gives_their_elements(tmp_path):
    header = 'Lattice="20 0 0 0 20 0 0 0 20" Properties=species:S:1:pos:R:3'
    (tmp_path / "start.xyz").write_text(f"3\n{header}\nC 1 1 1\nSi 2.9 1 1\nSi 2.9 3.3 1\n")
    keys = {"input": "start.xyz", "pair_style": "tersoff", "masses": [28, 12]}
    [step] = run(tmp_path, **keys, pair_coeff="* * SiC.tersoff Si C")
    assert step.types.tolist() == [2, 1, 1]
    with pytest.raises(lockstep.ProgramError, match="type 1 is named C, but pair_coeff"):
        load(tmp_path, **keys, pair_coeff="* * SiC.tersoff Si C", type_names=["C", "Si"])


def test_a_changed_potential_file_changes_the_identity(tmp_path):
    keys = CRYSTAL | {"pair_style": "sw", "pair_coeff": "* * Si.sw Si"}
    shipped = load(tmp_path, **keys).identity
    shutil.copy(potential_file("Si.sw"), tmp_path)
    assert load(tmp_path, **keys).identity == shipped
    (tmp_path / "Si.sw").write_text((tmp_path / "Si.sw").read_text().replace("21.0", "22.0"))
    assert load(tmp_path, **keys).identity != shipped


@pytest.mark.parametrize(("vectorised", "a_node", "a_core"), [(False, 6, 1.5), (True, 2, 1)])
@pytest.mark.parametrize(("cells", "nodes", "cores"), [(14, 1, 32), (212, 512, 16_384)])
def test_the_default_grid_of_snap_fills_the_cores(
    tmp_path, cells, nodes, cores, vectorised, a_node, a_core
):
    keys = {"lattice": {"kind": "bcc", "constant": 3.316, "cells": cells}, "masses": [181]}
    program = load(tmp_path, **keys, pair_style=SNAP[0], pair_coeff=SNAP[1], vectorised=vectorised)
    assert program.partitions >= a_node * nodes
    assert program.ranks_max >= a_core * cores


@pytest.mark.parametrize("name", ["mliap", "meam of two", "airebo"])
def test_an_answer_does_not_depend_on_the_calls_before(name):
    """LAMMPS's ML-IAP overruns a table if many atoms follow few that had more neighbours."""
    _, types, style, coefficients = STYLES[name]
    used, fresh = (PairStyle(Commands(style, coefficients, None), types, "metal") for _ in "ab")
    random, box = np.random.default_rng(0), np.array([[0.0] * 3, [400.0] * 3])
    for side, spacing in ((9, 25.0), (4, 3.0), (7, 25.0)):
        sites = (np.indices((side,) * 3).reshape(3, -1).T + 1) * spacing
        dimers = np.concatenate([sites, sites + random.normal(1.4, 0.05, sites.shape)])
        ids = np.arange(len(dimers))
        points = np.column_stack([dimers, ids % types, ids + 1])
        atoms = Atoms.of(points, len(points), True, used.cutoff, box)
        last = used.forces_on(atoms)
    assert all(map(np.array_equal, last, fresh.forces_on(atoms)))


@pytest.mark.parametrize("offset", [2**30, 2**31 - 200, 2**32 - 200, 2**52])
def test_large_ids_change_nothing(tmp_path, offset):
    setup, keys = system("tersoff", 18, 0.05)
    theirs = lammps(tmp_path, setup)
    head, mark, atoms = (tmp_path / "start.data").read_text().partition("Atoms # atomic")
    atoms = re.sub(r"(?m)^\d+", lambda found: str(int(found[0]) + offset), atoms)
    (tmp_path / "start.data").write_text(head + mark + atoms)
    [ours] = run(tmp_path, **keys, dt=INSTANT, grid=[2, 1, 1])
    assert error(ours.energies, theirs.energies) < 1e-9


def table_from(inner):
    r = np.linspace(inner, 6, 200)
    rows = "".join(f"{n} {x} {(6 - x) ** 2} {2 * (6 - x)}\n" for n, x in enumerate(r, 1))
    return f"SOFT\nN {len(r)}\n\n{rows}"


DENSITY = "#\n#\n1 41\n\n4.0 5.0\n1\n1\n0 40 1\n" + "".join(f"{-(n**0.5)}\n" for n in range(41))


@pytest.mark.parametrize(
    ("spacing", "file", "style", "coefficients"),
    [
        (5.3, table_from(2.8), "table spline 1000", ["* * mine SOFT"]),
        (8.2, table_from(5.5), "table spline 1000", ["* * mine SOFT"]),
        (2.99, "", "tersoff shift -0.05", ["* * BNC.tersoff B N"]),  # Bonds past the usual cutoff.
        (
            5.3,
            DENSITY + "\n",
            "hybrid/overlay lj/cut 6 local/density",
            ["* * lj/cut 0.01 3.4", "* * local/density mine"],
        ),
        (5.3, "", "morse 6", ["B B 0.1 1.6 3.8", "N B 0.2 1.5 3.7", "N N 0.3 1.4 3.6"]),
    ],
    ids=["table", "narrow table", "negative shift", "local density", "type labels"],
)
def test_less_usual_commands_give_what_lammps_gives(tmp_path, spacing, file, style, coefficients):
    (tmp_path / "mine").write_text(file)
    positions, lengths = jostled((5, 4, 4), spacing, amount=0.02)
    types = np.arange(len(positions)) % 2 + 1
    name = write_data(tmp_path / "start.data", positions, lengths, types, (11, 14))
    setup = f"units metal\nread_data {name}\nlabelmap atom 1 B 2 N\npair_style {style}\n"
    theirs = lammps(tmp_path, setup + "".join(f"pair_coeff {each}\n" for each in coefficients), 5)
    keys = {"pair_style": style, "pair_coeff": coefficients, "type_names": ["B", "N"]}
    [ours] = run(tmp_path, input=name, **keys, timesteps_per_step=5, grid=[2, 1, 1])
    assert error(ours.velocities, theirs.velocities) < 1e-9
    assert ours.potential_energy == pytest.approx(theirs.potential_energy, rel=1e-9)
