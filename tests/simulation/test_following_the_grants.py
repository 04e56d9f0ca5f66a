"""A malleable gang gives up and takes back single cores within its steps."""

import pytest

from lockstep.protocol.graph import Side
from tests.simulation import faults
from tests.simulation.gangs import GangProgram
from tests.simulation.program import Program
from tests.simulation.scenario import heal, malleable_gangs, play
from tests.simulation.stories import RUN
from tests.simulation.test_elastic_gangs import counts
from tests.simulation.test_gangs import GangStory
from tests.simulation.world import World


class Malleable(GangStory):
    """Two nodes of eight cores. The costs are seconds on all cores, and may depend on the step."""

    def __init__(self, costs_s, policy="auto", steps=20, **options):
        World.__init__(self, 0, cores=[8, 8])
        self.program = GangProgram(
            16,
            steps,
            lambda side, step, _: costs_s(step)[side],
            **{"tasks": 5, "state_bytes": 1000, "ranks_max": 99, "malleable": True} | options,
        )
        self.submit(RUN, self.program, policy, nodes_min=2)

    def held(self, side=Side.SIMULATION):
        return self.hosts[1].agent.node.table.running[RUN, side]


def test_the_cores_follow_the_costs_without_a_launch_or_idle_time():
    story = Malleable(lambda step: (3, 1) if step < 10 else (2, 6), steps=24)
    story.reach(6).run_until(lambda: story.held(Side.ANALYSIS) == 2)
    assert story.held() == 6
    story.reach(18).run_until(lambda: story.held(Side.ANALYSIS) == 6)
    assert story.held() == 2
    story.finish()
    assert counts(story.program) == [16] and story.program.moves
    assert story.step_s(3, 8) < 1.04 * 4 and story.step_s(14, 21) < 1.04 * 8


def test_a_node_with_most_of_the_analysis_keeps_as_many_cores_for_its_ranks_as_the_others():
    story = World(0, cores=[8] * 4)
    costs_s = [[3] * 32, [3.4] * 8 + [0.85] * 24]
    options = {"state_bytes": 1000, "ranks_max": 99, "malleable": True}
    story.submit(
        RUN, GangProgram(32, 12, lambda side, _, at: costs_s[side][at], 16, **options), nodes_min=4
    )
    story.run_until(lambda: story.audit.published[RUN] >= 3, every_s=0.1)
    story.run_until(lambda: [turn.step for turn in story.programs[RUN].turns][-1] == 5)
    story.clock.run_for(1)
    tables = [host.agent.node.table for host in story.hosts]
    assert len({each.owned[RUN, Side.ANALYSIS] for each in tables}) > 1
    assert len({each.running[RUN, Side.SIMULATION] for each in tables}) == 1


def test_another_run_gets_its_share_within_a_step():
    story = Malleable(lambda _: (15, 0.1)).reach(1)
    step = len(story.new_steps())
    story.submit("other", Program(16, 2, lambda *_: 0.5), nodes_min=2)
    story.run_until(lambda: story.held() == 4)
    story.run_until(lambda: story.held() == 8)
    assert len(story.new_steps()) == step and counts(story.program) == [16]


@pytest.mark.parametrize(("policy", "most"), [("static:3", 3), ("turns", 8)])
def test_other_policies_keep_their_cores(policy, most):
    story = Malleable(lambda _: (1, 0.5), policy, steps=6)
    story.finish()
    assert counts(story.program) == [2 * most] and not story.program.moves


def test_an_analysis_that_fits_the_waits_gets_no_core():
    story = Malleable(lambda _: (2, 0.5), waits=0.5)
    story.finish()
    assert story.step_s(5, 15) < 1.05 * 4


def test_it_gets_none_either_if_it_is_most_of_the_work():
    """As on a slow network. Its grant is then for most cores."""
    story = Malleable(lambda _: (1, 5), waits=0.9, steps=8)
    story.finish()
    assert not [move for move in story.program.moves if move[0] > 1]


def test_the_ranks_waits_count_against_the_share_of_a_user_s_analysis():
    story = Malleable(lambda _: (1, 3), waits=0.9, steps=8, is_bundled=False)
    story.finish()
    assert min(count for step, count in story.program.moves if step > 3) >= 5


