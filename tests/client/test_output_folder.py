import csv
import json
import os
import subprocess
from contextlib import suppress

import pytest
from click.testing import CliRunner
from PIL import Image

import lockstep
from lockstep.cli import main
from lockstep.output import folder, sweep, table
from lockstep.output.folder import NamedGap, Provenance
from lockstep.output.output import Output
from lockstep.output.ownership import InUse
from lockstep.protocol.result import Result, hash_of, pack


def results(count, values=lambda step: {}):
    previous = b""
    for step in range(count):
        name = f"files/data-{step:06d}.bin"
        line = json.dumps({"step": step, "data": name} | values(step)).encode()
        result = Result(step, bytes(16), previous, line, {name: b"%d" % step * 100})
        previous = hash_of(pack(result))
        yield result, previous


def write(path, batch):
    with Output(path) as output:
        output.claim(Provenance(run="r", name="r", partitions=1, steps=8, identity={}))
        output.append(list(batch)[output.next_step :])


def visible(path):
    files = (each for each in path.rglob("*.*") if each.is_file() and ".lockstep" not in each.parts)
    return {each.relative_to(path): each.read_bytes() for each in files}


class Crash(BaseException):
    pass


def test_a_crash_at_any_wait_for_the_disk_loses_and_repeats_nothing(tmp_path, monkeypatch):
    write(tmp_path / "whole", results(6))
    for crash_at in range(100):
        out, calls = tmp_path / str(crash_at), iter(range(crash_at, -1, -1))
        write(out, results(2))

        def sync(_, calls=calls):
            if not next(calls):
                raise Crash

        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", sync)
            patch.setattr(os, "fdatasync", sync)
            try:
                write(out, results(5))
                break
            except Crash:
                assert lockstep.verify(out).problems == []
        with (out / "results.jsonl").open("ab") as lines:
            lines.write(b'{"step": 9')
        write(out, results(6))
        assert visible(out) == visible(tmp_path / "whole")
        assert lockstep.verify(out).problems == []
    assert 5 < crash_at < 99


def test_files_and_seals_are_durable_before_their_line(tmp_path, monkeypatch):
    write(tmp_path, results(1))
    synced = set()

    def sync(descriptor):
        if len((tmp_path / "results.jsonl").read_bytes().splitlines()) == 1:
            synced.add(os.fstat(descriptor).st_ino)

    monkeypatch.setattr(os, "fsync", sync)
    monkeypatch.setattr(os, "fdatasync", sync)
    write(tmp_path, results(3))
    needed = ["files", "files/data-000001.bin", "files/data-000002.bin", ".lockstep/seals.jsonl"]
    assert {(tmp_path / name).stat().st_ino for name in needed} <= synced


def test_a_folder_that_was_emptied_keeps_nothing_of_its_last_run(tmp_path):
    write(tmp_path, results(2))
    (tmp_path / ".lockstep/cluster").mkdir()
    subprocess.run("rm -r *", shell=True, cwd=tmp_path, check=True)
    with Output(tmp_path) as output:
        assert output.next_step == 0 and not (tmp_path / ".lockstep/cluster").exists()


def test_one_writer_at_a_time(tmp_path):
    with Output(tmp_path), pytest.raises(InUse):
        Output(tmp_path)


@pytest.mark.parametrize("name", ["results.jsonl", "summary.json", "frames/mine.png"])
def test_other_peoples_results_are_refused_untouched(tmp_path, name):
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("mine")
    with pytest.raises(lockstep.LockstepError, match="choose another"):
        Output(tmp_path)
    assert [each.name for each in tmp_path.iterdir()] == [name.split("/")[0]]


def test_a_result_cannot_write_outside_the_folder(tmp_path):
    with pytest.raises(lockstep.LockstepError, match="not allowed"):
        write(tmp_path / "out", [(Result(0, b"", b"", b'{"step":0}', {"files/../../x": b""}), b"")])
    assert not (tmp_path / "x").exists()


def test_the_table_gains_columns_and_keeps_text_as_text(tmp_path):
    def values(step):
        return {"x": -step, "list": [1]} | ({"note": '=1,"\n'} if step == 2 else {})

    with Output(tmp_path) as output:
        for each in results(4, values):
            output.append([each])
    with (tmp_path / "values.csv").open(newline="") as file:
        rows = [(row["x"], row["note"], "list" in row) for row in csv.DictReader(file)]
    assert rows == [("0", "", 0), ("-1", "", 0), ("-2", "'=1,\"\n", 0), ("-3", "", 0)]


