"""Gangs whose ranks follow the cores, on real processes."""

import json
import subprocess
import sys

import pytest
from msgspec import structs

import lockstep
from lockstep.client.leader import Leader
from lockstep.client.packing import Packed
from lockstep.cluster.local.local import LocalCluster

COUNTERS = """import operator
import lockstep

def main(rank):
    assert sorted(p for r in range(rank.count) for p in rank.partitions_of(r)) == [0, 1, 2]
    counts = {p: piece.get("count", p) for p, piece in rank.pieces.items()}
    for step in rank.steps():
        for p in rank.partitions:
            counts[p] *= 2
            step.save("count", counts[p], partition=p)
            step.save("ranks", rank.count, partition=p)

def tasks(step):
    count = step.previous("count") if step.number else step.partition
    step.save("count", lockstep.task(operator.mul)(count, 2))
    step.save("ranks", 0)

def analyse(step):
    step.publish("counts", step.gather(step.snapshot("count")))
    step.publish("ranks", step.reduce(max, step.snapshot("ranks")))

program = lockstep.Program(simulate=%s, analyse=analyse, partitions=3, steps=%d)
"""
GANG = "lockstep.Gang(main, mpi=False, ranks_max=5)"


def expected(ranks):
    return [{"step": n, "counts": [0, 2 << n, 4 << n], "ranks": r} for n, r in enumerate(ranks)]


def test_a_run_of_tasks_goes_on_as_a_gang_and_then_with_other_cores(tmp_path):
    path, options = tmp_path / "counters.py", {"out": tmp_path / "out", "virtual_cores": True}
    for simulate, steps, cores in (("tasks", 2, 1), (GANG, 4, 1), (GANG, 6, 4)):
        path.write_text(COUNTERS % (simulate, steps))
        lines = [*lockstep.run(path, nodes=2, cores=cores, **options)]
    assert lines == expected([0, 0, 2, 2, 5, 5])
    subprocess.run([sys.executable, "-m", "lockstep", "verify", options["out"]], check=True)


def test_an_inline_run_has_one_rank(tmp_path):
    (path := tmp_path / "counters.py").write_text(COUNTERS % (GANG, 2))
    command = [sys.executable, "-m", "lockstep", "run", path, "--inline", "--out", tmp_path / "out"]
    subprocess.run(command, check=True)
    lines = (tmp_path / "out/results.jsonl").read_text().splitlines()
    assert [*map(json.loads, lines)] == expected([1, 1])


def test_a_program_that_an_earlier_release_submitted_with_tasks_runs_as_a_gang(
    tmp_path, monkeypatch
):
    spec = Packed.spec
    monkeypatch.setattr(Packed, "spec", lambda *a, **k: structs.replace(spec(*a, **k), ranks_max=0))
    (path := tmp_path / "counters.py").write_text(COUNTERS % (GANG, 2))
    with LocalCluster(tmp_path / "cluster", 2, 1, virtual=True) as local:
        run = lockstep.Cluster(Leader(local.access)).submit(path, nodes_min=2)
        assert [*run.results()] == expected([2, 2])
        assert run.status().record.spec.ranks_max == 5


def test_an_inline_rank_raises_its_own_error_after_the_steps_before(tmp_path):
    text = COUNTERS.replace("*= 2", "*= (2, 2)[step.number]")
    (path := tmp_path / "counters.py").write_text(text % (GANG, 9))
    lines = []
    with pytest.raises(IndexError):
        lines.extend(lockstep.run_inline(path))
    assert lines == expected([1, 1])
