"""The queue alone, with made-up loads."""

import math
from collections import Counter
from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from lockstep.controller.core.membership.nodes import NodeState
from lockstep.controller.core.metrics.totals import Accounts
from lockstep.controller.core.sharing import fair_share
from lockstep.controller.core.sharing.queue import Candidate, Queue, refusal
from lockstep.protocol.client import StepStats
from lockstep.protocol.control import Counters, Disk, Gauge, Hello, Meter, Report
from lockstep.protocol.record import Member, Phase, Plan, RunRecord, RunSpec, Totals

GB = 10**9


class Floor:
    """Starts each run that gets a crew, and reports its `load` as running and ready tasks."""

    def __init__(self, nodes, cores=16, memory_bytes=60 * GB):
        self.queue, self.runs, self.loads, self.now, self.nodes = Queue(), {}, {}, 0.0, {}
        for name in (f"n{number:02}" for number in range(nodes)):
            hello = Hello(Member(name, name, 0, "", 0, 0), "", cores, memory_bytes, GB, {})
            self.nodes[name] = NodeState(hello, 0, 0.0, Report(0, 1.0, [], Disk()))

    def submit(self, run, load, partitions=64, **sizes):
        spec = RunSpec(name=run, bundle=b"", partitions=partitions, steps=99, **sizes)
        order, user = len(self.loads), run.partition("-")[0]
        record = RunRecord(id=run, user=user, submitted_at=order, spec=spec, phase=Phase.QUEUED)
        accounts = Accounts(Totals(), 0.0)
        accounts.history += [StepStats(step, step, 0, 0, 0, 0, 0, 0) for step in range(2)]
        self.runs[run], self.loads[run] = Candidate(record, accounts, ()), load

    def play(self, seconds=60):
        for _ in range(2 * seconds):
            self.now += 0.5
            crews = self.queue.allocate(list(self.runs.values()), self.nodes, self.now)
            for run, crew in crews.items():
                entrant, plan = self.runs[run], Plan(crew=tuple(crew))
                record = structs.replace(entrant.record, phase=Phase.RUNNING, plan=plan)
                running = min(self.loads[run], 16 * len(crew))
                gauges = (Gauge(ready=self.loads[run] - running, running=running), Gauge())
                meter = Meter(run, 0, True, 0, gauges, Counters(), 0, None, 0)
                entrant.accounts.meters = dict.fromkeys(crew[:1], meter)
                self.runs[run] = replace(entrant, record=record, crew=crew)
        return crews

    def amend(self, run, **fields):
        entrant = self.runs[run]
        self.runs[run] = replace(entrant, record=structs.replace(entrant.record, **fields))

    def cores_by_user(self):
        cores = Counter()
        for name, node in self.nodes.items():
            here = [run for run, entrant in self.runs.items() if name in entrant.crew]
            for run, count in zip(here, self.queue.divide(node.cores, here, 0), strict=True):
                cores[self.runs[run].record.user] += count
        return cores


def test_shares_go_by_user_and_not_by_run():
    floor = Floor(32)
    for number in range(20):
        floor.submit(f"eager-{number}", load=200)
    floor.play()
    floor.submit("late-0", load=1000)
    floor.submit("modest-0", load=32, partitions=8)
    assert {"late-0", "modest-0"} <= floor.play(1).keys()
    floor.play()
    cores = floor.cores_by_user()
    assert cores.total() == 512 and cores["modest"] == pytest.approx(32, abs=8)
    assert cores["eager"] == pytest.approx(cores["late"], rel=0.15)
    assert "eager's other runs" in floor.queue.rationed["eager-19"]


def test_rounding_to_whole_nodes_does_not_favour_the_first_comer():
    floor = Floor(12)
    for run, load in [("ada-0", 250), ("bob-0", 90), ("bob-1", 90), ("cyd-0", 62)]:
        floor.submit(run, load, partitions=24)
        floor.play(1)
    floor.play()
    assert list(floor.cores_by_user().values()) == pytest.approx([64, 64, 64], abs=8)


def test_a_run_gives_up_the_nodes_that_it_cannot_fill_and_a_steady_load_moves_nothing():
    floor = Floor(8)
    floor.submit("serial-0", load=10)
    floor.submit("wide-0", load=1000)
    crews = floor.play()
    assert len(crews["serial-0"]) == 1 and len(crews["wide-0"]) >= 7
    for load in (9, 11, 10):
        floor.loads["serial-0"] = load
        assert floor.play(10) == crews
    del floor.runs["serial-0"]
    assert len(floor.play(1)["wide-0"]) == 8


