"""A kept snapshot comes out with every digit, for LAMMPS, for ASE and for a new run."""

import numpy as np
import pytest
from click.testing import CliRunner

import lockstep
from lockstep.apps.atoms.formats import kept
from lockstep.cli import main
from tests.apps.md.harness import (
    INSTANT,
    jostled,
    lammps,
    load,
    potential_file,
    read_configuration,
    run,
    run_file,
    write_data,
)


def command(*words):
    return CliRunner().invoke(main, [*map(str, words)], catch_exceptions=False)


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    monkeypatch.setattr(kept, "BATCH_ATOMS", 130)


@pytest.fixture(scope="module")
def alloy(tmp_path_factory):
    """A run's folder, the keys of its potential, and its steps as a second run gives them."""
    folder = tmp_path_factory.mktemp("alloy")
    positions, lengths = jostled((6, 5, 6), 3.6)
    types = np.arange(len(positions)) % 3 % 2 + 1
    file = write_data(folder / "start.data", positions, lengths, types, (1, 1), origin=-2.5)
    potential = {"eam": potential_file("CuNi.eam.alloy")}
    keys = potential | {"input": file, "type_names": ["Cu", "Ni"], "grid": [2, 1, 2]}
    keys |= {"initial_temperature": 900, "steps": 4, "timesteps_per_step": 5}
    done = command(
        "run", run_file(folder, keep_every=2, **keys), "--inline", "--out", folder / "out"
    )
    assert done.exit_code == 0, done.output
    return folder / "out", potential, run(folder, **keys)


def export(alloy, path):
    done = command("export", alloy[0], "--step", 2, path)
    assert done.exit_code == 0, done.output
    return path


@pytest.mark.parametrize("name", ["a.data", "a.dump", "a.lmp.gz"])
def test_an_export_has_every_digit(alloy, tmp_path, name):
    found, step = read_configuration(export(alloy, tmp_path / name)), alloy[2][2]
    assert step.images.any()
    for block, values in found.atoms._asdict().items():
        assert (values == getattr(step, block)).all()
    assert (found.units, found.type_names) == ("metal", {1: "Cu", 2: "Ni"})
    assert found.masses == pytest.approx({1: 63.546, 2: 58.689})


def test_a_dump_for_mdanalysis_lacks_only_the_units(alloy, tmp_path):
    usual, plain = (export(alloy, tmp_path / n).read_text() for n in ("a.dump", "a.lammpsdump"))
    assert usual == "ITEM: UNITS\nmetal\n" + plain


def test_extended_xyz_is_an_input_again(alloy, tmp_path):
    found, step = read_configuration(export(alloy, tmp_path / "a.extxyz.gz")), alloy[2][2]
    for block in ("ids", "types", "positions"):
        assert (getattr(found.atoms, block) == getattr(step, block)).all()
    [same] = run(tmp_path, input="a.extxyz.gz", dt=INSTANT, **alloy[1])
    assert same.velocities == pytest.approx(step.velocities, rel=1e-14)
    assert same.potential_energy == step.potential_energy


def test_lammps_goes_on_from_an_export(alloy, tmp_path):
    export(alloy, tmp_path / "a.data")
    export(alloy, tmp_path / "a.dump")
    pair = f"pair_style eam/alloy\npair_coeff * * {alloy[1]['eam']} Cu Ni"
    dump = "velocity all set 0 0 0\nread_dump a.dump 15 x y z vx vy vz ix iy iz"
    for more in ("", dump):
        theirs = lammps(tmp_path, f"units metal\nread_data a.data\n{pair}\n{more}", timesteps=5)
        for name in ("potential_energy", "kinetic_energy", "pressure"):
            assert getattr(theirs, name) == pytest.approx(getattr(alloy[2][3], name), rel=1e-9)


@pytest.mark.parametrize(
    ("name", "kind"), [("a.data", "lammps-data"), ("a.dump", None), ("a.xyz", None)]
)
def test_ase_reads_an_export(alloy, tmp_path, name, kind):
    atoms = pytest.importorskip("ase.io").read(export(alloy, tmp_path / name), format=kind)
    atoms, step = atoms[atoms.arrays["id"].argsort()] if "xyz" in name else atoms, alloy[2][2]
    assert atoms.get_chemical_symbols() == [["Cu", "Ni"][kind - 1] for kind in step.types]
    assert atoms.get_kinetic_energy() == pytest.approx(step.kinetic_energy, rel=1e-4)


def test_a_branch_goes_on_with_another_grid(alloy, tmp_path):
    keys = alloy[1] | {"input": str(alloy[0] / "snapshots/step-000002.snapshot"), "grid": [1, 1, 2]}
    [same], kept_step = run(tmp_path, dt=INSTANT, **keys), alloy[2][2]
    for block in ("ids", "types", "positions", "velocities", "images"):
        assert (getattr(same, block) == getattr(kept_step, block)).all()
    [later] = run(tmp_path, timesteps_per_step=5, **keys)
    assert later.potential_energy == pytest.approx(alloy[2][3].potential_energy, rel=1e-12)


