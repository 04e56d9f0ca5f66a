"""Each step is analysed under the settings that its run's record names, whatever fails when."""

import collections
import functools
import itertools
import json
import random
import re

import pytest
from msgspec import structs

from lockstep.controller.core.api.requests import ClientApi, User
from lockstep.protocol import client, result
from lockstep.protocol.control import Inventory, Progress
from lockstep.protocol.record import Kind, Phase
from lockstep.protocol.steering import Change, in_force
from tests.simulation import faults, program, storage, world
from tests.simulation.ordering import call
from tests.simulation.stories import RUN, Story
from tests.simulation.test_backups import order, restore, status_of
from tests.simulation.test_orders import held, switch_off


@pytest.fixture
def analysed(monkeypatch):
    """By step: all settings under which any partition was ever analysed."""
    seen, unfold = collections.defaultdict(set), program.Program.unfold

    def noting(self, request):
        if request.side is program.Side.ANALYSIS:
            seen[request.step].add(request.steering)
        return unfold(self, request)

    monkeypatch.setattr(program.Program, "unfold", noting)
    return seen


def is_of(line, *steps):
    return int(re.search(rb"\d+", line)[0]) in steps


def unpublished_results(story):
    keys = (key for host in story.hosts for key in host.disk.results)
    return [key for key in keys if key.kind is Kind.RESULT and key.step > story.record.published]


def steer(spec, value, step=None):
    change = Change(step or 0, json.dumps({"value": value}))
    if step is None:
        change = structs.replace(change, step=max((c.step for c in spec.steering), default=0))
    return client.Steer(RUN, change, spec.bundle, len(spec.steering), or_later=step is None)


@pytest.mark.parametrize("seed", range(6))
def test_no_fault_gives_a_step_two_settings_or_loses_a_confirmed_change(seed, analysed):
    story, draw, confirmed = held(seed=seed), random.Random(seed), []
    backups = [dict(story.ledger.keys)]
    for value in range(5):
        request = steer(status_of(story).record.spec, value)
        if draw.random() < 0.5:
            assert call(story, request, 60)
            confirmed.append(request.change.settings)
        else:  # The fault meets the request on its way.
            story.spawn(story.request(request, 1))
            story.wait(draw.uniform(0, 0.05))
        fault, *arguments = draw.choice(
            [
                (faults.kill_leader,),
                (faults.lose_power, draw.choice(story.hosts)),
                (faults.empty_disk, draw.choice(story.hosts)),
                (faults.restore_ledger, draw.choice(backups)),
            ]
        )
        story.begin(fault, draw.uniform(0.1, 4), *arguments)
        story.wait(8)
        story.reach(max(analysed) + 2)
        backups.append(dict(story.ledger.keys))
    steering = story.record.spec.steering
    assert {*confirmed} <= {each.settings for each in steering}
    wrong = {n: each for n, each in analysed.items() if each != {in_force(steering, n)}}
    assert steering and not wrong


@pytest.mark.parametrize("seed", range(6))
def test_snapshots_that_steering_keeps_get_two_copies_through_a_fault(seed):
    story, draw = held(seed=seed), random.Random(seed)
    change = Change(0, '{"keep_every":2}')
    assert call(story, client.Steer(RUN, change, story.record.spec.bundle, 0, or_later=True), 60)
    story.wait(draw.uniform(0, 1))
    story.begin(faults.empty_disk, draw.uniform(0.1, 4), draw.choice(story.hosts))
    story.reach((first := story.record.spec.steering[0].step) + 8)
    order(story, client.Pause(RUN), Phase.PAUSED)
    record = story.record
    kept = [*filter(record.keeps, range(record.published + 1))]
    assert kept == [*range(first + first % 2, record.published + 1, 2)]
    assert not storage.settle(story, lambda: storage.misplaced(story, RUN))


def test_a_restored_ledger_gets_the_change_back_although_no_step_has_passed():
    story = held()
    order(story, client.Pause(RUN), Phase.PAUSED)
    story.wait(2)
    backup, request = dict(story.ledger.keys), steer(story.record.spec, 1)
    assert call(story, request)
    steering = story.record.spec.steering
    restore(story, backup)
    story.wait(20)
    record = status_of(story).record
    assert (record.phase, record.spec.steering) == (Phase.PAUSED, steering)
    assert steering[0].step == record.published + 1


def test_a_stored_result_is_not_published_once_its_step_was_steered():
    """The run stops with such a result, and loses both holders of a piece before any search."""
    story = held(nodes=6)
    story.run_until(lambda: unpublished_results(story), every_s=0.0005)
    story.on_upstream = lambda host, message: (
        structs.replace(message, generation=0) if isinstance(message, Progress) else message
    )
    story.wait(3)
    pair = next(p for p in map(story.holders, range(4)) if p[0].name not in story.record.keepers)
    for host in pair:
        story.begin(faults.empty_disk, 10, host)
    story.spawn(story.request(client.Cancel(RUN), 1))
    story.wait(4)
    assert unpublished_results(story)
    assert call(story, steer(story.record.spec, 1))
    story.wait(15)
    assert call(story, client.Resume(RUN))
    story.wait(10)
    assert "is lost" in story.record.error
    assert story.record.published < story.record.spec.steering[0].step


