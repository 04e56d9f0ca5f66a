"""The TLS links between the ranks of a gang without MPI."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from lockstep.worker.gang import mesh
from lockstep.worker.gang.tls_link import TlsLink


def linked(folder, *credentials):
    contexts = [mesh._context(each, folder) for each in credentials]
    with ThreadPoolExecutor() as pool:
        return [*pool.map(TlsLink, socket.socketpair(), contexts, (False, True), (60, 60))]


def test_a_long_message_arrives_whole_under_a_new_key_and_a_break_is_seen(tmp_path):
    one, other = linked(tmp_path, *[mesh._new_credential(tmp_path)] * 2)
    one.renew_key()
    one.renew_key()
    message = bytes(range(251)) * 20_000
    arrived = bytearray(len(message))
    data, room = memoryview(message), memoryview(arrived)
    assert other.receive_into(room) == 0
    while room:
        data, room = data[one.send(data) :], room[other.receive_into(room) :]
    assert arrived == message
    del one
    with pytest.raises(ConnectionError):
        other.receive_into(arrived)


def test_another_gangs_credential_is_refused(tmp_path):
    with pytest.raises(ConnectionError):
        linked(tmp_path, mesh._new_credential(tmp_path), mesh._new_credential(tmp_path))
