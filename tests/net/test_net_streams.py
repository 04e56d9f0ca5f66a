"""Both kinds of bulk stream keep the same promises, and understand each other."""

import contextlib
import itertools
import random
import signal
import socket
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lockstep.errors import LockstepError
from lockstep.net import libssl, streams
from lockstep.net.authority import Authority, read_identity
from lockstep.net.credentials import Credential, Role

KINDS = ["native", "portable"]


@pytest.fixture
def issue(tmp_path):
    authority = Authority(tmp_path / "ours")
    return lambda name, role=Role.NODE: Credential(authority.issue(role, name))


@pytest.fixture
def ends():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        with client, listener.accept()[0] as server:
            yield client, server


@pytest.fixture
def secure(monkeypatch):
    def secure(kind, credential, connection, server):
        if kind == "native" and libssl.lib is None:
            pytest.skip("no OpenSSL library can be loaded here")
        with monkeypatch.context() as patch:
            if kind == "portable":
                patch.setattr(streams, "lib", None)
            stream = streams.opener(credential, server)(connection)
        stream.set_timeout(60)
        return stack.enter_context(contextlib.closing(stream))

    with contextlib.ExitStack() as stack:
        yield secure


def together(*calls):
    with ThreadPoolExecutor(len(calls)) as pool:
        return [pool.submit(call) for call in calls]


def read(stream, nbytes):
    stream.fill(buffer := memoryview(bytearray(nbytes)))
    return bytes(buffer)


@pytest.mark.parametrize("kinds", list(itertools.product(KINDS, KINDS)), ids="-".join)
def test_bytes_arrive_in_order_across_new_keys(issue, ends, secure, monkeypatch, kinds):
    monkeypatch.setattr(streams, "KEY_BYTES", 1 << 20)
    user, node = issue("ada", Role.USER), issue("n0")
    client, server = secure(kinds[0], user, ends[0], False), secure(kinds[1], node, ends[1], True)
    met = [each.result() for each in together(client.shake_hands, server.shake_hands)]
    assert met == [read_identity(node.path), read_identity(user.path)]
    sizes = [1, 0, 4095, 4097, 16_384, 9_000_001, 3, 700_000, 700_000, 5]
    parts = [random.Random(size).randbytes(size) for size in sizes]
    forms = itertools.cycle([bytes, bytearray, memoryview, lambda b: memoryview(bytearray(b))])

    def talk(stream):
        for part, form in zip(parts, forms, strict=False):
            stream.write(form(part))
        stream.flush()

    def hear(stream):
        return b"".join(read(stream, size) for size in reversed(sizes))

    for one, other in ((client, server), (server, client)):
        said, heard = together(lambda s=one: talk(s), lambda s=other: hear(s))
        said.result()
        assert heard.result() == b"".join(parts)
    server.set_timeout(0.05)
    with pytest.raises(TimeoutError):
        read(server, 1)
    ends[1].shutdown(socket.SHUT_RDWR)
    with pytest.raises(OSError):
        read(client, 1)


def test_a_client_that_only_uploads_renews_its_key_too(issue, ends, secure, monkeypatch):
    monkeypatch.setattr(streams, "KEY_BYTES", 100_000)
    user, sent = issue("ada", Role.USER), []
    user.client_context()._msg_callback = lambda _, way, *more: sent.append((way, more[2]))
    client = secure("portable", user, ends[0], False)
    server = secure("native", issue("n0"), ends[1], True)
    together(client.shake_hands, server.shake_hands)
    for number in range(10):
        data = bytes([number]) * 60_000
        _, heard = together(lambda data=data: client.write(data), lambda: read(server, 60_000))
        server.write(b"!")
        server.flush()
        assert (heard.result(), read(client, 1)) == (data, b"!")
    assert sent.count(("write", ssl._TLSMessageType.KEY_UPDATE)) >= 4


def test_signals_interrupt_neither_a_write_nor_a_read(issue, ends, secure):
    """A process that is stopped and continued meets the same."""
    ours = secure("native", issue("n0"), ends[0], False)
    theirs = secure("native", issue("n1"), ends[1], True)
    together(ours.shake_hands, theirs.shake_hands)
    data, main = random.Random(0).randbytes(20_000_000), threading.get_ident()

    def interrupt():
        for _ in range(20):
            time.sleep(0.005)
            signal.pthread_kill(main, signal.SIGUSR1)

    def echo():
        interrupt()
        heard = read(theirs, len(data))
        for part in (heard[:100_001], heard[100_001:]):
            interrupt()
            theirs.write(part)
        theirs.flush()

    usual = signal.signal(signal.SIGUSR1, lambda *_: None)
    try:
        with ThreadPoolExecutor(1) as pool:
            pool.submit(echo)
            ours.write(data[:100])
            ours.write(data[100:])
            ours.flush()
            assert read(ours, len(data)) == data
    finally:
        signal.signal(signal.SIGUSR1, usual)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("server", [False, True])
@pytest.mark.parametrize("flaw", ["another cluster", "TLS 1.2", "no certificate"])
def test_a_peer_that_falls_short_is_refused(issue, ends, secure, tmp_path, kind, server, flaw):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT if server else ssl.PROTOCOL_TLS_SERVER)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if flaw == "another cluster":
        context.load_cert_chain(Authority(tmp_path / "theirs").issue(Role.NODE, "n1"))
    elif flaw == "TLS 1.2":
        context.load_cert_chain(issue("n1").path)
        context.maximum_version = ssl.TLSVersion.TLSv1_2
    ours = secure(kind, issue("n0"), ends[0], server)
    theirs = streams.PortableStream(context, not server, ends[1])
    theirs.set_timeout(60)
    with contextlib.closing(theirs):
        error = together(ours.shake_hands, theirs.shake_hands)[0].exception()
    assert isinstance(error, OSError) and not isinstance(error, TimeoutError)


@pytest.mark.parametrize("kind", KINDS)
def test_a_file_that_is_no_credential_is_named(ends, secure, tmp_path, kind):
    path = tmp_path / "notes.txt"
    with pytest.raises(LockstepError, match=r"cannot read the credential .*notes\.txt"):
        secure(kind, Credential(path), ends[0], True)
    for content in (b"hello", b"\xff"):
        path.write_bytes(content)
        with pytest.raises(LockstepError, match=r"notes\.txt is not a Lockstep credential"):
            secure(kind, Credential(path), ends[0], True)
