"""A drain or an undo that is sent again undoes no order that came after its first time."""

import itertools

import pytest

from lockstep.protocol import client
from tests.simulation import faults
from tests.simulation.ordering import call
from tests.simulation.stories import Story
from tests.simulation.test_backups import restore
from tests.simulation.test_orders import draining
from tests.simulation.test_orders_apart import leave_on

NODE = "node-0"


class Operator(Story):
    def __init__(self):
        super().__init__(nodes=5, nodes_min=6)
        self.wait(10)
        self.backup, self._numbers = dict(self.ledger.keys), itertools.count(1)

    def order(self, drains):
        """Returns the request, as `Leader.call` has made it."""
        after = call(self, client.Survey(NODE), 10).orders_about_node
        request = client.Drain(NODE, drains, ticket=next(self._numbers).to_bytes(8), after=after)
        assert not isinstance(call(self, request), client.Refused)
        return request

    @property
    def is_draining(self):
        return NODE in draining(self)


def nothing(story, drains):
    pass


def fail_over(story, drains):
    story.begin(faults.kill_leader, 1)


def restore_ledger(story, drains):
    restore(story, story.backup)


def restore_without_a_quorum(story, drains):
    leave_on(story, [])
    restore(story, story.backup)
    story.add_node("stranger", 2)
    story.wait(10)


def many_more(story, drains):
    for each in (drains, not drains) * 5:
        story.order(each)


@pytest.mark.parametrize("drains", [True, False], ids=["drain", "undo"])
@pytest.mark.parametrize(
    "between", [nothing, fail_over, restore_ledger, restore_without_a_quorum, many_more]
)
def test_the_later_order_holds(drains, between):
    story = Operator()
    first = story.order(drains)
    story.order(not drains)
    between(story, drains)
    call(story, first, 10)
    leave_on(story, story.hosts)
    story.wait(10)
    assert "by a later order" in call(story, first).reason and story.is_draining != drains


def test_also_if_neither_had_a_quorum():
    story = Operator()
    leave_on(story, story.hosts[:2])
    story.begin(faults.kill_leader, 1)
    first = story.order(True)
    story.order(False)
    story.begin(faults.kill_leader, 1)
    assert isinstance(call(story, first, 10), client.Refused)
    leave_on(story, story.hosts)
    story.wait(10)
    assert isinstance(call(story, first), client.Refused) and not story.is_draining


def test_a_repeat_that_undoes_nothing_succeeds():
    story = Operator()
    first = story.order(True)
    story.begin(faults.kill_leader, 1)
    assert isinstance(call(story, first, 10), client.ClusterStatus)
    story.order(False)
    story.order(True)
    assert isinstance(call(story, first), client.ClusterStatus) and story.is_draining


def test_a_repeat_takes_no_give_up_back():
    story = Operator()
    first = story.order(True)
    leave_on(story, story.hosts[1:])
    story.wait(5)
    assert call(story, client.Drain(NODE, give_up=True, ticket=b"give up!")) and call(story, first)
    assert NODE in story.leader.core.leader.membership.given_up
