"""Each answer to "why is my run slow?", in the situation that calls for it.

Where a bottleneck is planted, the first verdict must name it and give it most of the lost time,
and following its advice must help.
"""

import os
import random
import re
from typing import NamedTuple

import psutil
import pytest

from benchmarks.sharing.lab import running_lab
from tests.sharing.waiting import until

STARTING = ("starting", "loading the program on", "measuring its first steps")

pytestmark = pytest.mark.xdist_group("reasons")


def costs(partitions, simulation, analysis, more=""):
    return (
        'app = "synthetic"\nmode = "sleep"\nsteps = 100_000\nrounds = 1\nresult_bytes = 0\n'
        f"partitions = {partitions}\n[analysis]\ncost = {analysis}\n[sim]\ncost = {simulation}\n"
        + more
    )


EVEN = costs(8, 0.2, 0.2)
HOT = 'schedule = [{ kind = "spot", times = 16, share = 0.25, start = 0.5 }]\n'
PROGRAM = """
import time
import lockstep

@lockstep.task
def advance(x):
    {task}

def simulate(step):
    {unfolding}
    step.save("x", advance(step.previous("x")))

program = lockstep.Program(
    start=lambda step: step.save("x", 0), simulate=simulate, analyse=lambda step: None,
    partitions=4, steps=100_000,
)
"""
ANALYSIS = """
import lockstep

@lockstep.task
def measure(before, seconds):
    lockstep.sleep(seconds)

@lockstep.task
def join(*parts):
    return 0

def analyse(step):
    if step.partition == 0:
        before = step.carried("x")
        step.carry("x", join(*[measure(before, 0.7 / {tasks}) for _ in range({tasks})]))

program = lockstep.Program(
    start=lambda step: step.save("x", 0), simulate=lambda step: step.save("x", join()),
    analyse=analyse, partitions=4, steps=100_000, sleeping=True,
)
"""


class Verdict(NamedTuple):
    line: str
    step_s: float

    @property
    def efficiency(self):
        return int(re.search(r"efficiency now (\d+)%", self.line)[1])

    def blames(self, start):
        share = re.search(r"\((\d+)% of the lost time\); \w", self.line)
        assert self.line.startswith(start) and share and int(share[1]) > 50, self.line
        return self


@pytest.fixture(scope="module")
def lab():
    with running_lab(2, 2) as lab:
        yield lab


def submit(lab, text, user="ada", **options):
    path = lab.folder / ("job.toml" if text.startswith("app") else "job.py")
    path.write_text(text)
    return lab.user(user).submit(path, **{"nodes_min": 2} | options)


def first_verdict(run):
    """Whatever it says before that must only be that it does not know yet."""
    try:
        first = until(run.status, lambda status: status.record.published >= 0).record
        status = until(run.status, lambda status: not status.reason.startswith(STARTING))
    finally:
        run.cancel()
    print(status.reason)
    steps = status.record.published - first.published
    return Verdict(status.reason, (status.record.totals.wall_s - first.totals.wall_s) / steps)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (EVEN, "compute-bound, with the work even"),
        (costs(8, 0.1, 0.3), "analysis-bound, with 75% of the work"),
        (costs(8, 0.3, 0.1), "simulation-bound, with 75% of the work"),
    ],
    ids=["even", "analysis", "simulation"],
)
def test_busy_cores_are_no_bottleneck(lab, text, expected):
    line = first_verdict(submit(lab, text)).line
    assert line.startswith(expected) and "lost time" not in line, line


@pytest.mark.parametrize(
    ("expected", "planted", "advised"),
    [
        ("too few partitions: 1 for 4 cores", costs(1, 0.8, 0.04), costs(4, 0.2, 0.01)),
        (
            "hot partition: 2 on",
            costs(4, 0.05, 0.01, HOT),
            costs(4, 0.05, 0.01, HOT + "task_s = 0.05"),
        ),
        (
            "serial task: cores wait for serial",
            costs(8, 0.02, 0.01, "serial = 0.7"),
            costs(8, 0.02 + 0.7 / 8, 0.01),
        ),
        (
            "analysis-bound: the simulation waits for the analysis, most for its task measure",
            ANALYSIS.format(tasks=1),
            ANALYSIS.format(tasks=8),
        ),
    ],
    ids=["few partitions", "hot partition", "serial task", "slow analysis"],
)
def test_the_same_work_goes_faster_as_advised(lab, expected, planted, advised):
    before = first_verdict(submit(lab, planted)).blames(expected)
    assert first_verdict(submit(lab, advised)).step_s < 0.75 * before.step_s


