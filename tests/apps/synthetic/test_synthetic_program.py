import itertools
import json
import lzma
import subprocess
import sys
import time
from collections import Counter

import numpy as np
import pytest

import lockstep
from lockstep.apps.synthetic import build, kernels
from lockstep.apps.synthetic import table as table_module
from lockstep.board import pack
from lockstep.bundle import loading
from lockstep.model import context
from lockstep.worker import execute

HEADER = 'app = "synthetic"\ncosts = "costs.jsonl"\n'


def row(step, tasks, sizes, cost=0.0, serial=0.0):
    work = {"costs": [cost] * len(tasks), "tasks": tasks, "serial": serial}
    return {"step": step, "sim": work, "analysis": work, "piece_bytes": sizes}


def write(folder, rows, extra=""):
    (folder / "costs.jsonl").write_text("".join(json.dumps(each) + "\n" for each in rows))
    (folder / "run.toml").write_text(HEADER + extra)
    return folder / "run.toml"


def digests(program):
    return [result["digest"] for result in lockstep.run_inline(program)]


@pytest.fixture
def naps(monkeypatch):
    """Every sleep that tasks ask for. None is taken."""
    asked = []
    monkeypatch.setattr(context.Context, "sleep", lambda _, seconds: asked.append(seconds))
    return asked


@pytest.mark.parametrize("partitions", [1, 2, 3, 70])
@pytest.mark.parametrize(
    "extra", ["", "rounds = 0", "rounds = 1\nhalo_bytes = 0\ntile_bytes = 0\nresult_bytes = 0"]
)
def test_widths_and_sizes_may_change_each_step(tmp_path, partitions, extra):
    rng = np.random.default_rng(partitions)
    rows = [
        row(
            step,
            rng.integers(0, 6, partitions).tolist(),
            rng.choice([0, 1, 7, 40_001, 200_003], partitions).tolist(),
            serial=1e-5 * (step % 3),
        )
        for step in range(4)
    ]
    path = write(tmp_path, rows, extra)
    first = digests(path)
    assert len(set(first)) == 4
    assert digests(path) == first


def test_tasks_take_the_tables_costs(tmp_path, naps):
    line = {
        "step": 0,
        "sim": {"costs": [30, 90], "tasks": [4, 12], "serial": 1},
        "analysis": {"costs": [20, 20], "tasks": [4, 1], "serial": 2},
        "piece_bytes": [500_000, 1_500_000],
    }
    path = write(tmp_path, [line], 'mode = "sleep"')
    [result] = lockstep.run_inline(path)
    assert Counter(round(nap, 1) for nap in naps) == {2.5: 48, 5: 4, 20: 1, 1: 1, 2: 1}
    assert len(result["result"]) == 262_144
    program = loading.load(path)
    assert (program.sleeping, program.snapshot_bytes) == (True, 2_000_000)


def test_a_lone_task_needs_no_join(monkeypatch):
    graphs = []
    unfold = execute.unfold_piece
    monkeypatch.setattr(
        execute, "unfold_piece", lambda *args: graphs.append(unfold(*args)) or graphs[-1]
    )
    for tasks, expected in ((1, {"advance": 5}), (4, {"advance": 20, "join": 5})):
        graphs.clear()
        digests(build({"steps": 1, "partitions": 1, "rounds": 5, "sim": {"tasks": tasks}}))
        assert pack(graphs[1]).counts == expected


@pytest.mark.parametrize("deterministic", [True, False])
def test_one_wrong_bit_in_any_block_shows(monkeypatch, deterministic):
    monkeypatch.setattr(kernels.os, "urandom", bytes)
    program = build(
        {"steps": 2, "partitions": 2, "rounds": 2, "halo_bytes": 99, "result_bytes": 0}
        | {"sim": {"tasks": 3, "serial": 1e-6}, "analysis": {"tasks": 2}, "piece": {"bytes": 1001}}
        | {"deterministic": deterministic}
    )
    fill, calls, victim = kernels._fill, itertools.count(), -1

    def faulty(*args):
        data = fill(*args)
        if next(calls) == victim:
            data[-1] ^= 1
        return data

    monkeypatch.setattr(kernels, "_fill", faulty)
    right = digests(program)
    unseen = []
    for victim in range(next(calls)):
        calls = itertools.count()
        if digests(program) == right:
            unseen.append(victim)
    assert len(unseen) == 3  # Two tokens and their merge: the last serial task has no reader.


