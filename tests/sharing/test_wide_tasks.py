"""A wide task gets the cores that the analysis leaves."""

from types import SimpleNamespace

import pytest

from lockstep.cluster.local.run import Options
from lockstep.node.core.scheduling.core_table import CoreTable
from lockstep.protocol.control import Share
from lockstep.protocol.graph import Side


class ReadyQueue:
    def __init__(self, side, borrows):
        self.side, self.tenant, self.family = side, ("run", side), [("run", each) for each in Side]
        self.borrows, self.open, self.loan, self.items = borrows, True, 0, []
        self.width, self.keeps_rows, self.hosts, self.is_malleable = 0, False, False, False

    def add(self, cost_s):
        wide = self.side is Side.SIMULATION
        self.items.append(SimpleNamespace(lane=self, wide=wide, predicted_s=cost_s))

    @property
    def waiting(self):
        return len(self.items)

    def head(self):
        return self.items[0]

    def start(self, row):
        return self.items.pop(0)


def play(analysis_s, borrows=True):
    """Steps of 12 core-seconds on 4 cores, each analysed by a chain of 4 tasks."""
    table, lanes = CoreTable(4), [ReadyQueue(side, borrows) for side in Side]
    simulation, analysis = lanes
    simulation.siblings = analysis.siblings = lanes
    table.grant([Share("run", (3, 1))])
    simulation.add(12)
    now, ends, widths, chain = 0.0, {}, [], 0
    while len(widths) < 6:
        for row, item in table.assign(lanes, now):
            ends[row.index] = now + item.predicted_s / len(row.rows)
            widths += [len(row.rows)] * item.wide
        table.validate()
        now = ends.pop(index := min(ends, key=ends.get))
        if table.release(table.rows[index].item.lane.tenant[0], index, now)[0].wide:
            simulation.add(12)
            chain += 4
        if chain and not analysis.waiting and not table.running[analysis.tenant]:
            analysis.add(analysis_s / 4)
            chain -= 1
    return widths


def test_it_waits_for_a_small_analysis_and_takes_all_cores():
    assert play(analysis_s=0.2) == [4] * 6


def test_it_runs_beside_an_analysis_that_needs_its_core():
    assert play(analysis_s=3) == [4, 3, 3, 3, 3, 3]


def test_a_policy_without_lending_keeps_its_split():
    assert play(analysis_s=0.2, borrows=False) == [3] * 6


@pytest.mark.parametrize(
    ("options", "usable", "partitions", "cores"),
    [
        ({}, 32, 1, [31, 1]),
        ({}, 32, 2, [16, 16]),
        ({}, 32, 99, [8] * 4),
        ({}, 2, 1, [1, 1]),
        ({}, 1, 1, [1, 1]),
        ({"nodes": 2}, 32, 1, [16, 16]),
    ],
)
def test_a_local_cluster_has_its_cores_where_the_partitions_are(options, usable, partitions, cores):
    assert Options(**options).shape(usable, lambda: partitions).node_cores == cores
