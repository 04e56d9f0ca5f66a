"""Faults that are known, and not mended. The README lists them."""

import functools
import os
from pathlib import Path

import pytest

from lockstep.controller.core.sharing.fair_share import Demand
from lockstep.protocol.record import Phase
from tests.promises.history import Elected, Granted, of
from tests.simulation import faults, resting
from tests.simulation.disk import ROOT
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.users import BUNDLE_DIGEST
from tests.simulation.world import World

open_fault = functools.partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@open_fault(reason="a task that hangs is never killed, and keeps its core")
def test_a_hung_task_does_not_stop_another_user_s_run():
    world = World(0, cores=[1, 1])
    hog = Program(2, 9, lambda side, step, partition: 1e6 if step == 2 else 0.2, tasks=1)
    world.submit("hog", hog, nodes_min=2)
    world.clock.run_for(15)
    world.submit(RUN, Program(2, 3, lambda *_: 0.2))
    world.clock.run_for(300)
    assert world.audit.records[RUN].phase is Phase.FINISHED


@open_fault(reason="a node's speed is compared only with that of its crew")
def test_a_run_on_one_slow_node_moves_to_an_idle_one():
    world = World(0, cores=[1] * 3)
    world.submit(RUN, Program(1, 9999, lambda *_: 0.1, tasks=1, all_wide=True))
    world.run_until(lambda: world.audit.published[RUN] >= 3)
    world.clock.run_for(30)
    slow = world.audit.records[RUN].plan.layouts[-1].owner(0)
    world.host(slow).speed = 0.08
    world.clock.run_for(60)
    assert world.audit.records[RUN].plan.layouts[-1].owner(0) != slow


@open_fault(reason="a leader cannot know at once that its ledger was replaced")
def test_no_grant_of_a_replaced_ledger_s_leader_is_accepted():
    story = Story(steps=999).reach(3)
    old = story.leader.machine
    pairs = [(name, each) for name in story.controllers if name != old for each in story.machines]
    story.network.cut([(old, "ledger"), *pairs])
    story.begin(faults.lose_ledger, 0.01)
    story.wait(5)
    new = of(story.history, Elected)[-1]
    assert all(each.ledger == new.ledger for each in of(story.history, Granted) if each.at > new.at)


@open_fault(reason="a run's demand is averaged over only about one step")
def test_the_demand_of_a_run_with_constant_costs_stands_still():
    demand, planned = Demand(16, 16, 16, 0.0), set()
    for tick in range(1, 400):  # Each step has 3 s of parallel tasks, and 3 s of a serial one.
        demand.sample(32 if tick % 12 < 6 else 1, 6.0, tick / 2)
        planned |= {round(demand.cores)} if tick > 200 else set()
    assert len(planned) == 1


@open_fault(reason="a backup looks current until a node that knows more is up")
def test_a_restored_ledger_does_not_deny_results_that_were_seen():
    story = Story(nodes=2).reach(3)
    backup = dict(story.ledger.keys)
    story.reach(8)
    story.begin(faults.kill_controllers, 1)
    story.begin(faults.restore_ledger, 0.5, backup)
    for host in story.hosts:
        host.stop()
    story.wait(15)
    [status] = resting.cluster_status(story).runs
    assert status.record.published >= 8 or status.incomplete


@open_fault(reason="a program's files are checked only as it starts or fails")
def test_an_input_that_rots_under_a_loaded_program_is_noticed():
    story = Story(nodes=2, steps=999).reach(3)
    generation, fs = story.record.generation, story.hosts[0].file_system()
    path = Path(ROOT, "runs", RUN, "bundles", BUNDLE_DIGEST.hex(), "program.py")
    with fs.open(path, os.O_RDWR) as file:
        file.write_at(b"rot", 0)
    assert story.reach(10).record.generation > generation


@open_fault(reason="nothing shows that ledger and disks were put back together")
def test_results_are_not_replaced_when_ledger_and_keepers_go_back_together():
    story = Story(nodes=2, costs_s=(0.02, 0.02), steps=999).reach(3)
    story.begin(faults.kill_controllers, 2)
    story.wait(1.5)
    backup, images = dict(story.ledger.keys), [host.disk.image() for host in story.hosts]
    story.reach(20)
    story.begin(faults.kill_controllers, 2)
    story.begin(faults.restore_ledger, 0.5, backup)
    for host, image in zip(story.hosts, images, strict=True):
        story.begin(faults.old_disk, 1, host, image)
    story.wait(15)
    assert story.audit.failures[RUN]
