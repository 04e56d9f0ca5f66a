"""Later ranks find the working folder as the last saved step left it, and nothing appears twice."""

import bz2
import gzip
import os
import shutil
import struct

import pytest
from ase.build import bulk
from ase.io import Trajectory, read

import lockstep
from tests.gang.folders import contents_of
from tests.gang.test_files_of_ranks import run_locally

APPENDS = """
import bz2, gzip, struct
def main(rank):
    files = [open("log", "a"), gzip.open("t.gz", "at"), bz2.open("t.bz2", "at")]
    for step in rank.steps():
        for file in (*files, own := open(f"frame-{step.number}", "a")):
            print(step.number, file=file, flush=True)
        own.close()
        with open("counted", "rb+" if step.number else "wb") as file:
            file.write(struct.pack("q", step.number + 1)), file.seek(0, 2), file.write(bytes(999))
        if step.number == 3:
            die_once()
        assert step.number < 5 or (HERE / "mended").exists()
        step.save("x", 0)
"""


def test_steps_that_a_kill_or_a_failure_repeats_append_once(tmp_path):
    with pytest.raises(lockstep.RunFailed, match="AssertionError"):
        run_locally(tmp_path, APPENDS, 7, ranks=1)
    assert (tmp_path / "out/written/log").read_text().split() == [*"01234"]
    assert (tmp_path / "out/.lockstep/unsaved/log").read_text().split() == [*"012345"]
    (tmp_path / "mended").touch()
    written = run_locally(tmp_path, APPENDS, 7, ranks=1)
    for name, decode in {"log": bytes, "t.gz": gzip.decompress, "t.bz2": bz2.decompress}.items():
        assert decode((written / name).read_bytes()).decode().split() == [*"0123456"]
    assert [(written / f"frame-{n}").read_text() for n in range(7)] == [f"{n}\n" for n in range(7)]
    assert (written / "counted").read_bytes() == struct.pack("q", 7) + bytes(7 * 999)


def start(folders, step, nodes=(0,)):
    """Of ranks that write nothing before their first step."""
    path = folders.start(step, nodes)
    folders.look()
    return path


def append(folders, **texts):
    """Makes a step of that."""
    for name, text in texts.items():
        with (folders.paths[0] / name).open("a") as file:
            file.write(text)
    assert not folders.end_step()


@pytest.mark.parametrize("width", [1, 700_000])
def test_later_ranks_find_the_files_of_the_last_saved_step(folders, width):
    path = start(folders, 0)
    for step, letter in enumerate("abcde"):
        with (path / "log").open("a") as log:
            log.write(letter * width)
        os.utime(path / "log", ns=(step, step))
        append(folders, **{"new": letter} if step == 3 else {})
    path, saved = start(folders, 3), b"a" * width + b"b" * width + b"c" * width
    assert contents_of(path) == {"log": saved}
    assert (path / "log").stat().st_mtime_ns == 2
    append(folders, log="D", new="d")
    assert folders.fetch() == {"log": saved + b"D", "new": b"d"} == contents_of(start(folders, 4))
    assert contents_of(start(folders, 1)) == {"log": b"a" * width}


MOVES = {
    "removed": os.unlink,
    "emptied": lambda path: os.truncate(path, 0),
    "rewritten": lambda path: path.write_text("c"),
    "renamed": lambda path: (path.rename(path.with_name("old")), path.write_text("cc")),
}


@pytest.mark.parametrize("how", MOVES)
def test_saved_bytes_that_an_unsaved_step_has_moved_come_back(folders, how):
    start(folders, 0), append(folders, part="b")
    path = start(folders, 1)
    append(folders, all="a")
    MOVES[how](path / "part")
    append(folders, all="b")
    assert contents_of(start(folders, 2)) == {"part": b"b", "all": b"a"}


def test_a_file_that_an_unsaved_step_has_rewritten_is_put_back(folders):
    path = start(folders, 0)
    append(folders, state="9", log="a")
    (path / "state").write_text("10")
    append(folders, log="b"), append(folders, log="c")
    assert contents_of(start(folders, 2)) == {"state": b"10", "log": b"ab"}
    assert contents_of(start(folders, 1)) == {"state": b"9", "log": b"a"}


@pytest.mark.parametrize("way", ["copied as a link", "renamed in the start"])
def test_a_file_that_was_made_of_an_input_keeps_its_contents(folders, way):
    folders.inputs = {"input": "given"}
    for step in range(2):
        path = folders.start(step)
        if "start" in way and (path / "input").exists():
            (path / "input").rename(path / "own")
        folders.look()
        if not step:
            if "link" in way:
                shutil.copy(path / "input", path / "own", follow_symlinks=False)
                (path / "input").unlink()
            (path / ("input" if "link" in way else "own")).write_text("new")
            saved = (path / "own").read_text()
            folders.end_step()
    assert (path / "own").read_text() == saved == ("given" if "link" in way else "new")


