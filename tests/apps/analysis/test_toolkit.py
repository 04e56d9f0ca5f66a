"""The manual's own simulation, which uses the readers, the measurements and the renderer."""

import re
from pathlib import Path

import numpy as np
import pytest
from ase import units
from ase.build import bulk

import lockstep
from lockstep.apps.md import toolkit
from tests.apps.md.harness import read_configuration

MANUAL = Path(__file__).parents[3] / "docs/guide" / "own-simulation.md"


def test_the_example_runs_on_a_cluster_as_in_one_process(tmp_path):
    [example] = re.findall(r"```python\n(.*?)```", MANUAL.read_text(), re.DOTALL)
    (tmp_path / "diffuse.py").write_text(example.replace("steps=20", "steps=4"))
    (bulk("Cu", a=1.6, cubic=True) * 6).write(tmp_path / "start.data", format="lammps-data")
    options = {"out": tmp_path / "out", "nodes": 2, "cores": 2, "virtual_cores": True}
    with lockstep.run(tmp_path / "diffuse.py", **options) as run:
        results = list(run)
    assert results == list(lockstep.run_inline(tmp_path / "diffuse.py"))
    assert results[0]["structures"]["fcc"] == sum(results[-1]["structures"].values()) == 864
    assert results[-1]["msd"] == pytest.approx(3 * 3 * 0.03**2, rel=0.1)
    assert results[0]["shown"] == pytest.approx(864 / 2, rel=0.2)


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({"positions": [[1, 1, 1]]}, "needs ids"),
        ({"ids": [7], "positions": [[1, 1]]}, r"positions of shape \(1, 2\)"),
        ({"ids": [7], "positions": [[1, 1, np.nan]]}, "not finite"),
        ({"ids": [7], "positions": [[1, 1, 1]], "types": [0]}, "types count from 1"),
        ({"ids": [7], "positions": [[1, 1, 1]]}, "partition 2 saves atom 7"),
    ],
)
def test_wrong_atoms_are_refused(arrays, message):
    system = toolkit.make_system(lengths=(12, 6, 6), atoms=1, grid=(4, 1, 1), cutoff=2.5)
    program = lockstep.Program(
        simulate=lambda step: toolkit.save_atoms(step, system, **arrays),
        analyse=toolkit.make_analysis(system).declare,
        partitions=4,
        neighbours=system.grid,
        steps=1,
    )
    with pytest.raises(lockstep.ProgramError, match=message):
        list(lockstep.run_inline(program))


def read_back(tmp_path, atoms, more=""):
    """By id, what the partitions get of an XYZ file."""
    atoms.write(tmp_path / "start.xyz")
    (tmp_path / "read.py").write_text(f"""
import lockstep, pathlib
from lockstep.apps.md import toolkit
source = toolkit.read_atoms(pathlib.Path("start.xyz"))
system = toolkit.make_system(
    lengths=source.lengths, atoms=source.count, grid=(4, 1, 2), cutoff=1, units="metal", {more}
)
def start(step):
    toolkit.save_atoms(step, system, **source.atoms_of(system, step.partition)._asdict())
def simulate(step):
    step.save("atoms", [*map(step.previous, ("ids", "positions", "images", "velocities"))])
def analyse(step):
    step.publish_all({{"parts": step.gather(step.snapshot("atoms")), "masses": system.masses}})
program = lockstep.Program(
    start=start, simulate=simulate, analyse=analyse, partitions=8, neighbours=system.grid, steps=1
)
""")
    [result] = lockstep.run_inline(tmp_path / "read.py")
    rows = sorted(row for part in result["parts"] for row in zip(*part, strict=True))
    return *map(np.array, zip(*rows, strict=True)), result["masses"]


def test_atoms_outside_an_open_box_are_wrapped_into_it(tmp_path):
    atoms = bulk("Cu", cubic=True) * 3
    atoms.pbc = False
    atoms.translate([-5.1, 0.1, 17.2])
    ids, positions, images, *_ = read_back(tmp_path, atoms)
    assert ids.tolist() == [*range(1, 109)]
    np.testing.assert_allclose(
        positions + images * atoms.cell.lengths(), atoms.positions, atol=1e-7
    )


def test_momenta_and_masses_are_the_files(tmp_path):
    atoms = bulk("Cu", cubic=True) * 3
    atoms.set_velocities(np.full((108, 3), 0.1))
    for more, mass in ("", 1), ("masses=source.masses, type_names=source.type_names", 63.546):
        *_, velocities, masses = read_back(tmp_path, atoms, more)
        np.testing.assert_allclose(velocities, 0.1 * 1000 * units.fs, rtol=1e-5)
        assert masses == [mass]


