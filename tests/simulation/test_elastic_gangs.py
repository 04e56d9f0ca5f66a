"""Gangs whose ranks follow the cores. `python -m tests.simulation --elastic` replays a seed."""

import statistics

import pytest

from lockstep.controller.core.placement.balance import Balancer
from lockstep.controller.core.placement.costs import Costs
from lockstep.controller.core.placement.gangs import deal, spread
from lockstep.controller.core.placement.geometry import Geometry
from lockstep.protocol.layout import Topology, unpack_indices
from tests.simulation import faults
from tests.simulation.gangs import GangProgram
from tests.simulation.scenario import elastic_gangs, heal
from tests.simulation.stories import RUN
from tests.simulation.test_gangs import GangStory
from tests.simulation.world import World


def counts(program):
    return [len(unpack_indices(turn.launch.owners)) for turn in program.turns if turn.launch]


def test_the_promises_hold():
    outcomes = {seed: elastic_gangs(seed)[1] for seed in range(12)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}


def test_a_healed_node_simulates_although_the_others_have_enough_cores():
    assert elastic_gangs(35, like=heal)[1] == []


@pytest.mark.parametrize("direction", ["both", "in", "out"])
def test_a_lost_node_costs_only_its_cores_until_it_returns(direction):
    story = GangStory(nodes=20, ranks=23, steps=100, state_bytes=1000, ranks_max=99).reach(10)
    story.begin(faults.cut_from_all, 20, story.hosts[2], direction)
    story.finish()
    assert counts(story.program) == [40, 38, 40]
    # A sampled step comes late and the next one early, which must not count at a stretch's end.
    stretches = ([story.step_s(n, n + 1) for n in range(*each)] for each in ((2, 9), (20, 28)))
    before, after = map(statistics.median, stretches)
    assert before > 0.9 * after


def test_the_ranks_follow_a_fair_share():
    story = GangStory(ranks=4, steps=150, state_bytes=1000, ranks_max=99).reach(3)
    story.submit("other", other := GangProgram(4, 30, lambda *_: 0.3, ranks_max=99))
    story.finish()
    own = counts(story.program)
    assert (own[0], min(own), own[-1], counts(other)[-1]) == (8, 4, 8, 4) and len(own) <= 6


def test_the_program_bounds_its_ranks():
    story = GangStory(ranks_max=5, steps=20)
    story.finish()
    assert counts(story.program) == [5]
    assert all(turn.wants_state for turn in story.new_steps())


def test_a_slow_node_is_left():
    story = GangStory(nodes=5, state_bytes=1000, ranks_max=99).reach(3)
    (slow := story.holders(2)[0]).speed = 0.5
    story.finish()
    assert slow.name not in story.loads and counts(story.program) == [10, 8]


def test_many_ranks_do_not_start_again_for_one_node_whose_speed_wavers():
    story = GangStory(nodes=21, ranks=23, state_bytes=1000, ranks_max=99, steps=30).reach(3)
    for step, speed in ((10, 0.3), (24, 1.0)):
        story.hosts[2].speed = speed
        story.reach(step)
    assert counts(story.program) == [42, 40]


@pytest.mark.parametrize(("clock", "launches"), [(0.6, [10]), (0.25, [10, 8])])
def test_only_a_far_slower_processor_is_left(clock, launches):
    story = GangStory(nodes=5, state_bytes=1000, ranks_max=99, steps=150).reach(3)
    story.holders(2)[0].clock = clock
    story.finish()
    assert counts(story.program) == launches


def test_large_pieces_are_shared_out_once():
    nbytes, cores = [1000] * 8 + [0] * 24, dict.fromkeys("abcd", 2)
    balancer = Balancer(Geometry(Topology(), 32))
    owners = spread(nbytes, spread([0] * 32, [], cores, balancer), cores, balancer)
    assert max(map(owners[:8].count, cores)) <= 3
    assert spread(nbytes, owners, cores, balancer) == owners


def test_pieces_that_are_known_to_be_large_are_shared_out_from_the_start():
    story = GangStory(ranks=32, state_bytes=1000, ranks_max=99)
    story.owners[RUN].topology = Topology(weights=bytes([255] * 8 + [0] * 24))
    story.run_until(lambda: RUN in story.audit.records and story.record.plan.layouts)
    assert len({story.record.plan.layouts[0].owner(each) for each in range(8)}) >= 3


@pytest.mark.parametrize(("analysis_s", "launches"), [(0.001, 1), (0.2, 2)])
def test_uneven_pieces_move_only_if_that_repays_the_launch(monkeypatch, analysis_s, launches):
    def learn(self, side, node, work, real=Costs.learn):
        real(self, side, node, work)
        self.nbytes = [10_000] * 8 + [0] * 24

    monkeypatch.setattr(Costs, "learn", learn)
    story = GangStory(ranks=32, costs_s=(0.1, analysis_s), steps=12, state_bytes=1, ranks_max=99)
    story.finish()
    assert len(counts(story.program)) == launches


def test_no_node_gets_all_the_empty_pieces():
    nbytes, cores = [4 << 20] * 100 + [0] * 156, {f"n{each}": 3 for each in range(32)}
    owners = spread(nbytes, [], cores, Balancer(Geometry(Topology(), 256)))
    assert max(map(owners.count, cores)) <= 24


def test_independent_ranks_move_only_for_a_clear_gain():
    cores, speeds = dict.fromkeys("ab", 1), dict.fromkeys("ab", 1.0)
    assert deal([4, 1, 4, 1], [*"abab"], cores, speeds) == [*"aabb"]
    assert deal([4, 3.9, 4, 3.9], [*"abab"], cores, speeds) == [*"abab"]


class WideStory(GangStory):
    """Two nodes of eight cores, whose analysis is a chain of four partitions' tasks."""

    def __init__(self, step_s, analysis_s, policy="auto"):
        World.__init__(self, 0, cores=[8, 8])
        costs_s = (4 * step_s, analysis_s)
        self.program = GangProgram(
            4, 30, lambda side, *_: costs_s[side], state_bytes=1000, ranks_max=99
        )
        self.submit(RUN, self.program, policy, nodes_min=2)
        self.finish()


def test_short_steps_leave_a_core_to_the_analysis_and_do_not_wait_for_it():
    story = WideStory(0.2, 0.08)
    assert counts(story.program) == [16, 14]
    assert story.step_s(5, 25) < 1.1 * 0.2 * 16 / 14 < WideStory(0.2, 0.08, "turns").step_s(5, 25)


def test_long_steps_take_all_cores():
    assert counts(WideStory(2, 0.08).program) == [16]


def test_an_analysis_that_outgrows_its_core_gets_the_others():
    assert WideStory(0.2, 0.8).step_s(5, 25) < 1.1 * WideStory(0.2, 0.8, "turns").step_s(5, 25)
