"""Gangs in the seeded simulation. `python -m tests.simulation --gangs --seeds N` replays one."""

import itertools
from collections import Counter

import pytest

from lockstep.node.core.gang.schedule import REPLAY_S_MAX
from lockstep.protocol.record import Kind, Phase
from tests.promises.history import Healed
from tests.simulation import faults
from tests.simulation.faults.script import cut_links, links_between
from tests.simulation.gangs import GangProgram
from tests.simulation.scenario import gangs, heal
from tests.simulation.stories import RUN, Story
from tests.simulation.test_draining_after_losses import ask, drain
from tests.simulation.verdict import judge
from tests.simulation.world import World


class GangStory(Story):
    def __init__(self, nodes=4, ranks=8, costs_s=(0.5, 0.1), steps=40, policy="auto", **options):
        World.__init__(self, 0, cores=[2] * nodes)
        self.program = GangProgram(ranks, steps, lambda side, *_: costs_s[side], **options)
        self.submit(RUN, self.program, policy, nodes_min=nodes)

    @property
    def loads(self):
        return {node: len(its) for node, its in self.record.plan.layouts[-1].partitions_of.items()}

    def new_steps(self):
        return [turn for turn in self.program.turns if not (turn.launch or turn.is_replay)]

    def leave_out_states(self, count):
        self.run_until(lambda: sum(not turn.wants_state for turn in self.new_steps()) == count)
        return self

    def step_s(self, first, last):
        times = self.audit.published_at[RUN]
        return (times[last] - times[first]) / (last - first)


