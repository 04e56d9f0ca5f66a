"""A step is left out only if the answers prove it unsaved. Time proves nothing."""

import pytest
from msgspec import msgpack

from lockstep.controller.core.membership.admin import SETTINGS_KEY
from lockstep.controller.core.placement.planner import Planner
from lockstep.controller.core.recovery.suspension import SUSPENDED_S
from lockstep.protocol import client
from lockstep.protocol.record import Key, Kind, Phase
from tests.promises.checkers import saved_snapshots
from tests.simulation import faults
from tests.simulation.disk import Disk
from tests.simulation.stories import RUN, Story
from tests.simulation.verdict import judge


def ahead_of_the_ledger(story):
    """Stops the controllers for 4 s, while the nodes save up to the lag limit."""
    story.begin(faults.kill_controllers, 4)
    story.wait(3)
    assert max(each.step for each in saved_snapshots(story.history)) > story.record.saved + 1


def fast(**options):
    return Story(costs_s=(0.4, 0.1), **options).reach(3)


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("others_restart", [False, True])
def test_a_silent_holder_is_waited_for_when_its_partner_has_another_disk(disk, others_restart):
    story = fast()
    silent, partner = story.holders(3)
    image = partner.disk.image() if disk == "old" else Disk()
    ahead_of_the_ledger(story)
    story.begin(faults.lose_power, 600, silent)
    story.begin(faults.old_disk, 0, partner, image)
    for host in story.holders(0) if others_restart else ():
        story.begin(faults.lose_power, 1, host)
    story.wait(599)
    assert story.record.phase is Phase.RECOVERING and silent.name in story.reason
    story.finish()


def test_the_same_holds_for_the_first_step_after_a_move_to_that_pair(monkeypatch):
    """The emptied disk then lacks no step that the ledger knows it to have had."""
    story = fast(steps=60, policy="auto")
    pair = story.holders(3)

    def once_both_are_back(planner, record, step, held_from, ready, real=Planner._next_layout):
        return () if len(ready) == 3 else real(planner, record, step, held_from, ready)

    monkeypatch.setattr(Planner, "_next_layout", once_both_are_back)
    for draining in (True, False):
        for host in pair:
            story.spawn(story.request(client.Drain(host.name, draining)))
        names = {host.name for host in pair}
        story.run_until(lambda: names.isdisjoint(story.record.plan.holders) == draining)  # noqa: B023
    story.run_until(lambda: set(story.holders(3)) == set(pair))
    first = story.record.plan.layouts[-1].first_step
    story.reach(first - 2)
    runs = [host.agent.node.runs[RUN] for host in story.hosts]  # They need that credit.
    story.run_until(lambda: all(run.record.published >= first - 2 for run in runs), every_s=0.001)
    assert story.record.saved == first - 1 or story.record.saved == first - 2
    ahead_of_the_ledger(story)
    story.begin(faults.lose_power, 100, pair[0])
    story.begin(faults.empty_disk, 0, pair[1])
    story.wait(99)
    assert pair[0].name in story.reason
    story.finish()


@pytest.mark.parametrize("nodes", [3, 4, 8])
def test_it_holds_also_if_both_disks_of_another_pair_lose_their_second_copies(nodes):
    story = Story(nodes=nodes).reach(3)
    step = story.record.published + 4
    story.run_until(lambda: story.record.published == step - 3, every_s=0.00001)
    story.wait(0.003)
    story.begin(faults.kill_controllers, 4)
    story.wait(3)
    assert max(each.step for each in saved_snapshots(story.history)) == step > story.record.saved
    silent, partner = story.holders(nodes - 1)
    story.begin(faults.lose_power, 60, silent)
    for host in dict.fromkeys([partner, *story.holders(0)]):
        image = host.disk.image()
        for partition in range(nodes):
            if story.holders(partition)[1] is host:
                image.erase([Key(RUN, step, Kind.PIECE, partition, story.record.attempt)])
        story.begin(faults.old_disk, 0, host, image)
    story.wait(59)
    assert story.record.phase is Phase.RECOVERING and silent.name in story.reason
    story.finish()


