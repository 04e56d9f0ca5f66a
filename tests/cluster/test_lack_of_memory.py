"""When memory runs out, the kernel takes user code first, and the cause is named."""

from pathlib import Path

import psutil

import lockstep
from lockstep.linux import oom

PROGRAM = """
import os
import lockstep

@lockstep.task
def where():
    return os.getpid()

def simulate(step):
    step.save("x", where())

def analyse(step):
    step.publish("pid", step.snapshot("x"))

program = lockstep.Program(
    start=simulate, simulate=simulate, analyse=analyse, partitions=1, steps=100_000
)
"""


def score(process):
    return int(Path(f"/proc/{process.pid}/oom_score_adj").read_text())


def test_workers_die_before_their_agent_and_that_before_its_vault_and_its_starter(tmp_path):
    (path := tmp_path / "program.py").write_text(PROGRAM)
    with lockstep.run(path, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True) as run:
        worker = psutil.Process(next(iter(run))["pid"])
        _, agent, starter, *_ = worker.parents()
        [vault] = (each for each in agent.children() if "lockstep.vault" in each.cmdline())
        own = score(psutil.Process())
        found = [*map(score, (worker, agent, vault, starter))]
    assert found == [max(own, each) for each in (oom.USER_CODE, oom.AGENT, oom.VAULT, own)]


def test_a_kill_explains_deaths_for_some_seconds(monkeypatch):
    monkeypatch.setattr(oom, "count_kills", lambda: count)
    count = 7
    kills = oom.Kills()
    assert not kills.are_recent()
    count, recent = 8, []
    for _ in range(12):
        recent.append(kills.are_recent())
        kills.look()
    assert recent == [True] * 10 + [False] * 2 and kills.count == 8