@pytest.mark.parametrize("keeps", [{"keep_every": 1}, {"keep_on_request": 9}], ids=str)
def test_a_resume_keeps_no_snapshot_of_the_results_that_it_takes_over(keeps, monkeypatch):
    """The power fails between a result and its entry in the ledger."""
    story = held()
    story.on_upstream = lambda host, message: (
        structs.replace(message, generation=0) if isinstance(message, Progress) else message
    )
    story.wait(3)
    stored = max(key.step for key in unpublished_results(story))
    monkeypatch.setattr(result, "asks_to_keep", lambda line: is_of(line, stored + 1))
    switch_off(story, story.hosts, 1)
    story.begin(faults.kill_leader, 1)
    story.on_upstream = lambda host, message: (
        structs.replace(message, generation=0) if isinstance(message, Inventory) else message
    )
    story.wait(8)
    assert call(story, client.Cancel(RUN), 10)
    story.wait(0.5)
    story.on_upstream = lambda host, message: message
    assert call(story, client.Resume(RUN, structs.replace(story.record.spec, **keeps)), 10)
    record = story.reach(stored + 4).record
    assert record.era(stored) < record.attempt
    assert next(filter(record.keeps, itertools.count())) == stored + 1


def test_a_rebuilt_record_is_not_steered_while_the_disks_may_have_later_results():
    story = held()
    story.on_upstream = lambda host, message: (
        structs.replace(message, generation=0) if isinstance(message, Inventory) else message
    )
    restore(story, {})
    story.wait(10)
    assert not call(story, steer(story.record.spec, 1))


def test_a_step_that_may_have_begun_is_refused_and_a_repeated_request_changes_nothing():
    story = held(costs_s=(10, 0.1))
    spec, begun = story.record.spec, story.record.last_credited
    for step in (begun, spec.steps):
        call(story, steer(spec, 1, step))
    assert story.record.spec == spec
    for value in (1, 1, 2):  # The last was checked without the first.
        call(story, steer(spec, value, begun + 9))
    assert story.record.spec.steering == (steer(spec, 1, begun + 9).change,)


@pytest.mark.parametrize("seed", range(6))
def test_a_run_ends_four_steps_after_the_result_that_asks_whatever_happens(seed, monkeypatch):
    monkeypatch.setattr(result, "asks_to_end", lambda line: is_of(line, 6))
    story = Story(seed=seed).reach(4 + seed)
    story.owners[RUN].holds = 1
    if seed % 2:
        whole = structs.replace(story.record.spec, steps=30, cut_from=0)
        order(story, client.Cancel(RUN), Phase.CANCELLED)
        assert call(story, client.Resume(RUN, whole), 30)
    else:
        story.begin(faults.lose_power, 2, story.holders()[0])
        story.begin(faults.kill_leader, 1)
    story.wait(30)
    record = story.record
    assert (record.phase, record.published, record.reach) == (Phase.FINISHED, 10, 10)


@pytest.mark.parametrize("seed", range(6))
def test_requested_snapshots_get_two_copies_and_the_others_go(seed, monkeypatch):
    monkeypatch.setattr(result, "asks_to_keep", lambda line: is_of(line, 9, 10, 17))
    monkeypatch.setattr(world, "RunSpec", functools.partial(world.RunSpec, keep_on_request=3))
    story = Story(seed=seed).reach(6 + seed // 2)
    story.owners[RUN].holds = 1
    story.begin((faults.empty_disk, faults.lose_power)[seed % 2], 2, story.hosts[seed % 4])
    story.begin(faults.kill_leader, 1)
    story.reach(29).wait(30)
    copies = collections.Counter(
        (key.step, key.partition)
        for host in story.hosts
        for key in host.disk.results
        if key.kind is Kind.KEPT and key.step < 26
    )
    assert copies == dict.fromkeys(itertools.product([7, 8, 9, 10, 15, 16, 17], range(4)), 2)


def test_another_user_cannot_steer(monkeypatch):
    story, answer = held(), ClientApi.on_request
    stranger = User("stranger", "1", admin=False)
    with monkeypatch.context() as patch:
        patch.setattr(
            ClientApi, "on_request", lambda api, link, _, *rest: answer(api, link, stranger, *rest)
        )
        call(story, steer(story.record.spec, 1))
    assert not story.record.spec.steering
    assert call(story, steer(story.record.spec, 1)) and story.record.spec.steering
