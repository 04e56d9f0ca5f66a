"""Each answer to "why is my run slow?", in the situation that calls for it.

Where a bottleneck is planted, the status must name it and give it most of the lost time. While
the machine itself is slow the status rightly says that instead, so a test waits for its verdict.
That it is the first, and that its advice helps, is in tests/simulation/test_first_verdicts.py.
"""

import os
import random
import re

import psutil
import pytest

from benchmarks.sharing.lab import running_lab
from lockstep.linux import memory_folder
from tests.sharing.waiting import until
from tests.simulation.test_first_verdicts import Verdict
from tests.waiting import eventually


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
def measure(before):
    lockstep.sleep(0.7)

@lockstep.task
def join(*parts):
    return 0

def analyse(step):
    if step.partition == 0:
        step.carry("x", join(measure(step.carried("x"))))

program = lockstep.Program(
    start=lambda step: step.save("x", 0), simulate=lambda step: step.save("x", join()),
    analyse=analyse, partitions=4, steps=100_000, sleeping=True,
)
"""


def lab_of(cores, **options):
    """Its files are in memory, so that no disk is slow but the one that a test makes so."""
    return running_lab(2, cores, memory_folder.root(), **options)


@pytest.fixture(scope="module")
def lab():
    with lab_of(2) as lab:
        yield lab


def submit(lab, text, user="ada", **options):
    path = lab.folder / ("job.toml" if text.startswith("app") else "job.py")
    path.write_text(text)
    return lab.user(user).submit(path, **{"nodes_min": 2} | options)


def await_verdict(run, holds):
    def look():
        status = run.status()
        steps = max(1, status.record.published - first.published)
        return Verdict(status.reason, (status.record.totals.wall_s - first.totals.wall_s) / steps)

    try:
        first = until(run.status, lambda status: status.record.published >= 0).record
        return until(look, lambda verdict: "efficiency now" in verdict.line and holds(verdict))
    finally:
        run.cancel()


def await_line(run, start):
    return await_verdict(run, lambda verdict: verdict.line.startswith(start)).line


def await_blame(run, start):
    return await_verdict(run, lambda verdict: verdict.is_against(start)).line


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
    assert "lost time" not in await_line(submit(lab, text), expected)


@pytest.mark.parametrize(
    ("expected", "text"),
    [
        ("too few partitions: 1 for 4 cores", costs(1, 0.8, 0.04)),
        ("hot partition: 2 on", costs(4, 0.05, 0.01, HOT)),
        ("serial task: cores wait for serial", costs(8, 0.02, 0.01, "serial = 0.7")),
        (
            "analysis-bound: the simulation waits for the analysis, most for its task measure",
            ANALYSIS,
        ),
    ],
    ids=["few partitions", "hot partition", "serial task", "slow analysis"],
)
def test_work_that_leaves_cores_idle(lab, expected, text):
    await_blame(submit(lab, text), expected)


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
    await_line(submit(lab, text, policy=policy, nodes_min=1), expected)


def test_a_split_that_starves_the_analysis(lab):
    await_blame(submit(lab, costs(8, 0.01, 0.2), policy="static:1"), "policy static:1 leaves")


def test_near_empty_steps(lab):
    """On a busy machine they take so long that one part of the runtime is named instead."""
    lines = []

    def is_right(verdict):
        lines.append(verdict.line)
        return verdict.step_s >= 0.03 or verdict.is_against("short steps")

    await_verdict(submit(lab, costs(4, 0, 0)), is_right)
    assert not lines[0].startswith(("slow node", "hot", "serial", "too few")), lines[0]


@pytest.mark.parametrize(
    ("expected", "task", "unfolding"),
    [
        ("unfolding", "return x", "step.number, time.sleep(0.3)"),  # So that every step unfolds.
        ("blocked tasks", "time.sleep(0.3)", "pass"),
    ],
)
def test_a_program_that_waits_by_itself(lab, expected, task, unfolding):
    await_blame(submit(lab, PROGRAM.format(task=task, unfolding=unfolding)), expected)


def test_a_slow_node():
    with lab_of(2, slow={1: 4}) as lab:
        await_blame(submit(lab, EVEN), "slow node: node-001 runs at 2")


def test_runs_that_share_a_core():
    """The queue gives each run a core of its own for as long as it can."""
    with lab_of(1) as lab:
        text = costs(4, 0.1, 0.1)
        others = [submit(lab, text, user, nodes_min=1) for user in ("bob", "cy", "di")]
        until(lambda: all(run.status().record.published >= 0 for run in others))
        named = [f"while run {run.id} has the cores of node-" for run in others]
        await_verdict(
            submit(lab, text, nodes_min=1),
            lambda seen: seen.is_against("shared cores: ") and any(n in seen.line for n in named),
        )


def test_a_cpu_that_other_processes_use():
    """Here they are the cluster's own: its four cores are one CPU."""
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {random.choice(sorted(allowed))})
    try:
        with lab_of(2) as lab:
            os.sched_setaffinity(0, allowed)
            run = submit(lab, costs(8, 0.04, 0.04).replace("sleep", "burn"), policy="lend")
            await_blame(run, ("other processes", "slow node"))
    finally:
        os.sched_setaffinity(0, allowed)


def test_a_slow_disk(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, time\nos.fdatasync = lambda fd, sync=os.fdatasync: time.sleep(0.15) or sync(fd)"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with lab_of(2) as lab:
        await_blame(submit(lab, costs(4, 0.01, 0.01)), "disk-bound: node-")


def test_a_wide_task_that_leaves_a_node_idle(lab):
    text = PROGRAM.format(task="lockstep.sleep(0.5)", unfolding="pass")
    text = text.replace(".task", ".task(wide=True)").replace("partitions=4", "partitions=1")
    await_blame(submit(lab, text), "wide task: advance runs on one node")


def test_a_uniform_melt_has_no_hot_partition(lab):
    text = (
        'app = "md"\nsteps = 100_000\ntimesteps_per_step = 10\ngrid = [2, 2, 2]\n'
        "[lattice]\ncells = [14, 14, 14]\ndensity = 0.8442\n"
        "[analysis]\nwidth = 320\nheight = 240\n"
    )
    run, lines = submit(lab, text), []
    eventually(lambda: run.status().record.published >= 0, 400)  # Its kernels are compiled first.

    def look():
        if "efficiency" in (line := run.status().reason):
            lines.append(line)
        return len(lines) > 30

    until(look)
    run.cancel()
    print(*set(lines), sep="\n")
    assert not [line for line in lines if line.startswith(("hot partition", "too few partitions"))]


def test_a_machine_that_is_missing():
    with lab_of(2) as lab:
        run = submit(lab, EVEN)
        until(lambda: run.status().record.published >= 0)
        node = psutil.Process(lab.local.pids()["node-001"])
        node.suspend()
        try:
            until(lambda: run.status().reason, lambda reason: "stand-in-001" in reason)
            until(lambda: re.match("waiting for .*stand-in-001.? or another", run.status().reason))
        finally:
            node.resume()