def test_a_table_is_compared_again_only_after_a_change_or_for_verify(tmp_path, monkeypatch):
    write(tmp_path, results(3))
    (tmp_path / folder.DUE).write_text("{}")
    passes, rows = [], table.rows
    assert table.is_current(tmp_path)
    monkeypatch.setattr(table, "rows", lambda out: passes.append(out) or rows(out))
    assert table.is_current(tmp_path) and not passes
    assert table.is_current(tmp_path, reads=True) and passes
    (path := tmp_path / "edited").write_bytes((tmp_path / "values.csv").read_bytes()[::-1])
    path.replace(tmp_path / "values.csv")
    assert not table.is_current(tmp_path)


def test_the_table_has_the_entries_of_dictionaries_and_room_for_later_values(tmp_path):
    def values(step):
        counts = {"fcc": step, "by type": {"Cu": 2.5, "all": [1]}, "=x": "=y"}
        ids = {str(1000 * step + each): 0 for each in range(600)}
        return {"counts": counts, "ids": ids} | ({"counts.fcc": -1, "late": 7} if step == 2 else {})

    with Output(tmp_path) as output:
        for each in results(3, values):
            output.append([each])
    with (tmp_path / "values.csv").open(newline="") as file:
        rows = [*csv.DictReader(file)]
    names = "counts.fcc", "counts.by type.Cu", "counts.=x", "late"
    assert [[row[name] for name in names] for row in rows[1:]] == [
        ["1", "2.5", "'=y", ""],
        ["-1", "2.5", "'=y", "7"],
    ]


def test_tables_have_dictionaries_of_any_name_and_a_sweep_has_all_their_columns(tmp_path):
    def values(step):
        ids = {str(600 * step + each): 0 for each in range(600)}
        late = {"late": 7} if step == 2 else {}
        return {"patches": {"n": 3}, "lipid.heads": {"n": 5}, "ids": ids} | late

    sweep.add_members(tmp_path, {"rate=1": {"rate": 1}})
    write(tmp_path / "rate=1", results(3, values))
    sweep.write_table(tmp_path)
    columns = set()
    for path in "rate=1/values.csv", "sweep.csv":
        with (tmp_path / path).open(newline="") as file:
            *_, row = csv.DictReader(file)
        assert columns <= (columns := {*row})
        assert [row[name] for name in ("patches.n", "lipid.heads.n", "late")] == ["3", "5", "7"]


@pytest.mark.parametrize(
    ("name", "change", "problem"),
    [
        ("results.jsonl", lambda x: x[:2] + x[4:], "steps 2 to 3 are missing"),
        ("results.jsonl", lambda x: x[1:], "step 0 is missing"),
        ("results.jsonl", lambda x: x[:-1], "step 7 is missing"),
        ("results.jsonl", lambda x: x[:3] + x[2:], "line 4 has step 2 again"),
        ("results.jsonl", lambda x: [b"\xff\n", *x[1:]], "line 1 of results.jsonl is damaged"),
        ("results.jsonl", lambda x: [x[0].replace(b"data", b"date"), *x[1:]], "0's line was"),
        ("files/data-000003.bin", lambda x: [x[0][:-1]], "data-000003.bin is damaged"),
        (".lockstep/seals.jsonl", lambda x: x[:5] + x[6:], "step 5 has no checksums"),
    ],
)
def test_verify_names_the_damage(tmp_path, name, change, problem):
    write(tmp_path, results(8))
    (tmp_path / "summary.json").write_text('{"steps": 8}')
    assert CliRunner().invoke(main, ["verify", str(tmp_path)]).exit_code == 0
    path = tmp_path / name
    path.write_bytes(b"".join(change(path.read_bytes().splitlines(keepends=True))))
    outcome = CliRunner().invoke(main, ["verify", str(tmp_path), "--json"])
    [found] = json.loads(outcome.stdout)["problems"]
    assert outcome.exit_code == 1 and problem in found
    assert "remove the lines of results.jsonl" in outcome.stderr


