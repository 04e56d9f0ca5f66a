"""Links between agents, for all but halos. Each carries one direction, and opens on first use."""

import asyncio
import functools
import socket
import time
from collections import defaultdict
from collections.abc import Callable

from lockstep.board import Board, bytes_of
from lockstep.net import dial, resending
from lockstep.net.credentials import Credential, Identity, Role
from lockstep.net.frames import Codec
from lockstep.net.link import Link
from lockstep.net.tls import Address
from lockstep.node.children import Tasks
from lockstep.node.core import events
from lockstep.node.core.node import Node
from lockstep.protocol.gang import RANK_DOOR
from lockstep.protocol.peer import Parcel, ParcelReceipt, PeerMessage
from lockstep.protocol.record import Member

_CODEC: Codec[Parcel] = Codec(Parcel)
_RECEIPTS: Codec[ParcelReceipt] = Codec(ParcelReceipt, 64)
_PROBE_S = 1.0
_PROBE_BYTES = 1 << 17  # A path may lose only packets of full size, and a handshake has none.
_IDLE_S = 30.0

_Outgoing = resending.Outgoing[Link[ParcelReceipt], PeerMessage]


class Peers:
    node: Node  # Set once the agent knows its own port.
    addresses: set[str]  # By which other nodes have reached this one.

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
        self._links: dict[Member, _Outgoing] = {}
        self._first_number = 0  # Above all that ended links have sent.
        self._incoming = resending.Incoming()
        self._owed: dict[Link[Parcel], ParcelReceipt] = {}
        self._used_at: dict[Member, float] = {}
        self._outbox: defaultdict[Member, list[PeerMessage]] = defaultdict(list)

    def listen(
        self, address: Address, halos: dial.Door, ranks: dial.Door = socket.socket.close
    ) -> int:
        """Returns the port. The links of `halos` and of `ranks` share it."""
        doors = {dial.SIDE_DOOR: halos, RANK_DOOR: ranks}
        port = dial.SharedPort(self._credential, address, lambda: Link(_CODEC), self._admit, doors)
        self._tasks.create_task(port.serve())
        self.addresses = port.addresses
        return port.port

    def send(self, peer: Member, message: PeerMessage) -> None:
        self._outbox[peer].append(message)

    def flush(self) -> None:
        while self._outbox:
            peer, messages = self._outbox.popitem()
            self._used_at[peer] = time.monotonic()
            (self._links.get(peer) or self._open(peer)).send(messages)

    def watch(self, now: float) -> None:
        """Also closes idle links, since neighbours change as partitions move."""
        for peer, link in list(self._links.items()):
            if link.kept:
                link.watch(now)
            elif now - self._used_at[peer] > _IDLE_S:
                self._forget(peer)

    def close(self) -> None:
        for peer in list(self._links):
            self._forget(peer)

    def hang_up(self, peer: Member) -> None:
        if peer in self._links:
            self._forget(peer)
            self.node.handle(events.LinkBroken(peer), time.monotonic())
            self._wake()

    async def probe(self, peer: Member) -> None:
        ended = asyncio.Event()
        to_vault, to_agent = Link(_RECEIPTS), Link(_RECEIPTS, lambda _: ended.set(), ended.set)
        for link, port in ((to_vault, peer.vault_port), (to_agent, peer.port)):
            if not await dial.dial(link, self._credential, peer.host, port, Role.NODE, _PROBE_S):
                return
            to_vault.close()
        to_agent.send(Parcel(peer.incarnation, [], padding=bytes(_PROBE_BYTES)))
        limit = asyncio.get_running_loop().call_later(dial.HANDSHAKE_S, to_agent.close)
        await ended.wait()
        limit.cancel()
        if not to_agent.closed:
            reached = events.PeerReached(peer, to_agent.round_trip_s)
            to_agent.close()
            self.node.handle(reached, time.monotonic())
            self._wake()

    def _open(self, peer: Member) -> _Outgoing:
        link = self._links[peer] = resending.Outgoing(
            functools.partial(self._dial, peer),
            functools.partial(self._write, peer),
            functools.partial(self.hang_up, peer),
            self._first_number,
        )
        return link

    def _dial(self, peer: Member, outgoing: _Outgoing, pause_s: float) -> Link[ParcelReceipt]:
        link = Link(_RECEIPTS, lambda receipt: outgoing.on_receipt(receipt.expected))
        link.on_close = lambda: outgoing.on_closed(resending.is_final(link.error))

        async def connect() -> None:
            await asyncio.sleep(pause_s)
            await dial.dial(link, self._credential, peer.host, peer.port, Role.NODE, dial.SILENCE_S)

        self._tasks.create_task(connect())
        return link

    def _write(
        self,
        peer: Member,
        link: Link[ParcelReceipt],
        messages: list[PeerMessage],
        number: int,
        oldest: int,
    ) -> None:
        parcel = Parcel(peer.incarnation, messages, self.node.me.incarnation, number, oldest)
        link.send(parcel, [bytes_of(blob) for message in messages for blob in message.blobs])

    def _forget(self, peer: Member) -> None:
        link = self._links.pop(peer)
        link.close()
        self._first_number = max(self._first_number, link.next_number)
        del self._used_at[peer]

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
        link.read_into(sinks, functools.partial(self._deliver, link, sender, parcel, bool(sinks)))

    def _deliver(self, link: Link[Parcel], sender: str, parcel: Parcel, has_blocks: bool) -> None:
        now, origin = time.monotonic(), (sender, parcel.origin)
        if self._incoming.takes(origin, parcel.number, parcel.oldest):
            for message in parcel.messages:
                self.node.handle(events.FromPeer(sender, message), now)
            self._wake()
        receipt = ParcelReceipt(self._incoming.expected[origin])
        if self._incoming.lacks(origin, parcel.number):
            link.close()
        elif has_blocks or not parcel.messages:  # The sender waits, or its memory does.
            link.send(receipt)
        else:
            if not self._owed:
                asyncio.get_running_loop().call_later(resending.RECEIPT_DELAY_S, self._confirm)
            self._owed[link] = receipt

    def _confirm(self) -> None:
        while self._owed:
            link, receipt = self._owed.popitem()
            link.send(receipt)
