"""One table of edits gets the same verdict from every way of going on with a run."""

import json

import pytest

from tests.bundle.test_same_program_everywhere import python
from tests.client import growing
from tests.client.test_shared_cluster import running
from tests.cluster import test_batch_job
from tests.cluster.rig import lockstep

site = test_batch_job.site

BASE = {"steps": 9, "gain": 1, "seed": 1, "partitions": 1, "table": "1"}
# In order, and each against the last that went on. The first run asks to end after 5 of its steps.
EDITS = [
    ({}, "goes on"),
    ({}, "complete"),
    ({"gain": 2}, "refused"),
    ({"table": "2"}, "refused"),
    ({"steps": 3}, "refused"),
    ({"steps": 10, "seed": 2}, "refused"),
    ({"steps": 10, "partitions": 2}, "refused"),
    ({"steps": 10, "table": "2"}, "refused"),
    ({"steps": 10, "gain": 2}, "goes on"),
    ({"gain": 1}, "refused"),
]
PROGRAM = """
import lockstep

RATE = int(lockstep.input_file("table.txt").read_text())

def build(unused=0):
    grow = lockstep.task(lambda x: x + {gain} * RATE)

    def analyse(step):
        step.publish("x", step.reduce(max, step.snapshot("x")))
        step.publish("run_ended", step.number == 0)

    return lockstep.Program(
        start=lambda step: step.save("x", 0),
        simulate=lambda step: step.save("x", grow(step.previous("x"))),
        analyse=analyse, partitions={partitions}, steps={steps}, identity={{"seed": "{seed}"}},
    )

program = build(lockstep.parameter("unused", 0))
"""
DRIVER = """
import os, subprocess, sys

def command(*words):
    done = subprocess.run([sys.executable, "-m", "lockstep", *words], capture_output=True)
    if done.returncode:
        raise lockstep.LockstepError(done.stderr.decode())

def run(source):
    lockstep.run(source, out="out", nodes=2, cores=1, virtual_cores=True).wait()

def cli(source):
    command("run", source, "--out=out", "--nodes=2", "--cores=1", "--virtual-cores")

def job(source):
    command("cluster", "job", source, "out", "--stand-in", "--data", os.path.abspath("data"))

def resume(source):
    if runs := lockstep.connect().runs():
        runs[0].resume(source)
    (runs[0] if runs else lockstep.connect().submit(source)).fetch("out", follow=True)

def submit(source):
    run = lockstep.connect().submit(source, checkpoint="saved" if os.path.exists("saved") else None)
    run.wait()
    run.checkpoint("saved", "out")

def sweep(source):
    [member] = lockstep.sweep(source, {"unused": 1}, out="out", cluster="state/access.pem")
    if member.error:
        raise lockstep.LockstepError(member.error)

try:
    %s(%s)
except lockstep.LockstepError as error:
    print(error)
"""
FORMS = {"file": '"grow.py"', "object": "program", "factory": "build"}


def check_the_table(folder, way, form):
    def results():
        lines = "".join(path.read_text() for path in folder.glob("out/**/results.jsonl"))
        return [json.loads(line)["x"] for line in lines.splitlines()]

    base = BASE
    for edit, expected in EDITS:
        before, text = results(), PROGRAM.format(**base | edit)
        (folder / "table.txt").write_text((base | edit)["table"])
        (folder / "grow.py").write_text(text)
        (folder / "study.py").write_text(text + DRIVER % (way, FORMS[form]))
        said = python(folder, "study.py")
        verdict = "complete" if results() == before else "goes on"
        if said and "none left" not in said:  # A checkpoint of the last step makes no new run.
            assert results() == before and "Traceback" not in said
            verdict = "refused"
        assert verdict == expected, (edit, said)
        base = base | edit if verdict == "goes on" else base
    assert results() == [1, 2, 3, 4, 5, 7, 9, 11, 13, 15]


@pytest.mark.parametrize(("way", "form"), [("cli", "file"), ("run", "object"), ("run", "factory")])
def test_on_this_machine(tmp_path, way, form):
    check_the_table(tmp_path, way, form)


@pytest.mark.parametrize(
    ("way", "form"),
    [
        *((way, form) for way in ("resume", "submit") for form in FORMS),
        ("sweep", "file"),
        ("sweep", "factory"),
    ],
)
def test_on_a_running_cluster(tmp_path, way, form):
    with running(tmp_path / "state", 2):
        check_the_table(tmp_path, way, form)


class TestInAJob:
    pytestmark = test_batch_job.pytestmark

    def test_the_table(self, site):
        check_the_table(site, "job", "file")

    def test_a_gang_keeps_the_steps_that_it_saved_before_its_first_result(self, site, monkeypatch):
        file, hold = growing.write_gang(site / "walk.py"), site / "hold"
        # Before its cluster is up, a job sees other cores than its hosts have together.
        file.write_text(file.read_text().replace("rank_count()", "rank_count(inline=7)"))
        words = "cluster", "job", file, site / "out", "--stand-in", "--data", site / "data"
        hold.touch()
        assert "not yet" in lockstep(*words, check=False).stderr
        hold.unlink()
        monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
        lockstep(*words)
        assert growing.column(site / "out", "held")[0] == [True, True]
