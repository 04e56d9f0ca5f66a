"""A client repeats an order whose answer it has lost, perhaps to another leader."""

import pytest

from lockstep.protocol import client
from tests.simulation import faults
from tests.simulation.ordering import call
from tests.simulation.stories import RUN
from tests.simulation.test_orders import held


@pytest.mark.parametrize(
    ("first", "later"),
    [(client.Resume, client.Cancel), (client.Cancel, client.Resume), (client.Pause, client.Resume)],
)
def test_the_repeat_undoes_no_later_order(first, later):
    story, order = held(), first(RUN, ticket=b"repeated")
    if first is client.Resume:
        call(story, client.Cancel(RUN))
    for _ in range(2):
        assert isinstance(call(story, order), client.RunStatus)
    story.run_until(lambda: story.record.phase.stopped != (first is client.Resume))
    assert isinstance(call(story, later(RUN, ticket=b"once")), client.RunStatus)
    story.begin(faults.kill_leader, 1)
    story.wait(6)
    assert "took effect, but" in call(story, order).reason
    story.wait(10)
    assert story.record.phase.stopped == (later is client.Cancel)
