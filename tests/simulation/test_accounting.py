"""Every core-second has one use, and the verdict follows from those. Here no time is noisy."""

import re

import pytest

from lockstep.controller.core.diagnosis import summary
from lockstep.node.core import events
from lockstep.protocol.graph import Side
from lockstep.protocol.record import Phase
from lockstep.protocol.uses import Use
from tests.simulation.agent import Agent
from tests.simulation.program import Program
from tests.simulation.world import World


def world_with(cost_s, seed=0, steps=10_000, write_s=0.001, policy="auto", **more):
    world = World(seed, [4] * 4)
    for host in world.hosts:
        host.drive.write_s = write_s
    costs = cost_s if callable(cost_s) else lambda *_: cost_s
    world.submit("run", Program(16, steps, costs, **more), policy, nodes_min=4)
    return world


def coordinator(world):
    return world.leader.core.leader.registry.runs["run"]


def verdict(world):
    world.run_until(lambda: world.audit.published.get("run", -1) > 0)
    world.run_until(coordinator(world).accounts.breakdown.window)
    line = summary.reason(coordinator(world), world.leader.core.leader.membership, world.clock.now)
    return line, coordinator(world).accounts.breakdown.window().efficiency


def share_of(line):
    return int(re.search(r"(\d+)% of the lost time", line)[1])


def totals(world):
    world.run_until(lambda: world.audit.published.get("run", -1) > 0)
    world.run_until(lambda: coordinator(world).record.phase is Phase.FINISHED)
    return coordinator(world).record.totals


def hot(side, step, partition):
    return 0.8 if (side, partition) == (Side.SIMULATION, 5) else 0.02


def spot(side, step, partition):
    return 0.4 if side is Side.SIMULATION and partition in (3, 4, 5) else 0.02


@pytest.mark.parametrize("policy", ["auto", "static:1", "turns"])
@pytest.mark.parametrize("cost_s", [0.04, 0.5, hot], ids=["short", "long", "hot"])
def test_the_uses_add_up_to_the_cores_times_the_time(cost_s, policy):
    found = totals(world_with(cost_s, steps=30, policy=policy, write_s=0.02))
    assert sum(found.spent) == pytest.approx(16 * found.wall_s, rel=0.03)
    in_tasks_s = found.spent[Use.SIMULATION] + found.spent[Use.ANALYSIS]
    assert in_tasks_s == pytest.approx(found.useful_core_s, rel=0.01)
    assert min(found.spent) > -0.001 * in_tasks_s  # A node's clock drifts against its tasks.


def test_a_seed_gives_the_same_account():
    assert totals(world_with(0.04, steps=10)).spent == totals(world_with(0.04, steps=10)).spent


def test_a_recovery_and_a_new_leader_lose_no_time_from_the_account():
    world = world_with(0.2, steps=100)
    world.run_until(lambda: world.audit.published.get("run", -1) > 30)
    world.hosts[1].stop()
    world.hosts[1].load_s = 5
    world.hosts[1].restart()
    world.run_until(lambda: world.audit.published["run"] > 60)
    world.leader.alive = False
    world.run_until(lambda: world.audit.published["run"] > 80)
    found = totals(world)
    assert found.recoveries and found.spent[Use.RECOVERY] > 0
    assert found.spent[Use.SIMULATION] == pytest.approx(100 * 16 * 0.2, rel=0.1)


