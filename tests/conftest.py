import locale
import os
import pkgutil

import pytest
from hypothesis import HealthCheck, settings

from lockstep.client import inline_gang, seeded
from lockstep.cluster.etcd_program import find_etcd
from lockstep.errors import LockstepError

pytest_plugins = ["tests.harness.scheduling"]

# Or each process that imports NumPy and SciPy has two threads spin on every core.
os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "4")

# The examples are seeded. How long one takes depends on what else the machine does.
settings.register_profile(
    "lockstep", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("lockstep")

_LOCALE = locale.setlocale(locale.LC_ALL)

# Tests share this process, and what one has done with a library is no setting for the next.
__per_process__ = [each.name for each in pkgutil.iter_modules()]


@pytest.fixture(autouse=True)
def _in_the_first_locale():
    """Tests that call OVITO themselves change it, and a later factory is refused for that."""
    locale.setlocale(locale.LC_ALL, _LOCALE)


@pytest.fixture(scope="session", autouse=True)
def _own_settings(tmp_path_factory):
    """No test finds or changes a cluster of the person who runs it, or uses their Slurm job."""
    with pytest.MonkeyPatch.context() as patch:
        for name in ("XDG_CONFIG_HOME", "XDG_STATE_HOME"):
            patch.setenv(name, str(tmp_path_factory.mktemp(name.lower())))
        for name in list(os.environ):
            if name == "LOCKSTEP_CLUSTER" or name.startswith("SLURM_"):
                patch.delenv(name)
        yield


@pytest.fixture(scope="session", autouse=True)
def _inline_in_this_process():
    """Hundreds of tests run a file inline, and a child would load its kernels again for each.

    Ranks with MPI would pass or fail there by the order of the tests, so they always fail.
    """
    snapshots, here = inline_gang.snapshots, os.getpid()

    def without_mpi(program, *more):
        assert os.getpid() != here or not program.simulate.mpi, "use the fixture inline_in_a_child"
        return snapshots(program, *more)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(seeded, "is_needed", lambda: False)
        patch.setattr(inline_gang, "snapshots", without_mpi)
        yield


@pytest.fixture
def inline_in_a_child(monkeypatch):
    """For a gang with MPI, which an earlier test of LAMMPS may have started in this process."""
    monkeypatch.setattr(seeded, "is_needed", lambda: True)


@pytest.fixture(scope="session")
def etcd_program():
    try:
        return find_etcd()
    except LockstepError as error:
        pytest.skip(str(error))
