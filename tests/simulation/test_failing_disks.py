"""A program reads its files from the node's disk, and is not to blame when that disk fails."""

import pytest

from tests.simulation import faults
from tests.simulation.stories import RUN, Story


@pytest.mark.parametrize("lasts_s", [0.1, 100])
@pytest.mark.parametrize("how", ["unpacking", "loading", "running"])
def test_a_run_outlives_a_disk_that_fails_under_its_program(how, lasts_s):
    story = Story().reach(3)
    host = story.hosts[1]
    host.drive.failing = True
    story.network.kernel.after(lasts_s, setattr, host.drive, "failing", False)
    run = host.agent.node.runs[RUN]
    if how == "running":
        run.fail(story.record.saved + 1, "OSError: [Errno 5] Input/output error")
    elif how == "loading":
        host.agent.pools[RUN].stop()
        run.on_program_failed("OSError: [Errno 5] Input/output error")
    else:
        host.agent.pools[RUN].kill_server()
    host.agent.wake()
    story.finish()


@pytest.mark.parametrize("lasts_s", [0.5, 100])
def test_a_run_starts_although_a_disk_fails_as_it_is_unpacked(lasts_s):
    story = Story()
    story.add_node("machine-4", 2)
    story.run_until(lambda: RUN in story.audit.records and story.record.plan.crew, every_s=0.0001)
    with faults.changed(story.host(story.record.plan.crew[-1]).drive, "failing", True):
        story.wait(lasts_s)
    story.finish()
