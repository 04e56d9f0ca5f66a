import json
import tomllib
from dataclasses import replace

import click
import numpy as np
import pytest

from benchmarks.jobs import Site, loops_in
from benchmarks.main_job.__main__ import Bench
from benchmarks.main_job.answers import Answers
from benchmarks.main_job.scenario import Scenario
from benchmarks.main_job.table import Trace
from lockstep.protocol.graph import Side

SMALL = Scenario(cores=2, phase_steps=2, timesteps=20, grain=600, pixels=20_000)


@pytest.mark.real_cores
def test_both_forms_and_the_peer_compute_the_same_job(tmp_path, capsys):
    bench = Bench(SMALL, Site(2, 1), tmp_path, traced=True)
    for case in ("peer", "file:auto", "script:turns"):
        bench.measure(case)  # It checks the answers.
    printed = capsys.readouterr().out
    assert [*bench.rates] == ["file:auto", "script:turns"]
    assert printed.count("of the ideal peer's") == printed.count("| computing |") == 2
    assert "nan" not in printed
    results = (tmp_path / "file-auto-0/results.jsonl").read_text().splitlines()
    first, last = (json.loads(results[at])["mean_coordination"] for at in (0, -1))
    assert last > 2 * first


def test_another_course_is_refused():
    answers, energies = Answers(SMALL), np.linspace(-1000, -4000, 8)
    answers.check_course("peer", [*energies])
    answers.check_course("noisy", [*energies + 100])
    for wrong in (energies[1:], energies[::-1]):
        with pytest.raises(click.ClickException):
            answers.check_course("wrong", [*wrong])


@pytest.mark.parametrize("cores", [2, 32, 896])
def test_the_pixels_grow_with_the_cores(cores, tmp_path):
    path = replace(SMALL, cores=cores, pixels=800_000).write_run_file(tmp_path, "file", cores)
    keys = tomllib.loads(path.read_text())["analysis"]
    assert keys["width"] <= 8192
    pixels = keys["width"] * keys["height"] * len(keys["views"])
    assert pixels == pytest.approx(800_000 * cores, rel=0.01)


def test_a_trace_gives_each_nodes_end_and_work(tmp_path):
    spans = [["long", 1, 0, 0, 0, 10.0, 5.0], ["short (for b)", 1, 0, -1, 1, 11.0, 1.0]]
    costs = [{"side": side, "step": 0, "cost_s": each} for each in (4.0, 0.5) for side in Side]
    for log, lines in (("trace", spans), ("costs", costs)):
        (tmp_path / log).mkdir()
        (tmp_path / log / "a").write_text("".join(f"{json.dumps(each)}\n" for each in lines))
    trace, at = Trace(tmp_path, 1), (Side.ANALYSIS, 0, 0)
    assert (trace.began[at], trace.ended[at], trace.last_task[at]) == (10, 15, "long")
    assert (trace.work_s[Side.SIMULATION, 0, 0], trace.work_s[at]) == (4.5, 6)


def test_a_warning_among_lammps_rows_is_skipped():
    [loop] = loops_in(
        "\n   Step  PotEng\n     0  -1.5\nWARNING: 3 things\n    10  -2\n"
        "Loop time of 7.5 on 2 procs\nPair    | 1 | 2.5 | 4 |"
    )
    assert (loop.seconds, loop.pair_s, loop.thermo.tolist()) == (7.5, 2.5, [[0, -1.5], [10, -2]])
