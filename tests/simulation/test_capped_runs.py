"""A cap stops, fails or keeps waiting no run that fits it, and no fault lifts it."""

from types import SimpleNamespace

import pytest

from lockstep.controller.core.sharing import caps
from lockstep.protocol import client
from lockstep.protocol.record import SNAPSHOTS_IN_MEMORY, Phase
from tests.simulation import agent, controller, faults, users
from tests.simulation.program import Program
from tests.simulation.test_caps_and_usage import ask, replace_the_leader
from tests.simulation.test_releases import OLD, OTHER_PHYSICS
from tests.simulation.world import World


class Capped(World):
    def __init__(self, cores, cap):
        super().__init__(0, cores)
        self.clock.run_for(10)
        assert ask(self, client.Cap("ada", cap)).caps == {"ada": cap}

    def start(self, run, partitions=12, **options):
        self.submit(run, Program(partitions, 10_000, lambda *_: 0.3), **options)
        self.run_until(lambda: run in self.audit.records)

    def advance(self, run, steps=3):
        last = self.audit.published[run] + steps
        self.run_until(lambda: self.audit.published[run] >= last, limit_s=60)

    def plan(self, run):
        return self.audit.records[run].plan


@pytest.fixture(autouse=True)
def _all_runs_are_adas(monkeypatch):
    monkeypatch.setattr(users, "User", lambda *_, real=users.User, **o: real("ada", "ada", **o))


def test_a_run_gets_the_small_nodes_if_only_those_give_it_enough():
    world = Capped([4, 2, 2], 4)
    world.start("a", nodes_min=2)
    world.advance("a")
    assert world.plan("a").owners == {"node-1", "node-2"}


def test_a_run_that_can_never_fit_holds_up_no_later_one():
    world = Capped([2, 2, 2], 4)
    world.start("a", nodes_min=3)
    world.start("b")
    world.advance("b")
    assert "cap of 4 cores" in ask(world, client.Inspect("a")).reason


@pytest.mark.parametrize("cut", [1, 2])
def test_healed_nodes_return_and_take_the_places_of_their_spares(cut):
    world = Capped([2] * 5, 6)
    world.start("a")
    world.advance("a")
    names = sorted(world.plan("a").owners)[-cut:]
    for name in names:
        world.spawn(faults.cut_from_all(world, 6, world.host(name)))
    crews = set()
    for _ in range(60):
        world.clock.run_for(0.5)
        crews.add(world.plan("a").crew)
    assert {*names} <= {*world.plan("a").crew} and max(map(len, crews)) == 3
    world.advance("a")


def test_a_running_run_keeps_a_node_of_its_release_while_queued_ones_want_the_next(monkeypatch):
    monkeypatch.setattr(controller, "VERSION", OLD)
    world = Capped([2] * 4, 2)
    for run in "abc":
        world.start(run)
    world.advance("a")
    [own] = map(world.host, world.plan("a").owners)
    monkeypatch.setattr(controller, "VERSION", OTHER_PHYSICS)
    for host in (next(each for each in reversed(world.hosts) if each is not own), own):
        world.spawn(faults.kill_node(world, 1, host))
        world.clock.run_for(10)
    world.advance("a")


@pytest.mark.parametrize("fault", [faults.lose_all_power, faults.kill_leader])
def test_a_new_leader_leaves_a_run_the_nodes_whose_memory_it_needs(fault, monkeypatch):
    monkeypatch.setattr(agent, "_MEMORY_BYTES", 4_000_000 * SNAPSHOTS_IN_MEMORY)
    world = Capped([2] * 4, 8)
    world.submit("a", Program(12, 10_000, lambda *_: 0.3, piece_bytes=1_200_000), size=1)
    world.advance("a")
    ask(world, client.Cap("ada", 2))
    world.advance("a")
    world.spawn(fault(world, 2))
    sizes = set()
    for _ in range(80):
        world.clock.run_for(0.5)
        record = world.audit.records["a"]
        sizes.add(len(record.plan.crew) if record.phase is Phase.RUNNING else 4)
    assert sizes == {4}


def test_a_small_node_is_not_counted_on_twice():
    nodes = {
        name: SimpleNamespace(cores=cores, hello=SimpleNamespace(memory_bytes=1))
        for name, cores in zip("abcd", (1, 2, 2, 3), strict=True)
    }
    waiting = caps.Tenant(False, (), set(), set(), 3, 0, set())
    assert caps.allowance(5, [waiting], ["bcd"], nodes).nodes == {*"abc"}


def test_a_run_whose_memory_the_cap_cannot_hold_holds_up_no_later_one(monkeypatch):
    monkeypatch.setattr(agent, "_MEMORY_BYTES", 4_000_000 * SNAPSHOTS_IN_MEMORY)
    world = Capped([2] * 3, 2)
    world.start("a", size=6_000_000)
    world.start("b")
    world.advance("b")


def test_a_run_that_a_new_leader_resumes_keeps_to_a_lower_cap():
    world = Capped([2] * 4, 8)
    world.start("a")
    world.advance("a")
    world.owners["a"].holds = 1
    ask(world, client.Cancel("a"))
    ask(world, client.Cap("ada", 2))
    replace_the_leader(world)
    world.owners["a"].holds = 0
    world.run_until(lambda: world.audit.records["a"].phase is Phase.RUNNING, limit_s=60)
    assert len(world.plan("a").crew) == 1
