"""Who is blamed for lost time, with amounts that do not depend on the machine."""

import re
from types import SimpleNamespace

import pytest

import lockstep
from lockstep.apps.md.remedies import FOR_ANY_RUN_FILE, FOR_MD
from lockstep.controller.core.diagnosis.bottleneck import Bottleneck
from lockstep.controller.core.metrics.breakdown import Verdict, Window, _Period
from lockstep.controller.core.metrics.totals import Accounts
from lockstep.protocol.control import Disk, Work
from lockstep.protocol.record import RunSpec, Totals
from lockstep.protocol.uses import Spent, Use
from tests.client.test_shared_cluster import running
from tests.waiting import eventually


def amounts(**core_s):
    return tuple(core_s.get(use.name.lower(), 0.0) for use in Use)


def test_a_node_without_a_partition_is_not_blamed_on_what_delays_another():
    nodes = {"a": amounts(simulation=2, other_processes=3), "b": amounts(no_partition=5)}
    lost = Window([_Period(0, 1, steps=1, costs_s=(2, 0), nodes=nodes)]).lost
    assert lost[Use.OTHER_PROCESSES] == pytest.approx(3)
    assert lost[Use.SIMULATION] == pytest.approx(5)


def judge(core_s, width=32, step_s=1.0, remedies=FOR_MD, before="", costs_s=(1, 0)):
    """Two like nodes of 8 cores. The amounts are percentages, most of them from real runs."""
    nodes = dict.fromkeys("ab", amounts(**core_s))
    works = [Work(0, b"", 0, 0, [], [], [], width)]
    window = Window([_Period(0, step_s, 1, costs_s, nodes, works=works)])
    return Bottleneck(record_with(remedies), window, {}, 16).verdict(Verdict(before))


def record_with(remedies, partitions=8, **more):
    spec = RunSpec(name="", bundle=b"", partitions=partitions, steps=1, remedies=remedies, **more)
    plan = SimpleNamespace(layout=lambda _: SimpleNamespace(partner_of={}))
    return SimpleNamespace(spec=spec, plan=plan, published=0)


FEW = {"simulation": 38, "worker_overhead": 2, "wait_task": 38, "wait_halo": 17, "wait_network": 5}
MANY = {"simulation": 45, "worker_overhead": 45, "links": 8, "wait_network": 2}
SMALL = {"simulation": 63, "worker_overhead": 10, "links": 4, "wait_task": 12, "wait_halo": 7}
MELT = {"simulation": 24, "analysis": 33, "worker_overhead": 11, "unfolding": 9, "vault": 9}


@pytest.mark.parametrize(
    ("core_s", "width", "kind", "ending"),
    [
        (FEW, 8, "too few tasks", "about 1.5 times as fast, set chunks = 32"),
        (MANY, 256, "too many tasks", "about 1.9 times as fast, set chunks = 32"),
        (SMALL, 32, "short tasks", "no one change would gain much"),
        (MELT, 64, "short steps", "make timesteps_per_step 10 times as large"),
    ],
)
def test_a_program_is_advised_in_its_own_keys(core_s, width, kind, ending):
    verdict = judge(core_s, width, remedies=FOR_MD | {"tasks": "set chunks = {n}"})
    assert verdict.kind == kind and verdict.line.endswith(ending), verdict.line


@pytest.mark.parametrize(
    ("analysis", "line"),
    [
        (60, "analysis-bound, with 86% of the work; a cheaper analysis would make it up to 2.5 "),
        (20, "waiting ranks: .*; a cheaper analysis would make it up to 1.2 "),
        (5, "waiting ranks: .*; no one change would gain much"),
    ],
)
def test_a_costly_analysis_is_named_where_the_lost_time_has_no_remedy(analysis, line):
    core_s = {"simulation": 70 - analysis, "analysis": analysis, "wait_ranks": 30}
    assert re.match(line, judge(core_s, costs_s=(70 - analysis, analysis)).line)


def test_the_status_names_the_function_that_takes_the_time(tmp_path):
    (tmp_path / "mine.py").write_text(
        "import time\ndef slow(ids):\n    end = time.thread_time() + 0.3\n"
        "    while time.thread_time() < end: pass\n    return 0"
    )
    (file := tmp_path / "run.toml").write_text(
        'app = "md"\nsteps = 1000\ntimesteps_per_step = 5\nlattice = {cells = 5, density = 0.8}\n'
        'analysis = {width = 48, height = 48, measure = "mine.py:slow"}'
    )
    with running(tmp_path / "state", 2):
        run = lockstep.connect().submit(file)
        eventually(lambda: re.search(r"; `slow` takes \d+% of the computing", run.status().reason))


