"""A cluster on one machine keeps its runs when its state folder, with the keys, is replaced."""

import shutil

import pytest

import lockstep
from lockstep.cluster import launch
from lockstep.cluster.local import local_data
from lockstep.errors import LockstepError
from tests.client.test_shared_cluster import running
from tests.cluster.rig import synthetic


def steps_on(state, run):
    launch.start_local(state, 2, 1, virtual=True)
    try:
        return [each["step"] for each in lockstep.connect(state / "access.pem").run(run.id)]
    finally:
        launch.stop(state)


def test_the_runs_outlast_the_state_folder(tmp_path):
    with running(state := tmp_path / "state", 2):  # With its data inside, like earlier releases.
        (run := lockstep.connect().submit(synthetic(tmp_path / "a.toml", 2))).wait()
    assert steps_on(state, run) == [0, 1]
    leaked = state.rename(tmp_path / "leaked")
    launch.stop(leaked, erase=True)
    shutil.rmtree(leaked)
    assert steps_on(state, run) == [0, 1]
    launch.stop(state, erase=True)
    assert not list(tmp_path.glob("state.nodes/*"))


def test_an_erase_needs_no_state_folder(tmp_path):
    (tmp_path / "state.nodes/node-000").mkdir(parents=True)
    launch.stop(tmp_path / "state", erase=True)
    assert not list(tmp_path.glob("state.nodes/*"))


def test_a_moved_state_folder_does_not_start_without_its_runs(tmp_path):
    (tmp_path / "old/nodes/node-000").mkdir(parents=True)
    local_data.link(tmp_path / "old")
    new = (tmp_path / "old").rename(tmp_path / "new")
    with pytest.raises(lockstep.LockstepError, match="move that folder to"):
        local_data.link(new)
    (tmp_path / "old.nodes").rename(tmp_path / "new.nodes")
    local_data.link(new)
    assert (new / "nodes/node-000").is_dir()


def test_a_backup_with_runs_of_its_own_replaces_none(tmp_path):
    for name in ("state/nodes/node-000", "state.nodes/node-000"):
        (tmp_path / name).mkdir(parents=True)
    with pytest.raises(lockstep.LockstepError, match="move one of them away"):
        local_data.link(tmp_path / "state")


@pytest.mark.parametrize("target", ["disk", "disk/state.nodes"])
def test_a_link_of_the_operators_own_stays(tmp_path, target):
    for name in ("state", f"{target}/node-000"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "state/nodes").symlink_to(tmp_path / target)
    local_data.link(tmp_path / "state")
    assert (tmp_path / "state/nodes").readlink() == tmp_path / target
    (tmp_path / "state/ledger.sqlite").touch()
    launch.stop(tmp_path / "state", erase=True)
    assert not list((tmp_path / target).iterdir())


def test_a_link_of_the_operators_own_that_leads_nowhere_is_named(tmp_path):
    (tmp_path / "nodes").symlink_to(tmp_path / "unmounted")
    with pytest.raises(LockstepError, match="unmounted, which is not a folder"):
        local_data.link(tmp_path)


@pytest.mark.parametrize("erased", ["state", "copy"])
def test_nothing_is_erased_under_a_cluster_that_runs(erased, tmp_path):
    state, moved = tmp_path / "state", tmp_path / "moved"
    if erased == "copy":
        for folder in (state, tmp_path / "disk"):
            folder.mkdir()
        (state / "nodes").symlink_to(tmp_path / "disk")
    launch.start_local(state, 2, 1, virtual=True)
    state.rename(moved)
    try:
        if erased == "copy":
            shutil.copytree(moved, tmp_path / erased, symlinks=True)
        with pytest.raises(lockstep.LockstepError, match="still runs on"):
            launch.stop(tmp_path / erased, erase=True)
        assert len(list(moved.glob("nodes/node-*/runs"))) == 2
        with pytest.raises(lockstep.LockstepError, match="still runs on"):
            launch.start_local(tmp_path / erased, 2, 1, virtual=True)
    finally:
        launch.stop(moved, rest=False)
        launch.stop(tmp_path / erased)


def test_an_erase_leaves_what_no_node_has_made(tmp_path):
    (notes := tmp_path / "state.nodes/node-001/notes.txt").parent.mkdir(parents=True)
    notes.touch()
    launch.stop(tmp_path / "state", erase=True)
    assert notes.exists()


def test_an_erase_that_says_it_erased_nothing_has_erased_nothing(tmp_path):
    (node := tmp_path / "state.nodes/node-000").mkdir(parents=True)
    with pytest.raises(lockstep.LockstepError, match="nothing is erased"):
        launch.stop(tmp_path / "state", erase=True, file=tmp_path / "lab.toml")
    assert node.exists()


def test_an_erase_names_the_runs_that_a_moved_state_folder_has_left(tmp_path):
    (tmp_path / "old/nodes/node-000").mkdir(parents=True)
    local_data.link(tmp_path / "old")
    warnings = []
    launch.stop((tmp_path / "old").rename(tmp_path / "new"), erase=True, warn=warnings.append)
    assert "old.nodes" in warnings[0] and (tmp_path / "old.nodes/node-000").exists()
