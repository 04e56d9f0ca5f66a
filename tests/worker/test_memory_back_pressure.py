"""A simulation whose snapshots would not fit waits for its analysis."""

import pytest

import lockstep
from benchmarks.sharing.lab import running_lab
from lockstep.cluster.local import local
from lockstep.linux import memory_folder
from lockstep.node.core.replication.memory_window import MemoryWindow
from lockstep.protocol.control import Thrift
from tests.waiting import eventually

MB = 1_000_000
PROGRAM = """
import time
import numpy as np, lockstep

@lockstep.task
def grow(before, n):
    return np.full(int(({}) * 1e6) // 8, float(n))

@lockstep.task
def look(piece):
    time.sleep(0.2)
    return piece[:1].copy(), np.zeros(int({} * 1e6) // 8)

@lockstep.task
def tell(seen):
    return float(seen[0][0])

program = lockstep.Program(
    start=lambda step: step.save("x", None),
    simulate=lambda step: step.save("x", grow(step.previous("x"), step.number)),
    analyse=lambda step: step.publish("n", step.reduce(max, tell(look(step.snapshot("x"))))),
    partitions=2,
    steps=8,
)
"""


@pytest.fixture
def run(tmp_path, monkeypatch):
    """On two nodes with 100 MB each."""

    def start(piece_mb, scratch_mb=0):
        (tmp_path / "grow.py").write_text(PROGRAM.format(piece_mb, scratch_mb))
        options = {"nodes": 2, "cores": 3, "virtual_cores": True, "policy": "lend"}
        return lockstep.run(tmp_path / "grow.py", out=tmp_path / "out", **options)

    monkeypatch.setattr(local, "block_memory_bytes", lambda: 200 * MB)
    return start


@pytest.mark.parametrize("piece_mb", ["min(10 + 5 * n, 40)", "40"])
def test_snapshots_that_grow_or_start_large_cost_no_recovery(run, piece_mb):
    started = run(piece_mb)
    assert [each["n"] for each in started] == list(range(8))
    assert started.wait()["recoveries"] == 0


def test_the_status_says_why_the_simulation_waits(tmp_path, monkeypatch):
    monkeypatch.setattr(local, "block_memory_bytes", lambda: 200 * MB)
    program = PROGRAM.format(40, 0).replace("steps=8", "steps=10_000")
    # Saving must be a small part of a step on any machine, or the status rightly names the disk.
    (tmp_path / "grow.py").write_text(program.replace("time.sleep(0.2)", "lockstep.sleep(2)"))
    with running_lab(2, 2, memory_folder.root()) as lab:
        run = lab.user("ada").submit(tmp_path / "grow.py", nodes_min=2)
        eventually(lambda: run.status().reason, 200, lambda said: "memory-bound" in said)


def test_memory_that_no_forecast_saw_costs_time_and_not_the_run(run):
    started = run("15", scratch_mb=55)
    assert [each["n"] for each in started] == list(range(8))
    assert started.wait()["recoveries"] <= 6


def test_a_step_that_can_never_fit_fails_with_its_cause(run):
    with pytest.raises(lockstep.RunFailed, match=r"grow failed in step 3(.|\n)*MemoryError"):
        run("1 if n < 3 else 150").wait()


def test_a_node_tries_more_steps_again_and_ever_less_often():
    lookahead, published, waits = MemoryWindow(100 * MB), -1, []
    for _ in range(3):
        lookahead.begin_attempt(published)
        assert lookahead.admit(published + 2) and lookahead.narrow()
        lookahead.begin_attempt(began := published)
        assert not lookahead.narrow()
        while lookahead.steps == 1:
            assert lookahead.admit(published + 1) and not lookahead.admit(published + 2)
            lookahead.on_published(published := published + 1)
        waits.append(published - began)
    assert waits == [128, 256, 512]


def test_a_run_fails_only_where_all_its_nodes_were_told_to_go_one_step_at_a_time():
    window = MemoryWindow(100 * MB)
    for published, thrift in [(3, Thrift.FEW_UNREAD), (3, Thrift.STRICT), (9, Thrift.STRICT)]:
        window.begin_attempt(published)
        assert window.retreat(has_stalled=True) and window.retreat(has_stalled=True)
        assert window.thrift is thrift
    window.begin_attempt(9)
    assert window.steps == 1 and not window.retreat(has_stalled=True)
