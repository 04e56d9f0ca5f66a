"""A reader sees results whose commits one keeper misses. Then the other and the ledger are lost."""

import pytest

from lockstep.protocol import client
from lockstep.protocol.record import Kind, Phase
from tests.simulation import faults
from tests.simulation.program import Program
from tests.simulation.stories import RUN, Story
from tests.simulation.verdict import judge
from tests.simulation.world import World


def _seen_but_unheard(**options):
    """Returns the story, the deaf keeper, and the other."""
    story = Story(costs_s=(0.02, 0.02), **options).reach(5)
    deaf, other = map(story.host, story.record.keepers)
    story.begin(faults.cut_from_controllers, 1.5, deaf, "in")
    story.wait(1.2)
    seen = max(len(reader.lines) for reader in story.readers[RUN]) - 1
    assert seen > deaf.disk.records[RUN].published
    story.begin(faults.kill_controllers, 1)
    return story, deaf, other


def _corrupt_carried_state(story, host):
    published = host.disk.records[RUN].published
    keys = [key for key in host.disk.files if key.kind is Kind.CARRY and key.step > published]
    host.disk.corrupt(keys)
    story.audit.destroyed(host, keys)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("power_fails", [False, True])
def test_the_results_that_the_deaf_keeper_stored_stand(seed, power_fails):
    story, deaf, other = _seen_but_unheard(nodes=2, seed=seed)
    story.begin(faults.empty_disk, 1, other)
    story.begin(faults.lose_ledger, 0.5)
    if power_fails:
        story.begin(faults.lose_power, 1, deaf)
    story.finish()


@pytest.mark.parametrize("deterministic", [True, False])
def test_without_their_carried_state_they_come_out_the_same_or_the_run_stops(deterministic):
    story, deaf, other = _seen_but_unheard(nodes=2, deterministic=deterministic)
    _corrupt_carried_state(story, deaf)
    story.begin(faults.empty_disk, 1, other)
    story.begin(faults.lose_ledger, 0.5)
    story.finish()
    errors = [each.error for each in story.audit.failures[RUN]]
    assert ["comes out differently" in each for each in errors] == [True] * (not deterministic)


def test_a_run_that_has_lost_its_snapshots_too_fails_and_keeps_them():
    story, deaf, other = _seen_but_unheard(nodes=2)
    deaf.disk.corrupt(keys := list(deaf.disk.files))
    story.audit.destroyed(deaf, keys)
    story.begin(faults.empty_disk, 1, other)
    story.begin(faults.lose_ledger, 0.5)
    assert judge(story) == []
    assert "every copy of partition" in story.record.error


def test_a_result_that_no_keeper_can_have_served_does_not_fail_the_run():
    story = Story(nodes=2, costs_s=(0.02, 0.02)).reach(5)
    story.begin(faults.kill_controllers, 2)
    story.wait(1)
    for host in story.hosts:
        assert max(key.step for key in host.disk.results) > story.record.published
        _corrupt_carried_state(story, host)
    story.begin(faults.lose_ledger, 0.5)
    story.finish()


@pytest.mark.parametrize("power_fails", [False, True])
def test_results_that_only_the_holders_have_left_stand(power_fails):
    story = World(0, cores=[0, 0, 2, 2, 2, 2])
    story.submit(RUN, Program(4, 30, lambda *_: 0.05, deterministic=False), "static:1", 4)
    story.run_until(lambda: story.audit.published[RUN] >= 5)
    keepers = [story.host(name) for name in story.audit.records[RUN].keepers]
    others = [host for host in story.hosts if host not in keepers]
    for host in others:
        story.spawn(faults.cut_from_controllers(story, 1.5, host, "in"))
    story.clock.run_for(1.2)
    heard = max(host.disk.records[RUN].published for host in others)
    seen = story.audit.published[RUN]
    assert seen > heard
    era = story.audit.records[RUN].era(seen)
    story.spawn(faults.kill_controllers(story, 1))
    story.spawn(faults.lose_ledger(story, 0.5))
    for host in keepers:
        story.spawn(faults.empty_disk(story, 1, host))
    for host in others if power_fails else ():
        story.spawn(faults.lose_power(story, 1, host))
    assert judge(story) == []
    assert story.audit.records[RUN].era(seen) == era
    # Without a witness, a later attempt may have left no trace.
    errors = [each.error for each in story.audit.failures[RUN]]
    assert [f"result {seen + 1} may have been seen" in e for e in errors] == [True] * power_fails


def test_results_that_left_no_trace_are_replaced_only_when_the_user_resumes():
    """Only the lost keepers knew of their attempt."""
    world = World(0, cores=[0, 0])
    world.submit(RUN, Program(1, 999, lambda *_: 0.1, deterministic=False), "static:1")
    world.clock.run_for(5)
    keepers, third = list(world.hosts), world.add_node("machine-2", 2)
    world.run_until(lambda: world.audit.published[RUN] >= 3)
    world.spawn(faults.cut_from_all(world, 20, third, "both"))
    world.clock.run_for(1)
    heard = world.audit.published[RUN]  # What it has stored since was never sealed.
    stand_in = world.add_node("machine-3", 2)
    world.run_until(lambda: world.audit.published[RUN] > heard + 8, limit_s=15)
    stand_in.stop()
    world.spawn(faults.kill_controllers(world, 1))
    world.spawn(faults.lose_ledger(world, 0.5))
    for host in keepers:
        world.spawn(faults.empty_disk(world, 1, host))
    world.run_until(lambda: world.audit.failures[RUN], limit_s=60)
    assert f"result {heard + 1} may have been seen" in world.audit.failures[RUN][0].error


def test_a_resume_after_another_failure_gives_up_no_result():
    story, deaf, other = _seen_but_unheard(nodes=2)
    _corrupt_carried_state(story, deaf)
    story.begin(faults.empty_disk, 1, other)
    story.begin(faults.lose_ledger, 0.5)
    for host in story.hosts:
        host.ailment = lambda code: "" if story.audit.failures[RUN] else "dies"
    story.run_until(lambda: story.audit.failures[RUN])
    assert story.record.pledged and "killed" in story.record.error
    story.spawn(story.request(client.Resume(RUN)))
    story.run_until(lambda: story.record.phase is Phase.FINISHED)
    assert "comes out differently" in story.audit.failures[RUN][-1].error
