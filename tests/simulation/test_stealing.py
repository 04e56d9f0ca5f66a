"""Which tasks go to another node, and which bytes go with them."""

import pytest

from benchmarks.balance import trial
from benchmarks.balance.family import Spot, Workload
from lockstep.node.core.scheduling.ready_queue import StolenTask
from lockstep.node.core.stealing.shipping import Shipping
from lockstep.protocol.graph import Side
from tests.promises.checkers import saved_snapshots
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.verdict import judge
from tests.simulation.workers import Pool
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
    node = world.host(record.plan.layouts[-1].owner(0)).agent.node
    run = node.runs[RUN]
    lane = run.attempt.lanes[Side.ANALYSIS]
    world.run_until(lambda: run.attempt.shipping._sent and lane.heap)
    run.memo.give_up()
    error = "the run's blocks would take too much"
    node._task_failures.on_raised(run, lane.pop(), error, out_of_memory=True)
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


@pytest.mark.parametrize("seed", [1, 2])
def test_a_crowded_node_begins_no_task_of_a_step_that_is_saved(seed, monkeypatch):
    """Its guests grow overdue in its queue, and their owner runs them itself."""
    world, begun, begin = World(seed, [2, 2, 2], controllers=1), [], Pool._begin

    def cost_s(side, step, partition):
        return 1.0 if partition == 0 and side is Side.SIMULATION else 0.01

    def note(pool, worker, effect, message):
        item = pool._agent.node.table.row(RUN, effect.rows[0]).item
        side, step = worker.seat.where()[:2] if worker.seat else (effect.side, item.step)
        begun.append((world.clock.now, side, step))
        if isinstance(item, StolenTask) and step % 4 == 3:
            worker.stalled_until = world.clock.now + 4
        begin(pool, worker, effect, message)

    monkeypatch.setattr(Pool, "_begin", note)
    world.submit(RUN, Program(3, 12, cost_s, 50, deterministic=False), "auto:no-move", nodes_min=3)
    assert judge(world) == [] and world.audit.records[RUN].totals.tasks_shipped
    saved_at = {each.step: each.saved_at for each in saved_snapshots(world.history)}
    assert not [
        step for at, side, step in begun if side == Side.SIMULATION and at > saved_at.get(step, at)
    ]
