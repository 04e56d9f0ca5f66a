"""Programs that fit a node's memory end, however far their tasks could run ahead."""

import json
import resource

import pytest

import lockstep
from lockstep.cluster.local import local
from tests.worker.test_careless_tasks import command

PROGRAM = """
import time
import numpy as np, lockstep

@lockstep.task
def make(value):
    return np.full(250_000, float(value))

@lockstep.task
def use(x, *blocks, seconds=0.004):
    time.sleep(seconds)
    return x + sum(float(each[-1]) for each in blocks)

def stream(step):
    x = use(0.0, seconds=0.5)
    for turn in range(150):
        if step.partition == 0:
            step.send(turn, make(turn), 1)
        else:
            x = use(x, step.receive(turn, 0))
    return x

def short_repeats(step):
    x = use(0.0, seconds=0.5)
    for _ in range(50):
        x = step.repeat(3, lambda x, turn: use(x, noise := make(turn), noise), x)
    return x

def sweep(step):
    first = step.receive("end", 0) if step.partition else 1.0
    last = step.repeat(25, lambda x, turn: use(x, step.broadcast(make(x))), first)
    if step.partition == 0:
        step.send("end", last, 1)
    return last

def sweep_beside_a_stream(step, turns):
    def from_to(giver, taker, value, *after):
        me = step.partition
        block = make.options(after=after)(value) if me == giver else value
        return step.exchange(block, to=[taker] * (me == giver), sources=[giver] * (me == taker))

    first = step.receive("end", 0) if step.partition == 1 else use(0.0, seconds=0.5)
    x = step.repeat(turns, lambda x, turn: use(x, *from_to(0, 1, turn, x)), first)
    if step.partition == 0:
        step.send("end", x, 1)
    return step.repeat(120, lambda x, turn: use(x, *from_to(2, 1, turn)), x)

def one_sender_after_the_other(step):
    x = use(0.0)
    for turn in range(30) if step.partition else ():
        step.send(turn, make(turn), 0)
    for sender in () if step.partition else range(1, step.partitions):
        for turn in reversed(range(30)):
            x = use(x, step.receive(turn, sender))
    return x

@lockstep.task
def large(value, megabytes):
    return np.full(megabytes * 125_000, float(value))

def slow_reader(step):
    if step.partition:
        step.send("large", large(use(step.number, seconds=0.3), 55), 0)
        return 0
    return use(0.0, large(use(0.0, seconds=1), 20), step.receive("large", 1))

program = lockstep.Program(
    simulate=lambda step: step.save("x", {}(step)),
    analyse=lambda step: step.publish("x", step.gather(step.snapshot("x"))),
    partitions=globals().get('PARTITIONS', 2),
    steps=2,
)
"""


@pytest.mark.parametrize(
    ("name", "expected"),
    [("stream", [0, 11175]), ("short_repeats", [300, 300]), ("sweep", [2**25, 2**26 - 1])],
)
def test_it_ends_without_a_recovery(tmp_path, monkeypatch, name, expected):
    monkeypatch.setattr(local, "block_memory_bytes", lambda: 200_000_000)
    (tmp_path / "main.py").write_text(PROGRAM.format(name))
    options = {"nodes": 2, "cores": 2, "virtual_cores": True}
    run = lockstep.run(tmp_path / "main.py", out=tmp_path / "out", **options)
    assert [each["x"] for each in run] == [expected] * 2
    assert run.wait()["recoveries"] == 0


@pytest.mark.parametrize("turns", [33, 43])
def test_a_sweep_that_fits_ends_although_a_stream_would_fill_the_rest(tmp_path, monkeypatch, turns):
    monkeypatch.setattr(local, "block_memory_bytes", lambda: 200_000_000)
    program = PROGRAM.format(f"(lambda step: sweep_beside_a_stream(step, {turns}))")
    (tmp_path / "main.py").write_text("PARTITIONS = 3" + program.replace("steps=2", "steps=1"))
    options = {"nodes": 2, "cores": 2, "virtual_cores": True}
    run = lockstep.run(tmp_path / "main.py", out=tmp_path / "out", **options)
    assert [each["x"] for each in run] == [[0, sum(range(turns)) + sum(range(120)), 0]]


def test_senders_that_are_a_step_ahead_leave_their_reader_its_room(tmp_path, monkeypatch):
    monkeypatch.setattr(local, "block_memory_bytes", lambda: 200_000_000)
    program = PROGRAM.format("one_sender_after_the_other").replace("steps=2", "steps=3")
    (tmp_path / "main.py").write_text("PARTITIONS = 6" + program)
    options = {"nodes": 2, "cores": 2, "virtual_cores": True}
    run = lockstep.run(tmp_path / "main.py", out=tmp_path / "out", **options)
    assert [each["x"][0] for each in run] == [5 * sum(range(30))] * 3


def test_a_sender_on_another_node_does_not_fill_its_reader_with_later_steps(tmp_path, monkeypatch):
    monkeypatch.setattr(local, "block_memory_bytes", lambda: 200_000_000)
    (tmp_path / "main.py").write_text(PROGRAM.format("slow_reader").replace("steps=2", "steps=4"))
    options = {"nodes": 2, "cores": 2, "virtual_cores": True, "policy": "lend"}
    run = lockstep.run(tmp_path / "main.py", out=tmp_path / "out", **options)
    assert [each["x"][0] for each in run] == [0, 1, 2, 3]


def test_nor_if_a_ulimit_leaves_no_room_for_the_blocks_that_arrive(tmp_path):
    def limit():
        resource.setrlimit(resource.RLIMIT_FSIZE, (100_000_000,) * 2)

    (tmp_path / "main.py").write_text(PROGRAM.format("slow_reader").replace("steps=2", "steps=4"))
    shape = ("--nodes", 2, "--cores", 2, "--virtual-cores", "--policy", "lend")
    done = command("run", tmp_path / "main.py", *shape, "--out", tmp_path / "out", preexec_fn=limit)
    assert done.returncode == 0, done.stderr
    lines = (tmp_path / "out" / "results.jsonl").read_text().splitlines()
    assert [json.loads(line)["x"][0] for line in lines] == [0, 1, 2, 3]
