"""A connection that is reset, or that loses messages, costs no recovery."""

import pytest

from lockstep.net.dial import SILENCE_S
from lockstep.protocol.record import Phase
from tests.simulation.stories import Story


def ends_between(story, role, other_role):
    def plays(process, role):
        if role == "leader":
            return process is story.leader
        return any(process is (h.agent if role == "agent" else h.agent.vault) for h in story.hosts)

    ends = [end for end in story.network.ends if end.other and not end.closed]
    return [e for e in ends if plays(e.process, role) and plays(e.other.process, other_role)]


@pytest.mark.parametrize("seed", range(3))
def test_resets_cost_no_recovery(seed):
    story = Story(policy="auto", seed=seed, partitions=9, steps=20).reach(1)
    story.hosts[0].speed = 0.5  # So that tasks are shipped, and partitions move.
    story.network.jitter_s = 0.02
    while story.record.phase is Phase.RUNNING:
        ends = ends_between(story, "agent", "agent") + ends_between(story, "vault", "vault")
        story.network.reset(end for end in ends if story.random.random() < 0.02)
        story.wait(0.03)
    story.finish()
    assert story.record.totals.recoveries == 0 < story.record.totals.partitions_moved


@pytest.mark.parametrize(("role", "count"), [("agent", 1), ("agent", 10**9), ("vault", 10**9)])
def test_messages_that_are_lost_on_live_connections_are_sent_again(role, count):
    story = Story(steps=8).reach(1)
    for end in ends_between(story, role, role):
        end.to_lose = count
    story.finish()
    assert story.record.totals.recoveries == 0


@pytest.mark.parametrize("roles", [("leader", "agent"), ("agent", "leader")])
def test_a_node_replaces_a_live_connection_on_which_its_leader_does_not_answer(roles):
    story = Story(nodes=2, steps=8).reach(1)
    ends_between(story, *roles)[0].to_lose = 10**9
    story.finish()


def test_a_cut_between_two_nodes_is_reported_without_a_second_try():
    story = Story().reach(1)
    story.network.cut([(story.holders(0)[0].machine, story.holders(1)[0].machine)])
    story.wait(SILENCE_S + 1.5)
    assert any(node.cut_from for node in story.leader.core.leader.membership.nodes.values())


def test_a_path_that_resets_every_connection_is_given_up():
    story = Story().reach(1)
    pair, generation = {story.holders(p)[0].agent for p in (0, 1)}, story.record.generation
    for agent in pair:
        agent.accept = lambda end, caller, accept=agent.accept: (
            accept(end, caller),
            story.network.reset([end] * (caller in pair)),
        )
    story.network.reset(ends_between(story, "agent", "agent"))
    story.wait(SILENCE_S)
    assert story.record.generation > generation
