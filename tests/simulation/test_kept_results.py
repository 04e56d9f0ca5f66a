"""No result is lost while its snapshot lives, and none that was seen is replaced."""

import random

import pytest

from lockstep.protocol import client
from lockstep.protocol.record import Kind, Phase
from tests.simulation import faults
from tests.simulation.disk import Disk
from tests.simulation.ordering import call
from tests.simulation.stories import RUN, Story
from tests.simulation.test_backups import order, restore, status_of
from tests.simulation.users import Reader
from tests.simulation.verdict import judge


def with_keepers_apart(steps=30, costs_s=(0.1, 0.4), **options):
    """The keepers have no cores, so they hold no piece."""
    story = Story(0, costs_s, partitions=4, steps=steps, nodes_min=4, **options)
    for number, cores in enumerate([0, 0, 2, 2, 2, 2]):
        story.add_node(f"machine-{number}", cores)
    story.reach(3)
    assert story.record.plan.holders.isdisjoint(story.record.keepers)
    return story


def hosts_with(story, step):
    key = story.record.key(Kind.RESULT, step, 0)
    return [host for host in story.hosts if key in host.disk.results]


def lost_results(story):
    return [step for step in range(story.record.published + 1) if not hosts_with(story, step)]


@pytest.mark.parametrize("delay_s", [0, 0.1, 0.2, 0.3, "the leader is late"])
def test_both_keepers_die_and_no_result_is_lost(delay_s):
    story = with_keepers_apart()
    if isinstance(delay_s, str):
        story.begin(faults.pause_leader, 1)
        story.wait(0.99)
        assert hosts_with(story, story.record.published + 1)
    else:
        story.wait(delay_s)
    for name in story.record.keepers:
        story.begin(faults.empty_disk, 1, story.host(name))
    story.finish()
    assert lost_results(story) == []


def test_a_result_has_only_two_copies_if_the_keepers_hold_partition_0():
    story = Story(steps=6)
    story.finish()
    assert [len(hosts_with(story, step)) for step in range(6)] == [2] * 6


def test_the_holders_let_go_of_results_that_are_on_their_homes():
    story = with_keepers_apart(steps=70, costs_s=(0.05, 0.05))
    story.finish()
    story.wait(5)
    assert {len(hosts_with(story, step)) for step in range(48)} == {2}


@pytest.mark.parametrize("is_paused", [False, True], ids=["in a long step", "paused"])
def test_the_last_result_follows_its_snapshot_to_new_holders(is_paused):
    story = with_keepers_apart(costs_s=(costs_s := [0.3, 0.1]))
    story.owners[RUN].holds = 1
    if is_paused:
        order(story, client.Pause(RUN), Phase.PAUSED)
    else:
        costs_s[0] = 500
        story.wait(5)
    step = story.record.published
    assert story.record.saved == step
    first, _ = story.holders()
    story.begin(faults.destroy_machine, 0, first)
    story.wait(15)
    assert first not in story.holders() and story.record.published == step
    assert {*story.holders()} <= {*hosts_with(story, step)}


class ReaderOf(Reader):
    """At first it asks only one node."""

    def __init__(self, story, host, for_s):
        self._only, self._until = host.name, story.clock.now + for_s
        super().__init__(story, "cyd", story.owners[RUN])

    def _awake(self, stores):
        is_free = self.clock.now > self._until
        return super()._awake([each for each in stores if is_free or each.name == self._only])


def seen_from_one_keeper(story):
    """Only that keeper hears of the last commits. Returns it, a backup, and the lines seen."""
    story.wait(0.05)
    backup, informed = dict(story.ledger.keys), story.host(story.record.keepers[0])
    for host in (each for each in story.hosts if each is not informed):
        story.begin(faults.cut_from_controllers, 1.8, host, "in")
    heard = story.record.published
    story.readers[RUN].append(ReaderOf(story, informed, for_s=1.5))
    story.run_until(lambda: any(len(r.lines) > heard + 1 for r in story.readers[RUN]), limit_s=1.5)
    story.wait(0.2)
    return informed, backup, list(max((reader.lines for reader in story.readers[RUN]), key=len))


def finish_with(story, seen):
    story.finish()
    assert story.readers[RUN][0].lines[: len(seen)] == seen and not story.audit.failures[RUN]


