"""An output folder whose frames/ is a link to another disk."""

import shutil

import pytest

import lockstep
from lockstep.output import folder
from lockstep.output.folder import Provenance
from lockstep.output.output import Output


@pytest.fixture
def out(tmp_path):
    for name in ("out", "disk"):
        (tmp_path / name).mkdir()
    (tmp_path / "out/frames").symlink_to(tmp_path / "disk")
    with Output(tmp_path / "out") as output:
        output.claim(Provenance(run="a", name="a", partitions=1, steps=2, identity={}))
    (tmp_path / "disk/frame-000000.png").write_text("a frame")
    return tmp_path / "out"


def test_a_copy_writes_only_once_it_has_frames_of_its_own(out, tmp_path):
    copy = shutil.copytree(out, tmp_path / "copy", symlinks=True)
    with pytest.raises(lockstep.LockstepError, match=f"leads to the files of {out}"):
        Output(copy)
    (copy / "frames").unlink()
    shutil.copytree(tmp_path / "disk", copy / "frames")
    for each in (copy, out):
        with Output(each) as output:
            assert output.provenance.run == "a"


def test_it_can_be_moved_restored_and_used_anew(out, tmp_path):
    with Output(moved := out.rename(tmp_path / "moved")) as output:
        assert output.provenance
    shutil.copytree(moved.rename(tmp_path / "backup"), moved, symlinks=True)
    with Output(moved) as output:
        assert output.provenance
    (tmp_path / "disk/frame-000000.png").unlink()
    out.mkdir()
    (out / "frames").symlink_to(tmp_path / "disk")
    with Output(out) as output:
        assert output.provenance is None


def test_a_writer_that_was_fenced_off_cannot_reach_the_next_ones_draft(out):
    with folder.draft_for(out, "frames/frame-000001.png", "0").open("wb") as frozen:
        (draft := folder.draft_for(out, "frames/frame-000001.png", "0")).write_text("a frame")
        frozen.truncate(0)
    assert draft.read_text() == "a frame"
