"""Sheared, flat and molecular systems get the measurements that LAMMPS's own computes give."""

import math
import shutil
from pathlib import Path

import numpy as np
import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import build
from lockstep.apps.lammps.system import atoms
from tests.apps.lammps.test_lammps_export import WATER, WATER_STYLES
from tests.apps.lammps.test_lammps_on_one_node import LIQUID

pytest.importorskip("lammps")

TRICLINIC = f"{LIQUID}; change_box all triclinic"
# On a timestep that moves the box, LAMMPS's computes see the periodic images of the box before.
SHEARED = f"{TRICLINIC}; fix 2 all deform 7 xy erate 1.5 xz erate -1 remap v"
FLAT = "dimension 2; " + TRICLINIC.replace("fcc", "hex").replace("0 4 0 4 0 4", "0 12 0 7 -.1 .1")
COMPUTES = (
    "neigh_modify every 1 delay 0 check no; compute n all coord/atom cutoff 1.5; "
    "compute s all centro/atom {}; compute d all displace/atom; compute g all rdf 100; "
    "fix g all ave/time 50 1 50 c_g[2] mode vector file rdf.txt format ' %.15g'; "
    "dump d all custom 50 own.dump id c_n c_s c_d[4]; dump_modify d sort id format float %.15g"
)


def program_of(folder, script, **analysis):
    shutil.copy(Path(__file__).with_name("water.mol"), folder)
    (folder / "in.test").write_text(script.replace("; ", "\n") + "\n")
    analysis = {"width": 96, "height": 64} | analysis
    return build({"input": str(folder / "in.test"), "timesteps_per_step": 50, "analysis": analysis})


def last_frame(dump):
    lines = dump.rpartition(b"ITEM: BOX BOUNDS")[2].splitlines()
    rows = np.loadtxt(lines[5:])
    return lines[0], np.loadtxt(lines[1:4]), rows[np.argsort(rows[:, 0])]


@pytest.mark.parametrize(
    ("script", "neighbours"),
    [(SHEARED, 12), (f"{FLAT}; fix 2 all deform 7 xy erate 1.5 remap x", 6), (FLAT, 6)],
    ids=["sheared", "flat and sheared", "flat"],
)
def test_measurements_are_those_of_lammps_though_the_box_flips(script, neighbours, tmp_path):
    script = script.removesuffix("; change_box all triclinic")
    columns = ["id", "coordination", "centrosymmetry", "displacement"]
    text = f"{script}; {COMPUTES.format(neighbours)}; thermo_style custom step xy; run 150"
    results = [*lockstep.run_inline(program_of(tmp_path, text, dump_every=1, dump_columns=columns))]
    assert "deform" not in script or results[1]["Xy"] < 0 < results[0]["Xy"]
    for count, result in enumerate(results, 1):
        files = differential.joined(results[:count]).files
        (title, box, rows), theirs = last_frame(result["dump"]), last_frame(files["own.dump"])
        assert title == theirs[0] and box == pytest.approx(theirs[1])
        assert rows == pytest.approx(theirs[2], abs=1e-9)
        assert result["msd"] == pytest.approx(np.square(theirs[2][:, 3]).mean())
        assert result["rdf"] == pytest.approx(
            np.loadtxt(files["rdf.txt"].splitlines()[-100:])[:, 1]
        )
        assert result["frame"].startswith(b"\x89PNG")


def test_charges_and_molecules_are_values_like_any_other(tmp_path):
    (file := tmp_path / "mine.py").write_text("def net(charges, molecules): return charges.sum()")
    keys = {"colour": "molecule", "show": {"charge": [-1, 0]}, "total": f"{file}:net"}
    keys |= {"dump_every": 1, "dump_columns": ["id", "q", "mol"]}
    [result] = lockstep.run_inline(
        program_of(tmp_path, f"{WATER_STYLES}; {WATER}; kspace_style ewald 0.01; run 2", **keys)
    )
    rows = last_frame(result["dump"])[2].tolist()
    assert rows == [[3 * at + 1, -0.8476, at + 1] for at in range(64)]
    assert abs(result["net"]) < 1e-12


def test_what_cannot_be_done_is_refused_before_the_first_step(tmp_path):
    (file := tmp_path / "mine.py").write_text("def upright(positions, lengths): return 0")
    with pytest.raises(lockstep.ProgramError, match="parameter box_vectors"):
        program_of(tmp_path, f"{SHEARED}; run 5", measure=f"{file}:upright")
    program_of(tmp_path, f"{TRICLINIC}; run 5", measure=f"{file}:upright")
    with pytest.raises(lockstep.ProgramError, match="names charges, but no run"):
        program_of(tmp_path, f"{SHEARED}; run 5", colour="charge")
    nameless = f"atom_modify id no; {LIQUID.replace('create 1 1', 'set 1 0 0')}; run 5"
    with pytest.raises(lockstep.ProgramError, match=r"have no ids.*Remove width, height"):
        program_of(tmp_path, nameless)
    assert "no frames" in program_of(tmp_path, nameless, width=640, height=480).description


def test_msd_is_nan_if_an_earlier_release_did_not_note_the_start(tmp_path, monkeypatch):
    results = differential.ThisProcess().results(program_of(tmp_path, f"{FLAT}; run 150"))
    with monkeypatch.context() as earlier:
        earlier.setattr(atoms, "obstacle_to_analysis", lambda _: "the system has two dimensions")
        assert "msd" not in next(results)
    assert [each["msd"] for each in results] == [math.nan] * 2


@pytest.mark.parametrize("newton", ["on", "off"])
def test_every_bond_of_a_script_is_found_also_if_shake_holds_it(newton, tmp_path):
    script = f"newton on {newton}; {WATER_STYLES}; {WATER}; kspace_style ewald 0.01"
    script += "; fix 2 all shake 1e-6 20 0 b 1 a 1; run 2"
    [drawn], [none] = (
        lockstep.run_inline(program_of(tmp_path, script, longest_bond=each)) for each in (1.1, 0.9)
    )
    assert "bonds_not_drawn" not in drawn and drawn["frame"] != none["frame"]
    assert none["bonds_not_drawn"] == {"on": 128, "off": 256}[newton]