@pytest.mark.parametrize("first", range(0, 30, 10))
def test_the_promises_hold(first):
    outcomes = {seed: gangs(seed)[1] for seed in range(first, first + 10)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


def test_a_large_state_is_left_out_only_after_a_trial_and_within_the_time_for_a_replay():
    story = GangStory(steps=60)
    story.finish()
    turns = story.program.turns
    first_left_out = turns.index(next(t for t in story.new_steps() if not t.wants_state))
    assert sum(turn.is_replay for turn in turns[:first_left_out]) == 2
    with_state = [turn.step for turn in story.new_steps() if turn.wants_state]
    longest = max(b - a - 1 for a, b in itertools.pairwise(with_state))
    assert REPLAY_S_MAX / 2 < longest * 0.5 <= REPLAY_S_MAX and with_state[-1] == 59


@pytest.mark.parametrize("options", [{"deterministic": False}, {"state_bytes": 1000}])
def test_every_step_has_a_state_if_replays_differ_or_states_are_cheap(options):
    story = GangStory(**options).reach(30)
    story.begin(faults.kill_node, 3, story.hosts[1])
    story.finish()
    assert all(turn.wants_state for turn in story.new_steps())


@pytest.mark.parametrize(
    "fault",
    [faults.kill_worker, faults.kill_fork_server, faults.destroy_machine, faults.cancel_run],
)
def test_a_recovery_replays_from_the_last_state(fault):
    story = GangStory(costs_s=(0.5, 0.001)).leave_out_states(4)
    story.wait(0.2)
    before = len(story.program.turns)
    story.begin(fault, 3)
    story.finish()
    assert sum(turn.is_replay for turn in story.program.turns[before:]) > 2


def test_a_drain_repeats_no_saved_step():
    story = GangStory(steps=60).leave_out_states(2)
    drain(story, story.hosts[1])
    story.finish()
    assert not [turn.step for turn in story.program.turns if is_repeat(turn)]


def test_nor_does_a_node_that_joins_while_the_gang_is_ahead_of_its_disks():
    story = GangStory(2, steps=99).leave_out_states(2)
    for host in story.hosts:
        host.drive.write_s = 0.6
    story.wait(3)
    story.add_node("machine-2", 2)
    story.run_until(lambda: "node-2" in story.loads, every_s=0.5)
    story.reach(story.record.published + 6)
    assert not [turn.step for turn in story.program.turns if is_repeat(turn)]


def test_nor_does_the_return_of_a_drained_node():
    story = GangStory(steps=120).leave_out_states(2)
    drain(story, story.hosts[1])
    story.wait(30)
    story.run_until(lambda: [t.wants_state for t in story.new_steps()[-6:]] == [1] + [0] * 5)
    ask(story, story.hosts[1], draining=False)
    story.finish()
    assert not [turn.step for turn in story.program.turns if is_repeat(turn)]


def is_repeat(turn):
    return turn.is_replay and not turn.launcher.endswith("t")  # That of a trial.


def test_a_replay_that_differs_stops_the_run_and_publishes_nothing_of_its_own():
    story = GangStory().leave_out_states(3)
    expected = story.program.expected()
    story.program.mishaps.add("replays differ")
    story.hosts[1].stop()
    story.run_until(lambda: story.record.phase is Phase.FAILED)
    story.wait(5)
    assert "did not repeat" in story.record.error
    lines = story.readers[RUN][0].lines
    assert [line.content for line in lines] == expected[: story.record.saved + 1]


def test_a_spare_takes_a_lost_machine_s_ranks_and_no_other_rank_moves():
    story = GangStory(nodes=20, ranks=38, state_bytes=1000, steps=30).reach(10)
    before, lost = story.record.plan.layouts[-1], story.holders(6)[0]
    story.begin(faults.destroy_machine, 0, lost)
    story.finish()
    after = story.record.plan.layouts[-1]
    assert [r for r in range(38) if before.owner(r) != after.owner(r)] == [6, 7]
    assert set(story.loads.values()) == {2}
    assert max(story.step_s(step, step + 1) for step in range(29)) < 10
    assert story.step_s(2, 10) > 0.85 * story.step_s(20, 28)


def test_ranks_share_cores_while_a_node_is_away_and_go_back_to_it():
    story = GangStory(steps=80, state_bytes=1000).reach(5)
    before = story.record.plan.layouts[-1].partitions_of
    story.begin(faults.cut_from_all, 10, story.hosts[2])
    story.wait(9)
    assert sorted(story.loads.values()) == [2, 3, 3]
    story.wait(20)
    assert story.record.plan.layouts[-1].partitions_of.keys() == before.keys()
    assert set(story.loads.values()) == {2}
    story.finish()


@pytest.mark.parametrize("speed", [0.8, 0.2])
def test_a_node_that_returns_slower_gets_a_rank_by_one_recovery(speed):
    story = GangStory(ranks=4, steps=999, state_bytes=1000).reach(5)
    story.begin(faults.cut_from_all, 10, healed := story.hosts[2])
    healed.speed = speed
    story.wait(10)
    story.run_until(lambda: healed.name in story.loads, limit_s=15)
    story.wait(10)
    assert story.record.totals.recoveries == 2


def test_a_node_that_restarts_during_the_recovery_for_its_return_gets_a_rank():
    story = GangStory(nodes=3, ranks=3, steps=999, state_bytes=1000).reach(5)
    story.begin(faults.cut_from_all, 9, healed := story.hosts[0])
    healed.speed = 0.8
    story.wait(9)
    story.run_until(lambda: story.record.phase is Phase.RECOVERING, every_s=0.001)
    story.begin(faults.kill_node, 5, healed)
    story.wait(5)
    assert healed.name not in story.loads
    story.run_until(lambda: healed.name in story.loads, limit_s=30)


def test_a_reserve_that_restarts_gets_a_rank():
    story = GangStory(nodes=3, ranks=3, steps=999, state_bytes=1000).reach(5)
    for _ in range(3):
        story.begin(faults.kill_node, 3, healed := story.hosts[0])
        story.wait(7)
    assert story.record.plan.layouts[-1].reserve == healed.name
    story.begin(faults.kill_node, 0.1, healed)
    story.run_until(lambda: healed.name in story.loads, limit_s=30)


def test_a_cut_between_two_nodes_that_only_the_ranks_link_is_found():
    story = GangStory(nodes=6, ranks=10, policy="lend", state_bytes=1000).reach(5)
    one, other = (story.holders(rank)[0].machine for rank in (2, 6))
    story.network.cut([(one, other), (other, one)])
    story.reach(39)


def test_a_gang_leaves_a_node_at_half_speed():
    story = GangStory(nodes=5, state_bytes=1000).reach(3)
    (slow := story.holders(2)[0]).speed = 0.5
    story.finish()
    assert slow.name not in story.loads and story.record.totals.recoveries == 0
    assert story.step_s(30, 39) < 0.7


def test_two_gangs_share_the_cores_of_the_same_nodes():
    story = GangStory(state_bytes=1000, steps=60).reach(3)
    story.submit("other", other := GangProgram(8, 30, lambda *_: 0.3, state_bytes=1000))
    story.reach(30)
    assert story.audit.published["other"] > 10
    story.finish()
    launches = Counter(bool(turn.launch) for turn in story.program.turns + other.turns)
    assert launches[True] <= 8


@pytest.mark.parametrize(("flaw", "recoveries"), [("raises", 0), ("crashes", 3)])
def test_a_bad_rank_fails_its_run_after_the_steps_before(flaw, recoveries):
    story = GangStory(flaw=flaw)
    assert judge(story) == []
    assert (story.record.phase, story.record.totals.recoveries) == (Phase.FAILED, recoveries)


def test_gangs_that_outnumber_the_cores_never_wait_for_each_other_s_rows():
    """Three gangs come back from a cut together, on nodes of one and two cores."""
    world, problems = gangs(12, like=heal)
    assert problems == [] and len(world.programs) >= sum(host.cores for host in world.hosts)


@pytest.mark.parametrize("way", ["out", "in", "both"])
def test_a_gang_that_starts_during_a_cut_between_its_nodes_is_not_taken_for_stalled(way):
    story = GangStory(2, 2, steps=6)
    story.run_until(lambda: RUN in story.audit.records and story.record.phase.active, every_s=1e-3)
    first, second = ([host.machine] for host in story.hosts)
    story.spawn(cut_links(story, 20, links_between(story, first, second, way)))
    story.wait(21)
    story.finish()
    assert not any("cannot go on" in line for line in story.story)


@pytest.mark.parametrize("policy", ["static:1", "grants"])
def test_on_one_core_a_gang_that_lends_none_still_lets_each_step_be_analysed(policy):
    world = World(0, [1, 0], controllers=1)
    world.submit(RUN, GangProgram(1, 99, lambda side, *_: (26, 1)[side]), policy)
    world.run_until(lambda: world.audit.published[RUN] >= 0, limit_s=40, every_s=1)
    world.run_until(lambda: world.audit.published[RUN] >= 1, limit_s=40, every_s=1)


@pytest.mark.parametrize("is_ruined_first", [True, False])
def test_a_healed_node_is_not_awaited_for_a_run_that_was_bound_to_fail(is_ruined_first):
    story = Story(costs_s=(0.4, 30))
    story.run_until(lambda: RUN in story.audit.records and story.record.saved >= 1)
    story.begin(faults.ruin_piece, 0, story.record.key(Kind.PIECE, 1, 3))
    story.wait(0.01)
    healed = Healed(story.clock.now - (0 if is_ruined_first else 1), "node-0", [RUN])
    story.owed_by.append((healed, {RUN}))
    story.run_until(lambda: story.record.phase is Phase.FAILED)
    assert healed.runs == ([] if is_ruined_first else [RUN])


def test_a_seed_with_gangs_heals_in_time():
    assert gangs(940064, like=heal)[1] == []