@pytest.mark.parametrize("name", ["energy", "mass", "displacement", "masses", "step"])
def test_an_array_that_the_analysis_would_hide_is_refused(name):
    system = toolkit.make_system(lengths=(6, 6, 6), atoms=1, grid=(1, 1, 1), cutoff=2.5)
    with pytest.raises(lockstep.ProgramError, match=f"has a '{name}' of its own"):
        toolkit.make_analysis(system, arrays=["hop", name])


def test_own_arrays_keep_their_type_as_atoms_move_and_are_analysed():
    system = toolkit.make_system(lengths=(12, 6, 6), atoms=2, grid=(2, 1, 1), cutoff=2.5)
    own = {
        "seed": np.array([2**62 + 1, 2**62 + 2], np.uint64),
        "spin": np.array([1 + 2j, 3j]),
        "held": np.array([True, False]),
        "heat": np.array([0.5, 2], np.float32),
    }
    table = {"dump_every": 1, "dump_columns": ["id", "held", "heat"], "width": 16, "height": 16}
    analysis = toolkit.make_analysis(system, arrays=own, colour="held", **table)

    def simulate(step):
        atoms = {"ids": [1, 2], "positions": [[7, 1, 1], [9, 1, 1]], **own}
        none = {name: [] for name in atoms} | {"positions": np.zeros((0, 3))}
        toolkit.save_atoms(step, system, **none if step.partition else atoms)

    def analyse(step):
        analysis.declare(step)
        step.publish("seed", step.gather(step.snapshot("seed")))
        step.publish("spin", step.gather(lockstep.task(np.imag)(step.snapshot("spin"))))

    program = lockstep.Program(
        simulate=simulate, analyse=analyse, partitions=2, neighbours=system.grid, steps=1
    )
    [result] = lockstep.run_inline(program)
    assert result["seed"] == [[], [2**62 + 1, 2**62 + 2]] and result["spin"] == [[], [2, 3]]
    assert [*map(float, result["dump"].split()[-6:])] == [1, 1, 0.5, 2, 0, 2]


def first_atoms(tmp_path, text, name="in.xyz", **keys):
    (tmp_path / name).write_text(text)
    system = toolkit.make_system(
        lengths=(9, 9, 9), atoms=3, grid=(1, 1, 1), cutoff=2, units="metal", **keys
    )
    return toolkit.Input(read_configuration(tmp_path / name), None).atoms_of(system, 0)


HEAD = '3\nLattice="9 0 0 0 9 0 0 0 9" Properties=species:S:1:pos:R:3'
SILICA = HEAD + "\nSi 1 1 1\nO 2 2 2\nO 3 3 3\n"
DATA = """LAMMPS data file via write_data, version 22 Jul 2025, timestep = 0, units = metal

2 atoms
2 atom types
0 9 xlo xhi
0 9 ylo yhi
0 9 zlo zhi

Masses

1 15.999
2 28.085

Atoms # atomic

1 1 1 1 1 0 0 0
2 2 3 3 3 0 0 0
"""


@pytest.mark.parametrize(
    ("keys", "types"),
    [
        ({"type_names": ["Si", "O"], "masses": [28, 16]}, [1, 2, 2]),
        ({"masses": [28.085, 15.999]}, [1, 2, 2]),
        ({"masses": [1, 2]}, [2, 1, 1]),
        ({}, [2, 1, 1]),
    ],
)
def test_named_types_get_the_numbers_of_the_system(tmp_path, keys, types):
    assert first_atoms(tmp_path, SILICA, **keys).types.tolist() == types


@pytest.mark.parametrize(
    ("text", "keys"),
    [
        (SILICA, {"type_names": ["Si", "O"], "masses": [15.999, 28.085]}),
        (DATA, {"type_names": ["Si", "O"], "masses": [28.085, 15.999]}),
        (DATA, {"masses": [28.085, 15.999]}),
    ],
)
def test_swapped_elements_are_refused(tmp_path, text, keys):
    with pytest.raises(lockstep.ProgramError, match="gives it the mass of"):
        first_atoms(tmp_path, text, "in.data" if text == DATA else "in.xyz", **keys)


CU_NI_ZR = {"type_names": ["Cu", "Ni", "Zr"], "masses": [63.546, 58.693, 91.224]}
CU_ZR = SILICA.replace("Si", "Zr").replace("\nO", "\nCu")


@pytest.mark.parametrize(
    ("keys", "types"),
    [
        (CU_NI_ZR, [3, 1, 1]),
        ({"masses": CU_NI_ZR["masses"]}, [3, 1, 1]),
        ({"masses": [59, 91, 64]}, [2, 3, 3]),
        ({"masses": [1, 1, 1]}, [2, 1, 1]),
    ],
)
def test_an_element_that_the_file_lacks_keeps_its_number(tmp_path, keys, types):
    assert first_atoms(tmp_path, CU_ZR, **keys).types.tolist() == types


