import itertools
import locale
import os

import pytest
from hypothesis import HealthCheck, settings

from lockstep.client import seeded
from lockstep.cluster.etcd_program import find_etcd
from lockstep.errors import LockstepError
from lockstep.node.cpus import usable_cpus

# The examples are seeded. How long one takes depends on what else the machine does.
settings.register_profile(
    "lockstep", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("lockstep")

_LOCALE = locale.setlocale(locale.LC_ALL)
_CPUS = usable_cpus()
_LANES = [_CPUS[at : at + 4] for at in range(0, len(_CPUS) - 3, 4)] or [_CPUS]
_LANE = pytest.StashKey[list[int]]()


def pytest_configure(config):
    config.addinivalue_line("markers", "real_cores: its nodes lock up to four cores")


@pytest.hookimpl(tryfirst=True)  # Before xdist reads the groups.
def pytest_collection_modifyitems(items):
    """Deals the tests that lock cores out to lanes of CPUs, each of which runs one at a time."""
    locking = (item for item in items if item.get_closest_marker("real_cores"))
    for item, lane in zip(locking, itertools.cycle(_LANES)):
        item.stash[_LANE] = lane
        item.add_marker(pytest.mark.xdist_group(f"cpu-{lane[0]}"))


@pytest.fixture(autouse=True)
def _in_its_lane(request):
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, request.node.stash.get(_LANE, allowed))
    yield
    os.sched_setaffinity(0, allowed)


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
    """Hundreds of tests run a file inline, and a child would load its kernels again for each."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(seeded, "is_needed", lambda: False)
        yield


@pytest.fixture(scope="session")
def etcd_program():
    try:
        return find_etcd()
    except LockstepError as error:
        pytest.skip(str(error))
