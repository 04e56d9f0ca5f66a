import json
import os

import pytest

import lockstep
from lockstep.output import snapshots
from lockstep.output.output import Output
from lockstep.protocol.result import Result, hash_of, pack
from tests.client.test_output_folder import Crash, results, visible, write


def move_aside(path, step):
    with Output(path) as output:
        return output.move_aside(step)


def steps(path):
    return [json.loads(line)["step"] for line in (path / "results.jsonl").read_text().splitlines()]


def test_another_trajectory_follows_the_steps_that_stay(tmp_path):
    write(tmp_path, results(6))
    (tmp_path / "summary.json").write_text('{"steps": 6}')
    (tmp_path / "files/unfinished-000006.tar.gz").touch()  # Written just before a crash.
    for step in (2, 4):
        snapshots.path_of(tmp_path, step).parent.mkdir(exist_ok=True)
        snapshots.path_of(tmp_path, step).touch()
    with Output(tmp_path) as output:
        moved = output.move_aside(3)
        assert output.next_step == 3 and output.chain == output.hash_at(2) == [*results(3)][2][1]
        assert output.hash_at(3) is None and output.move_aside(3) is None
        other = Result(3, bytes(16), output.chain, b'{"step":3,"other":1}', {})
        output.append([(other, hash_of(pack(other)))])
    assert moved.path == tmp_path / "superseded/1-steps-3-5"
    assert str(moved).startswith("Steps 3 to 5 are computed again")
    assert (steps(tmp_path), steps(moved.path)) == ([0, 1, 2, 3], [3, 4, 5])
    assert (snapshots.kept_steps(tmp_path), snapshots.kept_steps(moved.path)) == ([2], [4])
    for each, step in ((tmp_path, 2), (moved.path, 4)):
        snapshots.path_of(each, step).unlink()  # They are empty, which `verify` would report.
    assert len(list((tmp_path / "files").iterdir())) == 3
    assert len((tmp_path / "values.csv").read_text().splitlines()) == 1 + 4
    assert lockstep.verify(tmp_path).problems == lockstep.verify(moved.path).problems == []
    assert move_aside(tmp_path, 0).path.name == "2-steps-0-3" and steps(tmp_path) == []


@pytest.mark.parametrize("step", [0, 3])
def test_a_crash_leaves_the_steps_in_place_or_wholly_aside(tmp_path, monkeypatch, step):
    for name in ("kept", "moved"):
        write(tmp_path / name, results(6))
    move_aside(tmp_path / "moved", step)
    for crash_at in range(100):
        out, calls = tmp_path / str(crash_at), iter(range(crash_at, -1, -1))
        write(out, results(6))

        def sync(_, calls=calls):
            if not next(calls):
                raise Crash

        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", sync)
            try:
                move_aside(out, step)
                break
            except Crash:
                assert lockstep.verify(out).problems == []
        with Output(out) as output:
            assert visible(out) == visible(
                tmp_path / ("kept" if output.next_step == 6 else "moved")
            )
    assert 10 < crash_at < 99
