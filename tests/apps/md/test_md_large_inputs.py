"""Files of many blocks, parsed by several processes. Small blocks stand in for large files."""

import gzip
import json

import numpy as np
import pytest

import lockstep
from lockstep.apps.atoms.formats import conversion, lines, text
from lockstep.apps.atoms.formats.table import InputError
from tests.apps.md.harness import (
    INSTANT,
    droplet_in_gas,
    jostled,
    read_configuration,
    run,
    run_file,
    write_data,
)
from tests.apps.md.test_md_inputs import FORMS, SAVED

COUNT = 3000
RANDOM = np.random.default_rng(0)
IDS = RANDOM.choice(10**6, COUNT, replace=False) * 64
POSITIONS, VELOCITIES = RANDOM.uniform(-30, 50, (2, COUNT, 3))
ELEMENTS = ["Zr"] * 2000 + ["Cu"] * 990 + ["Al"] * 10  # Later blocks bring earlier names.
TYPES = np.searchsorted(["Al", "Cu", "Zr"], ELEMENTS) + 1


def rows(*columns, order=range(COUNT)):
    return "".join(" ".join(str(each[row]) for each in columns) + "\n" for row in order)


DATA = (
    f"title\n{COUNT} atoms\n3 atom types\n0 20 xlo xhi\n0 20 ylo yhi\n0 20 zlo zhi\n\nAtoms\n\n"
    + rows(IDS, TYPES, *POSITIONS.T)
    + "\nVelocities\n\n"
    + rows(IDS, *VELOCITIES.T, order=RANDOM.permutation(COUNT))
)
DUMP = (
    f"ITEM: TIMESTEP\n0\nITEM: NUMBER OF ATOMS\n{COUNT}\nITEM: BOX BOUNDS pp pp pp\n"
    + "0 20\n" * 3
    + "ITEM: ATOMS element id mass xu yu zu vx vy vz\n"
    + rows(ELEMENTS, IDS, TYPES * 10, *POSITIONS.T, *VELOCITIES.T)
)


@pytest.fixture(autouse=True)
def small_blocks(monkeypatch):
    monkeypatch.setattr(lines, "BLOCK_BYTES", 20_001)
    monkeypatch.setattr(conversion, "GROUP_ATOMS", 700)
    monkeypatch.setattr(text, "_ROWS_IN_MEMORY_MAX", 100)


def read(folder, content, name="input"):
    (folder / name).write_bytes(content)
    return read_configuration(folder / name)


@pytest.mark.parametrize("form", [DATA, DUMP.replace("Cu", "Ag") + DUMP], ids=["data", "dump"])
@pytest.mark.parametrize(
    ("name", "save"),
    [
        ("plain", str.encode),
        ("windows", SAVED["windows"]),
        ("returns", lambda text: text.replace("\n", "\r").encode()),
        ("indented", lambda text: text.replace("\n1", "\n \n # note\n\t  1").encode()),
        ("packed.gz", lambda text: gzip.compress(text.encode(), 1)),
    ],
)
def test_every_atom_is_read_exactly(tmp_path, form, name, save):
    found, order = read(tmp_path, save(form), name), np.argsort(IDS)
    ids, types, positions, velocities, images = found.atoms
    assert (ids == IDS[order]).all()
    assert (types == TYPES[order]).all()
    assert (velocities == VELOCITIES[order]).all()
    assert (images == POSITIONS[order] // 20).all()
    assert (positions == POSITIONS[order] - images * 20.0).all()
    if form is not DATA:
        assert found.type_names == {1: "Al", 2: "Cu", 3: "Zr"}
        assert found.masses == {1: 10, 2: 20, 3: 30}


@pytest.mark.parametrize("form", ["comments", "second frame", "xyz"])
def test_a_block_may_end_anywhere(tmp_path, monkeypatch, form):
    monkeypatch.setattr("lockstep.model.parallel.processes_max", 1)
    content = SAVED["windows"](FORMS[form])
    expected = [each.tolist() for each in read(tmp_path, content).atoms]
    for size in range(1, 60):
        monkeypatch.setattr(lines, "BLOCK_BYTES", size)
        assert [each.tolist() for each in read(tmp_path, content).atoms] == expected


@pytest.mark.parametrize(
    ("form", "line", "column", "word", "words"),
    [
        (DATA, 2500, 3, "1,5", "'1,5' is not a finite number"),
        (DATA, 2900, 1, "4", "an atom's type must be"),
        (DUMP, 2800, 1, IDS[0], "an earlier atom has the same id"),
        (DUMP, 1900, 2, "31", "atoms of one type must have the same mass"),
        (DATA, 5000, 1, "nan", "'nan' is not a finite number"),
    ],
    ids=range(5),
)
def test_an_error_names_its_line_in_any_block(tmp_path, form, line, column, word, words):
    table = [each.split() for each in form.splitlines()]
    table[line - 1][column] = str(word)
    with pytest.raises(InputError, match=f"line {line}: {words}"):
        read(tmp_path, "".join(" ".join(each) + "\r\n" for each in table).encode())


@pytest.mark.parametrize("grid", [[1, 1, 1], [5, 3, 4]])
def test_each_partition_finds_its_atoms(tmp_path, grid):
    positions, lengths = droplet_in_gas()
    file = write_data(tmp_path / "drop.data", positions, lengths, origin=-7.0)
    [step] = run(tmp_path, input=file, grid=grid, dt=INSTANT)
    assert np.allclose(step.positions + step.images * lengths, positions - 7, atol=1e-12)


def test_a_resume_needs_no_input_file_but_refuses_another(tmp_path):
    def resume(steps):
        path = run_file(tmp_path, input="start.data", steps=steps, initial_temperature=1.0)
        lockstep.run(path, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True).wait()

    start = tmp_path / write_data(tmp_path / "start.data", *jostled((6, 6, 6), 1.68))
    resume(2)
    resume(2)
    whole = start.read_text()
    expected = [
        each.total_energy
        for each in run(tmp_path, input=start.name, steps=4, initial_temperature=1.0)
    ]
    start.write_text(whole.replace("\n1 1.0\n", "\n1 1.0\n\n"))
    with pytest.raises(lockstep.LockstepError, match=r"other settings \(input\)"):
        resume(4)
    start.unlink()
    resume(4)
    results = (tmp_path / "out/results.jsonl").read_text().splitlines()
    assert [json.loads(line)["total_energy"] for line in results] == expected
