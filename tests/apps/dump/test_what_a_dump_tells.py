"""Units, masses and images come from the dump or the run file, and ordinary dumps are read."""

import ase.io
import numpy as np
import pytest
from click.testing import CliRunner

import lockstep
from lockstep.apps import dump
from lockstep.bundle import loading
from lockstep.cli import main
from tests.apps.analysis.test_invariance import frame_of, of_dump, system
from tests.apps.md.harness import lmp

ARGON = """units real
lattice fcc 5.26
region box block 0 3 0 3 0 3
create_box 1 box
create_atoms 1 box
mass 1 39.948
velocity all create 50 1
pair_style lj/cut 7
pair_coeff * * 0.238 3.4
compute ke all ke/atom
compute s all stress/atom NULL
"""
TURNED = ARGON.replace(
    "fcc 5.26\nregion box block 0 3 0 3 0 3\ncreate_box 1 box",
    "custom 5.26 a1 0 .5 .5 a2 .5 0 .5 a3 .5 .5 0 basis 0 0 0 triclinic/general\n"
    "create_box 1 NULL -1 3 0 4 0 4",
)


def written(folder, columns, script=ARGON, options=""):
    lines = f"dump 1 all custom 1 b.dump id type {columns}\ndump_modify 1 units yes {options}"
    lmp(folder, f"{script}\n{lines} format float %.17g\nrun 0")
    return (folder / "b.dump").read_text()


def columns_of(folder, text, *names, **keys):
    table = {"frame_every": 0, "dump_every": 1, "dump_columns": [*names]}
    [result] = of_dump(folder, text, analysis=table, **keys)
    return np.loadtxt(result["dump"].splitlines()[9:], ndmin=2).T


def test_the_units_that_a_dump_states_are_used_and_cannot_be_contradicted(tmp_path):
    text = written(tmp_path, "mass x y z vx vy vz c_ke")
    ours, theirs = columns_of(tmp_path, text, "kinetic_energy", "c_ke")
    assert ours == pytest.approx(theirs)
    with pytest.raises(lockstep.ProgramError, match="in real units, but the run file has metal"):
        of_dump(tmp_path, text, units="metal")


@pytest.mark.parametrize(("colour", "lacking"), [("kinetic_energy", "masses"), ("ix", "images")])
def test_neither_a_run_nor_a_steer_nor_render_makes_up_a_column(tmp_path, colour, lacking):
    text, table = written(tmp_path, "x y z vx vy vz"), {"colour": colour}
    [result] = of_dump(tmp_path, text, analysis={"dump_every": 1})
    assert b"ITEM: ATOMS id type x y z vx vy vz\n" in result["dump"]
    for attempt in (
        lambda: loading.load(tmp_path / "a.toml").check_steering(table),
        lambda: dump.render(tmp_path / "a.dump", {"units": "real", "analysis": table}, 0),
        lambda: of_dump(tmp_path, text, analysis=table),
    ):
        with pytest.raises(lockstep.ProgramError, match=f"needs {lacking}"):
            attempt()


def test_a_run_does_not_go_on_with_other_masses_or_units(tmp_path):
    identities = set()
    for units, mass in ("metal", 1), ("metal", 2), ("real", 1):
        of_dump(tmp_path, frame_of(np.eye(3), [9] * 3), units=units, masses=[mass])
        identities.add(str(loading.load(tmp_path / "a.toml").identity))
    assert len(identities) == 3


def test_render_takes_its_distances_and_types_from_the_whole_dump_as_a_run_does(tmp_path):
    atoms = system("thin")
    laps = np.random.default_rng(0).integers(-3, 4, (len(atoms), 3))
    lengths = atoms.cell.lengths()
    text = "".join(
        frame_of((atoms.positions + laps * lengths) * scale, lengths * scale, types=kind)
        for scale, kind in ((1, 1), (1.3, 2), (1.1, 1))
    )
    results = of_dump(tmp_path, text, units="metal", analysis={"colour": "coordination"})
    assert results[0]["mean_coordination"] == 14
    words = ["render", tmp_path / "a.dump", tmp_path / "a.toml", "--step", 1, "-o", tmp_path]
    CliRunner().invoke(main, [*map(str, words)], catch_exceptions=False)
    assert (tmp_path / "frame-000001.png").read_bytes() == results[1]["frame"]


