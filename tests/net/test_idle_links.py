"""A link is not closed as idle while the other side has yet to get what was sent."""

import asyncio
import contextlib
import socket
import time
from types import SimpleNamespace

import pytest
import uvloop

from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.node import halo_links
from lockstep.node.boards import shared_board
from lockstep.node.core import events
from lockstep.node.peers import Peers
from lockstep.protocol.graph import Blob
from lockstep.protocol.peer import Returned
from lockstep.protocol.record import Member


def test_a_halo_link_that_breaks_with_bytes_under_way_says_so(monkeypatch):
    looks = []

    def send(*_):
        looks.append(1)
        if len(looks) == 100:
            far.close()
        return 0

    clock = SimpleNamespace(monotonic=lambda: len(looks) * halo_links._IDLE_S / 10)
    monkeypatch.setattr(halo_links, "time", clock)
    order, sender = SimpleNamespace(peer=SimpleNamespace(name="far")), SimpleNamespace(send=send)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        near = socket.create_connection(listener.getsockname())
        with near, listener.accept()[0] as far:
            halo_links.HaloLinks._send_until_idle(None, order, sender, None, near)
            assert len(looks) == 10
            with contextlib.suppress(BlockingIOError):
                while True:
                    near.send(bytes(1 << 16), socket.MSG_DONTWAIT)
            with pytest.raises(ConnectionResetError):
                halo_links.HaloLinks._send_until_idle(None, order, sender, None, near)


@pytest.mark.parametrize("nbytes", [10, 20_000_000])
def test_an_agent_s_link_is_closed_only_after_its_last_message(tmp_path, nbytes):
    credential, board = Credential(Authority(tmp_path).issue(Role.NODE, "node")), shared_board(0)
    heard = []

    async def main():
        peers = Peers(credential, lambda _: board, asyncio.get_running_loop(), lambda: None)
        me = Member("node", "machine", 1, "127.0.0.1", peers.listen(("127.0.0.1", 0), None), 0)
        peers.node = SimpleNamespace(
            me=me, handle=lambda event, now: heard.append(type(event)), relies_on=lambda _: False
        )
        board.make_room([blob := Blob(b"", -1, 0, nbytes)])
        peers.send(me, Returned("run", 1, [blob], 0, None))
        peers.flush()
        deadline = time.monotonic() + 30
        while (peers._links or not heard) and time.monotonic() < deadline:
            peers.close_idle(time.monotonic() + 3600)
            await asyncio.sleep(0.001)
        assert (heard, peers._links) == ([events.FromPeer], {})

    uvloop.run(main())
