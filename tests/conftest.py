import os

import pytest
from hypothesis import HealthCheck, settings

from lockstep.client import seeded
from lockstep.cluster.etcd_program import find_etcd
from lockstep.errors import LockstepError

# How long an example takes depends on what else the machine does.
settings.register_profile("lockstep", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("lockstep")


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
