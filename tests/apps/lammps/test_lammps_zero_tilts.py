"""A triclinic box runs across nodes for as long as nothing tilts it."""

import pytest

from benchmarks.lammps import spreading
from lockstep.apps.lammps.spread import translator
from lockstep.bundle import loading
from tests.apps.lammps.test_lammps_spread import LIQUID, run_file
from tests.apps.md.test_md_export import command

PRISM = LIQUID.replace("block 0 5 0 5 0 5", "prism 0 5 0 5 0 5 0 0 0")
TURNED = LIQUID.replace(
    "fcc 0.8442\nregion box block 0 5 0 5 0 5\ncreate_box 2 box",
    "custom 0.8 a1 0 1 0 a2 -1 0 0 a3 0 0 1 basis .5 .5 .5 triclinic/general\n"
    "create_box 2 NULL 0 8 0 8 0 8",
)
NVE = "fix 1 all nve\n"


@pytest.fixture(autouse=True)
def any_size(monkeypatch):
    monkeypatch.setattr(translator, "ATOMS_MIN", 0)


def test_its_files_have_the_tilts_as_those_of_lammps_do(tmp_path):
    dumps = "compute c all pe/atom\ndump 1 all atom 5 a\ndump 2 all custom 5 b id c_c"
    script = f"{PRISM}fix 1 all npt temp 1 1 1 aniso 0 0 5\n{dumps}\nrun 20\nwrite_data end.data"
    program = loading.load(run_file(tmp_path, script))
    assert "runs across nodes" in program.description
    assert spreading.differences(tmp_path / "in.test", program) == []


@pytest.mark.parametrize(
    "script",
    [
        f"{PRISM}{NVE}change_box all xy final 1e-9",
        f"{PRISM}fix 1 all npt temp 1 1 1 tri 0 0 5",
        f"{PRISM}{NVE}fix 2 all deform 1 xy erate 1e-9",
        f"{PRISM}{NVE}run 5\nchange_box all xy final 1e-9",
        f"{PRISM}{NVE}run 5\nfix 2 all box/relax xy 0\nminimize 0 0 5 50\nunfix 2",
        f"{TURNED}{NVE}dump 1 all atom 5 a\ndump_modify 1 triclinic/general yes",
        f"{TURNED}{NVE}run 5\nwrite_data a triclinic/general",
        f"{TURNED}{NVE}thermo_style custom pxx\nthermo_modify triclinic/general yes",
    ],
    ids=lambda script: script.rpartition("check no")[2],
)
def test_md_leaves_a_box_that_tilts_or_is_turned_to_lammps(script, tmp_path):
    assert "spread format" not in loading.load(run_file(tmp_path, f"{script}\nrun 10")).identity


@pytest.mark.parametrize("keys", [{}, {"threads": 1}])
def test_so_has_its_export(keys, tmp_path):
    path, out = run_file(tmp_path, f"{PRISM}{NVE}run 10", **keys), tmp_path / "out"
    assert command("run", path, "--inline", "--out", out).exit_code == 0
    for name in ("a.data", "a.dump"):
        command("export", out, tmp_path / name)
        assert "xy xz yz" in (tmp_path / name).read_text()
