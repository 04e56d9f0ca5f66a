"""In a local run, what a step appends to a file of the working folder appears once."""

import bz2
import gzip
import os
import struct

import pytest
from ase.build import bulk
from ase.io import Trajectory, read

import lockstep
from lockstep.protocol.gang import WRITTEN_VARIABLE, Launch
from lockstep.protocol.work import Turn
from lockstep.worker.gang.files import working_folder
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
    assert (tmp_path / "out/written/log").read_text().split() == [*"012345"]
    (tmp_path / "mended").touch()
    written = run_locally(tmp_path, APPENDS, 7, ranks=1)
    for name, decode in {"log": bytes, "t.gz": gzip.decompress, "t.bz2": bz2.decompress}.items():
        assert decode((written / name).read_bytes()).decode().split() == [*"0123456"]
    assert [(written / f"frame-{n}").read_text() for n in range(7)] == [f"{n}\n" for n in range(7)]
    assert (written / "counted").read_bytes() == struct.pack("q", 7) + bytes(7 * 999)


class Ranks:
    """One node's, in one launch."""

    def __init__(self, bundle, generation, step, replays=0):
        bundle.mkdir(exist_ok=True)
        self._name, first = f"launch-{generation}", step - replays
        launch = Launch(b"", ["a"], 0, first, [], b"", first_new=step, generation=generation)
        self._folder = working_folder.WorkingFolder(bundle, self._name, launch, bundle / "s/s", {})
        self.path = working_folder.top_of(bundle, self._name)
        self._folder.keep([])

    def append(self, step, **texts):
        for name, text in texts.items():
            with (self.path / name).open("a") as file:
                file.write(text)
        self._folder.keep([], Turn(self._name, step, True, False, None))

    def files(self):
        return texts_in(self.path)


def texts_in(folder):
    return {each.name: each.read_text() for each in folder.iterdir()}


@pytest.fixture
def launch(tmp_path, monkeypatch):
    monkeypatch.setenv(WRITTEN_VARIABLE, str(tmp_path / "written"))
    monkeypatch.setattr(working_folder, "entry_of", lambda bundle: bundle / "sim.py")
    return lambda *given, node=0, **more: Ranks(tmp_path / f"bundle-{node}", *given, **more)


@pytest.mark.parametrize("width", [1, 700_000])
def test_later_ranks_find_the_files_of_the_last_saved_step(launch, tmp_path, width):
    first = launch(1, 0)
    for step, letter in enumerate("abcde"):
        first.append(step, log=letter * width, **{"new": letter} if step == 3 else {})
        os.utime(first.path / "log", ns=(step, step))
        first.append(step)
    second = launch(2, 3)
    assert second.files() == {"log": "a" * width + "b" * width + "c" * width}
    assert (second.path / "log").stat().st_mtime_ns == 2
    second.append(3, log="D", new="d")
    assert texts_in(tmp_path / "written") == second.files() == launch(3, 4).files()
    assert (tmp_path / ".lockstep/unsaved/log.from-step-3").read_text() == "d" * width + "e" * width
    assert launch(4, 1).files() == {"log": "a" * width}


def test_a_replay_finds_what_the_saved_steps_have_written(launch):
    first = launch(1, 0)
    for step, letter in enumerate("abcd"):
        first.append(step, log=letter)
    assert launch(2, 3, replays=2).files() == {"log": "abc"}


MOVES = {
    "removed": os.unlink,
    "emptied": lambda path: os.truncate(path, 0),
    "rewritten": lambda path: path.write_text("c"),
    "renamed": lambda path: (path.rename(path.with_name("old")), path.write_text("cc")),
}


@pytest.mark.parametrize("is_noted", [True, False], ids=["made by a step", "found"])
@pytest.mark.parametrize("how", MOVES)
def test_saved_bytes_that_an_unsaved_step_has_moved_stay(launch, tmp_path, how, is_noted):
    (tmp_path / "written").mkdir()
    if is_noted:
        launch(1, 0).append(0, part="b")
    else:
        (tmp_path / "written/part").write_text("b")
    (second := launch(2, 1)).append(1, all="a")
    MOVES[how](second.path / "part")
    second.append(2, all="b")
    for generation in (3, 4):
        assert launch(generation, 2).files().items() >= second.files().items()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its earlier bytes are gone")
def test_a_file_that_an_unsaved_step_has_rewritten_is_put_back(launch):
    first = launch(1, 0)
    first.append(0, state="9", log="a")
    (first.path / "state").write_text("10")
    first.append(1, log="b")
    assert launch(2, 1).files() == {"state": "9", "log": "a"}


def test_one_that_only_saved_steps_have_rewritten_hinders_nothing(launch):
    first = launch(1, 0)
    first.append(0, state="9", log="a")
    (first.path / "state").write_text("10")
    first.append(1, log="b"), first.append(2, log="c")
    assert launch(2, 2).files() == {"state": "10", "log": "ab"}


def test_a_file_that_later_ranks_begin_afresh_keeps_its_saved_steps(launch, tmp_path):
    first = launch(1, 0)
    first.append(0, log="a"), first.append(1, log="b")
    ((second := launch(2, 1)).path / "log").write_text("")
    second.append(1, log="b")
    assert texts_in(tmp_path / "written") == {"log": "b", "log.before-step-1": "a"}


@pytest.mark.parametrize("mode", "aw")
def test_only_a_trajectory_that_is_begun_afresh_is_set_aside(launch, tmp_path, mode):
    for step in range(2):
        ranks = launch(step + 1, step)
        with Trajectory(ranks.path / "md.traj", mode) as frames:
            for number in range(3 + step):
                (atoms := bulk("Cu").repeat(4)).rattle(seed=9 * step + number)
                frames.write(atoms)
        ranks.append(step)
    aside = "md.traj.before-step-1"
    lengths = {each.name: len(read(each, ":", "traj")) for each in (tmp_path / "written").iterdir()}
    assert lengths == ({"md.traj": 7} if mode == "a" else {"md.traj": 4, aside: 3})


def test_a_late_node_of_an_earlier_launch_takes_nothing_back(launch):
    launch(1, 0).append(0, log="a")
    launch(3, 1).append(1, log="b")
    assert launch(2, 1, node=1).files() == {"log": "ab"}


def test_files_of_a_release_without_notes_stay_whole(launch, tmp_path):
    (tmp_path / "written").mkdir(), (tmp_path / "written/log").write_text("ab")
    launch(1, 2).append(2, log="c")
    assert launch(2, 3).files() == {"log": "abc"}
    assert launch(3, 2).files() == {"log": "ab"}
