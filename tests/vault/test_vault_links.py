"""Targets that are dead, cut off, frozen, slow or someone else."""

import contextlib
import ctypes
import signal
import socket
import struct
import threading
import time

import pytest
from msgspec import structs

from lockstep.net.authority import read_identity
from lockstep.protocol import vault as v
from lockstep.protocol.record import Member
from lockstep.vault.transfer.sender import UNREACHABLE_AFTER_S
from tests.vault.harness import PATIENCE_S, key, noise, until

SO_ATTACH_FILTER = 26


def drop_every_packet(sock):
    program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # return 0
    sock.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program))
    )


def test_dead_cut_off_and_wrong_targets_are_unreachable(lab):
    here, other, revoked = lab.node(), lab.node(), lab.node()
    here.do(v.Revoke([read_identity(revoked.credential).serial]))
    with socket.socket() as dead, socket.socket() as cut, socket.socket() as cut_later:
        for sock in (dead, cut, cut_later):
            sock.bind(("127.0.0.1", 0))
        cut.listen()
        cut_later.listen()
        drop_every_packet(cut)
        ports = [sock.getsockname()[1] for sock in (dead, cut, cut_later)]
        targets = [Member("x", "x", 1, "127.0.0.1", 0, port) for port in ports]
        targets += [structs.replace(other.member, name="x"), revoked.member]
        blobs = here.blobs(a=b"x")
        sends = [here.ask(v.Send(key(0, p), 1, each, blobs)) for each in targets for p in range(9)]
        with cut_later.accept()[0] as link:
            link.recv(1)
            drop_every_packet(link)
            assert {send.result(PATIENCE_S).cause for send in sends} == {v.Cause.UNREACHABLE}
    assert other.arrived.empty()
    assert revoked.arrived.empty()


def test_a_slow_disk_and_a_slow_handshake_are_not_unreachable(lab):
    here, slow, frozen = lab.node(), lab.node(faulty=True), lab.node()
    slow.fault("slow").touch()
    frozen.freeze()
    blobs = here.blobs(a=noise(30_000_000))
    sends = [here.ask(v.Send(key(0), 1, node.member, blobs)) for node in (slow, frozen)]
    with pytest.raises(TimeoutError):
        sends[0].result(8)
    slow.fault("slow").unlink()
    frozen.process.send_signal(signal.SIGCONT)
    assert [send.result(PATIENCE_S) for send in sends] == [v.Done()] * 2


def test_a_new_generation_ends_sends_to_a_frozen_node(lab):
    here, frozen, spare = lab.node(), lab.node(), lab.node()
    blobs = here.blobs(a=noise(10_000_000))
    here.do(v.Send(key(0), 1, frozen.member, blobs))
    frozen.freeze()
    sends = [here.ask(v.Send(key(1, p), 1, frozen.member, blobs)) for p in range(12)]
    here.keep(generation=2)
    assert all(send.done() and send.result().cause is v.Cause.FENCED for send in sends)
    here.do(v.Send(key(1, generation=2), 2, spare.member, blobs))


def test_a_send_outlives_a_broken_link(lab):
    here, there = lab.node(), lab.node(faulty=True)
    here.do(v.Send(key(0), 1, there.member, here.blobs(a=b"x")))
    there.restart().keep()
    here.do(v.Send(key(1), 1, there.member, here.blobs(a=b"y")))
    until(lambda: len(there.survey()[0]) == 2)


def test_a_slow_copy_outlives_two_resets(lab):
    here, there = lab.node(), lab.node()

    def carry(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    with socket.create_server(("127.0.0.1", 0)) as proxy:
        proxy.settimeout(PATIENCE_S)
        target = structs.replace(there.member, vault_port=proxy.getsockname()[1])
        send = here.ask(v.Send(key(0), 1, target, here.blobs(a=noise(30_000_000))))
        for lasts_s in (0, UNREACHABLE_AFTER_S + 0.5, None):
            with proxy.accept()[0] as near, socket.socket() as far:
                far.connect(("127.0.0.1", there.port))
                threading.Thread(target=carry, args=(far, near), daemon=True).start()
                if lasts_s is None:
                    threading.Thread(target=carry, args=(near, far), daemon=True).start()
                    assert send.result(PATIENCE_S) == v.Done()
                else:
                    carried, ends_at = 0, time.monotonic() + lasts_s
                    while carried < 100_000 or time.monotonic() < ends_at:
                        far.sendall(data := near.recv(1 << 16))
                        assert data
                        carried += len(data)
                        time.sleep(0.03)
                far.shutdown(socket.SHUT_RDWR)


def test_a_vault_without_an_openssl_library_sends_takes_and_is_fenced(lab):
    plain, usual = lab.node(faulty=True, start=False), lab.node()
    plain.fault("no-libssl").touch()
    plain.start()
    data = noise(30_000_000)
    for step, (here, there) in enumerate([(plain, usual), (usual, plain)]):
        here.do(v.Send(key(step), 1, there.member, here.blobs(a=data)))
        assert there.load(there.arrived.get(timeout=PATIENCE_S)) == {"a": data}
    usual.freeze()
    send = plain.ask(v.Send(key(2), 1, usual.member, plain.blobs(a=data)))
    plain.keep(generation=2)
    assert send.result(PATIENCE_S).cause is v.Cause.FENCED