def test_folders_and_links_go_back_too(folders):
    path = folders.start(0)
    (path / "draft").mkdir(), (path / "draft/log").write_text("precious")
    folders.look()
    (path / "best").symlink_to("saved")
    folders.end_step()
    (path / "draft").rename(path / "final"), (path / "crash").mkdir()
    (path / "best").unlink(), (path / "best").symlink_to("unsaved")
    folders.end_step()
    saved = {"draft": None, "draft/log": b"precious", "best": "saved"}
    assert contents_of(start(folders, 1)) == saved == folders.fetch()


def test_a_file_may_take_a_folder_s_place_and_give_it_back(folders):
    path = start(folders, 0)
    for step in range(3):
        if step == 1:
            shutil.rmtree(path / "model"), (path / "model").touch()
        else:
            (path / "model").unlink(missing_ok=True)
            (path / "model").mkdir(), (path / "model/part").write_text("1")
        wanted = contents_of(path)
        folders.end_step()
        path = start(folders, step + 1)
        assert contents_of(path) == wanted == folders.fetch()


def test_a_node_does_not_empty_a_file_that_all_ranks_open(folders):
    folders.start(0, nodes=(0, 1))
    for path, text in zip(folders.paths, ("", "of rank 1"), strict=True):
        (path / "top").write_text(text)
    folders.look(), folders.end_step()
    assert folders.fetch() == {"top": b"of rank 1"} == contents_of(start(folders, 1, (0, 0)))


def test_a_file_that_later_ranks_on_two_nodes_empty_as_they_start_is_empty(folders):
    start(folders, 0, nodes=(0, 0)), append(folders, queue="job"), folders.fetch()
    folders.start(1, nodes=(0, 1))
    for path in folders.paths:
        (path / "queue").write_text("")
    folders.look()
    assert not folders.end_step()
    assert folders.fetch() == {"queue": b"", "queue.before-step-1": b"job"}


@pytest.mark.parametrize("how", ["in the start", "after it has grown", "and keep open"])
def test_a_file_that_later_ranks_begin_afresh_keeps_its_saved_steps(folders, how):
    (
        start(folders, 0),
        append(folders, log="a"),
        append(folders, **{"log": "b"} if "grown" in how else {}),
    )
    path = folders.start(2)
    "start" in how or folders.look()
    with (path / "log").open("w") as log:
        "open" in how or log.close()
        "start" in how and folders.look()
        append(folders, log="c")
    assert folders.fetch() == {"log": b"c", "log.before-step-2": b"ab" if "grown" in how else b"a"}


def test_a_file_that_steps_rewrite_gives_the_same_results_with_any_starts(folders):
    results = []
    for starts in ({0}, {0, 1, 2, 3}):
        for step in range(4):
            path = start(folders, step) if step in starts else folders.paths[0]
            (path / "restart").write_text(f"{step} {7**step % 100}")
            folders.end_step()
        results.append(contents_of(folders.out / "files"))
    assert results[0] == results[1]


@pytest.mark.parametrize("cells", [2, 4])
@pytest.mark.parametrize("mode", "aw")
def test_only_a_trajectory_that_is_begun_afresh_is_set_aside(folders, mode, cells):
    for step in range(2):
        with Trajectory(folders.start(step) / "md.traj", mode) as frames:
            folders.look()
            for number in range(3 + step):
                (atoms := bulk("Cu").repeat(cells)).rattle(seed=9 * step + number)
                frames.write(atoms)
        folders.end_step()
    lengths = {n: len(read(folders.out / "written" / n, ":", "traj")) for n in folders.fetch()}
    assert lengths == (
        {"md.traj": 7} if mode == "a" else {"md.traj": 4, "md.traj.before-step-1": 3}
    )


def test_a_replay_finds_what_the_saved_steps_have_written(folders):
    start(folders, 0)
    for letter in "abcd":
        append(folders, log=letter)
    assert contents_of(folders.start(3, replays=2)) == {"log": b"abc"}


@pytest.mark.parametrize("repeats", [True, False], ids=["writes again", "writes nothing"])
def test_a_replay_may_make_its_folders_again_or_leave_them_out(folders, repeats):
    for replays in (0, 2):
        path = folders.start(3 * (replays > 0), replays=replays)
        folders.look()
        for step in range(replays > 0, 3):
            if repeats or not replays:
                (path / f"at-{step}").mkdir(), (path / f"at-{step}/frame").write_text(str(step))
                (path / f"link-{step}").symlink_to(f"at-{step}/frame")
                step and (path / "latest").unlink(), (path / "latest").symlink_to(f"at-{step}")
            folders.look() if replays else folders.end_step()
        assert [each.read_text() for each in sorted(path.glob("link-*"))] == [*"012"]
    folders.end_step()
    assert folders.lines[3] == {"step": 3}