def test_pieces_are_incompressible():
    [piece] = kernels.produce(kernels.FREE, b"", [1_000_003])
    assert len(lzma.compress(piece.tobytes())) >= 1_000_003


def test_burning_takes_cpu_time():
    began = time.thread_time()
    kernels.digest((0.05, False, 0, 1.0), b"", bytes(1000))
    assert time.thread_time() - began >= 0.05


def test_markers_add_up_to_each_partitions_work(monkeypatch, naps):
    marks = []
    monkeypatch.setattr(context.Context, "progress", lambda _, share: marks.append(share))
    work = {"cost": 1.0, "tasks": 2}
    table = {"steps": 1, "partitions": 3, "mode": "sleep", "markers": 4}
    digests(build(table | {"sim": work, "analysis": work}))
    assert len(marks) == 3 * (6 + 2) * 4
    assert sum(marks) == pytest.approx(6)


def test_a_grid_has_26_neighbours():
    program = build({"steps": 2, "grid": [3, 3, 3], "halo_bytes": 64})
    assert len(set(program.neighbours_of(0))) == 26
    assert digests(program) != digests(build({"steps": 2, "partitions": 27, "halo_bytes": 64}))


def test_a_random_run_shows_its_lineage():
    program = build({"steps": 4, "partitions": 9, "deterministic": False, "sim": {"tasks": 2}})
    first, second = (list(lockstep.run_inline(program)) for _ in range(2))
    for run in (first, second):
        assert [each["parent"] for each in run[1:]] == [each["state"] for each in run[:-1]]
    assert not {each["state"] for each in first} & {each["state"] for each in second}


def test_a_long_table_is_not_parsed_whole(tmp_path, monkeypatch):
    path = write(tmp_path, [row(step, [1] * 8, [9] * 8) for step in range(40_000)])
    parsed = []
    decode = table_module.Table._decode
    monkeypatch.setattr(
        table_module.Table, "_decode", lambda self, step: parsed.append(step) or decode(self, step)
    )
    assert loading.load(path).steps == 40_000
    assert len(parsed) < 4000


def test_a_table_saved_on_windows_reads_the_same(tmp_path):
    path = write(tmp_path, [row(step, [2, 1], [50_000, 0]) for step in range(2)])
    clean, identity = digests(path), loading.load(path).identity
    table = tmp_path / "costs.jsonl"
    table.write_bytes(b"\xef\xbb\xbf" + table.read_bytes().replace(b"\n", b"\r\n\r\n"))
    assert (digests(path), loading.load(path).identity) == (clean, identity)
    write(tmp_path, [row(step, [2, 1], [50_001, 0]) for step in range(2)])
    assert loading.load(path).identity != identity


@pytest.mark.parametrize(
    ("second", "extra", "message"),
    [
        (row(2, [1], [1]), "", "line 2 of costs.jsonl is wrong: it has step 2"),
        (row(1, [1], [1, 1]), "", "piece_bytes has 2 entries for 1 partitions"),
        (row(1, [1], [1], cost=-1), "", r"line 2 .*sim.costs\[0\]"),
        (row(1, [0], [1], cost=1), "", "a cost with 0 tasks"),
        ({"step": 1}, "", "line 2 .*missing required field `sim`"),
        (row(1, [1], [1]), "round = 2", "did you mean 'rounds'"),
        (row(1, [1], [1]), "steps = 3", "steps is 3, but the cost table costs.jsonl has 2"),
        (row(1, [1], [1]), "grid = [2, 2, 2]", "grid gives 8 partitions, but the run has 1"),
        (row(1, [1], [1]), "[sim]\ncost = 1", "both a cost table and"),
    ],
)
def test_bad_input_is_named_when_it_loads(tmp_path, second, extra, message):
    with pytest.raises(lockstep.ProgramError, match=message):
        loading.load(write(tmp_path, [row(0, [1], [1]), second], extra))


def test_it_imports_no_numba():
    code = "import sys, lockstep.apps.synthetic; sys.exit('numba' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
