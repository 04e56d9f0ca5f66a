"""The TLS links between the ranks of a gang without MPI."""

import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest

from lockstep.net.authority import Authority
from lockstep.net.credentials import Role
from lockstep.worker.gang.tls_link import Context, TlsLink


def linked(*keys):
    contexts = [Context(each * 32) for each in keys]
    with ThreadPoolExecutor() as pool:
        return [*pool.map(TlsLink, socket.socketpair(), contexts, (False, True), (60, 60))]


def test_a_long_message_arrives_whole_under_a_new_key_and_a_break_is_seen():
    one, other = linked(b"a", b"a")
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


def test_another_gangs_key_is_refused():
    with pytest.raises(ConnectionError):
        linked(b"a", b"b")


@pytest.mark.parametrize("calls", [False, True])
def test_a_certificate_is_no_substitute_for_the_key(tmp_path, calls):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if calls else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(Authority(tmp_path).issue(Role.NODE, "other"))
    ours, theirs = socket.socketpair()
    other = context.wrap_socket(theirs, server_side=calls, do_handshake_on_connect=False)
    with other, ThreadPoolExecutor() as pool:
        pool.submit(other.do_handshake)
        with pytest.raises(ConnectionError):
            TlsLink(ours, Context(b"a" * 32), calls, 60)
