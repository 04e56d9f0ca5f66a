"""Runs take turns where one's tasks hold the cores and do not end."""

import itertools

import pytest

from lockstep.controller.core.sharing import rota
from lockstep.protocol.graph import Side
from lockstep.protocol.record import Phase
from tests.promises.history import Running, of
from tests.simulation.gangs import GangProgram
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World


def hog(task_s, steps=9, **options):
    def cost_s(side, step, partition):
        return task_s if (side, step) == (Side.SIMULATION, 2) else 0.2

    return Program(2, steps, cost_s, tasks=1, **options)


def finish(world, run, limit_s):
    world.run_until(lambda: world.audit.records[run].phase is Phase.FINISHED, limit_s, every_s=1)
    assert all(each.threads <= each.cores for each in of(world.history, Running))
    assert not world.audit.records[run].totals.recoveries
    assert not any(host.interrupted for host in world.hosts)


@pytest.mark.parametrize("nodes_min", [1, 2])
@pytest.mark.parametrize(("cores", "wide"), [(1, False), (3, True)])
def test_a_hung_task_does_not_stop_another_user_s_run(cores, wide, nodes_min):
    world = World(0, cores=[cores] * 2)
    world.submit("hog", hog(1e6, all_wide=wide), nodes_min=2)
    world.clock.run_for(15)
    world.submit(RUN, Program(2, 3, lambda *_: 0.2), nodes_min=nodes_min)
    world.clock.run_for(5)
    finish(world, RUN, 300)


def test_tasks_that_are_only_long_lose_none_of_their_work():
    world = World(0, cores=[1, 1])
    world.submit("first", hog(100, steps=4), nodes_min=2)
    world.clock.run_for(15)
    world.submit(RUN, hog(100, steps=4), nodes_min=2)
    world.clock.run_for(5)
    finish(world, "first", 500)
    finish(world, RUN, 500)


@pytest.mark.parametrize(
    ("kind", "cores", "fate"),
    [*itertools.product([Program, GangProgram], [1, 4], ["errs"]), (Program, 1, "dies")],
)
def test_nothing_counts_that_a_user_s_code_returns_after_a_freeze(kind, cores, fate):
    """The simulated workers spoil the outputs of such a task, or kill it as a watchdog would."""
    world = World(0, cores=[cores] * 2)
    program = kind(2 * cores, 4, hog(100).cost_s, tasks=1, is_bundled=False, after_freeze=fate)
    world.submit("long", program, nodes_min=2)
    world.clock.run_for(15)
    world.submit(RUN, Program(8, 10_000, lambda *_: 0.2), nodes_min=2)
    world.run_until(lambda: any(host.agent.node._turns.suspended for host in world.hosts), 100, 1)
    lines = world.readers["long"][0].lines
    world.run_until(lambda: len(lines) == 4, limit_s=900, every_s=1)
    assert [each.content for each in lines] == program.expected()
    assert all(each.threads <= each.cores for each in of(world.history, Running))
    assert world.audit.published[RUN] > 20


def test_a_user_s_hung_task_goes_on_taking_turns():
    world = World(0, cores=[1, 1])
    world.submit("hog", hog(1e6, is_bundled=False), nodes_min=2)
    world.clock.run_for(15)
    world.submit(RUN, Program(2, 10_000, lambda *_: 1), nodes_min=2)
    world.clock.run_for(200)
    for _ in range(3):
        before = world.audit.published[RUN]
        world.clock.run_for(60)
        assert world.audit.published[RUN] - before >= 10  # Half the time is enough for 15.