@pytest.mark.parametrize(
    ("expected", "text", "policy"),
    [
        ("too few partitions", costs(1, 0.5, 0.05), "auto"),
        ("hot partition: 2 on", costs(4, 0.05, 0.02, HOT.replace("16", "12")), "auto"),
        ("policy static:1", costs(2, 0.05, 0.5), "static:1"),
    ],
    ids=["few partitions", "hot partition", "static split"],
)
def test_a_milder_bottleneck_is_named_too(lab, expected, text, policy):
    line = first_verdict(submit(lab, text, policy=policy, nodes_min=1)).line
    assert line.startswith(expected), line


def test_a_split_that_starves_the_analysis(lab):
    text = costs(8, 0.01, 0.2)
    before = first_verdict(submit(lab, text, policy="static:1")).blames("policy static:1 leaves")
    assert first_verdict(submit(lab, text)).step_s < 0.75 * before.step_s


def test_near_empty_steps(lab):
    """On a busy machine they take so long that one part of the runtime is named instead."""
    verdict = first_verdict(submit(lab, costs(4, 0, 0)))
    if verdict.step_s < 0.03:
        verdict.blames("short steps")
    assert not verdict.line.startswith(("slow node", "hot", "serial", "too few")), verdict.line


@pytest.mark.parametrize(
    ("expected", "task", "unfolding"),
    [
        ("unfolding", "return x", "step.number, time.sleep(0.3)"),  # So that every step unfolds.
        ("blocked tasks", "time.sleep(0.3)", "pass"),
    ],
)
def test_a_program_that_waits_by_itself(lab, expected, task, unfolding):
    first_verdict(submit(lab, PROGRAM.format(task=task, unfolding=unfolding))).blames(expected)


def test_a_slow_node():
    with running_lab(2, 2, slow={1: 4}) as lab:
        first_verdict(submit(lab, EVEN)).blames("slow node: node-001 runs at 2")


def test_runs_that_share_a_core():
    """The queue gives each run a core of its own for as long as it can."""
    with running_lab(2, 1) as lab:
        text = costs(4, 0.1, 0.1)
        others = [submit(lab, text, user, nodes_min=1) for user in ("bob", "cy", "di")]
        until(lambda: all(run.status().record.published >= 0 for run in others))
        verdict = first_verdict(submit(lab, text, nodes_min=1)).blames("shared cores: ")
        assert any(f"while run {run.id} has the cores of node-" in verdict.line for run in others)
        for run in others:
            run.cancel()
        assert first_verdict(submit(lab, text)).step_s < 0.75 * verdict.step_s


def test_a_cpu_that_other_processes_use():
    """Here they are the cluster's own: its four cores are one CPU."""
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {random.choice(sorted(allowed))})
    try:
        with running_lab(2, 2) as lab:
            os.sched_setaffinity(0, allowed)
            run = submit(lab, costs(8, 0.04, 0.04).replace("sleep", "burn"), policy="lend")
            first_verdict(run).blames(("other processes", "slow node"))
    finally:
        os.sched_setaffinity(0, allowed)


def test_a_slow_disk(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, time\nos.fdatasync = lambda fd, sync=os.fdatasync: time.sleep(0.15) or sync(fd)"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with running_lab(2, 2) as lab:
        first_verdict(submit(lab, costs(4, 0.01, 0.01))).blames("disk-bound: node-")


def test_a_wide_task_loses_nothing_on_fewer_nodes(lab):
    text = PROGRAM.format(task="lockstep.sleep(0.5)", unfolding="pass")
    text = text.replace(".task", ".task(wide=True)").replace("partitions=4", "partitions=1")
    before = first_verdict(submit(lab, text)).blames("wide task: advance runs on one node")
    after = first_verdict(submit(lab, text, nodes_min=1, nodes_max=1))
    assert after.efficiency > 1.5 * before.efficiency


def test_a_uniform_melt_has_no_hot_partition(lab):
    text = (
        'app = "md"\nsteps = 100_000\ntimesteps_per_step = 10\ngrid = [2, 2, 2]\n'
        "[lattice]\ncells = [14, 14, 14]\ndensity = 0.8442\n"
        "[analysis]\nwidth = 320\nheight = 240\n"
    )
    run, lines = submit(lab, text), []

    def look():
        if "efficiency" in (line := run.status().reason):
            lines.append(line)
        return len(lines) > 30

    until(look)
    run.cancel()
    print(*set(lines), sep="\n")
    assert not [line for line in lines if line.startswith(("hot partition", "too few partitions"))]


def test_a_machine_that_is_missing():
    with running_lab(2, 2) as lab:
        run = submit(lab, EVEN)
        until(lambda: run.status().record.published >= 0)
        node = psutil.Process(lab.local.pids()["node-001"])
        node.suspend()
        try:
            until(lambda: run.status().reason, lambda reason: "stand-in-001" in reason)
            until(lambda: re.match("waiting for .*stand-in-001.? or another", run.status().reason))
        finally:
            node.resume()