def test_masses_that_leave_a_type_open_are_refused(tmp_path):
    with pytest.raises(lockstep.ProgramError, match=r"give make_system\(\) the type_names"):
        first_atoms(tmp_path, CU_ZR, masses=[63.546, 58.693, 100])


@pytest.mark.parametrize("masses", ["1 63.546\n2 91.224", "1 63.546 # Cu\n2 91.224 # Zr"])
@pytest.mark.parametrize("keys", [CU_NI_ZR, {"masses": CU_NI_ZR["masses"]}])
def test_numbers_that_skip_an_absent_element_are_refused(tmp_path, masses, keys):
    text = DATA.replace("1 15.999\n2 28.085", masses)
    with pytest.raises(lockstep.ProgramError, match=r"type 2 is (Zr|Ni)"):
        first_atoms(tmp_path, text, "in.data", **keys)
    last = {key: [each[0], each[2], each[1]] for key, each in keys.items()}
    assert first_atoms(tmp_path, text, "in.data", **last).types.tolist() == [1, 2]


def test_velocities_that_a_file_does_not_settle_are_not_made_up(tmp_path):
    assert np.isnan(first_atoms(tmp_path, DATA, "in.data").velocities).all()
    with pytest.raises(lockstep.ProgramError, match="set velocity_units"):
        first_atoms(tmp_path, HEAD + ":vel:R:3\n" + "Si 1 1 1 0.1 0.1 0.1\n" * 3)


@pytest.mark.parametrize("way", ["onward", "wrapped", "unwrapped"])
def test_types_and_images_need_not_be_handed_back(way):
    system = toolkit.make_system(
        lengths=(6, 6, 6), atoms=1, grid=(2, 1, 1), cutoff=2, masses=[1, 2]
    )
    analysis = toolkit.make_analysis(system, frame_every=0, dump_every=1, dump_columns=["type"])

    @lockstep.task
    def move(positions, number):
        ways = {"onward": positions + 2, "wrapped": (positions + 2) % 6}
        return ways.get(way, 0 * positions + 3 + 2 * number)

    def start(step):
        count = 1 - step.partition
        atoms = {"ids": [7] * count, "types": [2] * count, "positions": np.ones((count, 3))}
        toolkit.save_atoms(step, system, **atoms)

    def simulate(step):
        positions = move(step.previous("positions"), step.number)
        toolkit.save_atoms(step, system, ids=step.previous("ids"), positions=positions)

    parts = {"start": start, "simulate": simulate, "analyse": analysis.declare}
    program = lockstep.Program(**parts, partitions=2, steps=8)  # It names no neighbours.
    results = list(lockstep.run_inline(program))
    assert [each["msd"] for each in results] == [12 * n * n for n in range(8)]
    assert results[-1]["dump"].split()[-1] == b"2"


def test_an_atom_that_a_neighbour_had_keeps_its_type_and_images():
    system = toolkit.make_system(
        lengths=(6, 6, 6), atoms=1, grid=(3, 1, 1), cutoff=2, masses=[1, 2]
    )
    analysis = toolkit.make_analysis(system, frame_every=0, dump_every=1, dump_columns=["type"])

    def simulate(step):
        count = int(step.partition == 0)
        places = np.tile([(0.5 + 2.5 * step.number) % 6, 1, 1], (count, 1))
        more = {} if step.number and count else {"types": [2] * count, "images": 0 * places}
        toolkit.save_atoms(step, system, ids=[7] * count, positions=places, **more)

    program = lockstep.Program(simulate=simulate, analyse=analysis.declare, partitions=3, steps=8)
    results = list(lockstep.run_inline(program))
    assert [each["msd"] for each in results] == [(2.5 * n) ** 2 for n in range(8)]
    assert {each["dump"].split()[-1] for each in results} == {b"2"}


def test_atomic_numbers_name_the_elements(tmp_path):
    text = SILICA.replace("species:S", "Z:I").replace("Si", "14").replace("\nO", "\n8")
    keys = {"type_names": ["O", "Si"], "masses": [16, 28]}
    assert first_atoms(tmp_path, text, **keys).types.tolist() == [2, 1, 1]


def test_more_partitions_than_cells_are_refused():
    system = toolkit.make_system(lengths=(6, 6, 6), atoms=1, grid=(2, 1, 1), cutoff=2)
    program = lockstep.Program(
        simulate=lambda step: toolkit.save_atoms(step, system, ids=[7], positions=[[1, 1, 1]]),
        analyse=lambda step: None,
        partitions=3,
        steps=1,
    )
    with pytest.raises(lockstep.ProgramError, match="3 partitions, but the system's grid has 2"):
        list(lockstep.run_inline(program))
