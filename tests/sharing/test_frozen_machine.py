"""A task does not count as hung for the time in which its whole machine stood still."""

from unittest.mock import Mock

import pytest

from lockstep.node.core.metrics.long_tasks import LongTaskWatch
from lockstep.node.core.scheduling.ready_queue import StolenTask
from lockstep.node.core.scheduling.rows import Row


@pytest.mark.parametrize(("looks", "overdue"), [([0, 11], 0), (range(12), 1)])
def test_only_the_time_that_the_agent_saw_counts(looks, overdue):
    task = Mock(StolenTask, step=1, lane=Mock(tenant=("run", 0)))
    task.name, task.lane.predictor.overdue_s = "work", lambda _: 5.0
    row = Row(0, task)
    table = Mock(taken=lambda: [row], has_suspended=lambda _: False, hosts={})
    watch = LongTaskWatch()
    for now in looks:
        watch.look(table, now)
    assert len([*watch.overdue(table, speed=1.0)]) == overdue
