"""The parts of a gang that grow with its size, at the size of a whole cluster."""

import random
import re
from collections import Counter

from lockstep.client.rank_count import Offer
from lockstep.controller.core.placement.gangs import place
from lockstep.node.core.gang.fences import Fences
from lockstep.protocol.gang import Figures, with_spares
from lockstep.protocol.peer import Fence
from lockstep.protocol.policy import Policy
from lockstep.worker.gang.mpi.pmi import _mapping

NODES = [f"n{at}" for at in range(1000)]


def placed(count, before, nodes):
    return place(count, before, dict.fromkeys(nodes, 32), dict.fromkeys(nodes, 1.0))


def test_a_fence_gives_all_parts_to_all_nodes_in_any_order_over_few_links():
    chance, pending, links, got = random.Random(0), [], Counter(), {}

    def sender(name):
        def send(to, fence):
            links[name] += 1
            pending.append((fences[to].receive, fence))

        return send

    def enter(name):
        part = Fence("run", 1, [], "key", f"{name} ".encode(), Figures(turn_s=int(name[1:])))
        fences[name].enter(NODES, part, lambda total: got.update({name: total}))

    fences = {name: Fences(name, sender(name)) for name in NODES}
    pending += [(enter, name) for name in NODES]
    while pending:
        act, argument = pending.pop(chance.randrange(len(pending)))
        act(argument)
    assert [got[name] for name in NODES] == [got["n0"]] * 1000 and max(links.values()) <= 17
    assert sorted(got["n0"].data.decode().split()) == sorted(NODES)
    assert got["n0"].figures.turn_s == 999


def test_a_lost_node_s_ranks_find_free_cores_and_go_back():
    for nodes in (NODES[:16], NODES[:512]):
        count = Offer.of_nodes([32] * len(nodes), Policy()).ranks
        assert count >= 0.93 * 32 * len(nodes) and with_spares(count // 32) == len(nodes)
        before = placed(count, [], nodes)
        after = placed(count, before, [each for each in nodes if each != "n7"])
        assert {a for a, b in zip(before, after, strict=True) if a != b} == {"n7"}
        assert max(Counter(after).values()) <= 32
        back = placed(count, after, nodes)
        assert {b for a, b in zip(after, back, strict=True) if a != b} == {"n7"}
        assert sum(a != b for a, b in zip(before, back, strict=True)) <= 32


def test_the_map_of_hosts_names_every_rank_s():
    hosts = [at // 31 for at in range(16_000)]
    assert len(_mapping(hosts)) < 40
    hosts[217:248] = range(100, 131)
    triples = (map(int, each) for each in re.findall(rb"(\d+),(\d+),(\d+)", _mapping(hosts)))
    assert [a + n for a, count, each in triples for n in range(count) for _ in range(each)] == hosts
