"""A reader says what a silent node may have, and never takes the rest for the whole."""

import threading

import pytest

import lockstep
from lockstep.client import access, feed
from lockstep.cluster import admin
from lockstep.output import folder
from tests.faults.lab import Lab, Shape
from tests.waiting import eventually

PROGRAM = """
import lockstep

@lockstep.task
def grow(state):
    print("growing")
    return state + 1

def start(step):
    step.save("state", 0)

def simulate(step):
    step.save("state", grow(step.previous("state")))

def analyse(step):
    step.publish("x", step.number)

program = lockstep.Program(
    start=start, simulate=simulate, analyse=analyse, partitions=4, steps={}, keep_last=True
)
"""


@pytest.fixture
def lab(tmp_path):
    with Lab(tmp_path, Shape("sqlite", nodes=3)) as lab:
        eventually(lambda: len(lab.cluster.status().nodes) == 3)
        yield lab


def program(lab, steps):
    (path := lab.folder / "program.py").write_text(PROGRAM.format(steps))
    return path


def test_logs_and_traces_name_the_nodes_that_they_lack(lab, caplog):
    (run := lab.cluster.submit(program(lab, 3), nodes_min=3, trace=True)).wait()
    assert {node for node, _ in run.logs()} == set(lab.nodes) and not caplog.messages
    with lab.down("n2"):
        for read in (lambda: list(run.logs()), lambda: run.trace(lab.folder / "trace.json")):
            caplog.clear()
            assert read()
            [warning] = caplog.messages
            assert "n2 did not answer" in warning


def test_a_run_is_not_called_finished_by_a_backup_of_the_ledger(lab, caplog, monkeypatch):
    monkeypatch.setattr(feed, "PATIENCE_S", 1)
    (run := lab.cluster.submit(program(lab, 3), nodes_min=2)).wait()
    record, [ledger] = run.status().record, lab.members
    stale, out, ends = record.keepers[0], lab.folder / "out", []
    lab.back_up(ledger)
    with lab.down(stale):
        run.resume(program(lab, 6))
        run.wait()
        (others := lab.down(*set(lab.nodes) - {stale})).__enter__()
        with lab.down(ledger, *lab.controllers):
            lab.replace_disk(ledger, old=True)
    eventually(lambda: run.status().stores)
    waiter = threading.Thread(target=lambda: ends.append(run.wait()), daemon=True)
    waiter.start()
    with pytest.raises(lockstep.LockstepError, match="may know of later results"):
        run.fetch(out)
    assert folder.last_step(out) == 2 and not folder.read_summary(out)
    eventually(lambda: ends or "may know of later results" in caplog.text)
    others.__exit__(None, None, None)
    eventually(lambda: ends)
    assert ends[0].record.published == 5 and run.fetch(out)["steps"] == 6


def test_a_last_machine_gives_all_that_it_has_of_a_finished_run(tmp_path, monkeypatch):
    monkeypatch.setattr(feed, "PATIENCE_S", 1)
    with Lab(tmp_path, Shape("sqlite", nodes=2)) as lab:
        (run := lab.cluster.submit(program(lab, 3))).wait()
        with lab.down("n1"):
            with lab.down(*lab.controllers):
                pass
            eventually(lambda: run.status().stores)
            with pytest.raises(lockstep.LockstepError, match="n1 may know of later results"):
                run.fetch(out := tmp_path / "out")
            assert folder.last_step(out) == 2 and lockstep.read_snapshot(out).step == 2
            admin.give_up(access.find(lab.access), "n1")
            assert run.fetch(out)["phase"] == "finished"
