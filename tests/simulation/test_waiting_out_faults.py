"""A fault that will pass does not fail a run, and asks nothing of its user."""

import itertools
from pathlib import Path

import pytest

from lockstep.node.core import events
from lockstep.protocol import client, work
from lockstep.protocol.record import SNAPSHOTS_IN_MEMORY, Phase
from tests.simulation import faults, sickness, workers
from tests.simulation.disk import ROOT
from tests.simulation.gangs import GangProgram
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.test_backups import order
from tests.simulation.test_last_machine import left_alone
from tests.simulation.world import World


def test_workers_that_keep_dying_on_the_only_machine_that_is_up_do_not_fail_the_run():
    story, last, other = left_alone()
    story.begin(sickness.kill_workers, 1e6, last)
    story.go_on_without(other)
    story.wait(60)
    assert story.record.phase is Phase.RECOVERING
    assert "second machine" in story.reason and "failed in step" in story.reason
    other.restart()
    story.finish()


def test_the_program_comes_from_a_node_that_the_run_has_left():
    story = Story(nodes=5, costs_s=(0.1, 0.1), steps=200).reach(2)
    left = story.hosts[3]
    story.spawn(story.request(client.Drain(left.name)))
    story.run_until(lambda: left.name not in story.record.plan.member)
    story.begin(faults.lose_all_power, 2)
    story.wait(1)
    for host in story.hosts:
        if host is not left:
            host.file_system().remove_folder(Path(ROOT, "runs", RUN, "bundles"))
    story.reach(story.record.published + 5)


def killed_on_the_only_machine_with_cores(kind, lasts_s):
    world, about = World(0, [2, 0], controllers=1), (2, 12, lambda *_: 0.5)
    world.submit(RUN, GangProgram(*about) if kind == "gang" else Program(*about))
    world.run_until(lambda: world.audit.published[RUN] >= 2)
    world.spawn(sickness.kill_workers(world, lasts_s, world.hosts[0]))
    world.clock.run_for(5)
    return world


@pytest.mark.parametrize("kind", ["tasks", "gang"])
def test_nor_do_workers_that_are_killed_on_the_only_machine_with_cores(kind):
    world = killed_on_the_only_machine_with_cores(kind, 150)
    world.clock.run_for(100)
    world.run_until(lambda: "waiting to try again" in world.owners[RUN].status.reason, 15)
    assert "was killed" in world.owners[RUN].status.reason
    world.run_until(lambda: world.audit.records[RUN].phase is Phase.FINISHED, 75, every_s=1)


@pytest.mark.parametrize("kind", ["tasks", "gang"])
def test_but_they_do_if_it_is_for_lack_of_memory(kind, monkeypatch):
    kills = itertools.count()
    monkeypatch.setattr(events.Tick, "oom_kills", property(lambda _: next(kills), lambda *_: None))
    world = killed_on_the_only_machine_with_cores(kind, 1e6)
    world.run_until(lambda: world.audit.records[RUN].phase is Phase.FAILED, 30, every_s=1)
    assert "was killed" in world.audit.records[RUN].error


@pytest.mark.parametrize("cores", [[2, 0], [2, 2, 2]])
def test_a_task_that_always_takes_too_much_memory_gets_two_tries_on_a_machine(cores, monkeypatch):
    kill, deaths = workers.Pool.kill, []

    def starve(pool, worker, blame="was killed"):
        deaths.extend([pool._agent.host.name] * bool(blame and worker.effect))
        kill(pool, worker, blame and work.STARVED)

    monkeypatch.setattr(workers.Pool, "kill", starve)
    world = World(0, cores, controllers=1)
    world.submit(RUN, Program(1, 12, lambda *_: 0.5))
    world.run_until(lambda: world.audit.published[RUN] >= 2)
    for host in world.hosts:
        world.spawn(sickness.kill_workers(world, 1e6, host))
    world.run_until(lambda: world.audit.records[RUN].phase is Phase.FAILED, 15, every_s=0.5)
    assert "as memory ran out, 2 times. Use smaller" in world.audit.records[RUN].error
    assert len(set(deaths)) >= min(2, sum(map(bool, cores)))


