"""Files as people have them read alike, and what cannot be read is refused by name and line."""

import bz2
import gzip
import lzma
import re
from pathlib import Path

import numpy as np
import pytest

from lockstep import ProgramError
from lockstep.apps.atoms.formats.table import InputError
from tests.apps.md.harness import INSTANT, lmp, load, potential_file, read_configuration, run

DATA = """\
Three atoms

3 atoms
2 atom types
-1.0 3.0 xlo xhi
0.0 8.0 ylo yhi
2.0 4.0 zlo zhi

Masses

1 39.9 # Ar
2 4.0 # He

Atoms # atomic

70 1 0.0 1.0 2.5 0 0 0
5 2 4.0 2.0 3.0 1 0 0
9 1 2.0 -2.0 3.5 0 0 -1

Velocities

9 0.5 0.0 0.0
70 0.0 0.25 0.0
5 0.0 0.0 -1.0
"""
DUMP = """\
ITEM: TIMESTEP
100
ITEM: NUMBER OF ATOMS
3
ITEM: BOX BOUNDS pp pp pp
-1.0 3.0
0.0 8.0
2.0 4.0
ITEM: ATOMS id type xu yu zu vx vy vz
70 1 0.0 1.0 2.5 0 0.25 0
5 2 8.0 2.0 3.0 0 0 -1
9 1 2.0 -2.0 1.5 0.5 0 0
"""
XYZ = """\
3
Lattice="4 0 0 0 8 0 0 0 2" Origin="-1 0 2" Properties=species:S:1:pos:R:3:velo:R:3:id:I:1
He 8.0 2.0 3.0 0 0 -1 5
Ar 0.0 1.0 2.5 0 0.25 0 70
Ar 2.0 -2.0 1.5 0.5 0 0 9
"""
HEAD = DUMP.partition("ITEM: ATOMS")[0]
SCALED = f"""{HEAD}ITEM: ATOMS vz ix iy iz zs ys xs c_pe element id vx vy
-1 2 0 0 0.5 0.25 0.25 nan He 5 0 0
0 0 -1 -1 0.75 0.75 0.75 1 Ar 9 0.5 0
0 0 0 0 0.25 0.125 0.25 1 Ar 70 0 0.25
"""
UNWRAPPED_WITH_FLAGS = f"""{HEAD}ITEM: ATOMS id type xsu ysu zsu ix iy iz vx vy vz
70 1 0.25 0.125 0.25 0 0 0 0 0.25 0
5 2 2.25 0.25 0.5 2 0 0 0 0 -1
9 1 0.75 -0.25 -0.25 0 -1 -1 0.5 0 0
"""
MIXED = f"""{HEAD}ITEM: ATOMS id type x xu ys iy z zu vx vy vz
70 1 0.0 0.0 0.125 0 2.5 2.5 0 0.25 0
5 2 0.0 8.0 0.25 0 3.0 3.0 0 0 -1
9 1 2.0 2.0 0.75 -1 3.5 1.5 0.5 0 0
"""
FULL = (
    DATA.replace("# atomic", "# full")
    .replace("70 1 0", "70 1 1 0.0 0")
    .replace("5 2 4", "5 1 2 0 4")
    .replace("9 1 2", "9 2 1 -0.0 2")
    .replace("3 atoms", "3 atoms\n0 bonds\n0 bond types\n0 0 0 xy xz yz")
)
LABELLED = DATA.replace("Masses", "Atom Type Labels\n\n1 Ar\n2 He\n\nMasses").replace(
    "5 2 4", "5 He 4"
)
BARE = DATA.replace(" # atomic", "")
FORMS = {
    "data": DATA,
    "full style without bonds": FULL,
    "full style, not named": FULL.replace(" # full", ""),
    "charge style, not named": re.sub(r"(?m)^(\d+ \d)( \S+ \S+ \S+ \S+ )", r"\1 0.0\2", BARE),
    "molecular style, not named": re.sub(r"(?m)^(\d+)( \d \S+ \S+ \S+ \S+ )", r"\1 7\2", BARE),
    "type labels": LABELLED,
    "comments": DATA.replace("\n5 2", "\n# one\n\n5 2").replace("0 0 -1", "0 0 -1 # two"),
    "no title or style": DATA.replace("Three atoms", "").replace(" # atomic", ""),
    "dump": DUMP,
    "scaled dump": SCALED,
    "unwrapped dump with flags": UNWRAPPED_WITH_FLAGS,
    "dump whose axes differ in form": MIXED,
    "second frame": DUMP.replace("2.5", "2.75") + DUMP,
    "rounded tilt": DATA.replace("\nMasses", "0 1e-15 0 xy xz yz\n\nMasses"),
    "zero tilt": DUMP.replace(
        "pp pp pp\n-1.0 3.0\n0.0 8.0\n2.0 4.0", "xy xz yz pp pp pp\n-1 3 0\n0 8 0\n2 4 0"
    ),
    "xyz": XYZ,
    "xyz with remarks": XYZ.replace(
        "id:I:1", r'id:I:1 origin="relaxed at night" lattice=fcc note="say \"pbc=F\" there"'
    ),
    "xyz in brackets": XYZ.replace(
        '"4 0 0 0 8 0 0 0 2"', "[[4, 0, 0], [0, 8, 0], [0, 0, 2]] pbc=[T,T,T]"
    ),
}
SAVED = {
    "plain": str.encode,
    "windows": lambda text: text.replace("\n", "\r\n").encode("utf-8-sig"),
    "tabs, no last newline": lambda text: text.replace(" ", "\t").rstrip().encode(),
    "plain.bz2": lambda text: bz2.compress(text.encode()),
    "plain.XZ": lambda text: lzma.compress(text.encode()),
    "plain.gz": lambda text: gzip.compress(text.encode() + b"\n\n"),
}


