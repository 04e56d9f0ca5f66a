"""A node whose link is slow is set aside, and no other is."""

import pytest

from tests.simulation import network
from tests.simulation.test_sick_nodes import running, steps_in, survey


@pytest.fixture
def throttle(monkeypatch):
    """Slows the copies between two machines, if `is_slow` for them, to 200 bytes a second."""

    def slow_down(story, is_slow):
        def crawl(end, message):
            ends = (end.process.machine, end.other and end.other.process.machine)
            if isinstance(message, bytes) and is_slow(*ends):
                end._arrives_at = max(end._arrives_at, story.clock.now) + len(message) / 200
            transmit(end, message)

        transmit = network.End._transmit
        monkeypatch.setattr(network.End, "_transmit", crawl)

    return slow_down


@pytest.mark.parametrize("ends", [(0, 1), (0,), (1,)], ids=["both ways", "out", "in"])
def test_a_node_with_a_slow_link_holds_no_run_up(throttle, ends):
    story = running(6, tasks=1, partitions=6)
    usual, slow = steps_in(story, 15), story.hosts[-1]
    throttle(story, lambda *pair: any(pair[each] == slow.machine for each in ends))
    story.wait(90)
    assert steps_in(story, 30) > usual / 2
    assert [*survey(story)] == [slow.name]


def test_a_slow_network_accuses_nobody(throttle):
    story = running(4, tasks=1, partitions=4)
    throttle(story, lambda *_: True)
    story.wait(120)
    assert not (survey(story) or story.record.totals.recoveries)