def test_a_branch_inherits_a_data_files_coefficients(tmp_path):
    file = tmp_path / write_data(tmp_path / "start.data", *jostled((4, 4, 4), 1.68))
    file.write_text(file.read_text() + "\nPair Coeffs\n\n1 0.7 0.9\n")
    keys = {"input": file.name, "dt": INSTANT}
    command("run", run_file(tmp_path, keep_every=1, **keys), "--inline", "--out", tmp_path / "out")
    [first] = run(tmp_path, **keys)
    [branch] = run(tmp_path, **keys | {"input": "out/snapshots/step-000000.snapshot"})
    assert branch.potential_energy == first.potential_energy


@pytest.mark.parametrize(
    "section",
    ["Pair Coeffs\n\n1 0.7 0.9\n2 1 1", "PairIJ Coeffs\n\n1 1 0.7 0.9\n1 2 2 1 1.5\n2 2 1 1"],
)
def test_a_data_file_has_the_coefficients_that_its_run_took_from_one(tmp_path, section):
    atoms = (*jostled((4, 4, 4), 1.68), np.arange(256) % 2 + 1, (1, 2))
    file = tmp_path / write_data(tmp_path / "start.data", *atoms)
    file.write_text(f"{file.read_text()}\n{section}\n")
    keys = {"input": file.name, "dt": INSTANT}
    for name, more in (("own", {"lj": {"sigma": 0.8}}), ("end", {})):
        command("run", run_file(tmp_path, **keys, **more), "--inline", "--out", tmp_path / name)
        command("export", tmp_path / name, tmp_path / f"{name}.data")
    assert "Coeffs" not in (tmp_path / "own.data").read_text()
    [first], [again] = (run(tmp_path, **keys | {"input": each}) for each in (file.name, "end.data"))
    theirs = lammps(tmp_path, "pair_style lj/cut 2.5\nread_data end.data")
    assert (
        again.potential_energy == first.potential_energy == pytest.approx(theirs.potential_energy)
    )


@pytest.mark.parametrize(
    "more", [{"lj": {"mix": "arithmetic"}}, {"lj": {}}, {"type_names": ["A", "B", "C"]}]
)
def test_keys_that_give_no_coefficients_leave_those_of_the_data_file(tmp_path, more):
    atoms = (*jostled((4, 4, 4), 1.68), np.arange(256) % 2 + 1, (1, 2))
    file = tmp_path / write_data(tmp_path / "start.data", *atoms)
    file.write_text(f"{file.read_text()}\nPair Coeffs\n\n1 0.7 0.9\n2 1 1\n")
    keys = {"input": file.name, "dt": INSTANT} | more
    command("run", run_file(tmp_path, **keys), "--inline", "--out", tmp_path / "out")
    command("export", tmp_path / "out", tmp_path / "end.data")
    [first], [again] = (run(tmp_path, **keys | {"input": each}) for each in (file.name, "end.data"))
    assert again.potential_energy == first.potential_energy


def test_what_cannot_be_exported_is_named_and_leaves_no_file(alloy, tmp_path):
    assert lockstep.kept_steps(alloy[0]) == [0, 2, 3]
    assert (
        "step 1 was not kept"
        in command("export", alloy[0], "--step", 1, tmp_path / "a.data").output
    )
    assert (
        "end its name in .data"
        in command("export", alloy[0], "--step", 2, tmp_path / "a.cif").output
    )
    damaged = bytearray((alloy[0] / "snapshots/step-000002.snapshot").read_bytes())
    start = damaged.index(alloy[2][2].velocities[-1].tobytes())
    damaged[start] ^= 1
    (tmp_path / "bad.snapshot").write_bytes(damaged)
    assert "is damaged" in command("export", tmp_path / "bad.snapshot", tmp_path / "a.data").output
    assert [path.name for path in tmp_path.iterdir()] == ["bad.snapshot"]
    with pytest.raises(lockstep.LockstepError, match=r"bad\.snapshot is damaged"):
        load(tmp_path, input="bad.snapshot", **alloy[1])


@pytest.mark.parametrize("layers", [1, 4])
def test_an_export_has_the_faces_that_follow_the_atoms(layers, tmp_path):
    positions = 1.1 * np.indices((6, 6, layers)).reshape(3, -1).T + [0, 0, 10]
    file = write_data(tmp_path / "slab.data", positions, np.array([6.6, 6.6, 30]))
    unbroken = run(tmp_path, input=file, boundary="pps", steps=2)
    path = run_file(tmp_path, input=file, boundary="pps", steps=1)
    assert command("run", path, "--inline", "--out", tmp_path / "out").exit_code == 0
    for name in ("a.data", "a.dump"):
        command("export", tmp_path / "out", tmp_path / name)
        found = read_configuration(tmp_path / name)
        assert found.lengths == pytest.approx([6.6, 6.6, 1.1 * (layers - 1)], abs=0.01)
        [again] = run(tmp_path, input=name, boundary="pps", steps=1)
        assert again.potential_energy == pytest.approx(unbroken[1].potential_energy, 1e-12)
