"""Commands of an operator that overlap."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from benchmarks.sharing.lab import Job, running_lab
from lockstep.cluster import admin
from lockstep.errors import LockstepError
from lockstep.protocol.record import Phase
from tests.simulation.stories import Story
from tests.simulation.test_adoption import suspend
from tests.waiting import eventually


def test_a_drain_that_still_waits_gives_way_to_its_undo():
    with ThreadPoolExecutor() as pool, running_lab(3, 1) as lab:
        run = lab.submit("ada", Job(partitions=3, steps=9, task_s=3000))
        eventually(lambda: run.status().record.phase is Phase.RUNNING)
        node = run.status().record.plan.crew[0]

        def state():
            return next(n.state for n in lab.admin.status().nodes if n.member.name == node)

        waiting = pool.submit(admin.drain, lab.local.access, node)
        eventually(lambda: state() == "draining")
        admin.drain(lab.local.access, node, draining=False)
        with pytest.raises(LockstepError, match="taken back into service"):
            waiting.result(60)
        assert state() == "up"


def test_a_host_need_not_hand_over_the_runs_that_are_at_rest_for_a_stop():
    story = Story(3, steps=999).reach(2)
    suspend(story)
    saved, agent = story.record.saved, story.hosts[0].agent
    agent.node.is_leaving = True
    story.run_until(lambda: agent.node.may_leave(agent.now), limit_s=30)
    assert story.record.at_rest and story.record.saved == saved