@pytest.mark.parametrize("loss", [faults.kill_controllers, faults.lose_ledger])
def test_of_three_machines_one_may_restart_with_the_leader_once_a_dead_one_was_left(loss):
    story = Story(nodes=3).reach(2)
    story.begin(faults.lose_power, 1e6, story.hosts[0])
    story.recover()
    story.wait(1)
    story.begin(faults.kill_node, 2, story.hosts[1])
    story.begin(loss, 3)
    story.run_until(lambda: story.record.phase is Phase.FINISHED, every_s=1)


def loading(nodes, is_resumed):
    story = Story(nodes, nodes_min=2)
    if is_resumed:
        story.reach(3).owners[RUN].holds = 1
        order(story, client.Pause(RUN), Phase.PAUSED)
        story.spawn(story.request(client.Resume(RUN)))
    return story


@pytest.mark.parametrize("is_resumed", [False, True], ids=["new", "resumed"])
@pytest.mark.parametrize("nodes", [2, 4])
def test_a_program_that_does_not_load_on_one_machine_runs_on_the_others(nodes, is_resumed):
    story = loading(nodes, is_resumed)
    story.hosts[0].load_error = "PermissionError: /opt/tables"
    story.reach(15)
    assert not story.audit.failures[RUN]


@pytest.mark.parametrize("is_resumed", [False, True], ids=["new", "resumed"])
@pytest.mark.parametrize("nodes", [2, 9])
def test_one_that_loads_nowhere_fails_at_once_and_sets_no_node_aside(nodes, is_resumed):
    story = loading(nodes, is_resumed)
    for host in story.hosts:
        host.load_error = "NameError: typo"
    story.run_until(lambda: story.audit.failures[RUN], limit_s=10)
    assert "NameError: typo" in story.audit.failures[RUN][0].error
    assert not story.leader.core.leader.membership.barred(RUN)


def test_nor_does_it_hang_if_the_run_needs_the_memory_of_the_node_that_cannot_load_it():
    world = World(0, [1] * 3, controllers=1)
    world.hosts[1].load_error = "ImportError: tables"
    world.clock.run_for(5)
    memory = 3 * world.leader.core.leader.membership.up["node-0"].hello.memory_bytes
    world.submit(RUN, Program(6, 5, lambda *_: 0.2), size=int(0.8 * memory / SNAPSHOTS_IN_MEMORY))
    world.run_until(lambda: world.audit.failures[RUN], limit_s=10)
    assert "ImportError" in world.audit.failures[RUN][0].error


def test_nor_if_the_other_of_two_machines_restarts_while_it_loads():
    story = Story(nodes=2)
    for host in story.hosts:
        host.load_s, host.load_error = 40, "ImportError: tables"
    story.run_until(lambda: RUN in story.audit.records and story.record.phase.active)
    story.begin(faults.kill_node, 50, story.hosts[1])
    story.run_until(lambda: story.audit.failures[RUN], limit_s=150, every_s=1)
    assert "ImportError" in story.audit.failures[RUN][0].error


@pytest.mark.parametrize("lacks_memory", [False, True])
def test_nor_if_it_is_killed_while_it_loads_on_the_only_machine_with_cores(
    lacks_memory, monkeypatch
):
    def load(pool):
        if lacks_memory or world.clock.now < 25:
            pool.kill_server()
            pool._agent.wake()
        else:
            loaded(pool)

    world, loaded = World(0, [1, 0], controllers=1), workers.Pool._on_loaded
    monkeypatch.setattr(workers.Pool, "_on_loaded", load)
    kills = property(lambda _: int(world.clock.now) * lacks_memory, lambda *_: None)
    monkeypatch.setattr(events.Tick, "oom_kills", kills)
    world.submit(RUN, Program(2, 5, lambda *_: 0.2))
    world.clock.run_for(45)
    assert world.audit.records[RUN].phase is (Phase.FAILED if lacks_memory else Phase.FINISHED)
