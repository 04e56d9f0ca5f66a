"""P4 on real processes: threads are counted from /proc, while every task calls numpy.dot."""

import os
import signal

import pytest

from lockstep.linux.cpus import free_cpus
from tests.faults.lab import Lab, Shape
from tests.faults.meddler import Meddler
from tests.faults.trial import Trial
from tests.processes import send
from tests.promises import checkers
from tests.promises import history as h
from tests.waiting import eventually

pytestmark = pytest.mark.sandboxed


def most_threads(trial):
    return max((each.threads for each in h.of(trial.history[:], h.Running)), default=0)


def test_library_threads_keep_to_the_nodes_cores(tmp_path):
    with Trial(Lab(tmp_path, Shape("sqlite", nodes=2, cores=2)), "dot") as trial:
        trial.advance()
        trial.until("both cores of a node at work", lambda: most_threads(trial) >= 2)
        trial.finish()


def test_threads_that_a_task_forces_are_caught(tmp_path):
    os.environ["DOT_THREADS"] = "2"
    with Trial(Lab(tmp_path, Shape("sqlite", nodes=2, cores=1)), "dot") as trial:
        trial.until("too many threads", lambda: most_threads(trial) > 1)
        assert list(checkers.p4_core_cap(trial.history[:]))


@pytest.mark.real_cores
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="two nodes need two cores")
def test_a_restarted_agent_waits_for_workers_that_live_on(tmp_path):
    os.environ["DOT_OUTLIVES_AGENT"] = str(flag := tmp_path / "outlive")
    # With none, the cores would be virtual, and have no locks.
    cpus = eventually(free_cpus, holds=lambda free: len(free) >= 2)
    shape = Shape("sqlite", nodes=2, cores=1, cpus=tuple(cpus[:2]))
    with Trial(Lab(tmp_path, shape), "dot") as trial:
        watch = trial.watches["n0"]
        flag.mkdir()
        orphans = trial.until(
            "a stubborn task", lambda: {int(p.name) for p in flag.iterdir()} & set(watch.workers())
        )
        flag.rename(tmp_path / "outlived")
        send(trial.lab.processes("n0")[:1], signal.SIGKILL)
        trial.until("only the orphan", lambda: set(watch.workers()) == orphans)
        trial.settle()
        assert most_threads(trial) == 1
        trial.finish()


def test_late_repeated_reordered_and_oversized_grants_are_refused(tmp_path):
    lab = Lab(tmp_path, Shape("sqlite", nodes=2, cores=4))
    meddler = Meddler(lab, "n0")

    def refused():
        return lab.cluster.status().nodes[0].grants_refused

    with Trial(lab, policy="grants") as trial:
        trial.advance()
        meddler.active = True
        trial.until("bad grants", lambda: meddler.bad_grants >= 20)
        trial.settle()
        meddler.active = False
        trial.until("every one to be refused", lambda: refused() >= meddler.bad_grants)
        trial.finish()
