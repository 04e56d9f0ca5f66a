"""The plugin of pytest that decides when each test runs, on which CPUs, and where its files are."""

import collections
import contextlib
import os
import sys
import tempfile
from pathlib import Path

import pytest

from lockstep.linux.cpus import usable_cpus
from tests.harness import batches, durations
from tests.harness.early_news import EarlyNews

DISK_VARIABLE = "LOCKSTEP_TEST_DISK"
"""A folder on a disk. `.ci/run` names one when it has put TMPDIR in memory."""

# All tests in these folders have the mark.
_FOLDERS = {
    "on_disk": ("faults", "ledger", "vault"),
    "timed": ("faults", "ledger", "scale", "sharing"),
}
_TESTS = Path(__file__).parents[1]
_CPUS = usable_cpus()
_LANES = [_CPUS[at : at + 4] for at in range(0, len(_CPUS) - 3, 4)] or [_CPUS]
_LANE = pytest.StashKey[list[int]]()
_LONG_S = 100.0  # On a crowded CPU, a longer test would come near pytest's timeout.
_PRECEDENCE = 5  # In steps of `nice`: three times the share of a crowded CPU.


def pytest_configure(config):
    config.addinivalue_line("markers", "real_cores: its nodes lock up to four cores")
    config.addinivalue_line("markers", "on_disk: its tmp_path is never in memory")
    config.addinivalue_line("markers", "timed: it goes before other tests on a crowded CPU")
    config.option.loadscopereorder = False  # xdist would start the batch with most tests first.
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(durations.Stopwatch())
        config.pluginmanager.register(EarlyNews(config))


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """Keeps the rewritten tests, or every worker would rewrite them all."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(sys, "dont_write_bytecode", False)
        return (yield)


def pytest_itemcollected(item):
    for mark, folders in _FOLDERS.items():
        if any(item.path.is_relative_to(_TESTS / folder) for folder in folders):
            item.add_marker(mark)


@pytest.hookimpl(trylast=True)  # After the options have selected the tests.
def pytest_collection_modifyitems(config, items):
    record = durations.read()
    seconds = {item: durations.expected_s(item.nodeid, record) for item in items}
    for item in items:
        if seconds[item] > _LONG_S or item.get_closest_marker("real_cores"):
            item.add_marker("timed")
    locking = {item: seconds.pop(item) for item in items if item.get_closest_marker("real_cores")}
    in_lanes = batches.evenly(locking, len(_LANES))
    for batch, lane in zip(in_lanes, _LANES, strict=True):
        for item in batch.tests:
            item.stash[_LANE] = lane
    if not hasattr(config, "workerinput"):
        return
    by_folder = collections.defaultdict(list)
    for batch in batches.of_neighbours(seconds, config.workerinput["workercount"]):
        by_folder[batch.tests[0].path.parent].append(batch)
    dealt = in_lanes + batches.mixed(by_folder.values())
    items[:] = [item for batch in dealt for item in batch.tests]
    for number, batch in enumerate(dealt):
        for item in batch.tests:
            item.add_marker(pytest.mark.xdist_group(f"batch-{number}"))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    """The processes of a test and of its fixtures inherit their CPUs and their priority."""
    allowed, niceness = os.sched_getaffinity(0), os.getpriority(os.PRIO_PROCESS, 0)
    os.sched_setaffinity(0, item.stash.get(_LANE, allowed))
    if item.get_closest_marker("timed"):
        with contextlib.suppress(PermissionError):  # Only root may.
            os.setpriority(os.PRIO_PROCESS, 0, niceness - _PRECEDENCE)
    try:
        return (yield)
    finally:
        os.sched_setaffinity(0, allowed)
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, 0, niceness)


@pytest.fixture
def tmp_path(tmp_path, request):
    if not (request.node.get_closest_marker("on_disk") and (disk := os.getenv(DISK_VARIABLE))):
        yield tmp_path
        return
    with tempfile.TemporaryDirectory(dir=disk, ignore_cleanup_errors=True) as folder:
        yield Path(folder)
