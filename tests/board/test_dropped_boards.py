import gc
from pathlib import Path

from lockstep.node.boards import shared_board


def arenas():
    gc.collect()
    return Path("/proc/self/maps").read_text().count("lockstep-arena")


def test_a_board_that_the_collector_frees_leaves_no_mapping():
    before = arenas()
    for _ in range(5):
        cycle = [shared_board(1)]
        cycle.append(cycle)
    del cycle
    assert arenas() <= before
