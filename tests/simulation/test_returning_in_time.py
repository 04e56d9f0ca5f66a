"""P5 beside loading, probation, a full crew, long tasks and gangs of few ranks."""

import pytest
from msgspec import structs

from lockstep.controller.core.placement.planner import Planner
from lockstep.controller.core.runs.readiness import Readiness
from lockstep.protocol.graph import Side
from lockstep.protocol.record import Phase
from tests.promises.checkers import RESUME_S, first_results, p5_cut_off, resumptions
from tests.promises.history import Healed
from tests.simulation import faults
from tests.simulation.gangs import GangProgram
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.test_gangs import GangStory
from tests.simulation.world import World

KINDS = ["tasks", "fixed", "elastic"]


def running(kind, nodes, partitions, costs_s, **limits):
    world = World(0, [1] * nodes, controllers=1)
    about = (partitions, 10_000, lambda side, *_: costs_s[side], 1)
    gang = GangProgram(*about, state_bytes=1000, ranks_max=99 * (kind == "elastic"))
    world.submit(RUN, Program(*about) if kind == "tasks" else gang, nodes_min=partitions, **limits)
    world.run_until(lambda: world.audit.published[RUN] >= 2, limit_s=300, every_s=0.1)
    return world


def plan_of(world):
    return world.audit.records[RUN].plan


def cut(world, host, lasts_s=4):
    world.spawn(faults.cut_from_all(world, lasts_s, host, "both"))
    world.clock.run_for(lasts_s + 0.01)
    world.note(Healed, host.name, [RUN])
    host.reported.clear()


def longest_wait_s(world):
    """From the last heal, which was just now, to work of both programs there and a new result."""
    healed_at = world.clock.now
    world.clock.run_for(RESUME_S + 1)
    waits_s = [each[-1] for each in resumptions(world.history) if each[0].at == healed_at]
    waits_s += [each[-1] for each in first_results(world.history) if each[0] == healed_at]
    assert len(waits_s) == 3
    return max(waits_s)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("is_spare", [False, True], ids=["restarted", "spare"])
def test_a_recovery_does_without_a_node_that_still_loads(kind, is_spare):
    world = running(kind, 4, 4 - is_spare, (1, 0.3), nodes_max=4 - is_spare)
    first, *_, last = map(world.host, plan_of(world).layouts[-1].nodes)
    for host in world.hosts:
        host.load_s = 1000
    if not is_spare:
        world.spawn(faults.kill_node(world, 4, first))
        world.clock.run_for(20)
        assert first.name in plan_of(world).crew
    world.spawn(faults.lose_power(world, 1000, last))
    published = world.audit.published[RUN]
    world.run_until(lambda: world.audit.published[RUN] > published + 4, limit_s=25)


@pytest.mark.parametrize(("load_s", "waits"), [(1.0, True), (30.0, False)])
def test_it_waits_for_a_spare_only_if_that_can_load_in_a_moment(load_s, waits):
    world = World(0, [1] * 4, controllers=1)
    for host in world.hosts:
        host.load_s = load_s
    world.submit(RUN, Program(3, 10_000, lambda *_: 1, 1), nodes_min=3, nodes_max=3)
    world.run_until(lambda: world.audit.published[RUN] >= 2)
    world.spawn(faults.lose_power(world, 1000, world.host(plan_of(world).crew[-1])))
    world.run_until(lambda: world.audit.records[RUN].phase is Phase.RECOVERING)
    began_at = world.clock.now
    world.run_until(lambda: world.audit.records[RUN].phase is Phase.RUNNING)
    assert len(plan_of(world).owners) == 2 + waits and world.clock.now < began_at + 1 + waits


@pytest.mark.parametrize(("used", "waits"), [(0, True), (0.6, True), (0.4, False)])
def test_but_a_new_leader_does_so_only_if_the_others_are_known_to_hold_the_run(used, waits):
    world = running("tasks", 4, 4, (1, 0.3))
    membership, record = world.leader.core.leader.membership, world.audit.records[RUN]
    for node in [*membership.up.values()][2:]:
        node.report = structs.replace(node.report, meters=[])
    spec = structs.replace(record.spec, snapshot_bytes=0)
    record = structs.replace(record, spec=spec, peak_bytes=int(used * node.hello.memory_bytes))
    readiness = Readiness(membership, Planner(membership, 4))
    assert readiness.awaited(record, record.plan.crew, False, 0.0)
    assert bool(readiness.awaited(record, record.plan.crew, False, 1000.0)) == waits


