"""A peer counts as reached only over a path that carries more than a handshake."""

import asyncio
import socket
import struct
from types import SimpleNamespace
from unittest.mock import ANY

import pytest
import uvloop

from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.node.core import events
from lockstep.node.peers import Peers
from lockstep.protocol.record import Member


@pytest.mark.parametrize(("carries_bytes", "reached"), [(1 << 30, True), (9000, False)])
def test_a_path_that_loses_large_packets_fails_the_probe(tmp_path, carries_bytes, reached):
    credential, heard = Credential(Authority(tmp_path).issue(Role.NODE, "node")), []

    async def carry(reader, writer):
        room = carries_bytes
        while (data := await reader.read(1 << 16)) and (room := room - len(data)) > 0:
            writer.write(data)
        if data:
            raise TimeoutError  # As TCP does in the end.
        writer.close()

    async def main():
        loop = asyncio.get_running_loop()
        peers = Peers(credential, None, loop, lambda: None)
        port = peers.listen(("127.0.0.1", 0), None)

        async def relay(reader, writer):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            try:
                await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
            except OSError:
                reset = (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                writer.get_extra_info("socket").setsockopt(*reset)
                writer.transport.abort()

        path = await asyncio.start_server(relay, "127.0.0.1", 0)
        me = Member("node", "machine", 1, "127.0.0.1", path.sockets[0].getsockname()[1], port)
        peers.node = SimpleNamespace(me=me, handle=lambda event, now: heard.append(event))
        await peers.probe(me)
        assert heard == [events.PeerReached(me, ANY)] * reached
        assert all(each.round_trip_s > 0 for each in heard)

    uvloop.run(main())