def read(folder, content, name="input", **keys):
    path = folder / name
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return read_configuration(path, **keys)


@pytest.mark.parametrize("saved", SAVED)
@pytest.mark.parametrize("form", FORMS)
def test_every_form_gives_the_same_atoms(tmp_path, form, saved):
    content = SAVED[saved](FORMS[form])
    if content.startswith(b"ITEM") and "no last newline" in saved:
        with pytest.raises(InputError, match="may be cut off inside that value"):
            read(tmp_path, content)
        content += b"\t"
    found = read(tmp_path, content, saved)
    assert (found.origin, found.lengths) == ((-1, 0, 2), (4, 8, 2))
    assert found.atoms.ids.tolist() == [5, 9, 70]
    assert found.atoms.types.tolist() == [2, 1, 1]
    assert found.atoms.positions.tolist() == [[0, 2, 3], [2, 6, 3.5], [0, 1, 2.5]]
    assert found.atoms.images.tolist() == [[2, 0, 0], [0, -1, -1], [0, 0, 0]]
    assert found.atoms.velocities.tolist() == [[0, 0, -1], [0.5, 0, 0], [0, 0.25, 0]]


@pytest.mark.parametrize(
    ("text", "old", "new", "words"),
    [
        (DATA, "\nMasses", "0.5 0 0 xy xz yz\nMasses", "line 8: the box is tilted"),
        (DATA, "3 atoms", "3 atoms\n2 bonds", "line 4: the file has bonds"),
        (DATA, "Velocities", "Bonds", "line 20: 'Bonds' is no supported section"),
        (DATA, "3 atoms", "4 atoms", "line 20: 'Velocities' comes after only 3 of 4"),
        (DATA, "3 atoms", "2 atoms", "line 18: Atoms has more lines"),
        (DATA, "0.0 8.0 ylo yhi\n", "", "no 'ylo yhi' line"),
        (DATA, "5 2 4.0", "5 3 4.0", "line 17: an atom's type must be a whole number from 1 to 2"),
        (DATA, "5 2 4.0", "5 2 4,0", "line 17: '4,0' is not a finite number"),
        (DATA, "5 2 4.0", "5 2 nan", "line 17: 'nan' is not a finite number"),
        (DATA, "5 2 4.0", "5 2 1e30", "line 17: an atom's periodic image"),
        (DATA, "9 0.5", "8 0.5", "line 22: no atom has this id"),
        (DATA, "9 0.5", "5 0.5", "line 18: this atom has no velocity"),
        (DATA, "2 4.0 #", "1 4.0 #", "line 12: expected a type that has no line yet"),
        (DATA, "# atomic", "# sph", "line 16: the atom style sph is not supported"),
        (FULL, "5 1 2 0 4", "5 1 2 -1 4", "line 20: this atom has a charge"),
        (FULL, "# full", "# charge", "line 19: 10 values do not fit the atom style charge"),
        (BARE, "2.5 0 0 0", "2.5 0 0 0 0 0 0", "line 16: 11 values fit no supported atom style"),
        (XYZ, "4 0 0 0 8 0 0 0 2", "fcc", "line 2: Lattice must be nine numbers, not 'fcc'"),
        ("LammpS RestartT\0\1\0\0\0", "", "", "input is binary.*restart2data"),
        (DUMP, "9 1", "5 1", "line 12: an earlier atom has the same id"),
        (DUMP, "pp pp pp", "pp pp pf", "line 5: the box needs three boundaries"),
        (DUMP, " zu", " c_z", "line 9: the dump has no column 'zu'"),
        (FORMS["zero tilt"], "0 8 0", "0 8 1", "line 5: the box is tilted"),
        (XYZ, "0 0 0 8", "0 0 1 8", "line 2: the box is tilted"),
        (XYZ, "Origin", 'pbc="T T N" Origin', "line 2: pbc needs T or F"),
        (XYZ, "Lattice", "Cell", "line 2: there is no Lattice"),
        ("", "", "", "the file is empty"),
    ],
)
def test_what_cannot_be_read_is_named(tmp_path, text, old, new, words):
    assert old in text
    with pytest.raises(InputError, match=words):
        read(tmp_path, text.replace(old, new))


