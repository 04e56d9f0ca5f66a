"""A lasting gang forks ranks only on the nodes that have none."""

import pytest

from tests.simulation import faults
from tests.simulation.scenario import heal, lasting_gangs, play, shuffle
from tests.simulation.test_draining_after_losses import ask
from tests.simulation.test_gangs import GangStory


def lasting():
    return GangStory(steps=999, state_bytes=1000, ranks_max=99, lasting=True, lingering=0).reach(2)


def launchers_on(host):
    pools = host.agent.pools.values()
    named = (each for pool in pools for at, each in pool.workers.items() if isinstance(at, str))
    return sum(not each.is_dead for each in named)


def test_the_survivors_of_a_loss_keep_their_ranks():
    story = lasting()
    story.begin(faults.destroy_machine, 0, story.hosts[3])
    story.recover()
    story.reach(story.record.saved + 3)
    assert len(story.loads) == 3 and len(story.program.forks) == 4


def test_only_a_node_that_leaves_loses_its_ranks():
    story = lasting()
    for count in (3, 4):
        ask(story, story.hosts[3], draining=count == 3)
        story.run_until(lambda: [len(each.nodes) for each in story.record.plan.layouts] == [count])  # noqa: B023
        story.reach(story.record.saved + 3)
        assert [*map(launchers_on, story.hosts)] == [1, 1, 1, count - 3]
    assert story.program.forks[4:] == [story.hosts[3]]


@pytest.mark.parametrize("like", [play, heal, shuffle])
def test_the_promises_hold(like):
    outcomes = {seed: lasting_gangs(seed, like=like)[1] for seed in range(5)}
    assert {seed: problems for seed, problems in outcomes.items() if problems} == {}