def test_a_new_leader_gives_no_figure_for_a_delay_or_cost_that_it_did_not_see():
    world = world_with(lambda side, *_: 0.4 if side is Side.ANALYSIS else 0.05, steps=100)
    world.run_until(lambda: world.audit.published.get("run", -1) > 5)
    world.run_until(lambda: world.audit.records["run"].saved > world.audit.published["run"])
    world.leader.alive = False
    world.run_until(lambda: world.audit.published["run"] > 20)
    steps = world.leader.core.leader.registry.runs["run"].accounts.history
    for figures in ([s.latency_s for s in steps], [s.simulation_core_s for s in steps]):
        assert figures[0] is None and figures[-1] > 0 and 0 not in figures
    assert {s.simulation_cores + s.analysis_cores for s in steps if s.analysis_cores} == {16}


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("expected", "planted", "advised"),
    [
        ("disk-bound", {"cost_s": 0.02, "write_s": 0.3}, {"cost_s": 0.4, "write_s": 0.3}),
        ("short steps", {"cost_s": 0.0001, "write_s": 0.01}, {"cost_s": 0.1}),
        ("hot partition: 5 on", {"cost_s": hot, "tasks": 1}, {"cost_s": hot, "tasks": 16}),
        ("hot partition", {"cost_s": spot, "tasks": 1}, {"cost_s": spot, "tasks": 16}),
        ("policy static:1", {"cost_s": 0.1, "policy": "static:1"}, {"cost_s": 0.1}),
    ],
    ids=["slow disk", "near-empty steps", "hot partition", "hot spot", "policy"],
)
def test_it_names_the_bottleneck_and_its_advice_helps(seed, expected, planted, advised):
    line, before = verdict(world_with(seed=seed, **planted))
    assert line.startswith(expected), line
    assert share_of(line) > 50, line
    assert verdict(world_with(seed=seed, **advised))[1] > 1.4 * before


@pytest.mark.parametrize("policy", ["auto", "lend"])
def test_the_status_gives_a_slow_nodes_speed_exactly_if_its_probes_do(monkeypatch, policy):
    def probe(agent, seconds):
        agent.tell(events.SpeedProbed(seconds, agent.host.speed, agent.host.clock))

    monkeypatch.setattr(Agent, "_probe_speed", probe)
    world = world_with(0.2, policy=policy, tasks=1)
    world.hosts[1].speed = 0.25
    for _ in range(6):
        assert verdict(world)[0].startswith("slow node: node-1 runs at 25%")
        world.clock.run_for(2)


@pytest.mark.parametrize("policy", ["auto", "lend"])
def test_a_slow_node_stays_to_blame_while_it_sheds_its_work(policy):
    world = world_with(0.2, policy=policy, tasks=1)
    world.hosts[1].speed = 0.25
    for _ in range(9):
        line, _ = verdict(world)
        assert re.match("slow node: node-1 runs at 2[2-9]%", line), line
        assert share_of(line) > 70, line
        world.clock.run_for(2)


@pytest.mark.parametrize("seed", range(3))
def test_an_analysis_that_ends_on_one_partition_makes_no_hot_partition(seed):
    def cost_s(side, step, partition):
        return 3.0 if (side, partition) == (Side.ANALYSIS, 0) else 0.02

    line, _ = verdict(world_with(cost_s, seed, tasks=1))
    assert line.startswith("analysis-bound: the simulation waits"), line


def promise_of(line):
    return float(re.search(r"to be about ([\d.]+) times as fast", line)[1])


def step_s(world):
    verdict(world)
    world.clock.run_for(5)
    return coordinator(world).accounts.breakdown.window().step_s


def test_more_tasks_gain_what_was_promised():
    def with_tasks(tasks):
        world = World(0, [8] * 4)
        world.submit("run", Program(8, 10_000, simulation_only, tasks=tasks), "auto", nodes_min=4)
        return world

    line, _ = verdict(before := with_tasks(1))
    assert line.startswith("too few tasks: 8 at a time for 32 cores"), line
    wanted = int(re.search(r"declare about (\d+) tasks", line)[1])
    gain = step_s(before) / step_s(with_tasks(wanted // 8))
    assert 0.7 * promise_of(line) < gain < 1.6 * promise_of(line)


def simulation_only(side, *_):
    return 0.8 if side is Side.SIMULATION else 0.008


def test_a_slow_network_is_named_with_what_it_costs():
    slow = world_with(0.02)
    slow.network.delay_s = lambda: 0.03
    line, _ = verdict(slow)
    assert line.startswith("network-bound") and share_of(line) > 50, line
    gain = step_s(slow) / step_s(world_with(0.02))
    assert 0.7 * promise_of(line) < gain < 1.6 * promise_of(line)


def test_a_slow_clock_is_a_slow_node():
    world = world_with(0.2, policy="lend", tasks=1)
    world.hosts[1].clock = 0.3
    verdict(world)
    world.clock.run_for(10)
    assert re.match(r"slow node: node-1 runs at [23]\d%", verdict(world)[0])
