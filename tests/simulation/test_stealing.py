"""Which tasks go to another node, and which bytes go with them."""

import pytest

from benchmarks.balance import trial
from benchmarks.balance.family import Spot, Workload
from lockstep.node.core.stealing.shipping import Shipping
from lockstep.protocol.graph import Side
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World

BLOCK_BYTES = 200_000_000


def hot_block(steps):
    """Each task reads its partition's whole block, which takes longer to send than the task."""

    def cost_s(side, step, partition):
        return 32 * (0.2 if partition == 0 and side is Side.ANALYSIS else 0.002)

    world, program = (
        World(0, [2] * 2, controllers=1),
        Program(2, steps, cost_s, 32, 2 * BLOCK_BYTES),
    )
    world.submit(RUN, program, "auto:no-move", nodes_min=2)
    return world, program


@pytest.fixture
def shipments(monkeypatch):
    seen, real = [], Shipping.on_shipment

    def on_shipment(shipping, node, shipment):
        seen.append(shipment)
        real(shipping, node, shipment)

    monkeypatch.setattr(Shipping, "on_shipment", on_shipment)
    return seen


def finish(world, program):
    world.run_until(lambda: world.audit.published[RUN] == program.steps - 1, every_s=0.2)
    world.clock.run_for(2)
    assert [line.content for line in world.readers[RUN][0].lines] == program.expected()


def test_a_block_that_many_tasks_read_travels_once(shipments):
    world, program = hot_block(8)
    finish(world, program)
    blocks = [blob for each in shipments for blob in each.blobs if blob.nbytes == BLOCK_BYTES]
    assert len(blocks) <= 2 * program.steps
    assert sum(len(each.tasks) for each in shipments) > 8 * program.steps


def test_a_thief_that_has_lost_its_inputs_gives_the_tasks_back(shipments, monkeypatch):
    real = Shipping.on_shipment

    def forgetful(shipping, node, shipment):
        shipping._received.clear()
        real(shipping, node, shipment)

    monkeypatch.setattr(Shipping, "on_shipment", forgetful)
    finish(*hot_block(6))
    assert any(each.tasks and not each.blobs for each in shipments)


def test_no_input_is_kept_once_its_step_is_published():
    world, _ = hot_block(100)
    kept = set()
    while (published := world.audit.published[RUN]) < 6:
        world.clock.run_for(0.2)
        runs = [host.agent.node.runs.get(RUN) for host in world.hosts if host.agent]
        for shipping in [run.attempt.shipping for run in runs if run and run.attempt]:
            steps = [step for step, _ in (*shipping._sent.values(), *shipping._received.values())]
            kept.update(step - published for step in steps)
    assert kept and min(kept) > 0


def test_a_thief_leaves_its_own_analysis_for_the_wait_at_the_barrier():
    spot = Spot((0.3,), (0.0,), 1 / 16, 6)
    load = Workload(4, 4, (16,), 1.0, barrier=True, analysis=0.4, spots=(spot,), steps=16)
    assert trial.play(load, "auto:no-move").efficiency > 0.9


def test_a_node_that_is_emptied_for_being_slow_takes_no_simulation_task():
    world = World(0, [2] * 8, controllers=1)
    world.submit(RUN, Program(16, 100, lambda *_: 0.2), nodes_min=8)
    world.run_until(lambda: world.audit.published[RUN] >= 3, every_s=0.2)
    slow = world.hosts[2]
    slow.speed = 0.1
    world.run_until(lambda: slow.name not in world.audit.records[RUN].plan.layouts[0].nodes)
    slow.reported.clear()
    world.clock.run_for(10)
    assert (RUN, Side.SIMULATION) not in slow.reported


def test_a_task_that_is_refused_memory_gets_that_of_shipped_inputs():
    world, _ = hot_block(8)
    world.run_until(lambda: world.audit.published[RUN] >= 1)
    record = world.audit.records[RUN]
    run = world.host(record.plan.layouts[-1].owner(0)).agent.node.runs[RUN]
    lane = run.attempt.lanes[Side.ANALYSIS]
    world.run_until(lambda: run.attempt.shipping._sent and lane.heap)
    run.memo.give_up()
    run.on_raised(lane.pop(), "the run's blocks would take too much", out_of_memory=True)
    assert not run.attempt.shipping._sent
    world.run_until(lambda: world.audit.published[RUN] == 7)
    assert world.audit.records[RUN].generation == record.generation


def test_large_inputs_are_kept_only_while_a_shipped_task_reads_them(shipments):
    world, program = hot_block(3)
    world.run_until(lambda: world.audit.published[RUN] >= 0)
    ends = [host.agent.node.runs[RUN].attempt.shipping for host in world.hosts]
    for each in ends:
        each._kept_bytes_max = BLOCK_BYTES / 2
    shipments.clear()
    world.run_until(lambda: any(each.tasks for each in shipments))
    world.run_until(lambda: shipments[-1].forget, every_s=0.0002)
    assert not any(each._received for each in ends)
    finish(world, program)
