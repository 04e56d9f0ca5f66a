"""The file of a kept snapshot, and reading it."""

import pickle

import numpy as np
import pytest

from lockstep.board import WorkerHandle, bytes_of
from lockstep.errors import LockstepError
from lockstep.node.boards import shared_board
from lockstep.output import folder, snapshots
from lockstep.output.snapshots import kept_steps, read_snapshot
from lockstep.protocol.bulk import Damaged, Manifest
from lockstep.protocol.graph import add_digests
from lockstep.protocol.record import Key, Kind
from lockstep.worker.values import Heap


def values(partition):
    atoms = np.arange(30.0 * partition).reshape(-1, 3)
    return {"atoms": atoms, "note": b"a needle", "none": None, "box": {"edge": np.ones(3)}}


def piece(step, partition, run="run", generation=1):
    board, given = shared_board(1), values(partition)
    (heap := Heap(board.source)).begin(WorkerHandle(board.seat(0)))
    blobs = dict(zip(given, heap.write(given.values()).blobs(), strict=True))
    assert board.claim(0, list(blobs.values()))
    for blob in blobs.values():
        blob.digest = heap.checksum(blob)
    chunks = [bytes(bytes_of(blob)) for blob in blobs.values()]
    key = Key(run, step, Kind.KEPT, partition, generation)
    return Manifest.of(key, blobs), [chunk for chunk in chunks if chunk]


def write(out, step, digest=None, **origin):
    (out / folder.HIDDEN / "drafts").mkdir(parents=True, exist_ok=True)
    pieces = [piece(step, partition, **origin) for partition in range(3)]
    with snapshots.writing(out, step, 3) as writer:
        for manifest, chunks in pieces:
            with pytest.raises(Damaged):
                writer.add(manifest, [bytes(len(chunk)) for chunk in chunks])
            writer.add(manifest, chunks)
        digest = digest or add_digests(*(manifest.copy.digest for manifest, _ in pieces))
        writer.finish(digest, "melt", {"seed": "1"})
    return snapshots.path_of(out, step)


def test_every_kind_of_block_reads_back(tmp_path):
    for step in (100, 0):
        write(tmp_path, step)
    assert kept_steps(tmp_path) == [0, 100]
    snapshot = pickle.loads(pickle.dumps(read_snapshot(tmp_path, 100)))
    assert (snapshot.step, snapshot.partitions, snapshot.identity) == (100, 3, {"seed": "1"})
    np.testing.assert_equal([dict(each) for each in snapshot], [values(p) for p in range(3)])
    assert not snapshot.piece(2)["atoms"].flags.writeable
    snapshot.check()


def test_equal_snapshots_are_equal_files(tmp_path):
    other = write(tmp_path / "b", 5, run="other", generation=7)
    assert write(tmp_path / "a", 5).read_bytes() == other.read_bytes()


def test_pieces_of_another_snapshot_leave_no_file(tmp_path):
    with pytest.raises(LockstepError, match="not those that were analysed"):
        write(tmp_path, 0, digest=bytes(16))
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


def test_damage_is_found_in_the_block_that_has_it(tmp_path):
    path = write(tmp_path, 0)
    path.write_bytes(path.read_bytes().replace(b"a needle", b"a noodle", 1))
    snapshot = read_snapshot(path)
    assert snapshot.piece(1)["note"] == b"a needle"
    for read in (snapshot.check, lambda: snapshot.piece(0)["note"]):
        with pytest.raises(LockstepError, match="is damaged"):
            read()
    for size in (path.stat().st_size - 1, 3):
        path.write_bytes(path.read_bytes()[:size])
        with pytest.raises(LockstepError, match="cut short"):
            read_snapshot(path)


def test_a_step_that_was_not_kept_is_refused_with_those_that_were(tmp_path):
    with pytest.raises(LockstepError, match="needs `keep_every`"):
        read_snapshot(tmp_path, 0)
    path = write(tmp_path, 10)
    with pytest.raises(LockstepError, match=r"step 11 was not kept: .* has 10$"):
        read_snapshot(tmp_path, 11)
    with pytest.raises(LockstepError, match="of step 10, not of 11"):
        read_snapshot(path, 11)