def test_a_column_needs_none_of_its_siblings(tmp_path):
    text = written(tmp_path, "xu ys z vx c_s[4]")
    found = columns_of(tmp_path, text, "vx", "c_s[4]", "coordination", "c_s[2]")
    np.testing.assert_array_equal(found[:2], np.loadtxt(text.splitlines()[11:]).T[-2:])
    assert (found[2] == 12).all()
    assert np.isnan(found[3]).all()
    with pytest.raises(lockstep.ProgramError, match="needs velocities"):
        columns_of(tmp_path, text, "speed")


@pytest.mark.parametrize("places", ["x y z", "xs ys zs"])
def test_a_general_triclinic_dump_reads_as_the_restricted_one(tmp_path, places):
    texts = [
        written(
            tmp_path, f"{places} vx vy vz", TURNED + "displace_atoms all move .1 .1 .1", options
        )
        for options in ("", "triclinic/general yes")
    ]
    assert "abc origin" in texts[1]
    plain, turned = (columns_of(tmp_path, e, *"xyz", "vx", "vz", "coordination") for e in texts)
    assert turned == pytest.approx(plain, abs=1e-9)
    assert (turned[-1] == 12).all()


def test_a_tilted_dump_mixes_no_wrapped_and_unwrapped_coordinates(tmp_path):
    script = (
        ARGON + "change_box all triclinic xy final 2 remap units box\nset atom 1*50 image 0 1 0"
    )
    plain, more = (written(tmp_path, columns, script) for columns in ("x y z", "x y z xu"))
    assert of_dump(tmp_path, more) == of_dump(tmp_path, plain)
    with pytest.raises(lockstep.ProgramError, match="unwrapped, or none"):
        of_dump(tmp_path, written(tmp_path, "xu y z", script))


def test_a_slab_is_followed_by_its_unwrapped_periodic_axes(tmp_path):
    script = ARGON + "change_box all boundary p p s"
    short, long = (written(tmp_path, columns, script) for columns in ("xu yu z", "x y z xu yu"))
    table = {"frame_every": 0, "msd": True}
    assert of_dump(tmp_path, long, analysis=table) == of_dump(tmp_path, short, analysis=table)


def test_a_byte_order_mark_other_line_ends_and_a_box_without_flags_change_nothing(tmp_path):
    text = frame_of(system("thin").positions, system("thin").cell.lengths())
    saved = "\ufeff" + text.replace(" pp pp pp", "").replace("\n", "\r\n")
    assert of_dump(tmp_path, saved, units="metal") == of_dump(tmp_path, text, units="metal")


def test_an_atom_that_is_missing_from_some_frames_keeps_its_starting_point(tmp_path, monkeypatch):
    monkeypatch.setattr(dump.program, "_ATOMS_OF_A_PARTITION", 100)
    places, random = system("gas").positions, np.random.default_rng(0)
    present = [np.arange(300), *(np.flatnonzero(random.random(300) < 0.5) for _ in range(4))]
    frames = (frame_of(places[ids] + 9 * n, [60] * 3, ids=ids) for n, ids in enumerate(present))
    results = of_dump(tmp_path, "".join(frames), units="metal", analysis={"frame_every": 0})
    assert [each["msd"] for each in results] == pytest.approx([243 * n * n for n in range(5)])


def test_against_an_empty_first_frame_all_atoms_are_interstitials(tmp_path):
    atoms = system("thin")
    text = "".join(frame_of(atoms.positions[:n], atoms.cell.lengths()) for n in (0, 72))
    _, found = of_dump(tmp_path, text, units="metal", analysis={"vacancies": True})
    assert (found["vacancies"], found["interstitials"], found["mean_coordination"]) == (0, 72, 14)


@pytest.mark.parametrize("names", [["A", "B"], ["Fe", "D"], ["Fe", "Ni"]])
def test_ase_reads_a_dump_whatever_the_types_are_called(tmp_path, names):
    table = {"frame_every": 0, "dump_every": 1}
    text = written(tmp_path, "x y z vx vy vz").replace("real", "metal")
    [result] = of_dump(tmp_path, text, type_names=names, analysis=table)
    (tmp_path / "c.dump").write_bytes(result["dump"])
    assert len(ase.io.read(tmp_path / "c.dump", format="lammps-dump-text")) == 108
    assert (b"element" in result["dump"]) == ("Ni" in names)


def test_a_type_may_be_in_one_frame_of_a_large_dump(tmp_path, monkeypatch):
    monkeypatch.setattr(dump.program, "_SEARCHED_BYTES", 1)
    text = "".join(frame_of(np.eye(3), [9] * 3, types=kind) for kind in (1, 2, 1))
    assert len(of_dump(tmp_path, text, units="lj")) == 3