def test_verify_sees_two_trajectories_in_one_folder(tmp_path):
    write(tmp_path, results(3))
    write(tmp_path, results(6, lambda step: {"other": True}))
    assert lockstep.verify(tmp_path).problems == ["step 3 does not follow from the step before it"]


def test_a_movie_has_the_frames_in_step_order(tmp_path):
    (tmp_path / "frames").mkdir()
    for step, red in ((999_999, 0), (1_000_000, 128), (1_000_001, 255)):
        Image.new("RGB", (9, 7), (red, 0, 0)).save(tmp_path / f"frames/view-{step}.png")
        (tmp_path / f"frames/._view-{step}.png").write_bytes(b"what macOS leaves")
    outcome = CliRunner().invoke(main, ["movie", str(tmp_path), "-o", str(tmp_path / "m.gif")])
    assert outcome.exit_code == 0, outcome.output
    with Image.open(tmp_path / "m.gif") as movie:
        reds = [movie.seek(n) or movie.convert("RGB").getpixel((0, 0))[0] for n in range(3)]
    assert reds == [0, 128, 255]


@pytest.mark.parametrize(
    ("mode", "colours"),
    [("I;16", [65535, 32896, 256]), ("RGBA", [(1, 1, 1, 0), (0, 0, 0, 127), (1, 1, 1, 255)])],
)
def test_a_movie_shows_deep_and_transparent_frames_at_its_rate(tmp_path, mode, colours):
    (tmp_path / "frames").mkdir()
    for step, colour in enumerate(colours):
        Image.new(mode, (4, 4), colour).save(tmp_path / f"frames/view-{step:06d}.png")
    CliRunner().invoke(main, ["movie", str(tmp_path), "--fps", "30", "-o", str(tmp_path / "m.gif")])
    greys, total_ms = [], 0
    with Image.open(tmp_path / "m.gif") as movie:
        for number in range(3):
            movie.seek(number)
            greys.append(movie.convert("L").getpixel((0, 0)))
            total_ms += movie.info["duration"]
    assert (greys, total_ms) == ([255, 128, 1], 100)


def test_lines_that_are_removed_while_it_writes_are_fetched_again(tmp_path):
    write(tmp_path, results(2))
    with Output(tmp_path) as output:
        (tmp_path / "results.jsonl").write_bytes(b"")
        with pytest.raises(lockstep.LockstepError, match="was cut"):
            output.append(list(results(3))[2:])
    write(tmp_path, results(3))
    assert lockstep.verify(tmp_path).problems == []


def write_around(path, gap):
    write(path, results(gap.start))
    with Output(path) as output:
        output.skip(NamedGap(gap.start, gap.stop - 1, "lost"))
        output.append(list(results(8))[gap.stop :])


def fill(path, batch):
    with Output(path) as output:
        output.insert(batch[step] for hole in output.holes() for step in hole)
        output.name_gaps([])
        output.table.rebuild()


def test_a_crash_while_a_gap_is_filled_leaves_it_named_and_the_lines_in_order(
    tmp_path, monkeypatch
):
    def lines(out, name="results.jsonl"):
        return (out / name).read_bytes()

    write(tmp_path / "whole", batch := list(results(8)))
    for crash_at in range(100):
        out, calls = tmp_path / str(crash_at), iter(range(crash_at, -1, -1))
        write_around(out, range(2, 5))

        def sync(_, calls=calls):
            if not next(calls):
                raise Crash

        with monkeypatch.context() as patch, suppress(Crash):
            patch.setattr(os, "fsync", sync)
            fill(out, batch)
            break
        problems = lockstep.verify(out).problems
        if lines(out) != lines(tmp_path / "whole"):
            assert problems == ["steps 2 to 4 are missing (lost)"]
        elif lines(out, "values.csv") != lines(tmp_path / "whole", "values.csv"):
            assert problems == ["values.csv does not have the values of results.jsonl"]
        else:
            assert problems == []
        fill(out, batch)
        assert visible(out) == visible(tmp_path / "whole")
    assert 3 < crash_at < 99


def test_a_gap_takes_no_results_of_another_trajectory(tmp_path):
    write_around(tmp_path, range(2, 5))
    with pytest.raises(lockstep.LockstepError, match="step 5 does not follow"):
        fill(tmp_path, list(results(8, lambda step: {"other": 1} if step == 3 else {})))
    assert lockstep.verify(tmp_path).problems == ["steps 2 to 4 are missing (lost)"]
