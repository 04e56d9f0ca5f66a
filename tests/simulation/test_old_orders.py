"""A backup that is older than every order that the nodes' record still names."""

import pytest

from lockstep.protocol import client
from lockstep.protocol.record import Phase
from tests.simulation.stories import RUN, Story
from tests.simulation.test_backups import order, restore, restored_before_its_nodes, status_of


def stopped_often_since_a_backup(shown):
    story = Story(nodes=2, steps=99_999).reach(3)
    story.owners[RUN].holds = 1
    order(story, client.Cancel(RUN), Phase.CANCELLED)
    if shown is Phase.RUNNING:
        order(story, client.Resume(RUN), shown)
    backup = dict(story.ledger.keys)
    for _ in range(34):
        story.audit.searches.clear()
        order(story, client.Cancel(RUN), Phase.CANCELLED)
        order(story, client.Resume(RUN), Phase.RUNNING)
    return story.reach(story.record.published + 3), backup


def test_the_backup_s_own_stop_is_not_repeated():
    story, backup = stopped_often_since_a_backup(Phase.CANCELLED)
    goal = story.record.published + 40
    restore(story, backup)
    story.reach(goal)


@pytest.mark.parametrize("shown", [Phase.CANCELLED, Phase.RUNNING])
def test_a_stop_that_the_restored_ledger_confirmed_still_holds(shown):
    story, backup = stopped_often_since_a_backup(shown)
    published = story.record.published
    restored_before_its_nodes(story, backup)
    story.spawn(story.request(client.Cancel(RUN)))
    story.wait(30)
    record = status_of(story).record
    assert record.phase is Phase.CANCELLED and record.published >= published