@pytest.mark.parametrize("text", [DATA.partition("\nVelocities")[0], DUMP, XYZ])
def test_a_file_cut_off_anywhere_before_its_last_value_names_a_line(tmp_path, text):
    for end in range(1, text.rindex(" ") + 1):
        with pytest.raises(InputError, match=r"line \d+"):
            read(tmp_path, text[:end])


@pytest.mark.parametrize("name", ["plain.gz", "plain.bz2", "plain.XZ"])
def test_a_bad_compressed_file_says_so(tmp_path, name):
    with pytest.raises(InputError, match="cut off"):
        read(tmp_path, SAVED[name](DATA)[:-20], name)
    with pytest.raises(InputError, match="not compressed that way"):
        read(tmp_path, DATA, name)
    with pytest.raises(InputError, match="compressed file's name must end in"):
        read(tmp_path, SAVED[name](DATA))


@pytest.mark.parametrize(
    "head",
    [
        HEAD.replace("\n3\n", "\n4\n") + "ITEM: ATOMS id type x y z\n",
        DATA.partition("70 1")[0].replace("3 atoms", "4 atoms"),
        '4\nLattice="4 0 0 0 8 0 0 0 4" Properties=id:I:1:type:I:1:pos:R:3\n',
    ],
)
def test_a_cut_inside_the_last_number_is_seen(tmp_path, head):
    text = head + "\n".join(f"{i} 1 {i / 2} 1 {2.125 + i / 4:.4f}" for i in range(1, 5))
    assert read(tmp_path, text).atoms.positions[3, 2] == 3.125
    for lost in range(1, 6):
        with pytest.raises(InputError, match="may be cut off inside that value"):
            read(tmp_path, text[:-lost])


@pytest.mark.parametrize(
    "head",
    [
        DATA.partition("70 1")[0].replace("3 atoms", "4 atoms"),
        '4\nLattice="4 0 0 0 8 0 0 0 4" Properties=id:I:1:type:I:1:pos:R:3\n',
    ],
)
def test_a_last_number_that_may_be_cut_is_never_read_in_silence(tmp_path, head, caplog):
    text = head + "1 1 0 1 2.5\n2 1 1 1 3.0\n3 1 2 1 3.5\n4 1 2 2 3.125\n"
    assert read(tmp_path, text).atoms.positions[3, 2] == 3.125 and not caplog.text
    for word in "3.125", "3.12", "3.1", "3":
        read(tmp_path, text.replace("3.125\n", word))
        assert f"no line end after '{word}', so it may be cut off" in caplog.text


def test_atom_style_settles_what_the_columns_leave_open(tmp_path):
    (tmp_path / "two.data").write_text(
        BARE.partition("70 1")[0] + "1 1 2 0 1 3\n2 2 1 1 4 3\n3 1 2 2 7 3\n"
    )
    with pytest.raises(InputError, match="fit both charge and molecular; set atom_style"):
        load(tmp_path, input="two.data")
    [step] = run(tmp_path, input="two.data", atom_style="molecular", units="lj")
    assert step.types.tolist() == [2, 1, 2]


def test_xyz_velocities_need_their_units_by_name(tmp_path):
    (tmp_path / "model.xyz").write_text(XYZ.replace("velo", "vel"))
    keys = {"input": "model.xyz", "units": "metal", "masses": [40, 4], "dt": INSTANT}
    keys["lj"] = {"epsilon": 0, "sigma": 1}
    with pytest.raises(ProgramError, match="set velocity_units"):
        load(tmp_path, **keys)
    load(tmp_path, initial_temperature=300, **keys)
    for name, speed in {"angstrom/ps": 1, "angstrom/fs": 1000, "ase": 98.22695}.items():
        [step] = run(tmp_path, velocity_units=name, **keys)
        assert step.velocities[0, 2] == pytest.approx(-speed)


