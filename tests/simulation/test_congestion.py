"""Shipping a task adds bytes to a link, which is no help where that link is the limit."""

import pytest
from msgspec import structs

from tests.simulation.program import Program
from tests.simulation.world import World


@pytest.mark.parametrize(("send_busy", "ships"), [(0.3, True), (0.9, False)])
def test_a_node_whose_link_is_full_of_copies_keeps_its_tasks(send_busy, ships):
    world = World(0, [2] * 3)
    nodes = [host.agent.node for host in world.hosts]
    for node in nodes:
        node._disk = structs.replace(node._disk, send_busy=send_busy)
        node.on_vault = lambda news, tell=node.on_vault: hasattr(news, "disk") or tell(news)
    hot = Program(3, 100, lambda side, step, partition: 0.2 if partition else 2.0, tasks=20)
    world.submit("run", hot, "auto:no-move", nodes_min=3)
    world.run_until(lambda: world.audit.published["run"] > 3, limit_s=300)
    assert any(node.runs["run"].attempt.shipping.tasks_shipped for node in nodes) == ships