@pytest.mark.parametrize("keeps", [False, True], ids=["replaced as a keeper", "still a keeper"])
def test_a_drain_gives_a_silent_node_up_only_if_it_says_so(keeps):
    story = fast(nodes=5)
    silent, partner = story.holders()
    story.spawn(story.request(first := client.Drain(silent.name)))
    story.run_until(
        lambda: msgpack.decode(story.ledger.keys[SETTINGS_KEY])["decisions"], every_s=0.0001
    )
    story.run_until(lambda: keeps or silent.name not in story.record.keepers, every_s=0.001)
    story.ledger.outages += keeps
    ahead_of_the_ledger(story)
    story.ledger.outages -= keeps
    assert (silent.name in story.record.keepers) == keeps
    story.begin(faults.destroy_machine, 0, silent)
    story.begin(faults.kill_node, 0, partner)
    partner.disk.erase([key for key in partner.disk.files if key.step > 4])
    story.wait(30)
    story.spawn(story.request(first))
    story.wait(30)
    assert silent.name in story.reason and "lockstep drain --give-up" in story.reason
    published = story.record.published
    results = f"its share of the results of steps 0 to {published} and " * keeps
    assert risks(story, silent) == [f"{results}steps 5 to {published + 3} in run {RUN}"]
    story.spawn(story.request(client.Drain(silent.name, give_up=True)))
    story.add_node("machine-5", 2)
    story.reach(29)
    # Result 5 was sealed, and the new leader cannot know that no reader has seen it.
    [failed] = story.audit.failures[RUN]
    assert failed.published == 4 and "comes out differently" in failed.error


def test_a_node_that_was_given_up_is_waited_for_again_once_it_has_returned():
    story = Story(steps=1000).reach(3)
    host = story.hosts[0]
    story.begin(faults.lose_power, 10, host)
    story.wait(5)
    story.spawn(story.request(client.Drain(host.name, give_up=True)))
    story.wait(2)
    membership = story.leader.core.leader.membership
    assert membership.given_up == {host.name}
    story.wait(10)
    assert (membership.given_up, membership.draining) == (set(), {host.name})


def cut_power(story, off=None):
    for host in story.hosts:
        story.begin(faults.lose_power, 1000 if host is off else 2, host)
    story.begin(faults.kill_controllers, 2)


def risks(story, host):
    replies = []

    def survey():
        replies.append((yield from story.request(client.Survey())))

    story.spawn(survey())
    story.run_until(lambda: replies)
    return next(each.at_risk for each in replies[0].nodes if each.member.name == host.name)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("costs_s", [(0.4, 0.1), (0.1, 0.4)])
def test_after_a_power_cut_a_run_waits_for_a_machine_that_stays_off(costs_s, seed):
    story = Story(nodes=32, costs_s=costs_s, seed=seed, steps=9).reach(2)
    story.wait(story.random.uniform(0, 0.5))
    cut_power(story, off := story.random.choice(story.hosts))
    story.wait(30)
    steps = f"every step from {story.record.published + 1} on"
    assert story.reason.startswith(off.name) and steps in story.reason
    results = f"its share of the results of steps 0 to {story.record.published} and "
    results *= off.name in story.record.keepers
    assert risks(story, off) == [f"{results}{steps} in run {RUN}"]
    story.spawn(story.request(client.Drain(off.name, give_up=True)))
    story.wait(12)
    assert story.record.phase is not Phase.RECOVERING, story.reason
    story.reach(8)


