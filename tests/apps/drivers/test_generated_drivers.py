"""A generated driver that is killed in each step writes what it writes in plain Python."""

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
    return [*found.values()]


@pytest.mark.parametrize("seed", range(FIRST, FIRST + 4))
def test_kills_change_no_byte(tmp_path, seed):
    code, helpers = generated.driver(seed, parts())
    (tmp_path / "kit").mkdir()
    for name, text in helpers.items():
        (tmp_path / name).write_text(text)
    theirs = plain(path := write(tmp_path, code, STEPS, threads=1))
    ours = files_in(run(path) / "written")
    assert len([*tmp_path.glob("in ?")]) == STEPS
    assert ours.pop("shown").splitlines() == theirs.pop("shown").splitlines()
    assert ours == theirs