def test_a_users_small_runs_all_start_and_share_nodes():
    floor = Floor(4)
    for number in range(16):
        floor.submit(f"sweep-{number}", load=4, partitions=2)
    tenants = Counter(node for crew in floor.play().values() for node in crew)
    assert sorted(tenants.values()) == [4, 4, 4, 4]


def test_memory_is_never_overbooked_and_a_large_run_is_not_overtaken():
    floor = Floor(2)
    for run, gigabytes in [("a-0", 9), ("b-0", 15), ("c-0", 8)]:
        floor.submit(run, load=8, snapshot_bytes=gigabytes * GB)
    assert floor.play().keys() == {"a-0"}
    assert floor.queue.rationed["b-0"].startswith("waiting for memory")
    assert floor.queue.rationed["c-0"].startswith("waiting behind b-0")
    del floor.runs["a-0"]
    assert floor.play(1).keys() == {"b-0"}
    del floor.runs["b-0"]
    assert floor.play(1).keys() == {"c-0"}


def test_a_new_leader_leaves_the_runs_where_they_are():
    floor = Floor(16)
    floor.submit("a-0", load=150, partitions=12)
    floor.submit("b-0", load=30, partitions=4)
    crews = floor.play()
    floor.queue = Queue()
    assert floor.play(1) == crews


@given(st.integers(1, 64), st.lists(st.floats(0.01, 64), min_size=1, max_size=12))
def test_a_node_grants_exactly_its_cores_and_starves_no_run(cores, claims):
    turns = [fair_share.apportion(cores, claims, turn) for turn in range(len(claims))]
    assert all(sum(counts) == cores for counts in turns)
    assert all(any(counts) for counts in zip(*turns, strict=True))


@given(st.lists(st.tuples(st.sampled_from("abcd"), st.floats(0, 900)), max_size=12))
def test_fair_shares_waste_nothing_and_favour_nobody(runs):
    users, wants = ({str(n): run[at] for n, run in enumerate(runs)} for at in (0, 1))
    fair = fair_share.fair_shares(wants, users, 512)
    assert math.isclose(sum(fair.values()), min(512, sum(wants.values())), abs_tol=1e-6)
    by_user = Counter()
    for run, share in fair.items():
        by_user[users[run]] += share
    for run, share in fair.items():
        assert share > wants[run] - 1e-6 or by_user[users[run]] > max(by_user.values()) - 1e-6


@pytest.mark.parametrize("was_cut_off", [True, False])
def test_a_run_keeps_the_seat_of_a_node_that_was_cut_off_before_the_run_gave_it_up(was_cut_off):
    floor = Floor(4)
    floor.submit("ann-1", 1000)
    floor.play()
    floor.submit("bob-1", 1000)
    name, *_ = sorted(floor.nodes.keys() - floor.play(1)["ann-1"])
    if not was_cut_off:
        floor.nodes[name].heard_at = floor.now
        floor.play(1)
    node = floor.nodes.pop(name)
    floor.play(5)
    floor.nodes[name] = node
    assert (name in floor.play(1)["ann-1"]) == was_cut_off


def test_a_run_keeps_to_its_nodes_max_whatever_its_size():
    floor = Floor(4)
    floor.submit("ann-0", load=10, nodes_max=1, snapshot_bytes=15 * GB)
    assert len(floor.play(5).get("ann-0", ())) <= 1
    why = refusal(floor.runs["ann-0"].record, [*floor.nodes.values()])
    assert why.endswith("nodes_max = 1 leaves it 60.00 GB")


def test_runs_share_no_node_whose_memory_does_not_hold_both():
    floor, sizes = Floor(3), {"ann-0": 18 * GB, "bob-0": 11 * GB}
    for run, nbytes in sizes.items():
        floor.submit(run, load=200, snapshot_bytes=nbytes)
        crews = floor.play()
    for name, node in floor.nodes.items():
        needs = [6 * sizes[run] / len(crew) for run, crew in crews.items() if name in crew]
        assert sum(needs) <= node.hello.memory_bytes
