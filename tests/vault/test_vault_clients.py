"""Bundles, logs, checkpoints, permissions and bad input."""

import contextlib
import socket
import threading
from pathlib import Path

import psutil
import pytest

from lockstep.errors import LockstepError
from lockstep.net import tls
from lockstep.net.authority import Authority, read_identity
from lockstep.net.credentials import Credential, Role
from lockstep.net.frames import HEADER, Channel, Codec, frame
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.protocol import bulk
from lockstep.protocol import vault as v
from lockstep.protocol.graph import Blob
from lockstep.protocol.record import Phase
from lockstep.vault.store.logs import ROTATE_AT_BYTES
from tests.vault.harness import (
    BUNDLE,
    BUNDLE_DIGEST,
    PATIENCE_S,
    RUN,
    flip,
    key,
    noise,
    until,
    zipped,
)


def upload(node, data=BUNDLE, name="ada", role=Role.USER):
    with node.client(name, role) as client:
        return client.upload_bundle(RUN, node.lab.file("upload.zip", data))


def read_log(node, name):
    with node.client() as client:
        parts = [client.read_log(RUN, name)]
        while parts[-1].data:
            parts.append(client.read_log(RUN, name, parts[-1].end))
    return parts[0].offset, b"".join(part.data for part in parts)


def test_a_bundle_goes_from_a_client_to_a_keeper_to_a_worker(lab):
    keeper, worker = lab.node(), lab.node()
    worker.keep(nodes=[keeper])
    unpacking = worker.ask(v.Unpack(RUN, BUNDLE_DIGEST))
    threading.Timer(1, keeper.keep, kwargs={"nodes": [keeper], "phase": Phase.UPLOADING}).start()
    assert upload(keeper) == BUNDLE_DIGEST
    program = Path(unpacking.result(PATIENCE_S).folder) / "main.py"
    assert program.read_text() == "print(1)"

    worker.kill()
    flip(worker.folder, b"print(1)")
    worker.start().call(v.Unpack(RUN, BUNDLE_DIGEST))
    assert program.read_text() == "print(1)"
    with keeper.restart().client("bob") as client:
        client.download_bundle(RUN, BUNDLE_DIGEST, lab.folder / "back.zip")
    assert (lab.folder / "back.zip").read_bytes() == BUNDLE


def test_an_idle_vault_returns_the_memory_of_links_that_have_ended(lab):
    node = lab.node()
    node.keep(nodes=[node], phase=Phase.UPLOADING)
    digest = upload(node, zipped({"data": noise(4 << 20)}))
    node.keep(nodes=[node], bundle=digest, phase=Phase.PAUSED)

    def private_mb():
        return psutil.Process(node.process.pid).memory_full_info().uss / 1e6

    before = private_mb()
    with contextlib.ExitStack() as links:
        for _ in range(40):
            links.enter_context(node.client()).download_bundle(RUN, digest, lab.folder / "back")
        assert private_mb() > before + 10
    until(lambda: private_mb() < before + 10)


def test_unpacking_ends_when_the_run_has_another_bundle(lab):
    node = lab.node()
    node.keep()
    unpacking = node.ask(v.Unpack(RUN, BUNDLE_DIGEST))
    node.keep(bundle=bytes(16))
    assert unpacking.result(PATIENCE_S).cause is v.Cause.FENCED


def test_bad_bundles_and_other_peoples_uploads_are_refused(lab):
    node = lab.node()
    node.keep(phase=Phase.UPLOADING)
    for data, why in (
        (b"not a zip", "not a readable zip"),
        (zipped({"../outside": "x"}), "lies outside"),
        (zipped({f"{lab.folder}/outside": "x"}), "lies outside"),
    ):
        with pytest.raises(LockstepError, match=why):
            upload(node, data)
    for name, role in (("bob", Role.USER), ("ada", Role.NODE)):
        with pytest.raises(LockstepError, match="belongs to ada"):
            upload(node, BUNDLE, name, role)
    assert not list(node.folder.rglob("*.zip"))
    assert upload(node, BUNDLE, "root", Role.ADMIN) == BUNDLE_DIGEST


def test_logs_keep_their_offsets_and_a_bounded_size(lab):
    node = lab.node()
    node.keep()
    upload(node)
    node.do(v.Append(RUN, "costs", b"one\n"), v.Append(RUN, "costs", b"two\n"))
    assert read_log(node, "costs") == (0, b"one\ntwo\n")
    assert read_log(node, "trace") == (0, b"")
    output = Path(node.call(v.Unpack(RUN, BUNDLE_DIGEST)).output_log)
    printed = b""
    with output.open("ab", buffering=0) as worker:
        for seed in range(3):
            printed += (more := noise(ROTATE_AT_BYTES["output"], seed))
            worker.write(more)
            until(lambda: not output.stat().st_size)
        worker.write(b"last")
    start, data = read_log(node, "output")
    assert start == 2 * ROTATE_AT_BYTES["output"]
    assert data == printed[start:] + b"last"


