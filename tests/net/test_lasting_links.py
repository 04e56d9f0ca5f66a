"""Real links over a path that resets connections or loses their bytes: all arrives exactly once."""

import asyncio
import contextlib
import os
import random
import socket
import struct
from types import SimpleNamespace

import pytest
import uvloop

from lockstep.board import bytes_of
from lockstep.linux import syscalls
from lockstep.net import resending, streams
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.node import halo_links
from lockstep.node.boards import shared_board
from lockstep.node.core import events
from lockstep.node.core.effects import CarryHalos
from lockstep.node.halo_links import HaloLinks
from lockstep.node.peers import Peers
from lockstep.protocol.graph import Blob
from lockstep.protocol.peer import Returned, Vouch
from lockstep.protocol.record import Member
from tests.board.test_links import give, take


class Path:
    """Each connection carries the next of the `allowances` of bytes, and then fails."""

    def __init__(self, port):
        self.port = port
        self.allowances = iter(())
        self.resets = True  # Or else it takes further bytes, and passes none on.
        self.connections = 0

    async def relay(self, reader, writer):
        self.connections += 1
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.port)
        back = asyncio.create_task(self._carry(far_reader, writer, 1 << 60))
        await self._carry(reader, far_writer, next(self.allowances, 1 << 60))
        back.cancel()
        with contextlib.suppress(OSError, AttributeError):
            linger = (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            writer.get_extra_info("socket").setsockopt(*linger)
        writer.transport.abort()
        late_s = self.connections % 2  # The receiver may hear of it after the sender.
        asyncio.get_running_loop().call_later(late_s, far_writer.transport.abort)

    async def _carry(self, reader, writer, room):
        with contextlib.suppress(OSError, RuntimeError):
            while (room or not self.resets) and (data := await reader.read(1 << 16)):
                writer.write(data[:room])
                room = max(0, room - len(data))


class Node:
    """The links of an agent, behind a `Path`."""

    async def start(self, folder, name):
        credential = Credential(Authority(folder).issue(Role.NODE, name))
        self.board, self.heard, self.generation = shared_board(0), [], 1
        self.halos = HaloLinks(credential, lambda: None, urgent=False)
        self.peers = Peers(credential, lambda _: self.board, asyncio.get_running_loop(), list)
        self.path = Path(self.peers.listen(("127.0.0.1", 0), self.halos.accept))
        self.server = await asyncio.start_server(self.path.relay, "127.0.0.1", 0)
        self.me = Member(name, name, 1, "127.0.0.1", self.server.sockets[0].getsockname()[1], 0)
        core = SimpleNamespace(me=self.me, handle=lambda event, now: self.heard.append(event))
        self.peers.node = self.halos.node = core
        self.halos.follow({("run", 1): self.board})
        return self

    def link_to(self, other):
        self.halos.connect(CarryHalos("run", self.generation, other.me))

    def recover(self):
        self.board, self.generation = shared_board(0), self.generation + 1
        self.halos.follow({("run", self.generation): self.board})


@pytest.fixture
def play(tmp_path, monkeypatch):
    monkeypatch.setattr(resending, "OVERDUE_S", 0.3)

    async def main(story):
        nodes = [await Node().start(tmp_path, name) for name in ("giver", "taker")]
        try:
            async with asyncio.timeout(40):
                await story(*nodes)
        finally:
            for node in nodes:
                node.halos.follow({})

    return lambda story: uvloop.run(main(story))


async def until(condition):
    while not (found := condition()):
        await asyncio.sleep(0.005)
    return found


async def arrival(taker, step, count):
    take(taker.board, step, count)
    [job] = await until(lambda: (taker.board.collect() or [[]])[0])
    return [bytes(bytes_of(blob)) for blob in job.call().inputs]


def failures(resets, count):
    """A reset may come in the handshake too. Losses take longer, so there are only two."""
    draw = random.Random(count)
    later = [draw.randrange(120_000, 400_000) for _ in range(count)]
    return iter([300, *later] if resets else later[:2])


@pytest.mark.parametrize(("resets", "links"), [(True, 1), (True, 3), (False, 1)])
@pytest.mark.parametrize("portable", [False, True])
def test_each_halo_arrives_once(play, monkeypatch, resets, links, portable):
    if portable:
        monkeypatch.setattr(streams, "lib", None)

    async def story(giver, taker):
        taker.path.resets, taker.path.allowances = resets, failures(resets, 60)
        for step in range(8):
            contents = [os.urandom(each**3 % 100_000) for each in range(100)]
            give(giver.board, step, contents)
            for _ in range(links * (step == 0)):
                giver.link_to(taker)
            if step == 0:
                await until(taker.board.in_flight)
                taker.link_to(giver)  # For flow control.
            assert await arrival(taker, step, len(contents)) == contents
        await until(lambda: giver.board.used == 0)
        await until(lambda: giver.board.in_flight() + taker.board.in_flight() == 0)
        assert (giver.heard, list(taker.path.allowances)) == ([], [])

    play(story)


@pytest.mark.parametrize("resets", [True, False])
def test_each_message_arrives_once_and_in_order(play, resets):
    async def story(giver, taker):
        taker.path.resets, taker.path.allowances = resets, failures(resets, 15)
        contents = [os.urandom(each**3 % 100_000 * (each % 2)) for each in range(400)]
        for number, content in enumerate(contents):
            giver.board.make_room([blob := Blob(b"", -1, 0, len(content))])
            bytes_of(blob)[:] = content
            giver.peers.send(taker.me, Returned("run", 1, [blob], number, None))
            giver.peers.flush()
        del blob
        clock = asyncio.get_running_loop().time
        await until(lambda: giver.peers.watch(clock()) or giver.heard or giver.board.used == 0)
        assert (giver.heard, list(taker.path.allowances)) == ([], [])
        assert [bytes(bytes_of(each.message.blobs[0])) for each in taker.heard] == contents

    play(story)


@pytest.mark.parametrize("is_dead", [True, False])
def test_links_give_up_on_a_dead_peer_and_on_a_path_that_always_resets(play, monkeypatch, is_dead):
    monkeypatch.setattr(resending, "_PAUSES_S", [1000] if is_dead else [0, 0, 0])

    async def story(giver, taker):
        taker.path.allowances = iter([10_000] * 100)
        if is_dead:
            taker.server.close()
        give(giver.board, 0, [bytes(50_000)])
        giver.link_to(taker)
        giver.board.make_room(blobs := [Blob(b"", -1, 0, 50_000)])
        giver.peers.send(taker.me, Returned("run", 1, [blobs.pop()], 0, None))
        giver.peers.flush()
        await until(lambda: len(giver.heard) == 2)
        assert events.LinkBroken(taker.me) in giver.heard
        assert events.HaloLinkEnded(CarryHalos("run", 1, taker.me), whole=False) in giver.heard

    play(story)


def test_a_halo_link_is_not_closed_as_idle_before_its_last_receipt(play, monkeypatch):
    monkeypatch.setattr(halo_links, "_IDLE_S", 0.01)

    async def story(giver, taker):
        taker.path.resets, taker.path.allowances = False, iter([10_000])
        give(giver.board, 0, contents := [os.urandom(50_000)])
        giver.link_to(taker)
        [ended] = await until(lambda: giver.heard)
        assert ended.whole and taker.board.in_flight() == -1
        assert await arrival(taker, 0, 1) == contents

    play(story)


def test_nor_is_the_link_between_two_agents(play):
    """A message can wait for minutes behind a large shipment on a slow path."""

    async def story(giver, taker):
        taker.path.resets, taker.path.allowances = False, iter([10_000])
        giver.board.make_room(blobs := [Blob(b"", -1, 0, 50_000)])
        giver.peers.send(taker.me, Returned("run", 1, [blobs.pop()], 0, None))
        giver.peers.send(taker.me, word := Vouch("run", 1, [], 0))
        giver.peers.flush()
        clock = asyncio.get_running_loop().time
        await until(lambda: giver.peers.watch(clock() + 1000) or not giver.peers._links)
        assert [each.message for each in taker.heard[1:]] == [word] and not giver.heard

    play(story)


def test_a_hello_is_repeated_for_as_long_as_the_peer_has_no_board(play, monkeypatch):
    monkeypatch.setattr(halo_links, "_HELLO_AGAIN_S", 0.05)

    async def story(giver, taker):
        giver.recover()
        give(giver.board, 0, contents := [os.urandom(1000)])
        giver.link_to(taker)
        await until(lambda: taker.path.connections > 10)
        taker.recover()
        assert await arrival(taker, 0, 1) == contents and not giver.heard

    play(story)


def test_a_connection_outlives_a_generation(play, monkeypatch):
    monkeypatch.setattr(halo_links, "_LOOK_S", 100)

    def is_fit(spare):
        """A link takes no connection whose last bytes TCP has yet to acknowledge."""
        return not syscalls.unconfirmed_bytes(spare.socket)

    async def story(giver, taker):
        for _ in range(3):
            give(giver.board, 0, contents := [os.urandom(1000)])
            giver.link_to(taker)
            assert await arrival(taker, 0, 1) == contents
            give(giver.board, 1, [b"of the old generation"])
            taker.recover()
            giver.recover()
            await until(lambda: any(map(is_fit, giver.halos._spare.copy())))
            assert taker.board.in_flight() == 0
        assert taker.path.connections == 1

    play(story)
