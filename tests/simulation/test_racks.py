"""Whole racks that die, and copies that move out of one rack."""

from collections import Counter

import pytest

from lockstep.protocol import client
from tests.simulation import faults, resting, storage
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.world import World


def unnamed(number):
    return ""


def striped(number):
    """Machines half the cluster apart share a rack, so only the racks' names can help."""
    return f"rack-{number % 3}"


@pytest.mark.parametrize(("racks", "dead"), [(unnamed, [4, 5, 6, 7]), (striped, [0, 3, 6, 9])])
def test_a_run_finishes_without_a_rack(racks, dead):
    story = Story(nodes=12, racks=racks, steps=10).reach(3)
    for number in dead:
        story.begin(faults.destroy_machine, 0, story.hosts[number])
    story.reach(9).finish()


@pytest.mark.parametrize("stopped", [False, True])
def test_the_copies_of_a_run_move_when_racks_get_names(stopped):
    story = Story(nodes=6, costs_s=(0.05, 0.05), racks=unnamed, steps=9999).reach(50)
    story.spawn(resting.queue_checkpoint(story))
    if stopped:
        story.owners[RUN].alive = False
        story.spawn(story.request(client.Pause(RUN)))
    story.wait(3)

    def in_one_rack():
        records = story.audit.records.values()
        keys = [key for each in records for key in resting.needed(each)]
        keys += storage.stored(story.record)
        machines = (story.audit.holders(key) for key in keys)
        return sum(len({striped(story.machines.index(m)) for m in each}) < 2 for each in machines)

    assert in_one_rack() > 50
    for number, host in enumerate(story.hosts):
        host.rack = striped(number)
        story.begin(faults.kill_node, 1, host)
    story.run_until(lambda: not in_one_rack(), limit_s=30, every_s=0.5)


def test_small_runs_depend_on_all_nodes_alike():
    world, runs = World(0, cores=[1] * 16, racks=unnamed), [f"run-{n}" for n in range(16)]
    world.clock.run_for(6)
    for run in runs:
        world.submit(run, Program(1, 9999, lambda *_: 0.5, tasks=1))
    world.run_until(lambda: all(world.audit.published[run] >= 8 for run in runs), every_s=0.5)
    records = world.audit.records.values()
    needed = Counter(name for each in records for name in each.plan.holders.union(each.keepers))
    assert max(needed.values()) <= 6  # A run needs an owner, a partner, an arbiter, two keepers.
