"""Two machines differ, and there is no third to say which of them is wrong."""

from lockstep.protocol.doubts import spoilt
from tests.simulation import sickness
from tests.simulation.test_wrong_numbers import FOR_EVER_S, started


def test_steps_with_wrong_numbers_are_no_success():
    story = started(2)
    story.begin(sickness.miscompute, FOR_EVER_S, story.hosts[1])
    story.reach(7).wait(1)
    assert spoilt(story.record.steps_in_doubt)