def test_a_script_is_not_advised_to_set_a_key_that_it_lacks():
    line = judge(FEW, 8, remedies=FOR_ANY_RUN_FILE).line
    assert line.startswith("too few tasks: 8 at a time") and "32" not in line


@pytest.mark.parametrize(
    ("ranks_max", "ending"),
    [
        (8, "no one change would gain much"),
        (12, "1.5 times as fast, set a grid of at least 2 partitions"),
        (99, "4.0 times as fast, set a grid of at least 4 partitions"),
    ],
)
def test_an_elastic_gang_is_advised_only_partitions_that_it_can_use(ranks_max, ending):
    nodes = {"a": amounts(simulation=8)} | dict.fromkeys("bcd", amounts(no_partition=8))
    window, record = (
        Window([_Period(0, 1, 1, (8, 0), nodes)]),
        record_with(FOR_MD, 1, ranks_max=ranks_max),
    )
    assert Bottleneck(record, window, {}, 32).verdict(Verdict()).line.endswith(ending)


def test_no_step_spends_less_than_nothing():
    accounts = Accounts(Totals(), 0.0)
    for step, simulation_s in enumerate([5, -2, 3]):  # A long turn ends, and has mostly waited.
        accounts.spend("a", Spent(amounts(simulation=simulation_s), (), [], []), step)
        record = SimpleNamespace(published=step, saved=step, plan=SimpleNamespace(crew=[]))
        accounts.published(record, [], 0, step)
    assert [each.spent[Use.SIMULATION] for each in accounts.history] == [5, 0, 1]


def test_two_like_causes_do_not_take_turns():
    kinds, kind = [], ""
    for swing in (2, -2, 2, -2, -10):
        core_s = {"simulation": 60, "blocked": 20 + swing, "other_processes": 20 - swing}
        kinds.append(kind := judge(core_s, before=kind).kind)
    assert kinds == ["blocked tasks"] * 4 + ["other processes"]


def test_a_cause_stays_named_while_the_efficiency_hovers_at_the_threshold():
    kinds, kind = [], ""
    for busy in (81, 79, 81, 79, 90):
        kinds.append(kind := judge({"simulation": busy, "blocked": 100 - busy}, before=kind).kind)
    assert kinds == ["", *["blocked tasks"] * 3, ""]


@pytest.mark.parametrize("remedies", [{"task": ""}, {"tasks": "two\nlines"}, {"step": 3}])
def test_a_bad_remedy_is_refused(remedies):
    with pytest.raises(lockstep.ProgramError, match="remedy"):
        lockstep.Program(simulate=id, analyse=id, partitions=1, steps=1, remedies=remedies)


def test_an_idle_slow_node_is_not_blamed_for_a_serial_analysis_elsewhere():
    spent = {"a": amounts(analysis=5, wait_analysis=5), "b": amounts(wait_commit=10)}
    window = Window([_Period(0, 1, 1, (0, 5), spent)])
    nodes = {
        name: SimpleNamespace(report=SimpleNamespace(speed=speed, clock=1.0, meters=[]))
        for name, speed in (("a", 1.0), ("b", 0.4))
    }
    line = Bottleneck(record_with({}), window, nodes, 4).verdict(Verdict()).line
    assert line.startswith("analysis-bound") and "(100% of the lost time)" in line, line


def test_a_slow_node_is_not_blamed_for_near_empty_steps_that_take_long():
    full = amounts(simulation=1, worker_overhead=65, unfolding=30, wait_dispatch=4)
    spent = {"a": full, "b": amounts(no_partition=100)}
    nodes = {
        name: SimpleNamespace(
            report=SimpleNamespace(speed=speed, clock=1.0, meters=[], disk=Disk())
        )
        for name, speed in [("a", 1.0), ("b", 0.25)]
    }
    window = Window([_Period(0, 0.06, 1, (1, 0), spent)])
    assert Bottleneck(record_with({}), window, nodes, 2).verdict(Verdict()).kind != "slow node"
