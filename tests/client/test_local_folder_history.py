"""`lockstep run` deletes only what is its own, and puts no other program's steps in a folder."""

import json
import os
import shutil
import subprocess
import sys
import zipfile

import msgspec
import pytest
from msgspec import structs

import lockstep
from lockstep.client.packing import Packed, pack
from lockstep.output import folder, snapshots
from lockstep.output.folder import NamedGap
from lockstep.output.output import Output
from lockstep.scratch import OpenFile
from tests.client.programs import SMALL, keep_lines, model, xs
from tests.client.test_output_folder import results, visible, write
from tests.waiting import eventually

PREPARED = "lockstep.prepared_input('start.txt', lambda source, target: target.write_text('7'))"
RANDOM = "int.from_bytes(os.urandom(4), 'little')"


def test_all_lines_come_back_from_the_nodes_and_no_other_program_takes_their_place(cli, tmp_path):
    (tmp_path / "start.txt").write_text("7")
    out = tmp_path / "out"
    for steps in (2, 4):
        cli("run", model(tmp_path, RANDOM, steps, head=PREPARED), *SMALL, "--out", out)
    before, provenance = xs(out), folder.read_provenance(out)
    keep_lines(out, 0)
    other = model(tmp_path, 1, 4, "identity={'seed': 1}")
    assert "other settings (seed)" in cli("run", other, *SMALL, "--out", out, code=1)
    cli("run", model(tmp_path, RANDOM, 4, head=PREPARED), *SMALL, "--out", out)
    assert xs(out) == before and folder.read_provenance(out) == provenance


def test_changed_code_does_not_get_the_steps_that_the_nodes_have_finished(cli, tmp_path):
    out = tmp_path / "out"
    cli("run", model(tmp_path, 1, 4), *SMALL, "--out", out)
    keep_lines(out, 2)
    before = visible(out)
    refusal = cli("run", model(tmp_path, 100, 4), *SMALL, "--out", out, code=1)
    assert "all the steps of another version" in refusal and visible(out) == before


def test_copies_of_a_folder_do_not_share_the_nodes_data(cli, tmp_path):
    first, copy, late = (tmp_path / name for name in ("first", "copy", "late"))
    cli("run", model(tmp_path, 1, 2), *SMALL, "--out", first, "--data", tmp_path / "disk")
    for each in (copy, late):
        shutil.copytree(first, each, symlinks=True)
    cli("run", model(tmp_path, 100, 4), *SMALL, "--out", copy)
    assert xs(copy) == [1, 2, 102, 202]
    subprocess.run("rm -r *", shell=True, cwd=copy, check=True)
    with Output(copy):
        assert len(list((tmp_path / "disk").iterdir())) == 1
    cli("run", model(tmp_path, 1, 4), *SMALL, "--out", first)
    assert xs(first) == [1, 2, 3, 4]
    assert "a copy of" in cli("run", model(tmp_path, 5, 6), *SMALL, "--out", late, code=1)
    assert xs(late) == [1, 2]


def test_a_copy_does_not_give_changed_code_the_steps_that_the_original_has_made_since(
    cli, tmp_path
):
    out, copy = tmp_path / "out", tmp_path / "copy"
    command = (
        "run",
        model(tmp_path, 1, 6, gated=2),
        *SMALL,
        "--out",
        out,
        "--data",
        tmp_path / "d",
    )
    cli.await_lines(process := cli.start(*command), out, 2)
    process.terminate()
    process.wait(120)
    shutil.copytree(out, copy, symlinks=True)
    (tmp_path / "gate").touch()
    cli(*command)
    for _ in range(2):
        assert "a copy of" in cli("run", model(tmp_path, 5, 8), *SMALL, "--out", copy, code=1)
    assert xs(copy) == [1, 2]


def test_a_new_run_moves_the_files_of_the_one_before_aside(cli, tmp_path):
    out = tmp_path / "out"
    cli("run", model(tmp_path, 1, 3, "keep_last=True"), *SMALL, "--out", out)
    shutil.rmtree(out / folder.CLUSTER)
    (out / folder.RESULTS).unlink()
    cli("run", model(tmp_path, 10, 2, "keep_last=True"), *SMALL, "--out", out)
    assert lockstep.read_snapshot(out).piece(0)["x"] == 20
    assert lockstep.read_snapshot(out / "superseded/1-steps-0-2").piece(0)["x"] == 3
    assert len(list(out.glob("files/*"))) == 2 and lockstep.verify(out).problems == []