@pytest.mark.parametrize("names", [("a", "z"), ("a", "b")])
def test_a_run_has_its_turn_on_all_its_nodes_at_once(names):
    """Whichever other runs each of them has. Every step needs a halo from the other node."""
    world = World(0, cores=[1, 1])
    for name in names:
        world.submit(name, Program(1, 9, hog(1e6).cost_s, tasks=1))
        world.clock.run_for(5)
    crews = [world.audit.records[name].plan.crew for name in names]
    assert sorted(crews) == [("node-0",), ("node-1",)]
    memory = world.leader.core.leader.membership.up["node-0"].hello.memory_bytes
    world.submit(RUN, Program(2, 999, lambda *_: 1), "static:1", nodes_min=2, size=memory // 5)
    world.clock.run_for(40)
    first = world.audit.published[RUN]
    world.clock.run_for(120)
    assert world.audit.published[RUN] - first >= 25  # Half the time is enough for 30.


def test_long_tasks_do_not_borrow_the_cores_that_a_run_leaves_idle_between_short_ones():
    world = World(0, cores=[4] * 3)
    world.submit(RUN, Program(6, 10_000, lambda side, *_: (0.4, 0.1)[side], tasks=2))
    world.clock.run_for(3)
    world.submit("long", Program(6, 10_000, lambda *_: 48, tasks=8))
    world.clock.run_for(45)
    first = world.audit.published[RUN]
    world.clock.run_for(25)
    cores = (world.audit.published[RUN] - first) * 6 * 0.5 / 25
    assert cores > 4  # Its share is 6.


def test_nor_do_tasks_that_have_never_ended():
    world = World(0, cores=[4] * 3)
    world.submit(RUN, Program(6, 10_000, lambda side, *_: (0.4, 0.1)[side], tasks=2))
    world.clock.run_for(3)
    world.submit("long", Program(6, 10_000, lambda *_: 28_800, tasks=8))
    world.clock.run_for(20)
    first = world.audit.published[RUN]
    world.clock.run_for(60)
    cores = (world.audit.published[RUN] - first) * 6 * 0.5 / 60
    assert cores > 5  # Its share is 6.


@pytest.mark.parametrize("task_s", [12, 25])
def test_nor_do_they_on_nodes_of_one_core(task_s):
    world = World(0, cores=[1] * 5)
    world.submit(RUN, Program(10, 10_000, lambda side, *_: (0.4, 0.1)[side], tasks=2))
    world.clock.run_for(3)
    world.submit("long", Program(10, 10_000, lambda *_: 4 * task_s, tasks=4))
    world.clock.run_for(45)
    first = world.audit.published[RUN]
    world.clock.run_for(60)
    cores = (world.audit.published[RUN] - first) * 10 * 0.5 / 60
    assert cores > 1.5  # Its share is 2.5.
    assert sorted(len(each.plan.crew) for each in world.audit.records.values()) == [2, 3]


def test_runs_with_steps_of_some_seconds_never_stand_still_for_a_turn():
    world = World(0, cores=[2, 0])
    for name, cost_s in [("a", 4), ("b", 4), ("d", 0.1)]:
        costs = (cost_s, 0.01)
        world.submit(name, Program(1, 10_000, lambda side, *_, costs=costs: costs[side], tasks=1))
    for _ in range(8):
        before = dict(world.audit.published)
        world.clock.run_for(20)
        assert all(world.audit.published[name] > before.get(name, -1) for name in "abd")


@pytest.mark.parametrize("seed", range(3))
def test_runs_that_must_share_one_core_take_turns_beside_tasks_of_some_seconds(seed):
    world = World(seed, cores=[1, 0])
    world.submit(RUN, Program(2, 10_000, lambda side, *_: (0.4, 0.1)[side], tasks=2))
    world.submit("long", Program(2, 10_000, lambda *_: 24, tasks=2))
    world.clock.run_for(120)
    assert world.audit.published[RUN] > 40  # Half the time is enough for 60.
    assert world.audit.records["long"].saved >= 0


def steps_with_halos_beside_longer_tasks(seed):
    world = World(seed, cores=[1, 1], controllers=1)
    for name, task_s in [("a", 12), ("b", 9)]:
        costs = (task_s, 0.01)
        world.submit(name, Program(1, 10_000, lambda side, *_, costs=costs: costs[side], tasks=1))
        world.clock.run_for(5)
    memory = world.leader.core.leader.membership.up["node-0"].hello.memory_bytes
    program = Program(2, 10_000, lambda side, *_: (0.4, 0.1)[side], tasks=2)
    world.submit(RUN, program, nodes_min=2, size=memory // 4)
    world.clock.run_for(120)
    return world.audit.published[RUN]


def test_a_run_with_halos_has_its_share_of_several_cores_beside_tasks_of_some_seconds():
    for seed in range(6):
        assert steps_with_halos_beside_longer_tasks(seed) > 40  # Its share is enough for 80.


def test_endless_tasks_that_leave_one_core_do_not_keep_the_rest():
    world = World(0, cores=[8, 0])
    world.submit("hog", Program(1, 9, hog(1e6).cost_s, tasks=7))
    world.clock.run_for(35)
    world.submit(RUN, Program(2, 10_000, lambda side, *_: (3.2, 0.8)[side], tasks=8))
    world.clock.run_for(60)
    assert world.audit.published[RUN] * 8 / 60 > 3  # Its share is 4 cores.


def test_turns_go_on_without_a_leader():
    world = World(0, cores=[1, 0])
    world.submit("long", hog(100, steps=4))
    world.clock.run_for(5)
    world.submit(RUN, Program(2, 10_000, lambda *_: 0.2))
    turns = world.hosts[0].agent.node._turns
    world.run_until(lambda: turns.suspended, every_s=1)
    for controller in world.controllers.values():
        controller.pause()
    world.run_until(lambda: not turns.suspended, every_s=1)


def test_a_node_is_not_taken_from_a_run_while_its_task_is_suspended_there():
    world = World(0, cores=[1, 0])
    world.submit("long", Program(1, 4, hog(100).cost_s, tasks=1))
    world.clock.run_for(5)
    world.submit(RUN, Program(2, 10_000, lambda *_: 0.2))
    turns = world.hosts[0].agent.node._turns
    world.run_until(lambda: turns.suspended, every_s=1)
    world.clock.run_for(2)
    meter = world.leader.core.leader.registry.runs["long"].accounts.meters["node-0"]
    assert any(gauge.running or gauge.ready for gauge in meter.gauges)


def handed_nodes_by_a_run_of_long_tasks(seed, task_s=12):
    world = World(seed, cores=[1] * 6)
    world.submit("long", Program(12, 10_000, lambda *_: 4 * task_s, tasks=4))
    world.clock.run_for(5)
    world.submit(RUN, Program(12, 10_000, lambda side, *_: (0.4, 0.1)[side], tasks=2))
    world.clock.run_for(30)
    return world


def test_a_run_has_its_share_while_one_of_long_tasks_hands_it_nodes_of_one_core():
    world = handed_nodes_by_a_run_of_long_tasks(0)
    first = world.audit.published[RUN]
    world.clock.run_for(60)
    assert (world.audit.published[RUN] - first) * 12 * 0.5 / 60 > 2  # Its share is 3 cores.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the old run ends its steps")
@pytest.mark.parametrize("task_s", [12, 25])
def test_it_has_its_share_from_the_start(monkeypatch, task_s):
    """The old run has the first turn, and its first step lasts throughout."""
    monkeypatch.setattr(rota, "ranks", lambda nodes_of, unix_s: {"long": 0, RUN: 1})
    world = handed_nodes_by_a_run_of_long_tasks(0, task_s)
    assert (world.audit.published[RUN] + 1) * 12 * 0.5 / 30 > 2
