"""A fault during a comparison acquits no wrong node, and lets no step pass uncompared."""

import itertools
import random

import pytest

from lockstep.node.core.stealing import sampling
from lockstep.protocol import client
from tests.simulation import faults, program
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.test_sick_nodes import FOR_EVER_S, survey
from tests.simulation.test_wrong_numbers import first_wrong_step
from tests.simulation.world import World

TASK_S = 0.6


class Vote(World):
    """Each node has one task of the simulation in a step, and node 1 computes it wrongly."""

    def __init__(self, nodes, steps=200):
        super().__init__(0, [2] * nodes, controllers=1)
        costs = (TASK_S, 0.05)
        its = Program(nodes, steps, lambda side, *_: costs[side], tasks=1, deterministic=True)
        self.submit(RUN, its, nodes_min=nodes)
        self.erring.add(self.hosts[1].name)
        self.runs = 0  # Of the task on node 1, since it went wrong.

    @property
    def record(self):
        return self.audit.records[RUN]

    def ail(self, index, *fates, then=""):
        """The node's next runs of the task have these fates, and all later ones the last."""
        fates = itertools.chain(fates, itertools.repeat(then))

        def ailment(code):
            self.runs += index == 1 and code.cost_s == TASK_S
            return next(fates) if code.cost_s == TASK_S else ""

        self.hosts[index].ailment = ailment

    def reach(self, step):
        self.run_until(lambda: self.audit.published[RUN] >= step, limit_s=900, every_s=0.05)

    def is_right(self):
        lines, right = self.readers[RUN][0].lines, self.programs[RUN].expected()
        return [line.content for line in lines] == [*itertools.islice(right, len(lines))]

    def trials(self, hosts=()):
        attempts = (host.agent.node.runs[RUN].attempt for host in hosts or self.hosts)
        return [trial for each in attempts if each for trial in each.comparisons._trials.values()]

    def reach_vote(self):
        """Until node 1 has been outvoted a few times."""
        self.run_until(
            lambda: self.runs and self.trials([self.hosts[1]]), limit_s=900, every_s=0.05
        )
        self.clock.run_for(6 * TASK_S)


@pytest.mark.parametrize("fate", ["dies", "hangs"])
@pytest.mark.parametrize("times", [2, 1000])
@pytest.mark.parametrize(("nodes", "victim"), [(3, 2), (3, 1), (6, 1), (6, 2)])
def test_a_lost_answer_acquits_nobody(nodes, victim, times, fate):
    story = Vote(nodes)
    story.ail(1, then="errs")
    story.reach_vote()
    story.ail(victim, *[fate] * times, then="errs" if victim == 1 else "")
    story.reach(5)
    assert story.is_right() and "node-1" not in story.record.plan.owners
    assert not story.record.steps_in_doubt and not story.record.unrepeatable


@pytest.mark.parametrize("fate", ["dies", "hangs"])
def test_a_sample_waits_for_a_machine_that_answers(fate):
    story = Vote(3)
    story.ail(1, then="errs")
    story.ail(0, "", fate, fate)
    story.ail(2, "", fate, fate)
    story.reach(5)
    assert story.is_right() and "node-1" in survey(story)


@pytest.mark.parametrize("nodes", [2, 4])
def test_a_node_that_errs_at_times_saves_no_output_that_was_outvoted(nodes):
    story = Vote(nodes)
    story.ail(1, *["errs", "", "", "", "", "", ""] * 100)
    story.reach(0)
    assert "node-1" in story.record.doubts[0].nodes
    assert story.is_right() or nodes == 2


@pytest.mark.parametrize("nodes", [2, 4])
def test_an_output_that_nobody_can_repeat_is_computed_again(nodes):
    story = Vote(nodes)
    story.ail(1, "errs")
    story.reach(3)
    assert story.is_right() and not story.record.steps_in_doubt and not survey(story)


def test_an_output_that_was_kept_through_a_recovery_is_compared():
    story = Vote(4)
    story.ail(1, "errs")  # So no other node's sample can hold the step.
    story.run_until(lambda: story.runs and story.trials([story.hosts[1]]), every_s=0.01)
    story.network.kernel.spawn(faults.kill_node(story, 0.1, story.hosts[3]))
    story.reach(3)
    assert story.is_right() and not story.record.steps_in_doubt


def test_a_recovery_brings_no_outvoted_output_back():
    """Among several tasks of its name, the next sample might miss it. Here that would find it."""
    story = Vote(4)
    story.ail(1, "errs")
    story.reach_vote()
    story.network.kernel.spawn(faults.kill_node(story, FOR_EVER_S, story.hosts[3]))
    story.reach(3)
    assert story.is_right() and story.record.totals.recoveries == 1
    assert not story.record.steps_in_doubt


def test_a_task_whose_first_call_always_differs_is_soon_left_alone(monkeypatch):
    monkeypatch.setattr(sampling, "_SHARE", 100.0)  # So that every step is sampled.
    story, seen = Vote(4), set()

    def cached(self, call, random, real=Program.call):
        key = tuple(bytes(blob.form) for blob in call.inputs), call.call
        is_first = key not in seen and program.code_of(call).cost_s == TASK_S
        seen.add(key)
        return real(self, program.miscomputed(call) if is_first else call, random)

    monkeypatch.setattr(Program, "call", cached)
    story.reach(5)
    recoveries = story.record.totals.recoveries
    story.reach(20)
    assert story.record.totals.recoveries == recoveries <= 4 and not story.record.doubts


@pytest.mark.parametrize("seed", [0, 2, 3])
def test_a_fault_in_the_first_vote_on_a_coin_toss_opens_no_doubt(seed):
    story, coin = Vote(3, steps=30), random.Random(seed)
    story.reach(20)
    for index in range(3):
        story.ail(index, *(coin.choice(["errs", ""]) for _ in range(999)))
    story.run_until(lambda: any(trial.votes for trial in story.trials()), every_s=0.01)
    story.clock.run_for(0.9 * TASK_S)
    story.spawn(story.request(client.Cancel(RUN)))
    story.run_until(lambda: story.record.phase.stopped)
    assert not story.record.doubts


@pytest.mark.parametrize("end", ["death", "cancel", "power cut"])
def test_a_vote_that_is_cut_short_leaves_the_suspect_s_steps_in_doubt(end):
    story = Vote(4, steps=30)
    story.reach(20)
    story.ail(1, then="errs")
    story.reach_vote()
    if end == "death":
        story.network.kernel.spawn(faults.kill_node(story, FOR_EVER_S, story.hosts[1]))
    elif end == "power cut":
        story.network.kernel.spawn(faults.lose_all_power(story, 2))
        story.ail(1)
    else:
        story.spawn(story.request(client.Cancel(RUN)))
    story.run_until(lambda: story.record.phase.stopped, limit_s=300)
    [doubt] = story.record.steps_in_doubt
    assert doubt.nodes == ("node-1",) and doubt.first <= first_wrong_step(story)


def test_the_last_step_is_compared_however_short_the_run():
    world = World(0, [2] * 3, controllers=1)
    world.submit(RUN, Program(3, 4, lambda side, *_: (14, 0.3)[side], tasks=1), nodes_min=3)
    world.hosts[1].ailment = lambda code: "errs" * (code.cost_s == 14)
    world.erring.add("node-1")
    world.run_until(lambda: RUN in world.audit.records, every_s=1)
    world.run_until(lambda: world.audit.records[RUN].phase.stopped, limit_s=900, every_s=1)
    assert [each.nodes for each in world.audit.records[RUN].steps_in_doubt] == [("node-1",)]
