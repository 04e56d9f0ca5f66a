"""Archives, and how keepers mend them."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from lockstep.errors import LockstepError
from lockstep.net.vault_client import Unavailable
from lockstep.protocol import vault as v
from lockstep.protocol.bulk import Alive
from lockstep.protocol.record import Kind, Phase
from lockstep.protocol.result import Kept, Receipt, Result, hash_of, pack
from tests.vault.harness import (
    BUNDLE,
    BUNDLE_DIGEST,
    PATIENCE_S,
    RUN,
    flip,
    key,
    noise,
    packed_result,
    until,
)


def follow(node, first, count):
    with node.client() as client:
        results = (each for each in client.follow(RUN, first) if not isinstance(each, Alive))
        return [next(results) for _ in range(count)]


def test_readers_see_only_the_published_generation_of_published_steps(lab):
    node = lab.node()
    for step, generation in ((0, 1), (1, 1), (2, 1), (1, 2), (2, 2)):
        node.write_result(step, generation)
    node.keep(1, generation=2, eras=((0, 1), (1, 2)))
    with node.client() as client:
        stream = client.follow(RUN, 0)
        expected = [packed_result(0, 1), packed_result(1, 2), Alive(1, Phase.RUNNING)]
        assert [next(stream) for _ in expected] == expected
    with node.client() as client:
        assert client.result(RUN, 1) == packed_result(1, 2)
        hidden = [key(2, 0, 2, Kind.RESULT), key(1, 0, 1, Kind.RESULT)]
        assert list(client.copies(hidden)) == []
        with pytest.raises(Unavailable, match="no published result for step 2"):
            client.result(RUN, 2)


def test_forty_viewers_get_every_result_in_order(lab):
    maker, keeper = lab.node(), lab.node()
    keeper.keep()
    lab.credential()
    with ThreadPoolExecutor(40) as pool:
        viewers = [pool.submit(follow, keeper, 0, 30) for _ in range(40)]
        for step in range(30):
            blobs = maker.blobs(result=packed_result(step))
            maker.do(v.Send(key(step, kind=Kind.RESULT), 1, keeper.member, blobs))
            keeper.keep(step)
        expected = [packed_result(step) for step in range(30)]
        assert all(viewer.result(PATIENCE_S) == expected for viewer in viewers)
    assert keeper.arrived.empty()


def test_a_follower_is_told_of_a_gap_an_unknown_run_and_a_deletion(lab):
    node = lab.node()
    with pytest.raises(Unavailable, match="does not know the run"):
        follow(node, 0, 1)
    node.write_result(0)
    node.keep(1)
    with pytest.raises(Unavailable, match="result of step 1"):
        follow(node, 0, 2)
    with node.client() as client:
        stream = client.follow(RUN, 2)
        assert isinstance(next(stream), Alive)
        node.keep(1, phase=Phase.DELETED)
        with pytest.raises(LockstepError, match="has been deleted"):
            list(stream)


def test_a_new_keeper_gathers_results_and_the_bundle_from_former_ones(lab):
    old, older, dead, new = nodes = [lab.node() for _ in range(4)]
    dead.kill()
    for step in range(600):
        if step != 5:
            (old if step % 2 else older).write_result(step)
    for node in (old, older, new):
        node.keep(599, nodes=nodes, keepers=(new.name, dead.name))
    with older.client() as client:
        client.upload_bundle(RUN, lab.file("bundle.zip", BUNDLE))

    def has_last():
        with new.client() as client:
            return list(client.copies([key(599, kind=Kind.RESULT)]))

    until(has_last)
    until(lambda: new.disk.archived == {RUN: 4})
    old.write_result(5)
    until(lambda: new.disk.archived == {RUN: 599})
    until((new.folder / "runs" / RUN / "bundles" / f"{BUNDLE_DIGEST.hex()}.zip").exists)
    assert old.disk.archived == {}
    old.kill()
    older.kill()
    assert new.restart().opened.disk.archived == {RUN: 599}
    assert follow(new, 0, 600) == [packed_result(step) for step in range(600)]


@pytest.mark.parametrize("how", ["flip", "truncate", "overwrite", "remove"])
def test_a_keeper_mends_damage(lab, how):
    hurt, whole = nodes = [lab.node(), lab.node()]
    for node in nodes:
        for step in range(12):
            node.write_result(step, nbytes=500_000)
        node.keep(11, nodes=nodes)
    hurt.kill()
    folder = hurt.folder / "runs" / RUN / "results"
    if how == "flip":
        flip(folder, noise(500_000, 3)[50:66])
    elif how == "truncate":
        os.truncate(folder / "results.db", 1_000_000)
    else:
        for path in folder.iterdir():
            path.write_bytes(noise(9000)) if how == "overwrite" else path.unlink()
    hurt.start()

    def is_served(step):
        try:
            assert follow(hurt, step, 1) == [packed_result(step, nbytes=500_000)]
        except Unavailable:
            return False
        return True

    until(lambda: all(map(is_served, range(12))))
    until(lambda: hurt.disk.archived == {RUN: 11})
    whole.kill()
    hurt.restart()
    assert all(map(is_served, range(12)))


def test_a_survey_lists_the_results_that_a_lost_ledger_may_have_published(lab):
    node = lab.node()
    packed = pack(Result(2, b"snapshot", b"previous", b"{}", {"frame": noise(1000)}))
    for step, generation in ((1, 2), (2, 1), (2, 2)):  # Published, abandoned, and in doubt.
        node.write(key(step, 0, generation, Kind.RESULT), result=packed)
    node.keep(1, generation=2, eras=((0, 2),))
    receipt = Receipt(2, b"snapshot", b"previous", hash_of(packed))
    assert node.call(v.SurveyCopies(RUN, 2)).results == [Kept(2, receipt)]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_keeper_fetches_results_that_a_later_generation_published_again(lab, restarts):
    stale, other = lab.node(), lab.node()
    for step in range(4):
        stale.write_result(step, 1)
        other.write_result(step, 1 if step < 2 else 2)
    stale.keep(3, nodes=(stale, other))
    until(lambda: stale.disk.archived == {RUN: 3})
    stale.write_result(4, 1)  # Which also stores how far it is complete.
    if restarts:
        stale.restart()
    again = {"generation": 2, "eras": ((0, 1), (2, 2)), "nodes": (stale, other)}
    stale.keep(3, **again)
    until(lambda: stale.disk.archived == {RUN: 1})
    other.keep(3, **again)
    until(lambda: stale.disk.archived == {RUN: 3})
    other.kill()
    assert follow(stale, 2, 2) == [packed_result(2, 2), packed_result(3, 2)]
