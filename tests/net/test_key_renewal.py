"""An agent's link is replaced when its key is due, and no message is lost or overtaken."""

import asyncio
import time
from types import SimpleNamespace

import uvloop

from lockstep.board import bytes_of
from lockstep.net import dial, tls
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.node.boards import shared_board
from lockstep.node.core import events
from lockstep.node.peers import Peers
from lockstep.protocol.graph import Blob
from lockstep.protocol.peer import Returned
from lockstep.protocol.record import Member


def test_messages_keep_their_order_across_many_links(tmp_path, monkeypatch):
    credential, board = Credential(Authority(tmp_path).issue(Role.NODE, "node")), shared_board(0)
    got, broken, dialled, real_dial = [], [], [], dial.dial
    monkeypatch.setattr(tls, "KEY_BYTES", 1 << 20)
    monkeypatch.setattr(dial, "dial", lambda *given: dialled.append(1) or real_dial(*given))

    def handle(event, now):
        if isinstance(event, events.FromPeer):
            got.append(bytes_of(event.message.blobs[0])[-1])
        else:
            broken.append(event)

    async def main():
        tasks = asyncio.get_running_loop()
        peers = Peers(credential, lambda _: board, tasks, lambda: None)
        me = Member("node", "machine", 1, "127.0.0.1", peers.listen(("127.0.0.1", 0), None), 0)
        peers.node = SimpleNamespace(me=me, handle=handle)
        for number in range(100):
            board.make_room([blob := Blob(b"", -1, 0, 100_000)])
            bytes_of(blob)[-1] = number
            peers.send(me, Returned("run", 1, [blob], number, None))
            peers.flush()
            await asyncio.sleep(0.01 * (number % 7 == 0))
        deadline = time.monotonic() + 60
        while len(got) < 100 and not broken and time.monotonic() < deadline:
            await asyncio.sleep(0.01)

    uvloop.run(main())
    assert (got, broken) == ([*range(100)], [])
    assert len(dialled) >= 9
