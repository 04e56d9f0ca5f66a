"""One connection loses all its packets, and a new one would get through."""

import select
import socket

from lockstep.protocol import vault as v
from lockstep.protocol.record import Member
from tests.vault.harness import PATIENCE_S, key, until
from tests.vault.test_vault_links import drop_every_packet


def test_a_copy_is_tried_on_a_second_connection(lab):
    here = lab.node()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(PATIENCE_S)
        target = Member("x", "x", 1, "127.0.0.1", 0, listener.getsockname()[1])
        send = here.ask(v.Send(key(0), 1, target, here.blobs(a=b"x")))
        with listener.accept()[0] as first:
            first.recv(1)
            drop_every_packet(first)
            until(lambda: send.done() or select.select([listener], [], [], 0)[0])
            assert not send.done()
