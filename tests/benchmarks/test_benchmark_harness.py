import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from queue import Queue

import pytest

import lockstep
from benchmarks import report, runs
from benchmarks.case import write_case
from benchmarks.peers import environment
from benchmarks.peers.graph import Graph
from benchmarks.peers.ranks import Rank
from benchmarks.workloads import WORKLOADS, Size
from lockstep.bundle import loading


def rows(case):
    return [json.loads(line) for line in case.run_file.with_name("costs.jsonl").open()]


@pytest.mark.parametrize(
    "name", [name for name in WORKLOADS if not name.startswith(("nodes-512", "nodes-1000"))]
)
def test_every_workload_loads(name, tmp_path):
    case = write_case(WORKLOADS[name](Size(seed=1, quick=True)), tmp_path)
    assert loading.load(case.run_file).steps == case.steps
    works = [row[side] for row in rows(case) for side in ("sim", "analysis")]
    assert case.nominal_core_s == pytest.approx(sum(sum(w["costs"]) + w["serial"] for w in works))


@pytest.mark.parametrize("seed", range(4))
def test_full_size_meets_the_goals_conditions(seed, tmp_path):
    case = write_case(WORKLOADS["zipf"](Size(seed, quick=False)), tmp_path)
    assert case.steps >= 60
    assert case.nominal_core_s / 24 >= 30
    assert case.snapshot_bytes / case.steps >= 25e6
    costs = [sum(each) for each in zip(*(row["sim"]["costs"] for row in rows(case)), strict=True)]
    assert max(costs) > sum(costs) / 4


@pytest.mark.parametrize("extra", [{}, {"grid": [2, 3, 4], "rounds": 1}])
def test_peers_compute_locksteps_digests(extra, tmp_path):
    workload = WORKLOADS["spot"](Size(seed=0, quick=True))
    table = workload.table | {"steps": 3} | extra
    for side in ("sim", "analysis"):
        table[side] = table[side] | {"task_s": 1e-4}
    case = write_case(replace(workload, table=table, step_s=0.002), tmp_path)
    graph, digests = Graph(case.run_file), []
    with ThreadPoolExecutor(2) as pool:
        call = partial(Rank(0, [Queue()], len(graph.partitions)).call, pool)
        graph.start(call)
        for step in range(graph.steps):
            graph.simulate(call, step)
            digests.append(graph.analyse(call, step, graph.pieces).future.result(60)["digest"])
    assert digests == [result["digest"] for result in lockstep.run_inline(case.run_file)]


def test_the_search_climbs_to_the_best_split(monkeypatch, tmp_path):
    def run_once(case, contender, options):
        return {"contender": contender, "efficiency": 1 / int(contender.partition(":")[2])}

    monkeypatch.setattr(runs, "run_once", run_once)
    case = write_case(WORKLOADS["even"](Size(seed=0, quick=True)), tmp_path)
    tried = [each["contender"] for each in runs.run(case, "static", runs.Options())]
    assert tried == ["static:3", "static:2", "static:1"]


def test_differing_digests_are_reported():
    run = {"workload": "drift", "seed": 0, "contender": "auto", "digest": "a"}
    assert not report.problems([run, run | {"contender": "lend"}, run | {"seed": 1, "digest": "b"}])
    [problem] = report.problems([run, run | {"contender": "lend", "digest": "b"}])
    assert "digests differ" in problem


def test_peers_refuse_a_machine_with_a_network(monkeypatch):
    monkeypatch.setattr(environment.socket, "if_nameindex", lambda: [(1, "lo"), (2, "eth0")])
    with pytest.raises(lockstep.LockstepError, match="no network but loopback"):
        environment.require_isolation()
