"""On real processes: one of three nodes kills its workers, hangs or computes wrong numbers."""

import json
import math
import os
import subprocess
import sys
from pathlib import Path

import pytest

from lockstep.output import doubts
from lockstep.protocol.doubts import through
from lockstep.words import span

PROGRAMS = Path(__file__).with_name("programs")


def lockstep(folder, *words, steps=0):
    variables = os.environ | {"AILMENT": str(folder / "ailment"), "STEPS": str(steps)}
    command = [sys.executable, "-m", "lockstep", *map(str, words)]
    return subprocess.run(command, env=variables, cwd=folder, capture_output=True, text=True)


def published(folder):
    return [json.loads(line)["x"] for line in (folder / "out/results.jsonl").read_text().split()]


def advanced(xs, step):
    return [math.cbrt(xs[p] + xs[p - 1] + xs[(p + 1) % 6] + step) for p in range(6)]


def wrong_steps(folder, program, ailment, steps, *options):
    (folder / "ailment").write_text(ailment)
    shape = ("--nodes", 3, "--cores", 2, "--virtual-cores", *options)
    done = lockstep(folder, "run", PROGRAMS / program, *shape, "--out", "out", steps=steps)
    assert done.returncode == (folder / "out/steps-in-doubt.json").exists(), done.stderr
    results, xs, wrong = published(folder), range(6), []
    assert len(results) == steps
    for step, found in enumerate(results):
        xs = advanced(xs, step)
        wrong += [step] * (found != pytest.approx(xs, rel=1e-12))
    return wrong


@pytest.mark.parametrize("ailment", ["dies 3", "fails 3", "hangs 5", "errs 0"])
@pytest.mark.parametrize("program", ["ailing.py", "ailing_gang.py"])
def test_one_sick_node_changes_no_result(tmp_path, program, ailment):
    assert wrong_steps(tmp_path, program, ailment, 6) == []
    assert lockstep(tmp_path, "verify", "out").returncode == 0


def test_the_output_names_the_steps_that_a_wrong_node_may_have_spoilt(tmp_path):
    """The clock decides which steps have a sample, but the last always has."""
    wrong = wrong_steps(tmp_path, "ailing.py", "errs 3", 8, "--policy", "lend")  # No task moves.
    [[doubt]] = json.loads((tmp_path / "out/steps-in-doubt.json").read_text()).values()
    first, last = doubt["first"], doubt["last"]
    assert doubt["nodes"] == ["node-001"] and first <= 3 and last < 7
    assert wrong[:1] == [3] * (last >= 3)
    results = published(tmp_path)
    for step in range(last + 1, 8):
        assert results[step] == pytest.approx(advanced(results[step - 1], step), rel=1e-12)
    done = lockstep(tmp_path, "verify", "out")
    assert done.returncode == 1 and f"in doubt: {span(range(first, last + 1))}," in done.stdout


def test_tasks_that_move_spoil_only_steps_that_are_named(tmp_path):
    """Under the default policy, a wrong node also computes for its peers."""
    wrong_steps(tmp_path, "ailing.py", "errs 3", 8)
    [[doubt]] = json.loads((tmp_path / "out/steps-in-doubt.json").read_text()).values()
    assert doubt["nodes"] == ["node-001"] and doubt["first"] <= 3 and doubt["last"] < 7
    results = [range(6), *published(tmp_path)]
    for step in {*range(8)} - {*range(3, doubt["last"] + 1)}:
        assert results[step + 1] == pytest.approx(advanced(results[step], step), rel=1e-12)
    assert lockstep(tmp_path, "verify", "out").returncode == 1


def test_ranks_that_go_wrong_spoil_only_steps_that_are_named(tmp_path):
    """The clock decides which steps have a probe, but the last always has."""
    all_vote = ("--policy", "auto:no-move")  # Or a node that seems slow may lose its ranks.
    wrong = wrong_steps(tmp_path, "ailing_gang.py", "errs 3", 8, *all_vote)
    [[doubt]] = json.loads((tmp_path / "out/steps-in-doubt.json").read_text()).values()
    assert doubt["nodes"] == ["node-001"] and doubt["first"] <= 3 and doubt["last"] < 7
    assert wrong in ([], [*range(3, 8)]) and bool(wrong) == (doubt["last"] >= 3)


def test_ranks_that_move_spoil_only_steps_that_are_named(tmp_path):
    """Under the default policy, any node may be without ranks in a step, and so without a vote."""
    wrong_steps(tmp_path, "ailing_gang.py", "errs 3", 8)
    found, results = doubts.read(tmp_path / "out"), [range(6), *published(tmp_path)]
    assert all("node-001" in each.nodes for each in found)
    assert all(each.nodes == ("node-001",) for each in found if each.outvoted)
    named = {step for each in through(found, 7) for step in range(each.first, each.last + 1)}
    for step in (each for each in range(8) if each < 3 or each not in named):
        assert results[step + 1] == pytest.approx(advanced(results[step], step), rel=1e-12)
