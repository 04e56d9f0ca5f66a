"""Files that a result only names, on real processes."""

import json
from unittest import mock

import pytest

import lockstep
from lockstep.client import access, copies
from lockstep.dashboard.sources import ClusterSource
from lockstep.output import folder
from lockstep.output.output import Output
from lockstep.protocol import homes
from lockstep.protocol.record import Kind
from tests.client.test_gaps import contents
from tests.faults.lab import Lab, Shape
from tests.waiting import eventually

PROGRAM = """
import operator, random, lockstep

@lockstep.task
def text(step, partition):
    return random.Random(step * 9 + partition).randbytes((10, 1_300_000, 70_000)[partition % 3])

@lockstep.task
def files(step, whole, first):
    names = dict(whole_files=dict(log="log.txt"), continued=["log"] * (step > 0))
    log = lockstep.File(b"<" + whole + b">", ".txt")
    return dict(log=log, png=lockstep.File(first, ".png"), **names)

def analyse(step):
    if step.when(lambda number: number % 2 == 0):
        stored = step.store(text(step.counter, step.partition))
        whole, first = step.reduce(operator.add, stored), step.broadcast(stored)
        step.publish_all(files(step.counter, whole, first))

program = lockstep.Program(simulate=lambda step: None, analyse=analyse, partitions=8, steps={})
"""
SHAPE = ("--cores", 1, "--virtual-cores")


@pytest.fixture
def program(tmp_path):
    def write(steps):
        (path := tmp_path / "files.py").write_text(PROGRAM.format(steps))
        return path

    return write


def expected(steps):
    exec(PROGRAM.format(1), names := {})
    parts = ((names["text"](n, p) for p in range(8)) for n in range(0, steps, 2))
    return b"".join(b"<" + b"".join(each) + b">" for each in parts)


def test_a_resume_on_other_nodes_gives_the_folder_of_an_inline_run(program, cli, tmp_path):
    out, inline = tmp_path / "out", tmp_path / "inline"
    cli("run", program(3), "--nodes", 3, *SHAPE, "--out", out)
    cli("run", program(7), "--nodes", 2, *SHAPE, "--out", out)
    cli("run", program(7), "--inline", "--out", inline)
    assert contents(out) == contents(inline)
    assert (out / "whole/log.txt").read_bytes() == expected(7)
    assert lockstep.verify(out).problems == []
    assert all(
        json.loads(each)["joined"] for each in [*folder.whole_lines(out / folder.SEALS)][::2]
    )
    for at in (0, 500_000):  # In the result's own bytes, and in an extent.
        sound = (path := out / "files/log-000002.txt").read_bytes()
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
        assert lockstep.verify(out).problems == ["files/log-000002.txt is damaged"]
        path.write_bytes(sound)


def test_files_on_silent_homes_withhold_nothing_else_and_come_later(program, tmp_path, monkeypatch):
    monkeypatch.setattr(copies, "PATIENCE_S", 2)
    with Lab(tmp_path, Shape("sqlite", nodes=4)) as lab:
        eventually(lambda: len(lab.cluster.status().nodes) == 4)
        run, out = lab.cluster.submit(program(4), nodes_min=4), tmp_path / "out"
        results = [*run.results()]
        assert b"".join(each.get("log", b"") for each in results) == expected(4)
        status = run.status()
        shown = ClusterSource(access.find(lab.access)).results()
        assert shown.file(status, 2, "frames/png-000002.png") == results[2]["png"]
        shown.close()

        record = status.record
        pair = homes.homes_of(record, record.key(Kind.WRITTEN, 0, 7))
        assert {*pair}.isdisjoint(record.keepers)
        with lab.down(*pair):
            with pytest.raises(lockstep.LockstepError, match=r"a part of files/log-000000\.txt is"):
                run.fetch(out)
            assert folder.last_step(out) == 3 and not [*out.glob("files/*")]
            assert (out / "frames/png-000002.png").read_bytes() == results[2]["png"]
            assert "may be on" in lockstep.verify(out).problems[-1]
        eventually(lambda: all(each.state == "up" for each in lab.cluster.status().nodes))
        run.fetch(out)
    assert (out / "whole/log.txt").read_bytes() == expected(4)
    assert lockstep.verify(out).problems == []


def test_late_files_reach_whole_although_their_fetch_is_cut_short(program, tmp_path, monkeypatch):
    monkeypatch.setattr(copies, "PATIENCE_S", 2)
    with Lab(tmp_path, Shape("sqlite", nodes=4)) as lab:
        eventually(lambda: len(lab.cluster.status().nodes) == 4)
        run, out = lab.cluster.submit(program(2), nodes_min=4), tmp_path / "out"
        run.fetch(out, follow=True)
        run.resume(program(6))
        record = run.wait().record
        pair = homes.homes_of(record, record.key(Kind.WRITTEN, 2, 7))
        with lab.down(*pair), pytest.raises(lockstep.LockstepError, match="a part of"):
            run.fetch(out)
        eventually(lambda: all(each.state == "up" for each in lab.cluster.status().nodes))
        with mock.patch.object(Output, "rejoin", side_effect=SystemExit), pytest.raises(SystemExit):
            run.fetch(out)
        run.fetch(out)
    assert (out / "whole/log.txt").read_bytes() == expected(6)
