"""A node whose link is slow is set aside, and no other is."""

import pytest

from tests.simulation import network
from tests.simulation.test_gangs import GangStory
from tests.simulation.test_sick_nodes import running, steps_in, survey

_TRIAL_S = 15  # At this rate, each of its four timings lasts until it is given up.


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


@pytest.mark.xfail(strict=False, reason="ranks tell their waits only when their step ends")
@pytest.mark.parametrize("waits", [0.0, 0.6])
def test_a_gang_leaves_a_slow_link_without_ending_the_step_that_it_stretches(throttle, waits):
    story = GangStory(5, costs_s=(2, 0.1), state_bytes=1000, ranks_max=99, waits=waits).reach(3)
    step_s, slow = story.step_s(1, 3), story.holders(2)[0]
    throttle(story, lambda *pair: slow.machine in pair)
    slow.clock = 0.01  # Simulated ranks send nothing, so this stretches their next step.
    story.wait(3 * step_s + _TRIAL_S)
    assert [*survey(story)] == [slow.name]
    story.finish()


def test_a_slow_network_accuses_nobody(throttle):
    story = running(4, tasks=1, partitions=4)
    throttle(story, lambda *_: True)
    story.wait(120)
    assert not (survey(story) or story.record.totals.recoveries)
