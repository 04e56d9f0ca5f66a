"""Late is not dead: overload and a crowd of newcomers cost no eviction and no failover."""

import itertools

import pytest

from lockstep.controller.core.consensus.election import LEASE_S, MARGIN_S, VACANT_KEY, Election
from lockstep.controller.core.diagnosis import summary
from lockstep.node.core import node
from tests.simulation import agent
from tests.simulation.program import Program
from tests.simulation.world import World


def running_world():
    world = World(0, [4] * 6)
    world.submit("run", Program(6, 1000, lambda *_: 0.3, tasks=1), nodes_min=6)
    world.run_until(lambda: world.audit.published["run"] > 10, every_s=0.5)
    return world


def silence(world, victim, seconds):
    """Whether a node that says nothing for so long, on a link that stays open, is evicted."""
    shell = world.host(victim).agent
    shell.node._report_at = shell.now + seconds
    world.clock.run_for(seconds + 1)
    return any(f"{victim} is evicted" in line for line in world.story)


def starve(world, monkeypatch):
    monkeypatch.setattr(node, "REPORT_EVERY_S", 0.8)
    monkeypatch.setattr(agent, "TICK_S", 0.3)
    world.clock.run_for(10)


def reason(world):
    leader = world.leader.core.leader
    return summary.reason(leader.registry.runs["run"], leader.membership, world.clock.now)


def test_a_silent_node_is_evicted_soon_while_the_others_are_punctual():
    world = running_world()
    assert "too few tasks: 6 at a time for 24 cores" in reason(world)
    assert silence(world, "node-2", 3)


@pytest.mark.parametrize(("seconds", "evicted"), [(5, False), (9, True)])
def test_it_gets_longer_while_most_are_late(monkeypatch, seconds, evicted):
    starve(world := running_world(), monkeypatch)
    assert reason(world).startswith("overloaded: the nodes wait for a CPU")
    assert silence(world, "node-2", seconds) == evicted


class Pair:
    """Two elections on a ledger that answers at once."""

    def __init__(self):
        self.now, self.keys, self._out = 0.0, {VACANT_KEY: b"1"}, []
        token = map(str, itertools.count()).__next__
        self.members = [Election(name, token, self._out) for name in "ab"]
        self.run(1)

    @property
    def leader(self):
        leading = [each for each in self.members if each.term]
        return max(leading, key=lambda each: each.term.epoch, default=None)

    def run(self, seconds, without=None):
        for _ in range(round(seconds * 10)):
            self.now += 0.1
            for member in (each for each in self.members if each is not without):
                member.tick(self.now)
                self._answer(member.renewal(self.now))
                while self._out:
                    self._answer(self._out.pop(0))

    def _answer(self, effect):
        if hasattr(effect, "prefix"):
            effect.then(dict(self.keys), self.now)
        elif hasattr(effect, "put"):
            applied = all(self.keys.get(key) == value for key, value in effect.expect.items())
            keys = self.keys | (effect.put if applied else {})
            self.keys = {key: value for key, value in keys.items() if value is not None}
            effect.then(applied, self.now)


def test_a_leader_that_trails_a_standby_yields_only_once_it_stops_gaining():
    pair = Pair()
    leader, standby = pair.members
    standby.reach = 500
    for leader.reach in range(0, 400, 20):
        pair.run(0.5)
        assert pair.leader is leader
    pair.run(4)
    assert pair.leader is standby


def test_controllers_that_keep_being_late_stop_ousting_each_other():
    pair = Pair()
    for _ in range(10):
        pair.run(LEASE_S + MARGIN_S + 1, without=pair.leader)
        pair.run(1)
    assert pair.leader.term.epoch <= 5
    pair.run(10, without=(dead := pair.leader))
    assert pair.leader is not dead
