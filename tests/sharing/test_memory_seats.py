"""Runs are seated where their memory fits, and none fails for what another takes."""

import random
from collections import Counter

import pytest
from msgspec import structs

from benchmarks.sharing.lab import running_lab
from lockstep.cluster.local import local
from tests.sharing.test_queue import GB, Floor
from tests.sharing.test_unequal_shares import floor_of
from tests.sharing.waiting import advance, until
from tests.waiting import eventually

PROGRAM = """
import time
from pathlib import Path
import numpy as np, lockstep

def meet(said, awaited):
    Path("{own}." + said).touch()
    while not Path("{own}." + awaited).exists():
        time.sleep(0.05)

@lockstep.task
def expand(value):
    meet("waits", "go")
    return np.full((160 if Path("{own}.is-large").exists() else 60) * 125_000, value)

@lockstep.task
def shrink(scratch):
    meet("holds", "release")
    return scratch[-1] + 1

program = lockstep.Program(
    start=lambda step: step.save("value", 0.0),
    simulate=lambda step: step.save("value", shrink(expand(step.previous("value")))),
    analyse=lambda step: step.publish("value", step.reduce(max, step.snapshot("value"))),
    partitions=1,
    steps=100_000,
)
"""


@pytest.mark.parametrize("seed", range(20))
def test_no_node_is_overbooked_and_every_run_gets_its_turn(seed):
    pick = random.Random(seed)
    floor = Floor(pick.randint(1, 6))
    for number in range(8):
        most = pick.randint(1, len(floor.nodes))
        sizes = {"partitions": most, "snapshot_bytes": pick.randint(0, 10 * most) * GB}
        floor.submit(f"{pick.choice('abcde')}-{number}", pick.choice([4, 40, 400]), **sizes)
        floor.play(1)
    while floor.runs:
        crews, booked = floor.play(20), Counter()
        for run, crew in crews.items():
            share = 6 * floor.runs[run].record.spec.snapshot_bytes // len(crew)
            booked.update(dict.fromkeys(crew, share))
        assert max(booked.values()) <= 60 * GB and floor.play(1) == crews
        del floor.runs[pick.choice(sorted(crews))]


def test_a_run_is_resumed_on_a_node_that_holds_what_it_has_used():
    floor = Floor(3)
    small = floor.nodes["n00"]
    small.hello = structs.replace(small.hello, memory_bytes=3 * GB)
    floor.submit("ann-0", load=1, partitions=1)
    floor.amend("ann-0", peak_bytes=4 * GB)
    assert floor.play(1) == {"ann-0": ["n01"]}


def test_a_run_that_fills_its_large_nodes_keeps_them():
    floor = floor_of([8] * 4 + [2] * 4, lambda cores: cores * 4 * GB)
    for run in ("ann-0", "bob-0"):
        floor.submit(run, load=100, nodes_max=4)
        floor.amend(run, peak_bytes=20 * GB if run == "ann-0" else GB)
        floor.play(10)
    assert floor.cores_by_user()["ann"] == 32


def test_a_run_that_was_refused_memory_waits_for_a_node_and_then_keeps_others_off_it():
    floor = Floor(1)
    for run in ("ann-0", "bob-0"):
        floor.submit(run, load=100)
    floor.play(1)
    floor.amend("ann-0", needs_bytes=50 * GB)
    assert floor.play(1) == {"ann-0": [], "bob-0": ["n00"]}
    floor.submit("cyd-0", load=100)
    assert "cyd-0" not in floor.play(1)
    del floor.runs["bob-0"]
    assert floor.play(1) == {"ann-0": ["n00"]}
    assert floor.queue.rationed["cyd-0"].startswith("waiting for memory")


def test_a_run_that_needs_most_of_a_node_goes_on_when_others_join_it(tmp_path, monkeypatch):
    monkeypatch.setattr(local, "block_memory_bytes", lambda: 400_000_000)
    with running_lab(2, 2) as lab:
        runs = {}
        for user in ("ada", "bob", "cyd"):
            (program := tmp_path / f"{user}.py").write_text(PROGRAM.format(own=tmp_path / user))
            runs[user] = lab.user(user).submit(program)

        def sharing():
            nodes = (node.runs for node in lab.user("ada").status().nodes if len(node.runs) > 1)
            return [run.partition("-")[0] for run in next(nodes, [])]

        eventually(lambda: all((tmp_path / f"{user}.waits").exists() for user in runs), 200)
        large, small, *_ = eventually(sharing)
        (tmp_path / f"{small}.go").touch()
        eventually((tmp_path / f"{small}.holds").exists, 200)
        for name in (f"{large}.is-large", f"{large}.release", *(f"{user}.go" for user in runs)):
            (tmp_path / name).touch()
        # It is refused its memory, unless it or its task has meanwhile gone to the other node.
        until(
            lambda: runs[large].status().record,
            lambda record: record.needs_bytes or record.error or record.published >= 0,
        )
        for user in runs:
            (tmp_path / f"{user}.release").touch()
        for run in runs.values():
            advance(run, 5)
