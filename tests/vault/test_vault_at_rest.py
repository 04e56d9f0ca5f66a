"""What happens to copies and bundles that nobody reads."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

import pytest
import xxhash

from lockstep import LockstepError
from lockstep.protocol import vault as v
from lockstep.protocol.control import Fatal
from lockstep.protocol.layout import Layout, pack_indices
from lockstep.protocol.record import RECORD_FORMAT, Kind, Phase, Plan
from tests.vault.harness import (
    BUNDLE,
    BUNDLE_DIGEST,
    RUN,
    flip,
    key,
    noise,
    packed_result,
    until,
    zipped,
)


@pytest.fixture
def pair(lab):
    hurt = lab.node(faulty=True, start=False)
    hurt.fault("scrubbing").touch()
    return hurt.start(), lab.node()


def stop(nodes, published, phase=Phase.PAUSED):
    names = tuple(node.name for node in nodes)
    layout = Layout(0, names, pack_indices([0] * 32 + [1] * 32), names[::-1])
    plan = Plan(members=tuple(node.member for node in nodes), layouts=(layout,))
    for node in nodes:
        node.keep(published, nodes=nodes, phase=phase, plan=plan)


def rot(node, needle):
    """Returns once the node has the good bytes again."""
    flip(node.folder, needle)

    def is_mended():
        files = (path for path in node.folder.rglob("*") if path.suffix != ".partial")
        try:
            return any(needle in path.read_bytes() for path in files if path.is_file())
        except FileNotFoundError:
            return False

    until(is_mended)


def test_a_result_that_no_keeper_has_is_reported_until_it_turns_up(pair):
    for node in pair:
        for step in (0, 1, 3):
            node.write_result(step)
    stop(pair, 3)
    until(lambda: all(node.disk.missing == {RUN: 2} for node in pair))
    pair[1].write_result(2)
    until(lambda: not any(node.disk.missing for node in pair))


def test_a_rotten_result_is_mended_before_its_twin_is_lost(pair):
    hurt, whole = pair
    for node in pair:
        for step in range(5):
            node.write_result(step, nbytes=50_000)
    stop(pair, 4)
    until(lambda: hurt.disk.archived == {RUN: 4})
    hurt.kill()
    flip(hurt.folder, needle := noise(50_000, 3)[50:66])
    results = hurt.start().folder / "runs" / RUN / "results"
    until(lambda: needle in (results / "results.db").read_bytes())
    whole.kill()
    with hurt.restart().client() as client:
        assert client.result(RUN, 3) == packed_result(3, nbytes=50_000)


@pytest.mark.parametrize("phase", [Phase.PAUSED, Phase.RECOVERING, Phase.RUNNING])
@pytest.mark.parametrize("kind", [Kind.PIECE, Kind.CARRY])
def test_a_rotten_copy_of_a_run_that_is_stopped_or_waits_is_mended(pair, kind, phase):
    hurt, whole = pair
    data = noise(3_000_000)
    for node in pair:
        copy = node.write(key(1, 40, kind=kind), a=data)
    stop(pair, 0, phase)
    rot(hurt, data[2_000_000:2_000_016])
    until(lambda: hurt.survey() == ({copy}, False))
    whole.kill()
    assert hurt.restart().survey() == ({copy}, False)
    assert hurt.load(copy) == {"a": data}


@pytest.mark.parametrize("needle", [b"LSSEGMNT", b"a-long-name"])
def test_rotten_heads_are_written_again(pair, needle):
    hurt, _ = pair
    copy = hurt.write(key(1), **{"a-long-name": noise(100_000)})
    stop(pair, 0)
    rot(hurt, needle)
    assert hurt.restart().survey() == ({copy}, False)


def test_a_rotten_bundle_is_mended(pair, lab):
    stop(pair, 0)
    for node in pair:
        with node.client() as client:
            client.upload_bundle(RUN, lab.file("bundle.zip", BUNDLE))
    rot(pair[0], b"print(1)")


def test_a_bundle_on_a_bad_sector_is_fetched_again(pair, lab):
    hurt, _ = pair
    stop(pair, 0)
    for node in pair:
        with node.client() as client:
            client.upload_bundle(RUN, lab.file("bundle.zip", BUNDLE))
    [path] = hurt.folder.rglob("*.zip")
    with path.open("rb") as bad:  # Or a new file could get its inode.
        hurt.fault(f"bad-{(inode := os.fstat(bad.fileno()).st_ino)}").touch()
        until(lambda: path.stat().st_ino != inode)
    assert path.read_bytes() == BUNDLE


def test_a_copy_on_a_bad_sector_is_fetched_again_into_another_file(pair):
    hurt, _ = pair
    data = noise(100_000)
    for node in pair:
        copy = node.write(key(1, 40), a=data)
    stop(pair, 0)
    [bad] = hurt.segments()
    hurt.fault(f"bad-{bad.stat().st_ino}").touch()
    until(lambda: len(hurt.segments()) == 2)
    until(lambda: hurt.survey() == ({copy}, False))
    assert hurt.load(copy) == {"a": data}


def test_a_resume_drops_old_bundles_but_not_one_that_a_later_record_may_name(lab):
    node = lab.node()
    node.keep(nodes=[node])
    second, third = (zipped({"main.py": text}) for text in "23")
    with node.client() as client:
        for data in (BUNDLE, second, third):
            client.upload_bundle(RUN, lab.file("bundle.zip", data))
    node.call(v.Unpack(RUN, BUNDLE_DIGEST))
    folder = node.folder / "runs" / RUN / "bundles"
    digests = [xxhash.xxh3_128_digest(data) for data in (second, third)]
    zips = [folder / f"{digest.hex()}.zip" for digest in digests]
    for path in (folder / f"{BUNDLE_DIGEST.hex()}.zip", zips[0]):
        os.utime(path, (time.time() - 3600,) * 2)
    node.keep(generation=2, nodes=[node], bundle=digests[0])
    until(lambda: set(folder.iterdir()) == set(zips))


def test_copies_without_a_record_are_kept_and_reported_until_one_comes(lab):
    node = lab.node()
    node.write(key(0), a=b"early")
    until(lambda: node.disk.unrecorded == (RUN,))
    assert node.restart().opened.disk.unrecorded == (RUN,) and node.segments()
    node.keep(phase=Phase.DELETED)
    until(lambda: not node.disk.unrecorded)
    assert not (node.folder / "runs" / RUN).exists()


def test_one_bad_copy_has_the_others_checked_at_once(lab):
    nodes = hurt, _ = lab.node(), lab.node()
    for node in nodes:
        for step in range(5):
            node.write_result(step, nbytes=50_000)
    stop(nodes, 4)
    until(lambda: hurt.disk.archived == {RUN: 4})
    hurt.kill()
    read, unread = (noise(50_000, step)[50:66] for step in (1, 3))
    for needle in (read, unread):
        flip(hurt.folder, needle)
    results = hurt.start().folder / "runs" / RUN / "results"
    with hurt.client() as client, contextlib.suppress(LockstepError):
        client.result(RUN, 1)
    until(lambda: any(unread in each.read_bytes() for each in results.glob("results.db")))


def unpacked(lab):
    node = lab.node()
    node.keep(nodes=[node])
    with node.client() as client:
        client.upload_bundle(RUN, lab.file("bundle.zip", BUNDLE))
    return node, Path(node.call(v.Unpack(RUN, BUNDLE_DIGEST)).folder) / "data/input"


@pytest.mark.parametrize("spoil", [lambda path: path.write_text("y" * 100_000), Path.unlink])
def test_an_unpacked_file_that_has_gone_bad_is_unpacked_again(lab, spoil):
    node, path = unpacked(lab)
    spoil(path)
    node.call(v.Unpack(RUN, BUNDLE_DIGEST))
    assert path.read_text() == "x" * 100_000


def test_a_program_starts_without_compiled_code_that_no_digest_covers(lab):
    node, path = unpacked(lab)
    [source] = path.parents[1].rglob("*.py")
    (cache := source.with_name("__pycache__")).mkdir()
    for name in ("program.cpython-311.pyc", "program.kernel-3.py311.1.nbc"):
        (cache / name).touch()
    node.call(v.Unpack(RUN, BUNDLE_DIGEST))
    assert not list(cache.iterdir())


def test_a_bad_unpacked_file_excuses_one_failure_of_the_program(lab):
    node, path = unpacked(lab)
    check = v.Check(Fatal(RUN, 1, 0, "a task raised"))
    assert node.call(check) == v.Done()
    path.write_text("y")
    assert node.call(check).cause is v.Cause.DAMAGED
    assert node.call(check) == v.Done()


def test_a_passing_read_error_does_not_cost_the_last_copy_of_a_large_result(lab):
    node = lab.node(faulty=True)
    node.write_result(0, nbytes=3 << 20)
    node.keep(0, nodes=[node])
    [path] = node.folder.glob("runs/*/results/large/*")
    (fault := node.fault(f"bad-{path.stat().st_ino}")).touch()
    with node.client() as client, pytest.raises(LockstepError):
        client.result(RUN, 0)
    until(lambda: node.disk.missing == {RUN: 0})
    fault.unlink()
    until(lambda: node.disk.archived == {RUN: 0})
    with node.client() as client:
        assert client.result(RUN, 0) == packed_result(0, nbytes=3 << 20)


def test_a_piece_that_could_not_be_read_once_is_found_by_the_next_search(lab):
    node = lab.node(faulty=True)
    node.keep()
    copy = node.write(key(0), a=noise(50_000))
    (fault := node.fault(f"bad-{node.segments()[0].stat().st_ino}")).touch()
    assert node.survey() == (set(), True)
    fault.unlink()
    assert node.survey() == ({copy}, False)


@pytest.mark.parametrize("side", [0, 1])
def test_a_bad_sector_under_one_file_of_a_record_does_not_keep_the_node_down(lab, side):
    node = lab.node(faulty=True)
    node.keep(3)
    node.fault(f"bad-{(node.folder / 'records' / f'{RUN}.{side}').stat().st_ino}").touch()
    assert [each.published for each in node.restart().opened.records] == [3]


def test_a_record_of_a_later_release_is_not_read_by_guessing(lab):
    node = lab.node()
    node.keep(format=RECORD_FORMAT + 1)
    node.kill()
    node.launch(stderr=subprocess.PIPE)
    assert b"needs a newer Lockstep" in node.process.communicate(timeout=60)[1]


def test_a_damaged_database_keeps_no_other_copy_from_its_check(lab):
    hurt, whole = lab.node(faulty=True), lab.node()
    data, written = noise(2 << 20), key(0, kind=Kind.WRITTEN)
    for node in (hurt, whole):
        node.write_result(0)
        node.write(written, a=data)
        node.keep(0, phase=Phase.PAUSED)
    hurt.kill()
    flip(hurt.folder, data[-30:])
    flip(hurt.folder / "runs" / RUN / "results", b"SQLite format 3")
    hurt.fault("scrubbing-once").touch()
    hurt.start()
    until(lambda: not [*hurt.folder.rglob("written/large/*")])  # So a repair replaces it.