def test_a_folder_with_a_gap_is_not_complete_and_is_tried_again(cli, tmp_path):
    path, out = model(tmp_path, 1, 4), tmp_path / "out"
    cli("run", path, *SMALL, "--out", out)
    lines = (out / folder.RESULTS).read_bytes().splitlines(keepends=True)
    (out / folder.RESULTS).write_bytes(lines[0] + lines[3])
    with Output(out) as output:
        output.name_gaps([NamedGap(1, 1, "lost")])  # Step 2 was removed by hand.
    assert "was complete" not in cli("run", path, *SMALL, "--out", out)
    assert xs(out) == [1, 2, 3, 4] and lockstep.verify(out).problems == []


def test_logs_of_a_run_that_is_under_way_or_was_killed(cli, tmp_path):
    out = tmp_path / "out"
    process = cli.start("run", model(tmp_path, 1, 9, gated=3), *SMALL, "--out", out)
    cli.await_lines(process, out, 3)
    eventually(lambda: "saw 3" in cli("logs", out))
    follower = cli.start("logs", out, "--follow")
    assert "saw" in follower.stdout.readline() and follower.poll() is None
    process.kill()
    assert follower.wait(120) == 0 and "saw 3" in cli("logs", out)


SCRIPT = """
import dataclasses, enum, typing
import numba, numpy as np
import lockstep

class Mode(enum.Enum):
    FAST = {enum}

@dataclasses.dataclass
class Settings(typing.Generic[typing.TypeVar("T")]):
    draw: object = np.random.rand if {draws} else None
    names: frozenset = frozenset("abcdefgh")
    mode: Mode = dataclasses.field(default=Mode.FAST, metadata={{"unit": {unit}}})

@numba.njit("f{width}(f8)", fastmath={{"nnan", "ninf", "nsz", "arcp"}})
def kernel(x):
    return x + {kernel}

if {random} > 1:
    np.random.seed({random})
SETTINGS, TABLE = Settings(), np.full(3, {table})

@lockstep.task
def advance(x):
    wanted = "a" in {{"a", "b", "c"}} and SETTINGS
    return int(kernel(x) + {rate} + TABLE[0]) if wanted else advance(x)

program = lockstep.Program(
    start=lambda step: step.save("x", 0),
    simulate=lambda step: step.save("x", advance(step.previous("x"))),
    analyse=lambda step: step.publish("x", step.reduce(max, step.snapshot("x"))),
    partitions=2,
    steps={steps},
)
try:
    run = lockstep.run(program, out="out", nodes=2, cores=1, virtual_cores=True)
    print([each["x"] for each in run])
except lockstep.LockstepError as error:
    print(error)
"""


def test_a_program_object_is_told_from_others_like_a_file(tmp_path):
    def run(name="study.py", seed="1", **changes):
        values = {
            "kernel": 0,
            "table": 0,
            "rate": 1,
            "steps": 2,
            "enum": 1,
            "unit": 1,
            "width": 8,
            "random": 0,
            "draws": False,
        } | changes
        (tmp_path / name).write_text(SCRIPT.format(**values))
        environment = os.environ | {"PYTHONHASHSEED": seed}
        command = [sys.executable, name]
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    assert run() == run(seed="2") == "[1, 2]\n"
    for change in ("kernel", "table", "rate", "enum", "unit", "width"):
        assert "all the steps of another version" in run(**{change: 4})
    assert "another program (study)" in run("other.py", steps=3)

    record = json.loads((path := tmp_path / "out/run.json").read_text())
    del record["versions"][0]["manifest"]["other_files"]  # As an earlier release wrote it.
    path.write_text(json.dumps(record | {"name": "program"}))
    assert run(seed="2") == "[1, 2]\n" and "another version" in run(rate=4)

    shutil.rmtree(tmp_path / "out")
    assert run(draws=True) == run(draws=True) and "another version" in run(draws=True, random=7)


