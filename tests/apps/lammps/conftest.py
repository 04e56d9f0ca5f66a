import contextlib

import pytest

from benchmarks.lammps import differential


@pytest.fixture(scope="session")
def machines():
    with contextlib.closing(differential.Machines()) as machines:
        yield machines
