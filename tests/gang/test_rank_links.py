"""The TLS links between the ranks of a gang without MPI."""

import os
import random
import select
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from lockstep.net.authority import Authority
from lockstep.net.credentials import Role
from lockstep.worker.gang import baton
from lockstep.worker.gang.links.stream import Stream
from lockstep.worker.gang.links.switchboard import Address, Switchboard
from lockstep.worker.gang.links.tls_link import Context, TlsLink


def link_on(connection, key, calls):
    (stream := Stream(patience_s=0)).resume(connection, 0)
    return TlsLink(stream, Context(key * 32), calls)


def shake_hands(*links):
    while False in [link.shake_hands() for link in links]:
        os.sched_yield()
    return links


class Rank:
    def __init__(self, number, key=b"a"):
        listener = socket.create_server(("127.0.0.1", 0))
        self.address = Address(*listener.getsockname())
        self.switchboard = Switchboard(number, listener, key * 32)

    def reset(self):
        """Makes its kernel drop its connections with all that they have yet to send."""
        for line in self.switchboard._lines.values():
            with line.lock, suppress(OSError):
                linger = struct.pack("ii", 1, 0)
                line.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
                line.connection.shutdown(socket.SHUT_RDWR)


def linked(first, second):
    with ThreadPoolExecutor() as pool:
        links = pool.submit(first.switchboard.link, {1: second.address})
        other = second.switchboard.link({0: first.address})[0]
        return links.result()[1], other


def read(link, count):
    room = memoryview(arrived := bytearray(count))
    while room:
        room = room[link.receive_into(room) :]
    return arrived


def test_a_long_message_arrives_whole_under_a_new_key_and_a_break_is_seen():
    near, far = socket.socketpair()
    one, other = shake_hands(link_on(near, b"a", False), link_on(far, b"a", True))
    one.renew_key()
    one.renew_key()
    message = bytes(range(251)) * 20_000
    arrived = bytearray(len(message))
    data, room = memoryview(message), memoryview(arrived)
    assert other.receive_into(room) == 0
    while room:
        data, room = data[one.send(data) :], room[other.receive_into(room) :]
    assert arrived == message
    near.close()
    with pytest.raises(ConnectionError):
        read(other, 1)


def test_resets_at_either_end_lose_and_repeat_no_byte():
    chance, ranks = random.Random(0), (Rank(0), Rank(1))
    links = linked(*ranks)
    for _ in range(60):
        messages = [chance.randbytes(int(4e6 ** chance.random())) for _ in links]
        arrived = [bytearray(len(each)) for each in reversed(messages)]
        data, rooms = ([*map(memoryview, each)] for each in (messages, arrived))
        while any(data) or any(rooms):
            data = [each[link.send(each) :] for link, each in zip(links, data, strict=True)]
            for at, link in enumerate(links):
                rooms[at] = rooms[at][(count := link.receive_into(rooms[at])) :]
                if count and chance.random() < 0.2:
                    chance.choice(ranks).reset()
        assert arrived[::-1] == messages
    assert ranks[1].switchboard._lines[0, 0].calls > 20


def test_a_new_link_has_room_for_a_long_message_at_both_ends():
    linked(*(ranks := (Rank(0), Rank(1))))
    for number, rank in enumerate(ranks):
        connection = rank.switchboard._lines[1 - number, 0].connection
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) >= 1 << 20
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) == 1


def test_a_rank_that_makes_no_more_calls_still_sends_its_last_message_again():
    ranks = Rank(0), Rank(1)
    (one, other), record, count = linked(*ranks), bytes(range(250)) * 4, 0
    while one.send(record):
        count += 1
    ranks[1].reset()
    assert read(other, count * len(record)) == record * count


@pytest.mark.parametrize("to", [0, 1])
def test_a_message_that_a_connection_has_swallowed_is_sent_again(to, monkeypatch):
    monkeypatch.setattr("lockstep.worker.gang.links.switchboard.OVERDUE_S", 0.1)
    links = linked(*(ranks := (Rank(0), Rank(1))))
    assert links[1 - to].send(b"lost")
    select.select([path := ranks[to].switchboard._lines[1 - to, 0].connection], [], [])
    assert path.recv(999)
    assert read(links[to], 4) == b"lost"


def test_bytes_that_change_on_their_way_count_as_a_broken_connection(monkeypatch):
    monkeypatch.setattr(baton.native, "lockstep_note_broken", (noted := []).append)
    near, far = socket.socketpair()
    _, other = shake_hands(link_on(near, b"a", False), link_on(far, b"a", True))
    near.send(b"\x17\3\3\0\x20" + bytes(32))
    with pytest.raises(ConnectionError):
        read(other, 1)
    assert noted


def test_two_ranks_can_have_several_links():
    ranks = Rank(0), Rank(1)
    pairs = [linked(*ranks) for _ in range(2)]
    assert [one.send(b"%d" % at) for at, (one, _) in enumerate(pairs)] == [1, 1]
    assert [read(other, 1) for _, other in reversed(pairs)] == [b"1", b"0"]


def test_another_gangs_key_is_refused():
    near, far = socket.socketpair()
    with pytest.raises(ConnectionError):
        shake_hands(link_on(near, b"a", False), link_on(far, b"b", True))


def test_a_call_from_another_gang_leaves_a_link_as_it_is(monkeypatch):
    monkeypatch.setattr("lockstep.net.resending._PAUSES_S", (0.0, 0.0))
    one, other = linked(first := Rank(0), Rank(1))
    with pytest.raises(ConnectionError):
        Rank(1, b"b").switchboard.link({0: first.address})
    assert one.send(b"on") and read(other, 2) == b"on"
    assert first.switchboard._lines[1, 0].calls == 1


@pytest.mark.parametrize("calls", [False, True])
def test_a_certificate_is_no_substitute_for_the_key(tmp_path, calls):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if calls else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(Authority(tmp_path).issue(Role.NODE, "other"))
    ours, theirs = socket.socketpair()
    other = context.wrap_socket(theirs, server_side=calls, do_handshake_on_connect=False)
    with other, ThreadPoolExecutor() as pool, ours:
        pool.submit(other.do_handshake)
        with pytest.raises(ConnectionError):
            shake_hands(link_on(ours, b"a", calls))


def test_the_rest_of_a_message_may_lie_elsewhere():
    near, far = socket.socketpair()
    one, other = shake_hands(link_on(near, b"a", False), link_on(far, b"a", True))
    rests = [message := bytes(range(251)) * 8000]
    arrived = b""
    while rests[-1]:
        sent = one.send(rests[-1])
        assert sent
        rests.append(rests[-1][sent:])
        arrived += read(other, sent)
    assert arrived == message