@pytest.mark.parametrize("had_digest", [False, True])
def test_a_program_is_the_same_under_a_later_release(tmp_path, had_digest):
    packed, old = pack(model(tmp_path, 1, 2)), Packed("model", OpenFile())
    digest = packed.manifest.other_files * had_digest
    manifest = structs.replace(packed.manifest, lockstep="0.2.0", other_files=digest)
    with zipfile.ZipFile(packed.file) as source, zipfile.ZipFile(old.file, "w") as target:
        target.writestr(zipfile.ZipInfo("manifest.json"), msgspec.json.encode(manifest))
        target.writestr(zipfile.ZipInfo(manifest.entry), source.read(manifest.entry))
    assert packed.is_same_program(old.digest.hex(), manifest)
    assert not pack(model(tmp_path, 2, 2)).is_same_program(old.digest.hex(), manifest)


def test_the_writer_of_a_moved_folder_leaves_the_one_in_its_place_alone(tmp_path):
    out = tmp_path / "out"
    write(out, results(2))
    with Output(out) as output:
        out.rename(tmp_path / "moved")
        write(out, results(5, lambda step: {"other": True}))
        before = visible(out)
        with pytest.raises(lockstep.LockstepError, match="was moved or removed"):
            output.append(list(results(3))[2:])
    assert visible(out) == before


def test_a_hidden_folder_keeps_what_no_run_put_there(tmp_path):
    (mine := tmp_path / folder.HIDDEN / "state/keys").parent.mkdir(parents=True)
    mine.write_text("mine")
    write(tmp_path, results(1))
    assert mine.read_text() == "mine"


def test_files_may_be_linked_to_another_disk(tmp_path, monkeypatch):
    def replace_within_a_disk(source, target):
        assert (disk in source.resolve().parents) == (disk in target.resolve().parents)
        replace(source, target)

    out, disk, replace = tmp_path / "out", tmp_path / "disk", os.replace
    for each in (out, disk):
        each.mkdir()
    (out / "files").symlink_to(disk)
    monkeypatch.setattr(
        os, "replace", lambda a, b: replace_within_a_disk(type(out)(a), type(out)(b))
    )
    write(out, results(2))
    assert len({each.name for each in disk.iterdir()} - {".lockstep-owner"}) == 2
    assert lockstep.verify(out).problems == []


def test_of_two_folders_that_begin_with_the_same_links_only_one_writes(tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    for name in ("files", "snapshots"):
        (tmp_path / name).mkdir()
        for out in (first, second):
            out.mkdir(exist_ok=True)
            (out / name).symlink_to(tmp_path / name)
    with Output(first) as output:
        write(second, results(2))
        before = {each: each.stat().st_ino for each in (tmp_path / "files").iterdir()}
        with pytest.raises(lockstep.LockstepError, match=f"leads to the files of {second}"):
            output.append([*results(1)])
        with pytest.raises(lockstep.LockstepError, match=f"leads to the files of {second}"):
            snapshots.writing(first, 0, 1).__enter__()
    assert {each: each.stat().st_ino for each in (tmp_path / "files").iterdir()} == before


def test_the_python_client_raises_its_own_errors(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(lockstep.LockstepError, match="Not a directory"):
        lockstep.run(model(tmp_path, 1, 1), out=tmp_path / "file/out")


def test_status_reads_the_folder_of_a_job_that_has_ended(cli, tmp_path):
    write(tmp_path / "out", results(3))
    (tmp_path / "out.jobs").mkdir()
    (tmp_path / "out.jobs/lock").touch()
    status = json.loads(cli("status", tmp_path / "out", "--json"))
    assert (status["phase"], status["published"]) == ("stopped", 2)


def test_a_name_that_no_file_can_have_is_refused_before_it_is_published():
    def publishing(letters):
        return lockstep.Program(
            simulate=lambda step: None,
            analyse=lambda step: step.publish("\u6e29" * letters, b"x"),
            partitions=1,
            steps=1,
        )

    assert len(list(lockstep.run_inline(publishing(80)))) == 1
    with pytest.raises(lockstep.ProgramError, match="at most 255 bytes"):
        list(lockstep.run_inline(publishing(82)))
