"""What a vault holds of memory and descriptors."""

import contextlib
import sqlite3
from pathlib import Path

import msgspec
import pytest
import xxhash

from lockstep.net.vault_client import Unavailable
from lockstep.protocol import vault as v
from lockstep.protocol.bulk import Manifest
from lockstep.protocol.record import Kind, Phase
from lockstep.protocol.result import hash_of
from tests.vault.harness import BUNDLE, RUN, flip, key, noise, packed_result, until
from tests.waiting import eventually

MB = 1 << 20


def descriptors(node, folder="fd"):
    return len(list(Path(f"/proc/{node.process.pid}/{folder}").iterdir()))


def peak_bytes(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024


def test_finished_runs_hold_no_descriptor_and_no_thread(lab):
    maker, _ = nodes = lab.node(), lab.node()
    before = [descriptors(node) for node in nodes]
    for run in (f"run-{number}" for number in range(30)):
        name, blobs = key(0, kind=Kind.RESULT, run=run), maker.blobs(result=packed_result(0))
        for node in nodes:
            node.keep(run=run, nodes=nodes)
        maker.do(v.Write(name, blobs), v.Send(name, 1, nodes[1].member, blobs))
        for node in nodes:
            node.keep(0, run=run, nodes=nodes, phase=Phase.FINISHED)
        for node in nodes:  # Or each would keep asking the other for it.
            with node.client() as client:
                client.upload_bundle(run, lab.file("bundle.zip", BUNDLE))
                assert client.result(run, 0) == packed_result(0)
    # Well before a running run's links and files would count as idle.
    eventually(lambda: [descriptors(node) for node in nodes] == before, 25)
    eventually(lambda: descriptors(maker, "task") < 10, 15)


def test_a_large_result_is_never_whole_in_a_vault_s_memory(lab):
    maker, keeper, heir = nodes = [lab.node() for _ in range(3)]
    before = [peak_bytes(node) for node in (keeper, heir)]
    packed = packed_result(0, nbytes=64 * MB)
    maker.do(v.Send(key(0, kind=Kind.RESULT), 1, keeper.member, maker.blobs(result=packed)))
    for node in (keeper, heir):
        node.keep(0, nodes=nodes[1:])
    until(lambda: heir.disk.archived == {RUN: 0})
    for node, peak in zip((keeper, heir), before, strict=True):
        with node.client() as client:
            assert client.result(RUN, 0) == packed
        assert peak_bytes(node) - peak < 24 * MB


def test_a_survey_lists_a_large_result(lab):
    node = lab.node()
    node.write_result(0, nbytes=3 * MB)
    node.keep()
    [found] = node.call(v.SurveyCopies(RUN, 1)).results
    assert found.receipt.hash == hash_of(packed_result(0, nbytes=3 * MB))


@pytest.mark.parametrize("how", ["flip", "remove", "lose the database"])
def test_a_keeper_mends_a_large_result(lab, how):
    hurt, whole = nodes = [lab.node(), lab.node()]
    for node in nodes:
        node.write_result(0, nbytes=3 * MB)
        node.keep(0, nodes=nodes)
    hurt.kill()
    folder = hurt.folder / "runs" / RUN / "results"
    if how == "flip":
        flip(folder, noise(3 * MB)[2 * MB : 2 * MB + 16])
    elif how == "remove":
        (folder / "large/0-0-1").unlink()
    else:
        whole.kill()
        for path in folder.glob("results.db*"):
            path.unlink()
    hurt.start()

    def is_served():
        with contextlib.suppress(Unavailable), hurt.client() as client:
            return client.result(RUN, 0) == packed_result(0, nbytes=3 * MB)

    until(is_served)
    until(lambda: hurt.disk.archived == {RUN: 0})
    whole.kill()
    hurt.restart()
    assert is_served()


def test_an_archive_of_format_1_opens_with_its_large_rows(lab):
    node = lab.node(start=False)
    (folder := node.folder / "runs" / RUN / "results").mkdir(parents=True)
    packed = packed_result(0, nbytes=3 * MB)
    manifest = Manifest.of(key(0, kind=Kind.RESULT), node.blobs(result=packed))
    head = msgspec.msgpack.encode(manifest)
    with contextlib.closing(sqlite3.connect(folder / "results.db")) as old, old:
        old.executescript("""
            CREATE TABLE results (step, generation, checksum, manifest, data);
            CREATE UNIQUE INDEX by_step ON results (step, generation);
            CREATE TABLE progress (complete INTEGER);
            INSERT INTO progress VALUES (0);
            PRAGMA user_version = 1;
        """)
        row = xxhash.xxh3_64_digest(head), head, packed
        old.execute("INSERT INTO results VALUES (0, 1, ?, ?, ?)", row)
    node.start().write_result(1)
    node.keep(1, nodes=[node])
    until(lambda: node.disk.archived == {RUN: 1})
    with node.client() as client:
        assert [client.result(RUN, step) for step in (0, 1)] == [packed, packed_result(1)]