@pytest.mark.parametrize("fate", ["off", "emptied", "put back", "given up"])
@pytest.mark.parametrize("nodes", [3, 4, "keepers apart"])
def test_a_result_that_only_one_keeper_knew_as_published_stands(nodes, fate):
    story = Story(nodes).reach(3) if isinstance(nodes, int) else with_keepers_apart()
    image = story.host(story.record.keepers[0]).disk.image()
    informed, backup, seen = seen_from_one_keeper(story)
    if fate == "emptied":
        story.begin(faults.empty_disk, 1, informed)
    elif fate == "put back":
        story.begin(faults.old_disk, 1, informed, image)
    else:
        story.begin(faults.lose_power, 30, informed)
    restore(story, backup)
    if fate == "given up":
        story.wait(4)
        assert call(story, client.Drain(informed.name, give_up=True))
    finish_with(story, seen)


def test_so_it_does_if_both_keepers_are_off():
    story = with_keepers_apart()
    _, backup, seen = seen_from_one_keeper(story)
    for name in story.record.keepers:
        story.begin(faults.lose_power, 30, story.host(name))
    restore(story, backup)
    finish_with(story, seen)


@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_result_whose_snapshot_is_gone_shows_that_disks_were_put_back(is_emptied):
    story = with_keepers_apart(costs_s=(0.1, 0.05))
    owner, partner = story.holders()
    images = {host: host.disk.image() for host in story.hosts}
    informed, backup, seen = seen_from_one_keeper(story)
    for host in (informed, owner, partner):
        image = Disk() if is_emptied and host is owner else images[host]
        story.begin(faults.old_disk, 1, host, image)
    restore(story, backup)
    story.run_until(lambda: story.audit.failures[RUN] or story.record.phase is Phase.FINISHED)
    [failed] = story.audit.failures[RUN]
    assert failed.published < len(seen) - 1 and "comes out differently" in failed.error
    story.finish()


def test_the_run_stops_if_each_copy_of_such_a_result_was_emptied_or_put_back():
    story = Story(4).reach(3)
    images = {host: host.disk.image() for host in story.hosts}
    informed, backup, seen = seen_from_one_keeper(story)
    [other] = {*story.holders()} - {informed}
    story.begin(faults.empty_disk, 1, informed)
    story.begin(faults.old_disk, 1, other, images[other])
    restore(story, backup)
    assert judge(story) == []
    assert story.audit.failures[RUN][0].published < len(seen) - 1


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_one_holder_s_disk_is_enough_to_keep_what_readers_have_seen(first):
    for seed in range(first, first + 10):
        assert judge(restored_but_for_one_disk(seed)) == [], seed


def restored_but_for_one_disk(seed):
    """That disk has not heard what was published. Each other one is emptied, put back or kept."""
    draw = random.Random(seed)
    costs_s = draw.choice([(0.1, 0.4), (0.1, 0.05), (0.02, 0.02)])
    story = Story(draw.randint(2, 6), costs_s, seed=seed, steps=14, deterministic=seed % 4 == 3)
    story.reach(3)
    images = {host: host.disk.image() for host in story.hosts}
    informed, backup, _ = seen_from_one_keeper(story)
    kept = draw.choice([host for host in story.hosts if host is not informed])
    for host in story.hosts:
        if host is informed or (host is not kept and draw.random() < 0.8):
            story.begin(faults.old_disk, 1, host, images[host] if draw.random() < 0.7 else Disk())
        elif draw.random() < 0.7:
            story.begin(faults.lose_power, 1, host)
    restore(story, backup)
    return story


def test_a_failover_and_a_death_publish_no_result_that_was_never_sealed():
    story = Story(4).reach(3)
    step, (owner, partner) = story.record.published + 1, story.holders()
    story.begin(faults.kill_controllers, 1)
    story.begin(faults.fill_disk, 8, partner, -1)
    story.run_until(lambda: owner in hosts_with(story, step))
    story.wait(0.5)
    story.begin(faults.lose_power, 30, partner)
    story.recover()
    assert story.record.published == step - 1 and not story.record.fallback
    story.finish()


