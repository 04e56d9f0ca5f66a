"""Whole racks that die, and copies that move out of one rack."""

from collections import Counter

import pytest
from msgspec import structs

from lockstep.controller.core.repair import shortage
from lockstep.protocol import client
from tests.simulation import faults, resting, storage
from tests.simulation.ordering import call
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


def in_threes(number):
    return f"rack-{number // 3}"


def within_one_rack(racks=in_threes, **options):
    story = Story(12, racks=racks, partitions=3, nodes_min=3, steps=999, **options).reach(3)
    assert story.record.plan.owners == {host.name for host in story.hosts[:3]}
    return story, *story.holders(), story.host(story.record.plan.layouts[-1].arbiter)


@pytest.mark.parametrize("fault", [faults.lose_rack, faults.cut_rack])
@pytest.mark.parametrize(
    ("racks", "role"), [(in_threes, 0), (in_threes, 1), (in_threes, 2), (unnamed, 0)]
)
def test_a_run_within_one_rack_goes_on_when_any_rack_goes_with_the_leader(fault, racks, role):
    story, *hosts = within_one_rack(racks, costs_s=(1, 0.2))
    story.begin(fault, 1000, hosts[role], True)
    story.wait(0.1)
    before = story.record.published
    story.run_until(lambda: story.record.published > before, limit_s=10 + 1)
    story.reach(before + 6)


def test_so_one_rack_does_not_go_on_without_the_partners_and_the_arbiter():
    """They would vouch for a ledger that has forgotten it."""
    story, _, partner, arbiter = within_one_rack()
    attempt = story.record.attempt
    for host in (partner, arbiter):
        story.begin(faults.cut_rack, 14, host, False)
    story.wait(12)
    assert story.record.attempt == attempt and "may not go on without" in story.reason
    story.reach(12)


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


def test_the_status_is_not_clean_while_new_names_put_both_copies_in_one_rack():
    story = Story(nodes=6, costs_s=(0.05, 0.05), racks=unnamed, steps=5).reach(4)
    story.wait(5)
    record, leader = story.record, story.leader
    membership = leader.core.leader.membership
    assert not shortage.describe(record, membership, leader.now)
    for number, node in enumerate(membership.up.values()):
        node.hello = structs.replace(node.hello, rack=striped(number))
    membership.changes += 1
    assert "are in one rack" in shortage.describe(record, membership, leader.now)


def test_a_keeper_that_turns_the_program_down_is_replaced():
    story = Story(nodes=4, nodes_min=5)
    story.wait(8)
    full, other = story.record.keepers
    keepers = call(story, client.Prepare(RUN, refusing=(full,))).record.keepers
    assert len(keepers) == 2 and other in keepers and full not in keepers
    assert call(story, client.Prepare(RUN)).record.keepers == keepers