def test_no_number_of_restarted_disks_proves_a_step_unsaved():
    """Every partner loses its second copies, so each piece of a saved step has one copy left."""
    story = Story(nodes=8).reach(3)
    step = story.record.published + 4
    story.run_until(lambda: story.record.published == step - 3, every_s=0.00001)
    story.wait(0.003)
    story.begin(faults.pause_controllers, 1)
    story.wait(0.9)
    assert max(each.step for each in saved_snapshots(story.history)) == step > story.record.saved
    story.begin(faults.lose_power, 60, silent := story.hosts[5])
    for host in (each for each in story.hosts if each is not silent):
        image = host.disk.image()
        for partition in range(8):
            if story.holders(partition)[1] is host:
                image.erase([Key(RUN, step, Kind.PIECE, partition, story.record.attempt)])
        story.begin(faults.old_disk, 0, host, image)
    story.wait(59)
    assert story.record.phase is Phase.RECOVERING and silent.name in story.reason
    story.finish()


def suspend(story):
    story.spawn(story.request(client.Suspend()))
    story.run_until(lambda: story.record.at_rest, limit_s=5, every_s=0.001)


@pytest.mark.parametrize("victim", range(3))
@pytest.mark.parametrize(("nodes", "partitions"), [(3, 1), (3, 3), (4, 4), (6, 2), (9, 9)])
@pytest.mark.parametrize("costs_s", [(0.4, 0.1), (0.1, 0.4)])
def test_after_a_clean_stop_it_does_not(costs_s, nodes, partitions, victim):
    story = Story(nodes, costs_s, seed=victim, partitions=partitions, steps=12).reach(2)
    story.wait(story.random.uniform(0, 0.5))
    suspend(story)
    cut_power(story, story.hosts[victim])
    story.wait(12)
    assert story.record.phase is not Phase.RECOVERING and not story.record.quiescent, story.reason
    story.reach(11)


def test_a_stop_is_clean_although_the_leader_and_some_nodes_go_long_before_the_rest():
    story = fast(nodes=6)
    suspend(story)
    story.begin(faults.kill_leader, 20)
    story.begin(faults.lose_power, 22, story.hosts[0])
    story.wait(20)
    assert story.record.at_rest
    cut_power(story, story.hosts[3])
    story.reach(29)


def test_a_run_goes_on_if_the_stop_never_comes():
    story = fast()
    suspend(story)
    story.wait(SUSPENDED_S)
    story.finish()
    assert not story.audit.failures[RUN]


@pytest.mark.parametrize(("nodes", "partitions"), [(3, 3), (4, 4), (5, 5), (3, 1), (5, 2)])
@pytest.mark.parametrize("victim", range(3))
def test_a_machine_that_dies_with_the_leader_costs_no_wait(nodes, partitions, victim):
    story = fast(nodes=nodes, partitions=partitions)
    story.begin(faults.kill_leader, 1000)
    story.begin(faults.lose_power, 1000, story.hosts[victim])
    published = story.record.published
    story.wait(7)
    assert story.record.published > published + 1


def test_a_paused_run_resumes_after_a_power_cut_without_one_of_its_two_holders():
    story = fast(nodes=3, partitions=1)
    story.begin(faults.pause_run, 20)
    story.run_until(lambda: story.record.phase.stopped)
    story.wait(2)
    story.add_node("machine-3", 2)
    off = story.holders()[0]
    for host in story.hosts:
        story.begin(faults.lose_power, 1000 if host is off else 18, host)
    story.begin(faults.kill_controllers, 18)
    story.reach(29)


@pytest.mark.parametrize("later", [1, 2])
@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("informed", [False, True])
def test_a_stored_result_stands_in_for_its_lost_snapshot(later, restart, informed):
    story = fast()
    if informed:  # Otherwise it depends on timing that a later step is saved, to go on from.
        nodes = [host.agent.node for host in story.hosts]
        story.run_until(lambda: all(each.runs[RUN].record.published >= 3 for each in nodes))
    ahead_of_the_ledger(story)
    step = story.record.published + later
    story.begin(faults.ruin_piece, 0, story.record.key(Kind.PIECE, step, 3))
    for host in story.hosts if restart else ():
        story.begin(faults.kill_node, 0, host)
    story.finish()
    lines = story.readers[RUN][0].lines
    for saved in saved_snapshots(story.history):
        assert lines[saved.step].snapshot == saved.digest


