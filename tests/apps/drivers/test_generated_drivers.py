"""A generated driver that is killed after each save writes what it writes in plain Python."""

import importlib.util
import os

import pytest

from tests.apps.drivers import generated
from tests.apps.drivers.driving import files_in, plain, run, write

pytest.importorskip("ase")

STEPS = 4
FIRST = int(os.environ.get("LOCKSTEP_TEST_FIRST_SEED", "0"))


def parts():
    found = generated.VARIABLES | generated.FILES
    if not importlib.util.find_spec("lammps"):
        del found["calculators of LAMMPS"]
    if not importlib.util.find_spec("pandas"):
        del found["column"]
    return [*found.values()]


@pytest.mark.parametrize("seed", range(FIRST, FIRST + 4))
def test_kills_change_no_byte(tmp_path, seed):
    code, helpers = generated.driver(seed, parts(), tmp_path)
    for name in ("kit", "far", "plain-far"):
        (tmp_path / name).mkdir()
    (tmp_path / "given.in").write_text("given")
    for name, text in helpers.items():
        (tmp_path / name).write_text(text)
    ours = files_in(run(path := write(tmp_path, code, STEPS, files="*.in", threads=1)) / "written")
    theirs = plain(path) | {"given.in": (tmp_path / "given.in").read_bytes()}
    assert len([*tmp_path.glob("in *")]) == STEPS
    assert all(".traj." in each.name for each in tmp_path.rglob("*.before-step-*"))
    assert ours.pop("shown").splitlines() == theirs.pop("shown").splitlines()
    assert ours == theirs
    far = {n: each for n, each in files_in(tmp_path / "far").items() if not n.endswith(".unsaved")}
    assert far == files_in(tmp_path / "plain-far")
