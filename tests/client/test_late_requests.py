"""A request that its client has given up is not sent on, since it could undo the next one."""

import socket
import subprocess
import sys
import threading
from types import SimpleNamespace

import pytest

from lockstep.client import leader
from lockstep.client.access import Access
from lockstep.protocol.client import Cancel

CLIENT = """
import socket, sys, types
from lockstep.client import access, leader
from lockstep.protocol.client import Cancel

address = "127.0.0.1", int(sys.argv[1])
leader.tls.connect = lambda *_: socket.create_connection(address)
credential = types.SimpleNamespace(client_context=dict)
leader.Leader(access.Access((address,), credential), 240).ask(Cancel("run"))
"""


def test_the_link_of_an_interrupted_order_is_reset(monkeypatch):
    """After an orderly close, the kernel would go on sending it until a cut network has healed."""
    heard, ends = threading.Event(), []

    def listen():
        with server.accept()[0] as link:
            try:
                while link.recv(4096):
                    heard.set()
            except ConnectionResetError as error:
                ends.append(error)

    def interrupt():
        if heard.is_set():
            raise KeyboardInterrupt

    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        monkeypatch.setattr(leader.tls, "connect", lambda *_: socket.create_connection(address, 10))
        (thread := threading.Thread(target=listen)).start()
        access = Access((address,), SimpleNamespace(client_context=dict))
        with pytest.raises(KeyboardInterrupt):
            leader.Leader(access, 240, interrupt).ask(Cancel("run"))
        thread.join()
    assert ends


def test_so_is_that_of_a_client_that_is_killed():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(240)
        client = subprocess.Popen([sys.executable, "-c", CLIENT, str(server.getsockname()[1])])
        try:
            link = server.accept()[0]
            assert link.recv(4096)
        finally:
            client.kill()
            client.wait()
        with link, pytest.raises(ConnectionResetError):
            while link.recv(4096):
                pass
