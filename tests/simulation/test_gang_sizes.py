"""On how many nodes a gang runs, if its user names none."""

import math

import pytest

from lockstep.controller.core.sharing.packing import PackingRequest, seat
from tests.sharing.test_queue import Floor
from tests.simulation import faults
from tests.simulation.gangs import GangProgram
from tests.simulation.stories import RUN
from tests.simulation.test_gangs import GangStory
from tests.simulation.world import World

SLOW_S, QUICK_S, EXCHANGES = 2.5e-3, 2e-5, 1000


class Sized(GangStory):
    """Eight nodes of two cores. An exchange takes a `trip_s` for each doubling of the nodes."""

    def __init__(self, core_s, trip_s, steps=14, states=None, ranks=0, **choices):
        """The program `states` so many times its true work, and the nodes report `trip_s`."""
        World.__init__(self, 0, cores=[2] * 8)
        self.core_s, self.trip_s, self.network.round_trip_s = core_s, trip_s, trip_s
        self.program = self.gang(steps, states, ranks)
        self.submit(RUN, self.program, **choices)

    def gang(self, steps, states, ranks=0):
        return GangProgram(
            ranks or 8,
            steps,
            lambda side, *_: 0.001 if side else self.core_s / (ranks or 8),
            state_bytes=1000,
            ranks_max=0 if ranks else 99,
            exchanges_s=lambda nodes: EXCHANGES * self.trip_s * math.log2(nodes),
            estimates={"step_core_s": states * self.core_s, "exchanges": EXCHANGES}
            if states
            else {},
        )

    @property
    def sizes(self):
        return sizes_of(self.program)


def sizes_of(program):
    return [len(turn.launch.hosts) for turn in program.turns if turn.launch]


def test_a_gang_keeps_no_node_that_slows_it_down():
    world = World(0, [2] * 4)

    def cost_s(side, *_):
        return 0.01 if side else 0.1 * len(world.audit.records[RUN].plan.owners) ** 2

    world.submit(RUN, GangProgram(8, 999, cost_s, state_bytes=1000, ranks_max=99))
    world.clock.run_for(60)
    assert len(world.audit.records[RUN].plan.owners) == 1


def test_ranks_that_leave_their_work_to_a_solver_keep_their_nodes():
    world = World(0, [1] * 4)
    program = GangProgram(4, 16, lambda side, *_: 0.01 if side else 1.0, has_solver=True)
    world.submit(RUN, program)
    world.clock.run_for(30)
    assert {*sizes_of(program)} == {4}
    assert world.audit.records[RUN].published == 15


@pytest.mark.parametrize(
    ("core_s", "trip_s", "ranks", "nodes"),
    [
        (3, SLOW_S, 0, 1),
        (3, QUICK_S, 0, 8),
        (90, SLOW_S, 0, 8),
        (3, SLOW_S, 4, 1),
        (90, SLOW_S, 4, 2),
    ],
)
def test_a_gang_that_states_its_costs_begins_on_the_best_size_and_stays(
    core_s, trip_s, ranks, nodes
):
    story = Sized(core_s, trip_s, steps=8, states=1, ranks=ranks)
    story.finish()
    assert story.sizes == [nodes]


@pytest.mark.parametrize(("states", "ranks"), [(None, 0), (100, 0), (None, 4)])
def test_two_measured_steps_take_a_gang_off_the_nodes_that_slow_it(states, ranks):
    story = Sized(3, SLOW_S, states=states, ranks=ranks)
    story.finish()
    launches = [turn.step for turn in story.program.turns if turn.launch]
    assert story.sizes[1:] == [1] and launches[1] <= 5


def test_a_gang_follows_its_costs_up_and_down():
    story = Sized(2, SLOW_S / 5, steps=70, states=0.5).reach(20)
    story.core_s = 10
    story.reach(40).core_s = 1
    story.finish()
    first, *between, last = story.sizes
    assert first == last == 1 and max(between) >= 4 and len(between) <= 3


