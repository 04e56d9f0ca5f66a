"""The situations of tests/sharing/test_reasons.py, where nothing but what is planted takes time.

So here the first verdict must name the bottleneck and give it most of the lost time, and
following its advice must help.
"""

import re
from typing import NamedTuple

import pytest
from msgspec import structs

from lockstep.controller.core.diagnosis import summary
from lockstep.protocol.graph import Side
from lockstep.protocol.work import Usage
from tests.simulation import workers
from tests.simulation.program import Program
from tests.simulation.world import World

STARTING = ("starting", "loading the program on", "measuring its first steps")


class Verdict(NamedTuple):
    line: str
    step_s: float = 0.0

    @property
    def efficiency(self):
        return int(re.search(r"efficiency now (\d+)%", self.line)[1])

    def is_against(self, start):
        share = re.search(r"\((\d+)% of the lost time\); \w", self.line)
        return bool(self.line.startswith(start) and share and int(share[1]) > 50)

    def blames(self, start):
        assert self.is_against(start), self.line
        return self


class Serial(Program):
    """Partition 0 begins each step with a task that the others lack."""

    def unfold(self, request):
        graph = super().unfold(request)
        if (request.side, request.partition) == (Side.SIMULATION, 0):
            graph.tasks[0].name = "serial"
        return graph


class Carried(Program):
    """Each step's analysis waits for that of the step before."""

    def unfold(self, request):
        graph = super().unfold(request)
        for task in graph.tasks[: self.tasks] if request.side is Side.ANALYSIS else ():
            task.name, task.after = "measure", [graph.carried["carry"]]
        return graph


def costs(partitions, simulation, analysis, kind=Program, tasks=1, **more):
    """A side's cost is that of every partition, or a list."""

    def cost_s(side, step, partition):
        cost = (simulation, analysis)[side]
        return cost[partition] if isinstance(cost, list) else cost

    return kind(partitions, 100_000, cost_s, tasks, **more)


EVEN = costs(8, 0.2, 0.2)


def cluster(cores=2):
    world = World(0, [cores] * 2, controllers=1)
    world.clock.run_for(5)
    return world


def first_verdict(program, world=None, policy="auto", **options):
    """Whatever it says before that must only be that it does not know yet."""
    world = world or cluster()
    world.submit("run", program, policy, **{"nodes_min": 2} | options)
    world.run_until(lambda: world.audit.published.get("run", -1) >= 0)
    leader = world.leader.core.leader
    run = leader.registry.runs["run"]

    def reason():
        return summary.reason(run, leader.membership, world.clock.now)

    world.run_until(lambda: not reason().startswith(STARTING))
    return Verdict(reason(), run.accounts.breakdown.window().step_s)


@pytest.mark.parametrize(
    ("program", "expected"),
    [
        (EVEN, "compute-bound, with the work even"),
        (costs(8, 0.1, 0.3), "analysis-bound, with 7[4-6]% of the work"),
        (costs(8, 0.3, 0.1), "simulation-bound, with 7[4-6]% of the work"),
    ],
    ids=["even", "analysis", "simulation"],
)
def test_busy_cores_are_no_bottleneck(program, expected):
    line = first_verdict(program).line
    assert re.match(expected, line) and "lost time" not in line, line


@pytest.mark.parametrize(
    ("expected", "planted", "advised"),
    [
        ("too few partitions: 1 for 4 cores", costs(1, 0.8, 0.04), costs(4, 0.2, 0.01)),
        (
            "hot partition: 2 on",
            costs(4, [0.05, 0.05, 0.8, 0.05], 0.01),
            costs(4, [0.05, 0.05, 0.8, 0.05], 0.01, tasks=16),
        ),
        (
            "serial task: cores wait for serial",
            costs(8, [0.72] + [0.02] * 7, 0.01, Serial),
            costs(8, 0.02 + 0.7 / 8, 0.01),
        ),
        (
            "analysis-bound: the simulation waits for the analysis, most for its task measure",
            costs(4, 0, [0.7, 0, 0, 0], Carried),
            costs(4, 0, [0.7, 0, 0, 0], Carried, tasks=8),
        ),
    ],
    ids=["few partitions", "hot partition", "serial task", "slow analysis"],
)
def test_the_same_work_goes_faster_as_advised(expected, planted, advised):
    before = first_verdict(planted).blames(expected)
    assert first_verdict(advised).step_s < 0.75 * before.step_s


@pytest.mark.parametrize(
    ("expected", "program", "policy"),
    [
        ("too few partitions", costs(1, 0.5, 0.05), "auto"),
        ("hot partition: 2 on", costs(4, [0.05, 0.05, 0.6, 0.05], 0.02), "auto"),
        ("policy static:1", costs(2, 0.05, 0.5), "static:1"),
    ],
    ids=["few partitions", "hot partition", "static split"],
)
def test_a_milder_bottleneck_is_named_too(expected, program, policy):
    line = first_verdict(program, policy=policy, nodes_min=1).line
    assert line.startswith(expected), line


def test_a_split_that_starves_the_analysis():
    program = costs(8, 0.01, 0.2)
    before = first_verdict(program, policy="static:1").blames("policy static:1 leaves")
    assert first_verdict(program).step_s < 0.75 * before.step_s


def test_near_empty_steps():
    first_verdict(costs(4, 0, 0)).blames("short steps")


def test_a_program_that_is_slow_to_unfold(monkeypatch):
    monkeypatch.setattr(workers, "_UNFOLD_S", 0.3)
    first_verdict(costs(4, 0, 0)).blames("unfolding")


def test_tasks_that_wait_by_themselves(monkeypatch):
    def blocked(*times):
        return structs.replace(usage := Usage(*times), useful_s=0.0, blocked_s=usage.cost_s)

    monkeypatch.setattr(workers, "Usage", blocked)
    first_verdict(costs(4, 0.3, 0)).blames("blocked tasks")


def test_a_slow_node():
    world = cluster()
    world.hosts[1].speed = 0.25
    first_verdict(EVEN, world).blames("slow node: node-1 runs at 2")


def test_runs_that_share_a_core():
    world, program, others = cluster(1), costs(4, 0.1, 0.1), ("bob", "cy", "di")
    for name in others:
        world.submit(name, program)
    world.run_until(lambda: all(world.audit.published[name] >= 0 for name in others))
    shared = first_verdict(program, world, nodes_min=1).blames("shared cores: ")
    assert any(f"while run {name} has the cores of node-" in shared.line for name in others)
    assert first_verdict(program, cluster(1)).step_s < 0.75 * shared.step_s


def test_cpus_that_other_processes_use():
    world = cluster()
    for host in world.hosts:
        host.speed = 0.25
    first_verdict(costs(8, 0.04, 0.04), world, "lend").blames("other processes")


def test_a_slow_disk():
    world = cluster()
    for host in world.hosts:
        host.drive.write_s = 0.15
    first_verdict(costs(4, 0.01, 0.01), world).blames("disk-bound: node-")


def test_a_wide_task_loses_nothing_on_fewer_nodes():
    program = costs(1, 1.0, 0, all_wide=True)
    before = first_verdict(program).blames("wide task: chunk runs on one node")
    after = first_verdict(program, nodes_min=1, nodes_max=1)
    assert after.efficiency > 1.5 * before.efficiency
