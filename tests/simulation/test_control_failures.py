"""The default policy at 512 nodes, beside a naive controller that shows each trial to be hard.

The naive one does the same on every node, so 32 of them show its failure.
"""

import pytest

from benchmarks.control import trials
from lockstep.protocol.record import LAG_STEPS_MAX

CORES = 8
STEPS_HELD_MAX = LAG_STEPS_MAX + 3

# 512 nodes take five minutes of a core. All that these tests judge is in simulated time.
takes_minutes = pytest.mark.timeout(2400)


@takes_minutes
def test_f1_stale_reports_do_not_make_cores_oscillate():
    default = trials.run("stale", False, 512, CORES, seconds=21)
    naive = trials.run("stale", True, 32, CORES, seconds=40)
    assert default.samples[-1].published >= 3
    assert default.moved_per_s < 0.005
    assert naive.moved_per_s > 20 * default.moved_per_s
    assert default.interrupted == 0


@takes_minutes
def test_f2_one_slow_node_starves_no_other():
    default = trials.run("slow", False, 512, CORES, seconds=21)
    naive = trials.run("slow", True, 32, CORES, seconds=50)
    needed = trials.ANALYSIS_SHARE * CORES
    assert min(each.analysis_cores for each in default.settled) > needed - 0.5
    assert max(each.snapshot_steps for each in default.samples) <= STEPS_HELD_MAX
    bound = 2 * STEPS_HELD_MAX * trials.STEP_BYTES_PER_NODE  # Its own copies, and its partner's.
    assert max(each.snapshot_bytes for each in default.samples) <= bound
    assert naive.analysis_cores < needed / 2
    assert naive.samples[-1].snapshot_bytes > 2 * bound