def test_any_frame_can_be_chosen_even_before_a_cut(tmp_path):
    frames = "".join(DUMP.replace("2.5", z) for z in ("2.25", "2.5", "2.75"))
    for frame, z in [(0, 2.25), (-2, 2.5), (2, 2.75)]:
        assert read(tmp_path, frames, frame=frame).atoms.positions[2, 2] == z
    assert read(tmp_path, frames[:-30], frame=1).atoms.positions[2, 2] == 2.5
    for frame in (3, -4):
        with pytest.raises(InputError, match="has 3 frames"):
            read(tmp_path, frames, frame=frame)


def test_what_lammps_itself_writes(tmp_path):
    lmp(
        tmp_path,
        """lattice fcc 0.8 origin 0.1 0.2 0.3
        region box block -2 2 0 3 1 4
        create_box 1 box
        create_atoms 1 box
        mass 1 1
        velocity all create 5 1
        pair_style lj/cut 2.5
        pair_coeff * * 1 1
        fix 1 all nve
        run 100
        write_data a.data
        write_dump all atom b.dump modify image yes
        write_dump all custom c.dump zu id xu type yu modify units yes time yes""",
    )
    data, *dumps = (read_configuration(tmp_path / name) for name in ("a.data", "b.dump", "c.dump"))
    assert data.atoms.images.any()
    for dump in dumps:
        laps = (dump.atoms.images - data.atoms.images) * data.lengths
        assert np.allclose(dump.atoms.positions + laps, data.atoms.positions, atol=1e-4)


@pytest.mark.parametrize("kind", ["extxyz", "lammps-data"])
def test_what_ase_writes_keeps_its_temperature_and_elements(tmp_path, kind):
    ase_io, build = pytest.importorskip("ase.io"), pytest.importorskip("ase.build")
    atoms = build.bulk("Cu", cubic=True).repeat(3)
    atoms.symbols[::4] = "Ni"
    atoms.set_velocities(np.random.default_rng(0).normal(0, 0.02, (len(atoms), 3)))
    options = {} if kind == "extxyz" else {"masses": True, "velocities": True}
    ase_io.write(tmp_path / "alloy", atoms, format=kind, **options)
    keys = {"type_names": ["Ni", "Cu"]} if kind == "extxyz" else {}
    [step] = run(tmp_path, input="alloy", eam=potential_file("CuNi.eam.alloy"), dt=INSTANT, **keys)
    assert step.kinetic_energy == pytest.approx(atoms.get_kinetic_energy(), rel=1e-3)
    assert (step.types[::4] == (1 if keys else 2)).all()


def test_a_data_file_for_another_pair_style_or_units_is_refused(tmp_path):
    (tmp_path / "morse.data").write_text(DATA + "\nPair Coeffs # morse\n\n1 1 2 3\n2 1 2 3\n")
    with pytest.raises(ProgramError, match="pair style morse"):
        load(tmp_path, input="morse.data")
    (tmp_path / "real.data").write_text(DATA.replace("Three atoms", "timestep = 0, units = real"))
    with pytest.raises(ProgramError, match="in real units"):
        load(tmp_path, input="real.data")


def test_a_cut_off_potential_file_names_its_line(tmp_path):
    lines = Path(potential_file("Cu_u3.eam")).read_text().splitlines(keepends=True)
    (tmp_path / "Cu.eam").write_text("".join(lines[:200]))
    with pytest.raises(InputError, match=r"Cu\.eam, line 200: the file is cut off"):
        load(tmp_path, lattice={"cells": 4, "constant": 3.6}, eam="Cu.eam")


def test_spare_values_after_a_potential_are_ignored_but_other_formats_are_not(tmp_path):
    keys = {"lattice": {"cells": 3, "constant": 3.6}}
    whole = potential_file("Cu_mishin1.eam.alloy")
    (tmp_path / "Cu.eam.alloy").write_text(Path(whole).read_text() + "\n0.0\n")
    [spare], [plain] = (run(tmp_path, eam=file, **keys) for file in ("Cu.eam.alloy", whole))
    assert spare.potential_energy == plain.potential_energy
    with pytest.raises(InputError, match=r"as in an ADP file$"):
        load(tmp_path, eam=potential_file("Ni.adp"), **keys)
    (tmp_path / "AlFe.eam").write_bytes(Path(potential_file("AlFe_mm.eam.fs")).read_bytes())
    with pytest.raises(InputError, match=r"Finnis-Sinclair file needs \.fs"):
        load(tmp_path, eam="AlFe.eam", **keys)
