"""Work follows what each node can do, and stays put where all can do the same."""

from dataclasses import replace

import pytest

from benchmarks.balance import trial
from benchmarks.balance.family import Workload
from lockstep.node.core.scheduling.ready_queue import ReadyQueue
from tests.promises.checkers import RESUME_S
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World

TIMESTEPS = Workload(
    2, 4, (2, 2, 2), rounds=5, input_bytes=500_000, analysis=0.1, noise=0.0, steps=14
)


@pytest.mark.parametrize(("nodes", "task_s", "delay_s"), [(2, 0.005, 0.0002), (4, 0.01, 0.005)])
def test_an_even_load_on_equal_nodes_moves_and_ships_nothing(nodes, task_s, delay_s):
    load = replace(TIMESTEPS, nodes=nodes, task_s=task_s, delay_s=delay_s, step_s=50 * task_s)
    outcome = trial.play(load)
    assert (outcome.moved, outcome.shipped) == (0, 0)


def shares_after(world, step):
    world.run_until(lambda: world.audit.published[RUN] >= step, every_s=0.2)
    layout = world.audit.records[RUN].plan.layouts[-1]
    return [len(layout.partitions_of.get(host.name, ())) for host in world.hosts]


@pytest.mark.parametrize("trait", ["clock", "speed"])
def test_nodes_own_partitions_in_proportion_to_their_rates(trait):
    world = World(0, [2, 2, 4], controllers=1)
    setattr(world.hosts[0], trait, 0.5)
    world.submit(RUN, Program(28, 100, lambda *_: 0.15, tasks=1), "auto:no-ship", nodes_min=3)
    assert shares_after(world, 12) == [4, 8, 16]
    moved = world.audit.records[RUN].totals.partitions_moved
    assert shares_after(world, 24) == [4, 8, 16]
    assert world.audit.records[RUN].totals.partitions_moved == moved


@pytest.mark.parametrize(("piece_bytes", "pays"), [(1000, True), (900_000_000, False)])
@pytest.mark.parametrize(
    ("policy", "count"), [("auto:no-ship", "partitions_moved"), ("auto:no-move", "tasks_shipped")]
)
def test_work_leaves_a_hot_node_only_if_that_repays_its_bytes(policy, count, piece_bytes, pays):
    def cost_s(side, step, partition):
        return 0.06 if partition < 4 else 0.03

    world = World(0, [1] * 3, controllers=1)
    world.submit(RUN, Program(12, 100, cost_s, 4, piece_bytes), policy, nodes_min=3)
    shares_after(world, 15)
    totals = world.audit.records[RUN].totals
    # The tasks of step 0 read no piece yet, and may go anywhere.
    assert getattr(totals, count) if pays else totals.bytes_moved < piece_bytes / 2


def test_a_very_slow_cpu_gets_no_partition_from_the_start():
    world = World(0, [2] * 4, controllers=1)
    world.hosts[1].clock = 0.1
    world.clock.run_for(5)
    world.submit(RUN, Program(12, 100, lambda *_: 0.1), nodes_min=4)
    assert shares_after(world, 0) == [4, 0, 4, 4]
    assert not world.audit.records[RUN].totals.partitions_moved


@pytest.mark.parametrize("trait", ["clock", "speed"])
@pytest.mark.parametrize(("nodes", "policy"), [(3, "auto"), (3, "auto:no-ship"), (20, "auto")])
def test_a_node_that_was_slow_for_a_while_gets_its_partitions_back(nodes, policy, trait):
    world = World(0, [1] * nodes, controllers=1)
    world.submit(RUN, Program(nodes, 10_000, lambda *_: 0.2, tasks=1), policy, nodes_min=nodes)
    assert shares_after(world, 3)[2]
    setattr(world.hosts[2], trait, 0.15)
    world.clock.run_for(12)
    assert not shares_after(world, 0)[2]
    setattr(world.hosts[2], trait, 1.0)
    world.clock.run_for(RESUME_S / 2)
    assert shares_after(world, 0) == [1] * nodes


def test_a_slow_node_looks_at_few_of_its_ready_tasks_for_each_that_it_ships(monkeypatch):
    world, pops = World(0, [1, 1], controllers=1), []
    pop = ReadyQueue.pop
    monkeypatch.setattr(ReadyQueue, "pop", lambda *each: pops.append(1) or pop(*each))
    world.hosts[1].speed = 0.25
    world.submit(RUN, Program(600, 1, lambda *_: 0.005, tasks=1), nodes_min=2)
    world.run_until(lambda: world.audit.published[RUN] == 0, every_s=0.2)
    assert len(pops) < 40 * 600


def test_the_status_names_a_slow_cpu():
    world = World(0, [2] * 4, controllers=1)
    world.hosts[1].clock = 0.2
    world.submit(RUN, Program(4, 1000, lambda *_: 0.2, tasks=2), "lend", nodes_min=4)
    shares_after(world, 15)
    assert world.owners[RUN].status.reason.startswith("slow node: node-1")