def test_a_run_that_cannot_go_on_after_it_names_the_snapshot_as_the_cause():
    """The carried state had yet to reach a disk, so it was not lost. It cannot be made again."""
    story = fast()
    ahead_of_the_ledger(story)
    step = story.record.published + 1
    story.begin(faults.ruin_piece, 0, story.record.key(Kind.PIECE, step, 3))
    for host in story.holders(3):
        host.disk.erase([k for k in host.disk.files if k.kind is Kind.CARRY and k.step >= step])
    story.run_until(lambda: story.record.phase is Phase.FAILED)
    assert story.record.published >= step
    assert f"partition 3 of step {step}'s snapshot is lost" in story.record.error


def test_it_does_not_stand_in_for_a_piece_that_a_silent_node_may_hold():
    """That may be the only copy, and then the step was never saved."""
    story = fast()
    ahead_of_the_ledger(story)
    published, (partner, silent) = story.record.published, story.holders()
    image = partner.disk.image()
    key = story.record.key(Kind.PIECE, story.record.saved + 1, 0)
    assert key in image.files
    image.erase([key])
    story.begin(faults.lose_power, 60, silent)
    story.begin(faults.old_disk, 0, partner, image)
    story.wait(59)
    assert story.record.published == published and silent.name in story.reason
    story.finish()


def test_a_run_that_must_fail_first_waits_for_the_keeper_that_may_hold_the_result():
    story = fast(nodes=6)
    ahead_of_the_ledger(story)
    first, second = map(story.host, story.record.keepers)
    story.begin(faults.ruin_piece, 0, story.record.key(Kind.PIECE, story.record.published + 1, 5))
    story.begin(faults.lose_power, 60, first)
    second.disk.erase(list(second.disk.results))
    story.wait(59)
    assert story.record.phase is Phase.RECOVERING and first.name in story.reason
    story.finish()


def test_a_saved_step_is_not_replaced_because_the_one_before_it_is_lost():
    story = Story(costs_s=(0.4, 30))
    story.run_until(lambda: RUN in story.audit.records and story.record.saved == 0, every_s=0.001)
    ahead_of_the_ledger(story)
    story.begin(faults.ruin_piece, 0, story.record.key(Kind.PIECE, 1, 3))
    assert judge(story) == []
    assert story.record.published == 0 and "of step 1's snapshot is lost" in story.record.error


@pytest.mark.parametrize("nodes", [2, 3, 4])
def test_a_one_way_cut_does_not_make_a_stopped_run_search_again_and_again(nodes):
    story = Story(nodes=nodes).reach(3)
    story.begin(faults.pause_run, 200)
    story.run_until(lambda: story.record.phase.stopped)
    source, target = story.holders()
    story.network.cut(cut := [(source.machine, target.machine)])
    story.begin(faults.empty_disk, 1, target)
    before = story.audit.recoveries
    story.wait(100)
    assert story.audit.recoveries - before <= 3
    piece = story.record.key(Kind.PIECE, story.record.saved, 0)
    # The target may have fetched a further copy from the third node, before it was set aside.
    due = {host.machine for host in (story.holders() if nodes > 2 else [source])}
    held = story.audit.holders(piece)
    assert len(due) == min(nodes - 1, 2) and due <= held <= due | {target.machine}
    assert nodes > 2 or held == due
    story.network.heal(cut)
    story.finish()


@pytest.mark.parametrize("ledger", ["kept", "lost", "backup of the stop", "older backup"])
@pytest.mark.parametrize("seed", range(3))
def test_runs_go_on_soon_after_a_clean_stop(ledger, seed):
    story = Story(4, seed=seed, steps=400).reach(2)
    backup = dict(story.ledger.keys)
    story.reach(5)
    suspend(story)
    story.wait(1)
    backup = dict(story.ledger.keys) if ledger == "backup of the stop" else backup
    cut_power(story)
    if ledger == "lost":
        story.begin(faults.lose_ledger, 1)
    elif ledger != "kept":
        story.begin(faults.restore_ledger, 1, backup)
    saved = story.record.saved
    story.wait(30)
    assert story.record.published > saved, story.reason
