"""A node that computes wrong numbers is found out, and the steps in doubt are named."""

import dataclasses

import pytest

from lockstep.node.core.stealing import sampling
from tests.simulation import faults, program, sickness
from tests.simulation.stories import RUN, Story
from tests.simulation.test_sick_nodes import FOR_EVER_S, survey


def started(nodes=4, steps=8, **options):
    options = {"deterministic": True, "partitions": 2 * nodes, "tasks": 4} | options
    return Story(nodes, (0.1, 0.05), "auto", steps=steps, **options)


def first_wrong_step(story):
    lines = story.readers[RUN][0].lines
    pairs = zip(lines, story.programs[RUN].expected(), strict=False)
    return next(line.step for line, right in pairs if line.content != right)


@pytest.mark.parametrize(("nodes", "wrong"), [(3, [0]), (4, [2]), (6, [2, 3])])
def test_wrong_nodes_are_set_aside_before_their_first_step_is_saved(nodes, wrong):
    story = started(nodes)
    for index in wrong:
        story.begin(sickness.miscompute, FOR_EVER_S, story.hosts[index])
    story.finish()
    assert not story.record.steps_in_doubt
    assert [*survey(story)] == [f"node-{index}" for index in wrong]


def test_a_wrong_node_that_joins_later_spoils_nothing():
    story = started(steps=40).reach(5)
    story.begin(sickness.miscompute, FOR_EVER_S, story.add_node("machine-4", 2))
    story.finish()
    assert [*survey(story)] == ["node-4"] and not story.record.steps_in_doubt


@pytest.mark.parametrize("restarts", [False, True])
def test_a_node_that_goes_wrong_is_found_by_a_sample_and_its_steps_are_named(restarts):
    story = started(steps=1000).reach(140)
    story.begin(sickness.miscompute, FOR_EVER_S, story.hosts[1])
    if restarts:
        story.reach(145).begin(faults.kill_node, 0, story.hosts[1])
        story.begin(faults.kill_leader, 1)
    story.run_until(lambda: any(each.last for each in story.record.doubts))
    story.wait(3)
    [doubt] = story.record.steps_in_doubt
    assert doubt.nodes == ("node-1",) and 0 < doubt.first <= first_wrong_step(story) <= doubt.last
    assert f"in doubt: steps {doubt.first} to {doubt.last}," in story.reason
    assert "node-1" not in story.record.plan.workers


def test_two_nodes_that_differ_go_on_and_say_so():
    story = started(2)
    story.begin(sickness.miscompute, FOR_EVER_S, story.hosts[1])
    story.reach(7).wait(1)
    assert "the steps from 0 on, since node-0, node-1 differ on task" in story.reason
    assert not survey(story)


def test_nodes_with_other_processors_are_not_held_to_the_same_digits():
    story = started()
    node = story.hosts[1].agent.node
    node._hardware = dataclasses.replace(node._hardware, processor="another")
    story.begin(sickness.miscompute, FOR_EVER_S, story.hosts[1])
    story.reach(7)
    assert not story.record.doubts


@pytest.mark.parametrize("chance", [0.03, 0.2, 0.5])
def test_a_task_that_tosses_a_coin_accuses_nobody(chance):
    story = started(6, steps=70, tasks=2)
    for host in story.hosts:
        story.begin(sickness.miscompute, FOR_EVER_S, host, chance)
    story.reach(69)
    assert not story.record.doubts and not story.record.totals.recoveries


@pytest.mark.parametrize("period_s", [0.5, 1.3])
def test_a_task_with_a_coarse_time_stamp_accuses_nobody(monkeypatch, period_s):
    story = Story(2, (0.15, 0.15), "auto", steps=99, deterministic=True, tasks=1)

    def stamped(self, call, random, real=program.Program.call):
        for _ in range(int(story.clock.now / period_s)):
            call = program.miscomputed(call)
        return real(self, call, random)

    monkeypatch.setattr(program.Program, "call", stamped)
    monkeypatch.setattr(sampling, "_SHARE", 1.0)  # So it has the samples of a much longer run.
    assert not story.reach(90).record.doubts


def test_a_node_that_errs_only_at_times_is_found_all_the_same(monkeypatch):
    monkeypatch.setattr(sampling, "_SHARE", 1.0)
    story = started(steps=999)
    story.begin(sickness.miscompute, FOR_EVER_S, story.hosts[1], 0.2)
    story.reach(0).run_until(lambda: story.record.doubts)
    assert [each.nodes for each in story.record.doubts] == [("node-1",)]


def test_comparisons_take_under_a_hundredth_of_the_work():
    story, spent_s = started(3, steps=300, tasks=1, partitions=3), []
    for host in story.hosts:
        host.ailment = lambda code: spent_s.append(code.cost_s * (code.function is program._mix))
    story.finish()
    assert 1.001 < sum(spent_s) / (300 * 3 * 0.15) < 1.01
