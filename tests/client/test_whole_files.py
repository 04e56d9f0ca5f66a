"""An output folder joins the parts of a file, whatever has happened to the joined one."""

import contextlib
import errno
import json
from unittest import mock

import pytest

from lockstep.output import folder
from lockstep.output.output import Output
from lockstep.protocol import result

PROVENANCE = folder.Provenance(run="a", name="a", partitions=1, steps=9, identity={})


def append(out, data, continues=True, path="sub/a.txt", head="", void=0, through=None):
    with contextlib.nullcontext(through) if through else Output(out) as output:
        output.claim(PROVENANCE)
        step = output.next_step
        line = {"step": step, "r.a": (file := f"files/r.a-{step:06}.txt")}
        line |= {"r.continued": ["a"] * continues, "r.whole_files": {"a": path}}
        line = json.dumps(line | {"r.heads": {"a": head}, "r.taken_back": {"a": void}}).encode()
        made = result.Result(step, b"", output.chain or b"", line, {file: data})
        output.append([(made, result.hash_of(result.pack(made)))])
    return out / "whole/r" / path


def test_parts_follow_replace_and_rewrite_the_start(tmp_path):
    append(tmp_path, b"old")
    append(tmp_path, b"1:one", continues=False)
    assert append(tmp_path, b"two", head=b"2".hex()).read_bytes() == b"2:onetwo"
    assert append(tmp_path, b"three", head=b"3".hex()).read_bytes() == b"3:onetwothree"


@pytest.mark.parametrize("continues", [True, False])
def test_what_a_failed_step_wrote_is_taken_back(continues, tmp_path):
    append(tmp_path, b"one")
    append(tmp_path, b"two, b")
    append(tmp_path, b"ad", continues)
    append(tmp_path, b"worse", void=5)
    assert append(tmp_path, b"three", void=5).read_bytes() == b"onetwothree"


def test_a_file_that_only_a_failed_step_wrote_goes_with_it(tmp_path):
    append(tmp_path, b"bad", continues=False)
    assert not append(tmp_path, b"", void=3).exists()
    assert append(tmp_path, b"", continues=False).exists()
    append(tmp_path, b"bad")
    assert append(tmp_path, b"", void=3).read_bytes() == b""


@pytest.mark.parametrize("left", [None, b"on", b"onetwothr"])
def test_a_file_that_a_crash_or_a_user_has_changed_is_joined_again(left, tmp_path):
    append(tmp_path, b"one")
    whole = append(tmp_path, b"two")
    whole.write_bytes(left) if left else whole.unlink()
    assert append(tmp_path, b"three").read_bytes() == b"onetwothree"


def test_deleted_files_come_back_without_a_further_part(tmp_path, caplog):
    append(tmp_path, b"one")
    grown, single = append(tmp_path, b"two"), append(tmp_path, b"all", False, "b")
    unwanted = append(tmp_path, b"gone", False, "c")
    for each in (grown, single, unwanted, tmp_path / "files/r.a-000003.txt"):
        each.unlink()
    with Output(tmp_path):
        assert (grown.read_bytes(), single.read_bytes()) == (b"onetwo", b"all")
    assert not unwanted.exists() and not caplog.text
    assert append(tmp_path, b"three").read_bytes() == b"onetwothree"


def test_files_that_were_deleted_for_room_do_not_fill_the_disk_again(tmp_path, caplog):
    for whole in [append(tmp_path, b"large", False, path) for path in "ab"]:
        whole.unlink()
    full = mock.patch("shutil.copyfileobj", side_effect=[None, OSError(errno.EDQUOT, "Quota")])
    with full, Output(tmp_path):
        assert not [*(tmp_path / "whole/r").iterdir()] and "r/a is missing" in caplog.text


def test_deleted_parts_never_cost_the_whole_file(tmp_path, caplog):
    append(tmp_path, b"one")
    append(tmp_path, b"two")
    (tmp_path / "files/r.a-000000.txt").unlink()
    append(tmp_path, b"three")
    (tmp_path / folder.JOINED).unlink()
    assert append(tmp_path, b"four").read_bytes() == b"onetwothree"
    assert "lacks the latest parts" in caplog.text


def test_steps_that_are_computed_again_leave_it(tmp_path):
    for data in (b"one", b"two", b"three"):
        append(tmp_path, data)
    (own := tmp_path / "whole/r/sub/notes.txt").touch()
    with Output(tmp_path) as output:
        moved = output.move_aside(1)
    assert own.exists()
    assert append(tmp_path, b"2").read_bytes() == b"one2"
    assert (moved.path / "whole/r/sub/a.txt").read_bytes() == b"onetwothree"


UNSEALED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a crash leaves such files")


@pytest.mark.parametrize("step", [1, pytest.param(2, marks=UNSEALED)])
def test_a_users_file_that_is_named_like_a_later_steps_stays(tmp_path, step):
    for data in (b"one", b"two"):
        append(tmp_path, data)
    (own := tmp_path / f"files/mine-{step:06}.txt").touch()
    with Output(tmp_path) as output:
        output.move_aside(1)
    assert own.exists()


def test_no_path_leads_out_of_the_folder(tmp_path):
    for path in ("../../../a.txt", str(tmp_path / "a.txt")):
        append(tmp_path / "out", b"one", path=path)
    assert not (tmp_path / "a.txt").exists()


def test_a_name_may_stand_for_another_file_in_each_step(tmp_path):
    first = append(tmp_path, b"one", continues=False, path="first")
    second = append(tmp_path, b"other", continues=False, path="second")
    (tmp_path / folder.JOINED).unlink()
    append(tmp_path, b"two", path="first")
    assert (first.read_bytes(), second.read_bytes()) == (b"onetwo", b"other")


def test_a_full_disk_is_an_error_and_the_file_is_joined_later(tmp_path):
    whole = append(tmp_path, b"one")
    full = mock.patch("shutil.copyfileobj", side_effect=OSError(errno.ENOSPC, "No space"))
    with full, pytest.raises(OSError, match="No space"):
        append(tmp_path, b"two")
    with Output(tmp_path):
        assert whole.read_bytes() == b"onetwo"


def test_steps_whose_lines_were_removed_come_only_once(tmp_path):
    for data in (b"one", b"two"):
        append(tmp_path, data)
    (lines := tmp_path / folder.RESULTS).write_text(lines.read_text().splitlines(True)[0])
    assert append(tmp_path, b"two").read_bytes() == b"onetwo"


def test_a_folder_may_take_the_name_of_a_removed_file_and_the_reverse(tmp_path):
    for path in ("x", "x/y", "x"):
        assert append(tmp_path, path.encode(), continues=False, path=path).read_text() == path
    assert (tmp_path / "whole/r/x.removed1/y").exists()
