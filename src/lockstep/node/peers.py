"""Links between agents, for all but halos. Each carries one direction, and opens on first use."""

import asyncio
import functools
import socket
import time
from collections import defaultdict
from collections.abc import Callable

from lockstep.board import Board, bytes_of
from lockstep.net import dial
from lockstep.net.credentials import Credential, Identity, Role
from lockstep.net.frames import Codec
from lockstep.net.link import Link
from lockstep.net.tls import Address
from lockstep.node.children import Tasks
from lockstep.node.core import events
from lockstep.node.core.node import Node
from lockstep.protocol.peer import Parcel, PeerMessage
from lockstep.protocol.record import Member

_CODEC: Codec[Parcel] = Codec(Parcel)
_PROBE_S = 1.0
_PROBE_BYTES = 1 << 17  # A path may lose only packets of full size, and a handshake has none.
_IDLE_S = 30.0


class Peers:
    node: Node  # Set once the agent knows its own port.

    def __init__(
        self,
        credential: Credential,
        board_for: Callable[[str], Board],
        tasks: Tasks,
        wake: Callable[[], None],
    ) -> None:
        self._credential = credential
        self._board_for = board_for
        self._tasks = tasks
        self._wake = wake
        self._links: dict[Member, Link[Parcel]] = {}
        self._used_at: dict[Member, float] = {}
        self._outbox: defaultdict[Member, list[PeerMessage]] = defaultdict(list)

    def listen(self, address: Address, divert: Callable[[socket.socket], None]) -> int:
        """Returns the port. Halo links share it, and go to `divert`."""
        port = dial.SharedPort(self._credential, address, lambda: Link(_CODEC), self._admit, divert)
        self._tasks.create_task(port.serve())
        return port.port

    def send(self, peer: Member, message: PeerMessage) -> None:
        self._outbox[peer].append(message)

    def flush(self) -> None:
        while self._outbox:
            peer, messages = self._outbox.popitem()
            payload = [bytes_of(blob) for message in messages for blob in message.blobs]
            self._used_at[peer] = time.monotonic()
            link = self._links.get(peer) or self._open(peer)
            link.send(Parcel(peer.incarnation, messages), payload)
            if link.worn:
                self._renew(peer, link)

    def close_idle(self, now: float) -> None:
        """Neighbours change as partitions move. No step needs these, so the node is not told."""
        for peer, link in list(self._links.items()):
            is_old = now - self._used_at[peer] > _IDLE_S
            if is_old and not link.is_sending and not self.node.relies_on(peer):
                link.on_close = functools.partial(self._forget, peer)
                link.close()

    def hang_up(self, peer: Member) -> None:
        if link := self._links.get(peer):
            link.close()

    async def probe(self, peer: Member) -> None:
        ended = asyncio.Event()
        to_vault, to_agent = Link(_CODEC), Link(_CODEC, on_close=ended.set)
        for link, port in ((to_vault, peer.vault_port), (to_agent, peer.port)):
            if not await dial.dial(link, self._credential, peer.host, port, Role.NODE, _PROBE_S):
                return
            to_vault.close()
        to_agent.send(Parcel(peer.incarnation, [], bytes(_PROBE_BYTES)))
        to_agent.finish()
        await ended.wait()
        if to_agent.finished:
            self.node.handle(events.PeerReached(peer), time.monotonic())
            self._wake()

    def _open(self, peer: Member) -> Link[Parcel]:
        link = self._new_link(peer)
        self._dial(peer, link)
        return link

    def _renew(self, peer: Member, worn: Link[Parcel]) -> None:
        """The next link opens only when this one has been read, so that the order is kept."""
        link = self._new_link(peer)

        def go_on() -> None:
            if worn.finished:
                self._dial(peer, link)
            else:
                link.close()

        worn.on_close = go_on
        worn.finish()

    def _new_link(self, peer: Member) -> Link[Parcel]:
        link = self._links[peer] = Link(_CODEC, on_close=functools.partial(self._on_closed, peer))
        return link

    def _dial(self, peer: Member, link: Link[Parcel]) -> None:
        self._tasks.create_task(
            dial.dial(link, self._credential, peer.host, peer.port, Role.NODE, dial.SILENCE_S)
        )

    def _forget(self, peer: Member) -> None:
        del self._links[peer]
        del self._used_at[peer]

    def _on_closed(self, peer: Member) -> None:
        self._forget(peer)
        self.node.handle(events.LinkBroken(peer), time.monotonic())
        self._wake()

    def _admit(self, link: Link[Parcel], identity: Identity) -> None:
        if identity.role is Role.NODE and hasattr(self, "node"):
            link.on_message = functools.partial(self._on_parcel, link, identity.name)
        else:
            link.close()

    def _on_parcel(self, link: Link[Parcel], sender: str, parcel: Parcel) -> None:
        if parcel.incarnation != self.node.me.incarnation:
            link.close()
            return
        sinks: list[memoryview] = []
        for message in parcel.messages:
            if message.blobs and not self._board_for(message.run).make_room(message.blobs):
                link.close()
                return
            sinks += map(bytes_of, message.blobs)
        link.read_into(sinks, functools.partial(self._deliver, sender, parcel))

    def _deliver(self, sender: str, parcel: Parcel) -> None:
        now = time.monotonic()
        for message in parcel.messages:
            self.node.handle(events.FromPeer(sender, message), now)
        self._wake()