def test_a_checkpoint_moves_to_a_new_run(lab):
    old, new = lab.node(), lab.node()
    old.keep(generation=3)
    copy = old.write(key(7, 2, generation=3), a=noise(2_500_000), b=b"")
    path = lab.folder / "piece"
    with old.client("bob") as client:
        assert client.download_copy(copy.key, path) == copy
        with pytest.raises(Unavailable, match="no good copy"):
            client.download_copy(key(8), lab.folder / "absent")
    new.keep(run="run-2", generation=0, phase=Phase.UPLOADING)
    whole = path.read_bytes()
    for bad in (b"", whole[:40], whole[:-9], whole[:-1] + b"?", whole[:30] + b"?" + whole[31:]):
        with new.client() as client, pytest.raises(bulk.Damaged):
            client.upload_copy("run-2", lab.file("bad", bad))
    with new.client() as client:
        moved = client.upload_copy("run-2", path)
    assert (moved.key, moved.digest) == (key(7, 2, 0, run="run-2"), copy.digest)
    new.keep(run="run-2", generation=1, attempt=0, phase=Phase.RECOVERING)
    assert new.survey(1, "run-2") == ({moved}, False)
    assert new.load(moved) == {"a": noise(2_500_000), "b": b""}
    with new.client() as client, pytest.raises(LockstepError, match="takes no checkpoint"):
        client.upload_copy("run-2", path)


def test_a_checkpoint_with_very_many_blocks_moves_to_a_new_run(lab):
    old, new, path = lab.node(), lab.node(), lab.folder / "piece"
    old.keep()
    copy = old.write(key(7), **{f"{number:0200}": b"x" for number in range(6000)})
    new.keep(run="run-2", generation=0, phase=Phase.UPLOADING)
    with old.client() as source, new.client() as target, new.client("bob") as stranger:
        source.download_copy(copy.key, path)
        with pytest.raises(LockstepError, match="belongs to ada"):
            stranger.upload_copy("run-2", path)
        assert target.upload_copy("run-2", path).digest == copy.digest


def test_a_user_may_ask_for_very_many_copies(lab):
    node, run = lab.node(), "r" * 60
    node.keep(run=run)
    keys = [key(7, partition, run=run) for partition in range(16_000)]
    node.write(keys[-1], a=b"x")
    with node.client() as client:
        assert [manifest.key for manifest, _ in client.copies(keys)] == keys[-1:]


def test_a_revoked_credential_is_cut_off_for_good(lab):
    node = lab.node()
    node.keep()
    with node.client() as client:
        node.do(v.Revoke([read_identity(lab.credential().path).serial]), v.Revoke([]))
        with pytest.raises(OSError):
            client.read_log(RUN, "costs")
    with pytest.raises(LockstepError, match="has been revoked"):
        node.restart().client()
    node.client("bob").close()


def test_bad_input_ends_only_its_own_link(lab):
    node = lab.node()
    node.keep(phase=Phase.UPLOADING, generation=0)
    stranger = Credential(Authority(lab.folder / "other").issue(Role.ADMIN, "eve"))
    with pytest.raises(OSError):
        VaultClient(stranger, node.member)
    with socket.create_connection(("127.0.0.1", node.port)) as plain:
        plain.sendall(b"GET / HTTP/1.0\r\n\r\n")
    negative = bulk.Manifest(key(0, generation=0), {"a": Blob(b"b", -1, 0, -5)})
    huge = bulk.Manifest(key(0, generation=0), {"a": Blob(b"b", -1, 0, 1 << 47)})
    for data in (
        HEADER.pack(1 << 21),
        HEADER.pack(3) + b"\xc1\xc1\xc1",
        frame(bulk.Offer(9, [bulk.Manifest(key(0), {})], eager=True)),
        frame(bulk.PutCopy(negative)),
        frame(bulk.PutCopy(huge)),
        frame(bulk.PutBundle(RUN, bytes(16), 1 << 50)),
        frame(bulk.GetBundle("../records", bytes(16))),
        frame(bulk.ReadLog(RUN, "../../../term", 0)),
        frame(bulk.ReadLog(RUN, "costs", -1)),
        frame(bulk.Follow(RUN, -(1 << 63))),
    ):
        link = tls.connect(lab.credential(), "127.0.0.1", node.port, Role.NODE, PATIENCE_S)
        with contextlib.closing(Channel(link, Codec(bulk.Reply))) as channel:
            assert channel.receive() == bulk.Welcome(node.name)
            link.sendall(data)
            with contextlib.suppress(ConnectionResetError):
                reply = channel.receive()
                assert type(reply) in (bulk.Refused, bulk.Lacking) or reply == bulk.Wanted([False])
    assert node.survey(0) == (set(), False)
    assert upload(node) == BUNDLE_DIGEST
