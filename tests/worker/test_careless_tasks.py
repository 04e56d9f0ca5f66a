"""Whatever a task does, the blocks stay right, and the node and its other runs go on."""

import json
import os
import resource
import subprocess
import sys

import pytest

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster

PROGRAM = """
import gc, os, socket, stat, sys, threading, time
import numpy as np
import lockstep
from lockstep.net.frames import frame
from lockstep.protocol import graph, work

KEPT = []

def line():
    return lockstep.model.context.current._agent._link

def keep_marking():
    while True:
        lockstep.progress(0.1)
        lockstep.empty(100)[:] = 5
        time.sleep(0.001)

@lockstep.task
def advance(x, number):
{careless}
    return x + 1

def start(step):
    step.save("x", np.zeros(50_000))

def simulate(step):
    step.save("x", advance(step.previous("x"), step.number))

@lockstep.task
def mean(x):
    return x.mean()

def analyse(step):
    step.publish("mean", step.reduce(max, mean(step.snapshot("x"))))

program = lockstep.Program(start=start, simulate=simulate, analyse=analyse, partitions=4, steps=12)
"""
RIGHT = [{"step": step, "mean": step + 1} for step in range(12)]
USAGE = "work.Usage(0, 0, 0)"

HARMLESS = {
    "keeps scratch": """
        KEPT.append(lockstep.empty(60_000).reshape(-1, 3))
        for each in KEPT: each[:] = -1""",
    "keeps inputs": """
        KEPT.append((number, x))
        assert all((each == n).all() for n, each in KEPT)""",
    "leaves a thread": "threading.Thread(target=keep_marking, daemon=True).start()",
    "forks a child that raises": "if not os.fork(): raise OSError('no such folder')",
    "forks a child that returns": "if not os.fork(): return x + 7",
    "forks a child that writes later": """
        y = np.add(x, 1, out=lockstep.empty(x.shape))
        if not os.fork(): time.sleep(0.01); y[:] = -1; os._exit(0)
        return y""",
}
FATAL = {
    "np.add.at(x, [0], 1)": "read-only",
    "line().sendall(b'nonsense' * 9); time.sleep(9)": "its worker",
    "line().sendall(frame(work.Served([])) * 3); time.sleep(9)": "its worker",
    f"line().sendall(frame(work.Called([], {USAGE}))); time.sleep(9)": "its worker",
    f"line().sendall(frame(work.Called([graph.Blob(b'', 1, 1 << 50, 8)], {USAGE})))": "its worker",
    "line().sendall(frame(work.Marked(0.5, 1, (0, 0, 999)))); 1 / 0": "ZeroDivisionError",
    "os.kill(os.getppid(), 9); time.sleep(9)": "killed by signal 9",
}


def write(folder, careless, text=PROGRAM):
    lines = [f"    {line.strip()}" for line in careless.strip().splitlines()]
    (folder / "program.py").write_text(text.format(careless="\n".join(lines)))
    return folder / "program.py"


def command(*arguments, **options):
    arguments = [sys.executable, "-m", "lockstep", *map(str, arguments)]
    return subprocess.run(arguments, capture_output=True, text=True, **options)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("state"), 2, 2, virtual=True) as local:
        nodes = {name: pid for name, pid in local.pids().items() if name.startswith("node")}
        yield lockstep.Cluster(Leader(local.access, 120))
        assert nodes.items() <= local.pids().items()


@pytest.mark.parametrize("careless", HARMLESS.values(), ids=HARMLESS)
def test_the_results_stay_right(cluster, tmp_path, careless):
    runs = [cluster.submit(write(tmp_path, each)) for each in (careless, "pass")]
    assert [list(run.results()) for run in runs] == [RIGHT, RIGHT]


@pytest.mark.parametrize(("careless", "cause"), FATAL.items())
def test_only_its_own_run_fails(cluster, tmp_path, careless, cause):
    bad, good = (cluster.submit(write(tmp_path, each)) for each in (careless, "pass"))
    with pytest.raises(lockstep.RunFailed, match=cause):
        bad.wait()
    assert list(good.results()) == RIGHT


def test_a_worker_has_no_other_runs_memory(cluster, tmp_path):
    looks = """
        time.sleep(0.05)
        maps = [each.split() for each in open("/proc/self/maps") if "lockstep-" in each]
        assert len({each[4] for each in maps if "memfd" in each[5]}) == 3  # Board, arena and gates.
    """
    runs = [cluster.submit(write(tmp_path, looks), nodes_min=2) for _ in range(2)]
    assert [list(run.results()) for run in runs] == [RIGHT, RIGHT]


def test_a_write_to_an_input_is_named_inline_too(tmp_path):
    done = command("run", write(tmp_path, "np.add.at(x, [0], 1)"), "--inline")
    assert (done.returncode, done.stdout) == (1, "")
    assert "read-only" in done.stderr
    assert "task advance" in done.stderr


def test_sets_iterate_inline_as_in_a_worker(tmp_path):
    path = write(tmp_path, "return x + hash('copper') % 1000")
    [*_, last] = lockstep.run(path, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True)
    inline = command("run", path, "--inline", env=os.environ | {"PYTHONHASHSEED": "5"})
    assert json.loads(inline.stdout.splitlines()[-1]) == last


@pytest.mark.parametrize(
    ("kind", "nbytes"), [(resource.RLIMIT_AS, 6 << 30), (resource.RLIMIT_FSIZE, 256 << 20)]
)
def test_a_run_works_within_a_ulimit_and_names_it_beyond(tmp_path, kind, nbytes):
    def run(careless, out):
        shape = ("--nodes", 2, "--cores", 1, "--virtual-cores", "--out", tmp_path / out)
        limit = lambda: resource.setrlimit(kind, (nbytes, nbytes))  # noqa: E731
        return command("run", write(tmp_path, careless), *shape, preexec_fn=limit)

    assert (done := run("pass", "small")).returncode == 0, done.stderr
    assert "ulimit" in run("lockstep.empty(1 << 28)", "large").stderr


def test_a_program_starts_with_over_a_thousand_descriptors_open(cluster, tmp_path):
    text = PROGRAM + "FILES = [os.dup(2) for _ in range(1100 * ('worker' in sys.argv[0]))]"
    assert list(cluster.submit(write(tmp_path, "assert FILES", text)).results()) == RIGHT


def test_a_graph_that_is_posted_in_many_slices_runs_whole(cluster, tmp_path):
    simulate = """
@lockstep.task
def mix(x, left, right):
    return (x + 2 * left + 3 * right) % 1009

def simulate(step):
    x = step.partition
    for _ in range(8000):
        x = mix(x, *step.exchange(x))
    step.save("x", x)

def analyse(step):
    step.publish("x", step.gather(step.snapshot("x")))

program = lockstep.Program(
    simulate=simulate, analyse=analyse, partitions=3, steps=1, neighbours=lockstep.ring
)
"""
    x = [0, 1, 2]
    for _ in range(8000):
        x = [(x[p] + 2 * x[p - 1] + 3 * x[p - 2]) % 1009 for p in range(3)]
    run = cluster.submit(write(tmp_path, "pass", PROGRAM + simulate), nodes_min=2)
    assert list(run.results()) == [{"step": 0, "x": x}]