def test_a_node_whose_loss_costs_no_recovery_keeps_its_program():
    world = running("tasks", 6, 6, (1, 0.3))
    host = world.hosts[-1]
    host.load_s = 1000
    cut(world, host)
    world.clock.run_for(3)
    generation = world.audit.records[RUN].generation
    cut(world, host)
    assert world.audit.records[RUN].generation == generation
    assert longest_wait_s(world) < 15


@pytest.mark.parametrize("kind", KINDS)
def test_a_full_crew_makes_way_for_a_healed_node_on_probation(kind):
    world = running(kind, 16, 3, (3, 0.5), nodes_max=3)
    host = world.host(plan_of(world).layouts[-1].nodes[-1])
    cut(world, host, 6)
    assert longest_wait_s(world) < 25
    assert len(plan_of(world).crew) == 3


@pytest.mark.parametrize("kind", KINDS)
def test_a_node_returns_that_is_cut_off_while_it_passes_to_another_run(kind):
    world = running(kind, 4, 4, (5, 0.5))
    host = world.hosts[-1]
    world.submit("other", Program(4, 10_000, lambda *_: 5, 1))
    world.run_until(lambda: host.name not in plan_of(world).crew)
    assert host.name in plan_of(world).owners
    cut(world, host, 6)
    world.clock.run_for(3)
    host.reported.clear()  # It may have ended work of the attempt from which it was cut off.
    world.run_until(lambda: {(RUN, side) for side in Side} <= host.reported, RESUME_S - 3)
    world.run_until(lambda: host.name not in plan_of(world).crew, limit_s=120, every_s=0.1)
    last = world.audit.records[RUN].saved + 5  # A gang hands a node over within five steps.
    world.run_until(lambda: world.audit.published[RUN] >= last, limit_s=300, every_s=0.1)
    assert len(plan_of(world).owners) == 2


@pytest.mark.parametrize("restarts", [False, True])
def test_but_not_again_and_again_for_one_that_flaps(restarts):
    world = running("tasks", 4, 1, (2, 0.2), nodes_max=1)
    host, records = world.host(plan_of(world).crew[0]), []
    host.load_s = 80
    for _ in range(9):
        if restarts:
            world.spawn(faults.kill_node(world, 4, host))
        else:
            world.spawn(faults.cut_from_all(world, 4, host, "both"))
        world.clock.run_for(10)
        records.append(world.audit.records[RUN])
    assert records[-1].published > records[2].published + 20
    assert records[-1].totals.recoveries == records[2].totals.recoveries


@pytest.mark.parametrize("phase_s", [1, 5, 9])
def test_a_healed_node_does_not_collect_the_long_tasks_of_all_others(phase_s):
    world = running("tasks", 4, 4, (13, 1.5))
    world.clock.run_for(phase_s)
    cut(world, world.hosts[-1])
    assert longest_wait_s(world) < RESUME_S


@pytest.mark.parametrize("kind", KINDS[1:])
def test_a_second_probation_leaves_a_gang_with_steps_of_15_s_some_slack(kind):
    world = running(kind, 4, 4, (14.5, 0.5))
    for _ in range(2):
        cut(world, world.hosts[-1])
        assert longest_wait_s(world) < 25
        world.clock.run_for(15)


def returning_to_one_rank(count, step_s, ranks_max=0):
    story = GangStory(6, 1, (step_s, 0.3), 999, state_bytes=1000, ranks_max=ranks_max).reach(2)
    for left in range(count, 0, -1):
        story.begin(faults.cut_from_all, 7 * left, story.host(*story.loads))
        story.wait(7)
    story.wait(RESUME_S + 1)
    return story


@pytest.mark.parametrize("ranks_max", [0, 99], ids=["fixed", "elastic"])
@pytest.mark.parametrize(("count", "step_s"), [(2, 8), (2, 13), (3, 8), (3, 1)])
def test_all_simulate_again_when_more_nodes_return_than_a_gang_has_ranks(count, step_s, ranks_max):
    assert list(p5_cut_off(returning_to_one_rank(count, step_s, ranks_max).history)) == []