def test_a_task_that_outlasts_one_step_s_waits_holds_up_no_turn():
    world = World(0, cores=[8, 8])
    options = {"state_bytes": 1000, "ranks_max": 99, "malleable": True, "waits": 0.75}

    def cost_s(side, step, partition):
        return (1, 4 if partition == step else 0.1)[side]

    world.submit(RUN, program := GangProgram(16, 12, cost_s, 1, **options), nodes_min=2)
    world.run_until(lambda: len(program.turns) == 2)
    began_at = world.clock.now
    world.run_until(lambda: len(program.turns) == 12)
    assert world.clock.now - began_at < 1.01 * 10 * 4 and not program.moves


def test_a_gang_that_mostly_waits_keeps_its_cores_even_from_more_analysis_than_fits():
    story = Malleable(lambda _: (1, 4), waits=0.6, steps=8)
    story.finish()
    assert not story.program.moves


def test_a_task_that_would_hardly_get_on_in_the_waits_keeps_its_core():
    world = World(0, cores=[8, 8])
    options = {"state_bytes": 1000, "ranks_max": 99, "malleable": True, "waits": 0.15}

    def cost_s(side, step, partition):
        return (3, 0.01 if partition else 1.4)[side]

    world.submit(RUN, program := GangProgram(16, 12, cost_s, 1, **options), nodes_min=2)
    for step in range(8):
        world.run_until(lambda step=step: world.audit.published[RUN] >= step)
        assert program.turns[-1].step <= step + 1


def test_a_turn_begins_without_the_cores_of_a_user_s_long_tasks():
    world = World(0, cores=[8, 8])
    options = {"state_bytes": 1000, "ranks_max": 99, "malleable": True, "is_bundled": False}

    def cost_s(side, step, partition):
        return (2, 3.5 if partition < 3 else 0.01)[side]

    program = GangProgram(16, 14, cost_s, 1, **options)
    world.submit(RUN, program, "auto:no-ship,no-move", nodes_min=2)
    world.run_until(lambda: len(program.turns) == 5)
    lanes = [host.agent.node.runs[RUN].attempt.lanes[Side.SIMULATION] for host in world.hosts]
    while len(program.turns) < 12:
        world.clock.run_for(0.05)
        assert not any(lane.waiting for lane in lanes)


def test_short_tasks_share_the_waits_and_a_pause():
    story = Malleable(lambda _: (4, 1), waits=0.1, steps=12)
    story.finish()
    assert not story.program.moves and story.step_s(4, 10) < 5.15


def test_a_slight_analysis_hardly_ever_moves_a_core():
    story = Malleable(lambda _: (1, 0.01), steps=8)
    story.finish()
    assert len(story.program.moves) <= 2


def test_ranks_that_leave_a_guest_its_core_get_an_idle_one_at_once():
    story = Malleable(lambda _: (3, 1), waits=0.06, steps=10, tasks=1)
    story.finish()
    assert min(count for step, count in story.program.moves if step > 1) == 6


def test_no_core_is_left_to_a_task_that_is_suspended_until_the_turn_ends():
    """Most turns begin while the analysis has both cores of a node."""
    world = World(1, cores=[2] * 4, controllers=1)
    options = {"state_bytes": 1000, "ranks_max": 99, "malleable": True}
    program = GangProgram(8, 99, lambda side, *_: (4.8, 0.1)[side], 1, **options)
    world.submit(RUN, program, nodes_min=4)
    world.run_until(lambda: world.audit.published[RUN] >= 24, limit_s=300, every_s=0.5)
    times = world.audit.published_at[RUN]
    assert (times[24] - times[4]) / 20 < 1.15 * 4.9


@pytest.mark.parametrize(
    "fault", [faults.kill_worker, faults.kill_fork_server, faults.kill_node, faults.pause_node]
)
def test_a_fault_may_strike_while_a_core_moves(fault):
    story = Malleable(lambda _: (3, 1), steps=8).reach(2)
    moves = len(story.program.moves)
    story.run_until(lambda: len(story.program.moves) > moves)
    story.begin(fault, 3)
    story.finish()
    assert story.record.published == 7


@pytest.mark.parametrize("like", [play, heal])
def test_the_promises_hold(like):
    outcomes = {seed: malleable_gangs(seed, like=like)[1] for seed in range(8)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}