def test_a_gang_takes_its_nodes_back_when_the_network_is_well_again():
    story = Sized(8, QUICK_S, steps=300, states=1).reach(10)
    story.trip_s = SLOW_S
    story.run_until(lambda: story.sizes[-1] < 8)
    story.trip_s = QUICK_S
    story.run_until(lambda: story.sizes[-1] == 8, limit_s=600)


def test_a_stall_moves_no_gang():
    story = Sized(8, QUICK_S, steps=30, states=1).reach(5)
    story.trip_s = SLOW_S
    story.wait(0.6)
    story.trip_s = QUICK_S
    story.finish()
    assert story.sizes == [8]


def test_noise_does_not_keep_moving_a_gang_whose_sizes_are_alike():
    story = Sized(4, SLOW_S / 3, steps=200, states=1)
    for step in range(199):
        story.reach(step).trip_s = SLOW_S / 3 * story.random.uniform(0.7, 1.3)
    assert len(story.sizes) <= 3


@pytest.mark.parametrize("choice", [{"nodes_min": 4}, {"nodes_max": 4}])
def test_a_users_number_of_nodes_holds_and_the_status_says_what_it_costs(choice):
    story = Sized(3, SLOW_S, steps=12, states=1, **choice)
    story.run_until(lambda: "efficiency" in story.reach(4).reason)
    assert story.sizes == [4]
    assert "network-bound: the ranks wait for messages between 4 nodes" in story.reason
    assert "times as fast, use 1 node" in story.reason


def test_a_node_that_heals_takes_the_place_of_its_spare():
    story = Sized(3, SLOW_S, steps=40, states=1).reach(3)
    story.begin(faults.cut_from_all, 10, first := story.holders()[0], "both")
    story.finish()
    assert story.sizes == [1, 1, 1] and [*story.loads] == [first.name]


def test_gangs_that_lose_little_by_it_have_a_node_fewer_in_place_of_a_shared_one():
    story = Sized(12, SLOW_S / 2, steps=99, states=1)
    for other in ("second", "third"):
        story.submit(other, story.gang(99, states=1))
    story.wait(40)
    crews = [name for record in story.audit.records.values() for name in record.plan.crew]
    assert len(crews) == len({*crews}) == 8


def test_a_crew_that_shrinks_keeps_the_nodes_that_have_its_partitions():
    floor = Floor(4)
    parties = {RUN: PackingRequest(2, 16, 0, [*floor.nodes], owners={"n02", "n03"})}
    assert seat(parties, floor.nodes, set()) == {RUN: ["n02", "n03"]}


def test_a_run_prefers_a_node_that_was_not_slow_and_that_no_other_is_still_leaving():
    floor = Floor(4)
    old = PackingRequest(1, 16, 0, ["n00"], owners={"n00", "n01"})
    parties = {"old": old, RUN: PackingRequest(1, 16, 0, [])}
    assert seat(parties, floor.nodes, {"n02"})[RUN] == ["n03"]


def test_a_gang_with_large_snapshots_begins_on_enough_nodes_to_save_them():
    story = Sized(3, SLOW_S, states=1, size=2 * 10**9)
    story.run_until(lambda: story.sizes)
    assert story.sizes[0] >= 3


def test_a_distant_leader_does_not_pass_for_a_slow_network():
    world = World(0, cores=[2] * 8)
    world.network.to_leader_s = 2 * SLOW_S
    world.clock.run_for(8)
    estimates = {"step_core_s": 8, "exchanges": EXCHANGES}
    program = GangProgram(8, 4, lambda *_: 1, state_bytes=1000, ranks_max=99, estimates=estimates)
    world.submit(RUN, program)
    world.run_until(lambda: program.turns)
    assert sizes_of(program) == [8]


def test_among_sizes_that_seem_alike_a_gang_begins_on_one_that_is_safe_either_way():
    story = Sized(6, SLOW_S / 5, states=1)
    story.run_until(lambda: story.sizes)
    assert 3 <= story.sizes[0] <= 5
