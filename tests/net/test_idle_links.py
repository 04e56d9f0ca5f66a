"""A link is not closed as idle while the other side has yet to get what was sent."""

import asyncio
import time
from types import SimpleNamespace

import pytest
import uvloop

from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.node.boards import shared_board
from lockstep.node.core import events
from lockstep.node.peers import Peers
from lockstep.protocol.graph import Blob
from lockstep.protocol.peer import Returned
from lockstep.protocol.record import Member


@pytest.mark.parametrize("nbytes", [10, 20_000_000])
def test_an_agent_s_link_is_closed_only_after_its_last_message(tmp_path, nbytes):
    credential, board = Credential(Authority(tmp_path).issue(Role.NODE, "node")), shared_board(0)
    heard = []

    async def main():
        peers = Peers(credential, lambda _: board, asyncio.get_running_loop(), lambda: None)
        me = Member("node", "machine", 1, "127.0.0.1", peers.listen(("127.0.0.1", 0), None), 0)
        peers.node = SimpleNamespace(me=me, handle=lambda event, now: heard.append(type(event)))
        board.make_room([blob := Blob(b"", -1, 0, nbytes)])
        peers.send(me, Returned("run", 1, [blob], 0, None))
        peers.flush()
        deadline = time.monotonic() + 30
        while (peers._links or not heard) and time.monotonic() < deadline:
            peers.watch(time.monotonic() + 3600)
            await asyncio.sleep(0.001)
        assert (heard, peers._links) == ([events.FromPeer], {})

    uvloop.run(main())