def test_a_new_leader_publishes_no_result_that_a_witness_lacks():
    story = with_keepers_apart()
    step, (owner, partner) = story.record.published + 1, story.holders()
    lost = next(host for host in story.hosts if host.name not in story.record.archives)
    story.begin(faults.kill_controllers, 1)
    story.begin(faults.fill_disk, 8, partner, -1)
    story.run_until(lambda: owner in hosts_with(story, step))
    story.begin(faults.lose_power, 30, lost)
    story.recover()
    assert partner not in hosts_with(story, step)
    assert story.record.published == step - 1
    story.finish()


def test_a_run_waits_if_only_a_silent_node_can_have_such_a_result():
    story = Story(4).reach(3)
    informed, backup, seen = seen_from_one_keeper(story)
    [other] = {*story.holders()} - {informed}
    heard = other.disk.records[RUN].published
    other.stop()
    other.disk.erase(keys := [key for key in other.disk.results if key.step > heard])
    story.audit.destroyed(other, keys)
    other.restart()
    story.begin(faults.lose_power, 30, informed)
    restore(story, backup)
    story.wait(20)
    assert f"{informed.name} may know of later results" in story.reason
    finish_with(story, seen)


def test_steering_cannot_reach_such_a_result():
    story = Story(4).reach(3)
    informed, backup, seen = seen_from_one_keeper(story)
    story.owners[RUN].holds = 1
    story.begin(faults.cut_from_controllers, 30, informed, "both")
    restore(story, backup)
    story.run_until(lambda: story.leader and story.leader.core.leader and story.audit.ledgers)
    run = story.leader.core.leader.registry.runs[RUN]
    story.spawn(story.request(client.Cancel(RUN)))
    story.run_until(lambda: run.record.phase is Phase.CANCELLED, every_s=0.001)
    assert run.record.published < len(seen) - 1 < run.record.first_steerable
    story.wait(10)
    assert status_of(story).record.published >= len(seen) - 1
    story.owners[RUN].holds = 0
    finish_with(story, seen)


def test_a_result_that_a_recovery_published_is_made_again_if_its_copies_are_lost():
    story = Story(4, deterministic=True).reach(3)
    informed, backup, seen = seen_from_one_keeper(story)
    story.begin(faults.empty_disk, 1, informed)
    restore(story, backup)
    story.run_until(lambda: story.record.fallback, every_s=0.0001)
    steps = range(story.record.fallback.published + 1, story.record.published + 1)
    for host in (holders := hosts_with(story, steps[0])):
        host.stop()
        host.disk.erase(keys := [story.record.key(Kind.RESULT, step, 0) for step in steps])
        story.audit.destroyed(host, keys)
    assert len(holders) == 2 and lost_results(story) == list(steps)
    for host in holders:
        host.restart()
    finish_with(story, seen)
    assert lost_results(story) == []


@pytest.mark.parametrize("seed", range(6))
def test_a_power_cut_does_not_stop_a_random_program(seed):
    """It can leave a result without the carried state that follows it."""
    story = Story(4, (0.05, 0.05), seed=seed).reach(3)
    story.hosts[3].drive.write_s = 0.3
    story.wait(1 + 0.1 * seed)
    story.begin(faults.lose_all_power, 1)
    story.finish()
    assert not story.audit.failures[RUN]


@pytest.mark.parametrize("long_tasks", ["all", "one"])
def test_a_former_holder_that_still_has_the_last_snapshot_fetches_its_result(long_tasks):
    if long_tasks == "all":  # Two of them on one node can keep the analysis from its core.
        story = with_keepers_apart(costs_s=(costs_s := [0.1, 3]))
        costs_s[0] = 500
    else:
        story = with_keepers_apart(costs_s=(0.1, 3), tasks=1)
        vars(story.programs[RUN])["cost_s"] = lambda side, step, at: (0.1 if at else 500, 3)[side]
    story.wait(1)
    _, former = story.holders()
    story.begin(faults.lose_power, 20, former)
    story.wait(25)
    step, piece = story.record.published, story.record.key(Kind.PIECE, story.record.published, 0)
    assert story.record.saved == step and former not in story.holders()
    assert piece in former.disk.files
    for host in {*story.holders(), *map(story.host, story.record.keepers)}:
        story.begin(faults.empty_disk, 1, host)
    story.wait(20)
    assert {*story.record.keepers} <= {host.name for host in hosts_with(story, step)}