@pytest.mark.parametrize("ranks_max", [None, 0], ids=["tasks", "gang"])
def test_a_node_that_is_drained_while_the_program_loads_keeps_its_seat(ranks_max):
    world = World(0, [1] * 3)
    for host in world.hosts:
        host.load_s = 50
    about = (2, 10_000, lambda *_: 2, 1)
    program = Program(*about) if ranks_max is None else GangProgram(*about, state_bytes=1000)
    world.submit(RUN, program, nodes_min=2, nodes_max=2)
    world.run_until(lambda: RUN in world.audit.records and plan_of(world).crew)
    host = world.host(plan_of(world).crew[-1])
    world.spawn(faults.drain_node(world, 60, host))
    world.clock.run_for(1)
    world.spawn(faults.kill_leader(world, 1))
    host.load_s = 0.1
    world.run_until(lambda: not world.faults, limit_s=200, every_s=0.1)
    world.run_until(lambda: {(RUN, side) for side in Side} <= host.reported, RESUME_S)


def test_a_gang_with_a_long_random_task_goes_on_in_time_after_all_nodes_restart():
    """No process finds out anew that the task is random, which would hold its step."""
    world = World(0, [2] * 3, controllers=1)
    about = (3, 10_000, lambda side, *_: (1, 8)[side], 1)
    world.submit(RUN, GangProgram(*about, state_bytes=1000, deterministic=False), nodes_min=3)
    world.run_until(lambda: world.audit.published[RUN] >= 2, limit_s=300, every_s=0.1)
    assert world.audit.records[RUN].unrepeatable
    for host in world.hosts:
        world.spawn(faults.kill_node(world, 1, host))
    world.clock.run_for(1.01)
    for host in world.hosts:
        world.note(Healed, host.name, [RUN])
        host.reported.clear()
    published = world.audit.published[RUN]
    world.run_until(lambda: world.audit.published[RUN] > published, limit_s=2 * 8)
    world.clock.run_for(RESUME_S)
    assert not [*p5_cut_off(world.history)]


def test_a_gang_that_is_slow_to_launch_skips_a_probation():
    world = World(0, [1] * 4, controllers=1)
    program = GangProgram(4, 10_000, lambda *_: 2, 1, launch_s=16, state_bytes=1000)
    world.submit(RUN, program, nodes_min=4)
    world.run_until(lambda: world.audit.published[RUN] >= 2, limit_s=300, every_s=0.1)
    for _ in range(2):
        cut(world, world.hosts[-1])
        assert longest_wait_s(world) < 25


def test_a_healed_node_does_not_wait_for_the_end_of_a_long_replay():
    world = World(0, [4] * 3, controllers=1)
    program = GangProgram(8, 10_000, lambda side, *_: (0.5, 0.01)[side], 1, state_bytes=10**9)
    world.submit(RUN, program, nodes_min=3)
    world.run_until(lambda: [t.wants_state for t in program.turns[-13:]] == [1] + [0] * 12, 300)
    for host in world.hosts[:2]:
        host.clock = 0.2
    cut(world, world.hosts[-1])
    world.run_until(lambda: world.hosts[-1].name in plan_of(world).layouts[-1].nodes, 10)


@pytest.mark.parametrize(("cost_s", "ranks_max"), [(6, 0), (1.5, 0), (7, 0), (9, 99)])
def test_a_node_that_has_just_joined_a_gang_simulates_in_time_after_a_cut_of_a_second(
    cost_s, ranks_max
):
    world = World(0, [1] * 2, controllers=1)
    about = (3, 10_000, lambda side, *_: (cost_s, 0.5)[side], 1)
    program = GangProgram(*about, state_bytes=1000, ranks_max=ranks_max)
    world.submit(RUN, program, nodes_min=2, nodes_max=3)
    world.run_until(lambda: world.audit.published[RUN] >= 2, limit_s=300, every_s=0.1)
    host = world.add_node("machine-2", 1)
    world.run_until(lambda: host.name in plan_of(world).crew)
    cut(world, host, 1)
    assert longest_wait_s(world) < RESUME_S


def test_a_node_that_returns_in_a_first_step_waits_for_its_end_although_that_is_late():
    """The others take a little longer than any step before, since they are fewer."""
    world = World(0, [1] * 8, controllers=1)
    program = GangProgram(8, 10_000, lambda side, *_: (5, 0.01)[side], 1, ranks_max=99)
    world.submit(RUN, program, nodes_min=7)
    world.run_until(lambda: world.audit.published[RUN] >= 3, limit_s=300, every_s=0.1)
    host, saved = world.hosts[-1], world.audit.records[RUN].saved
    world.spawn(faults.kill_node(world, 1, host))
    world.clock.run_for(1)
    world.run_until(lambda: host.name in plan_of(world).layouts[-1].nodes, limit_s=15)
    assert world.audit.records[RUN].reach > saved
