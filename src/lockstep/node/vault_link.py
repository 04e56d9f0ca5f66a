"""The agent's end of its vault."""

import asyncio
import itertools
import logging
import signal
import time
from collections.abc import Callable

from msgspec import structs

from lockstep.board import Board, board_of
from lockstep.errors import LockstepError
from lockstep.linux import syscalls
from lockstep.net.frames import Codec
from lockstep.net.link import Link
from lockstep.node import children
from lockstep.node.config import NodeConfig
from lockstep.node.core import events
from lockstep.node.core.node import Node
from lockstep.protocol import vault
from lockstep.protocol.graph import FORM_BYTES, Blob
from lockstep.protocol.record import Plan, RunRecord

log = logging.getLogger(__name__)


class VaultLink:
    def __init__(
        self, config: NodeConfig, board_for: Callable[[str], Board], wake: Callable[[], None]
    ) -> None:
        self._board_for = board_for
        self._wake = wake
        self._node: Node | None = None
        self._tickets = itertools.count()
        self._plans: dict[str, Plan] = {}  # The last that the vault was sent, by active run.
        # Holding a request holds its blobs, so their memory is not reused under the vault.
        self._asked: dict[int, tuple[vault.Request, list[Blob]]] = {}
        self._opened: asyncio.Future[vault.Opened] = asyncio.get_running_loop().create_future()
        self._closed = asyncio.Event()
        self._link: Link[vault.FromVault] = Link(
            Codec(vault.FromVault), self._on_message, self._closed.set
        )
        arguments = [config.data, config.credential, config.bind, config.vault_port, config.name]
        arguments += [config.checkpoints.path] if config.checkpoints else []
        self.process, self._connection = children.spawn("lockstep.vault", arguments, [])

    async def open(self, make_node: Callable[[vault.Opened], Node]) -> Node:
        await children.attach(self._link, self._connection)
        self._node = make_node(await self._opened)
        return self._node

    async def watch(self) -> None:
        """A node without its vault can keep no promise, so it ends, to be started afresh."""
        await self._closed.wait()
        code = await children.reap(self.process)
        trouble = f"this node's vault {syscalls.describe_exit(code)}"
        if code == -signal.SIGKILL:  # From outside, so a supervisor must not blame the node.
            log.error("%s", trouble)
            signal.raise_signal(signal.SIGKILL)
        raise LockstepError(trouble)

    def ask(self, request: vault.Request) -> None:
        blobs = []
        if isinstance(request, vault.Load):
            blobs = [Blob(FORM_BYTES, -1, 0, request.copy.nbytes)]
            if not self._board_for(request.copy.key.run).make_room(blobs):
                self._wake()  # The board says why, and its run fails.
                return
            request.offset = blobs[0].offset
        elif isinstance(request, vault.Write | vault.Send) and request.blobs:
            blobs = list(request.blobs.values())
        ticket, board = next(self._tickets), next(filter(None, map(board_of, blobs)), None)
        self._asked[ticket] = (request, blobs)
        if isinstance(request, vault.KeepRecord):
            request = self._shorten(request.record)
        self._link.send(vault.Ask(ticket, request, board.source if board else None))

    def _shorten(self, record: RunRecord) -> vault.KeepRecord:
        is_known = self._plans.pop(record.id, None) is record.plan
        if record.phase.active:
            self._plans[record.id] = record.plan
        brief = structs.replace(record, plan=Plan()) if is_known else record
        return vault.KeepRecord(brief, is_known)

    def _on_message(self, message: vault.FromVault) -> None:
        if isinstance(message, vault.Opened):
            self._opened.set_result(message)
        elif self._node is None:
            asyncio.get_running_loop().call_soon(self._on_message, message)
        elif isinstance(message, vault.Answer):
            request, blobs = self._asked.pop(message.ticket)
            if isinstance(message.reply, vault.Read):
                for blob in message.reply.blobs.values():
                    blob.hold = blobs[0].hold
            self._node.handle(events.VaultAnswered(request, message.reply), time.monotonic())
            if request != vault.Check():  # A routine check sets nothing off.
                self._wake()
        else:
            self._node.handle(events.FromVault(message), time.monotonic())
            self._wake()
